package wulan.api.search;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.WulanException;

/** The total order of hits: the sort keys or the score, then shard, then sequence number. */
public final class HitComparator implements Comparator<Hit> {
  private final List<SortKey> sort;

  public HitComparator(List<SortKey> sort) {
    this.sort = sort;
  }

  /** Throws a 400 if two indices give one sort key values of incomparable types. */
  @Override
  public int compare(Hit left, Hit right) {
    int order = compareKeys(left, right);
    if (order == 0) {
      order = Integer.compare(left.shardOrdinal(), right.shardOrdinal());
    }
    return order != 0 ? order : Long.compare(left.seqNo(), right.seqNo());
  }

  /** Compares only the sort keys or the score, and so returns 0 for hits that tie. */
  public int compareKeys(Hit left, Hit right) {
    int order = sort.isEmpty() ? Float.compare(right.score(), left.score()) : 0;
    for (int i = 0; order == 0 && i < sort.size(); i++) {
      order = compareByKey(sort.get(i), left.sortValues().get(i), right.sortValues().get(i));
    }
    return order;
  }

  /** Returns a negative number if {@code left} ranks before {@code right} under {@code key}. */
  public static int compareByKey(SortKey key, @Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      int order = Boolean.compare(left == null, right == null);
      return key instanceof SortKey.Field field && field.missing().equals(SortKey.MISSING_FIRST)
          ? -order
          : order;
    }
    return key.descending() ? compareValues(key, right, left) : compareValues(key, left, right);
  }

  /** As {@link SortKey.Field#findMissingLong}, for any key. */
  public static @Nullable Long findMissingLong(SortKey key) {
    return switch (key) {
      case SortKey.Field field -> field.findMissingLong();
      case SortKey.Nested nested -> findMissingLong(nested.key());
      default -> null;
    };
  }

  private static int compareValues(SortKey key, Object left, Object right) {
    if (left instanceof Number leftNumber && right instanceof Number rightNumber) {
      return left.getClass() == right.getClass()
          ? ValueOrder.compareNumbers(leftNumber, rightNumber)
          : ValueOrder.compareSortValues(leftNumber, rightNumber, findMissingLong(key));
    } else if (left instanceof String leftText && right instanceof String rightText) {
      return ValueOrder.compareStrings(leftText, rightText);
    }
    throw WulanException.createIllegalArgument(
        "cannot sort on a field that is numeric in one index and a keyword in another");
  }
}
