package wulan.engine.aggregation.bucket;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import wulan.api.aggregation.Rounding;
import wulan.engine.aggregation.AggregationContext;

/** Applies a {@link Rounding} to the values of one collector. */
final class RoundingCache {
  private final AggregationContext context;
  private final Rounding rounding;

  /** For dates, the end of each bucket that has been seen, by key: calendars are slow. */
  private final NavigableMap<Double, Double> endsByKey = new TreeMap<>();

  private double lastKey = Double.NaN;
  private double lastEnd = Double.NaN;

  RoundingCache(AggregationContext context, Rounding rounding) {
    this.context = context;
    this.rounding = rounding;
  }

  double computeKey(double value) {
    if (rounding instanceof Rounding.Numeric numeric) {
      return numeric.getKey(value);
    } else if (!(value >= lastKey && value < lastEnd)) {
      Map.Entry<Double, Double> known = endsByKey.floorEntry(value);
      if (known != null && value < known.getValue()) {
        lastKey = known.getKey();
        lastEnd = known.getValue();
      } else {
        context.reserveBytes(80);
        lastKey = rounding.getKey(value);
        lastEnd = rounding.getNextKey(lastKey);
        endsByKey.put(lastKey, lastEnd);
      }
    }
    return lastKey;
  }
}
