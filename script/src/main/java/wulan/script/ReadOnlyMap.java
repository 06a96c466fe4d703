package wulan.script;

import java.util.AbstractMap;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An immutable JSON object. The JSON parser and class files both intern names, so a lookup in a
 * small object usually ends after a few comparisons by identity, without a hash.
 */
final class ReadOnlyMap extends AbstractMap<String, @Nullable Object> {
  private static final int MAX_SCANNED_COUNT = 8;

  private final Map<String, @Nullable Object> entries;

  /** Alternating names and values; empty if the map is too large to scan. */
  private final @Nullable Object[] pairs;

  private final Set<String> unsupportedKeys;
  private final int entryCount;

  /**
   * The caller must not modify {@code entries} afterwards. A lookup of a missing one of {@code
   * unsupportedKeys} throws.
   */
  ReadOnlyMap(Map<String, @Nullable Object> entries, Set<String> unsupportedKeys) {
    this.unsupportedKeys = unsupportedKeys;
    entryCount = entries.size();
    this.entries = Collections.unmodifiableMap(entries);
    pairs = new Object[entries.size() > MAX_SCANNED_COUNT ? 0 : 2 * entries.size()];
    if (pairs.length > 0) {
      int index = 0;
      for (Entry<String, @Nullable Object> entry : entries.entrySet()) {
        pairs[index++] = entry.getKey();
        pairs[index++] = entry.getValue();
      }
    }
  }

  @Override
  public @Nullable Object get(@Nullable Object key) {
    for (int i = 0; i < pairs.length; i += 2) {
      if (pairs[i] == key) {
        return pairs[i + 1];
      }
    }
    Object value = entries.get(key);
    if (value == null) {
      checkSupported(key);
    }
    return value;
  }

  private void checkSupported(@Nullable Object key) {
    if (key != null && unsupportedKeys.contains(key)) {
      throw new IllegalArgumentException(
          "[params." + key + "] is not supported in this kind of script");
    }
  }

  @Override
  public int size() {
    return entryCount;
  }

  @Override
  public boolean containsKey(@Nullable Object key) {
    return get(key) != null || entries.containsKey(key);
  }

  @Override
  public @Nullable Object remove(@Nullable Object key) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Set<Entry<String, @Nullable Object>> entrySet() {
    return entries.entrySet();
  }
}
