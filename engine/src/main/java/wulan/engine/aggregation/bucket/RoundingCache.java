package wulan.engine.aggregation.bucket;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import wulan.api.aggregation.Rounding;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.source.ValueReader;

/** Applies a {@link Rounding} to the values of one collector. */
final class RoundingCache {
  private final AggregationContext context;
  private final Rounding rounding;

  /** For dates, the end of each bucket that has been seen, by key: calendars are slow. */
  private final NavigableMap<Double, Double> endsByKey = new TreeMap<>();

  private double lastKey = Double.NaN;
  private double lastEnd = Double.NaN;

  /**
   * Whether a value has been in a range where the rounding is not monotonic, which is not cached.
   */
  private boolean hasInterleavedKeys;

  RoundingCache(AggregationContext context, Rounding rounding) {
    this.context = context;
    this.rounding = rounding;
  }

  private double computeKey(double value) {
    if (rounding instanceof Rounding.Numeric numeric) {
      return numeric.getKey(value);
    } else if (!(value >= lastKey && value < lastEnd)) {
      Map.Entry<Double, Double> known = endsByKey.floorEntry(value);
      if (known != null && value < known.getValue()) {
        lastKey = known.getKey();
        lastEnd = known.getValue();
      } else {
        double key = rounding.getKey(value);
        double end = rounding.getNextKey(key);
        if (value >= end || !rounding.isMonotonic(key, end - 1)) {
          hasInterleavedKeys = true;
          return key;
        }
        context.reserveBytes(80);
        lastKey = key;
        lastEnd = end;
        endsByKey.put(key, end);
      }
    }
    return lastKey;
  }

  /**
   * Replaces the first {@code count} values of {@code reader} by the bits of their keys. The equal
   * keys of one document are adjacent afterwards.
   */
  void replaceByKeys(ValueReader reader, int count) {
    long[] values = reader.getValues();
    for (int i = 0; i < count; i++) {
      values[i] = Double.doubleToRawLongBits(computeKey(reader.toDouble(values[i])));
    }
    int[] entries = reader.getEntries();
    for (int start = 0, end = 0; hasInterleavedKeys && start < count; start = end) {
      while (end < count && entries[end] == entries[start]) {
        end++;
      }
      Arrays.sort(values, start, end);
    }
  }
}
