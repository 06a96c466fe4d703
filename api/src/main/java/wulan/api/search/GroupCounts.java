package wulan.api.search;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.runtime.WulanException;

/**
 * Counts the hits of each group of a {@link Collapse}. Equal numbers are one group, whichever types
 * their indices give the field. Not thread-safe.
 */
public final class GroupCounts {
  private final Map<@Nullable Object, Integer> hitCountsByKey = new HashMap<>();
  private boolean hasNumbers;
  private boolean hasKeywords;

  /**
   * Counts {@code hit}, and returns the count of its group. Throws a 400 if one group's key is a
   * number and another's a keyword.
   */
  public int countHit(Hit hit) {
    Object key = hit.collapseKey();
    hasNumbers |= key instanceof Number;
    hasKeywords |= key instanceof String;
    if (hasNumbers && hasKeywords) {
      throw WulanException.createIllegalArgument(
          "cannot collapse on a field that is numeric in one index and a keyword in another");
    }
    return hitCountsByKey.merge(normalizeKey(key), 1, Integer::sum);
  }

  /** Returns one object for all collapse keys of a group. */
  public static @Nullable Object normalizeKey(@Nullable Object key) {
    if (key instanceof Double || key instanceof Float) {
      double value = ((Number) key).doubleValue();
      return ValueOrder.isLong(value) ? (Object) (long) value : (Object) value;
    }
    return key;
  }
}
