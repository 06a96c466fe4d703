package wulan.engine.aggregation.metric;

import org.apache.lucene.geo.GeoEncodingUtils;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationResult.Stats;
import wulan.api.aggregation.ExactSum;
import wulan.api.aggregation.ValueFormat;
import wulan.api.aggregation.ValueSource;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.source.ValueReader;

/**
 * Computes {@code geo_bounds} and {@code geo_centroid}. It sums encoded coordinates, so the order
 * of the documents does not change the result.
 */
public final class GeoStatsCollector extends MetricCollector<GeoStatsCollector.Coordinates> {
  static final class Coordinates {
    private final Axis latitudes = new Axis();
    private final Axis westLongitudes = new Axis();
    private final Axis eastLongitudes = new Axis();
  }

  private static final class Axis {
    private long count;
    private long sum;
    private int min = Integer.MAX_VALUE;
    private int max = Integer.MIN_VALUE;

    void addValue(int encoded) {
      count++;
      sum += encoded;
      min = Math.min(min, encoded);
      max = Math.max(max, encoded);
    }

    /** {@code unit} is the degrees of the encoded value 1. */
    Stats toStats(double unit) {
      // Both halves of the sum have exact products with unit, which has 6 significant bits.
      long lowBits = sum & 0xFFFF_FFFFL;
      ExactSum degrees =
          new ExactSum()
              .addValue((double) (sum - lowBits) * unit)
              .addValue((double) lowBits * unit);
      return count == 0
          ? Stats.createEmpty(ValueFormat.UNMAPPED)
          : new Stats(ValueFormat.UNMAPPED, count, degrees, min * unit, max * unit, new ExactSum());
    }
  }

  public GeoStatsCollector(AggregationContext context, ValueSource source, String typeName) {
    super(context, new ValueReader(context, source, typeName, ValueReader.Usage.POINTS));
  }

  @Override
  Coordinates createState() {
    return new Coordinates();
  }

  @Override
  void addValues(Coordinates state, long[] points, int start, int end) {
    for (int i = start; i < end; i++) {
      int longitude = (int) points[i];
      state.latitudes.addValue((int) (points[i] >> Integer.SIZE));
      (longitude < 0 ? state.westLongitudes : state.eastLongitudes).addValue(longitude);
    }
  }

  @Override
  AggregationResult toResult(Coordinates state) {
    return new AggregationResult.GeoStats(
        state.latitudes.toStats(GeoEncodingUtils.decodeLatitude(1)),
        state.westLongitudes.toStats(GeoEncodingUtils.decodeLongitude(1)),
        state.eastLongitudes.toStats(GeoEncodingUtils.decodeLongitude(1)));
  }
}
