package wulan.engine.aggregation;

import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationResult.Stats;
import wulan.api.aggregation.ValueFormat;
import wulan.api.aggregation.ValueSource;
import wulan.engine.column.EncodedPoints;

/** Computes {@code geo_bounds} and {@code geo_centroid}. */
final class GeoStatsCollector extends MetricCollector<GeoStatsCollector.Coordinates> {
  static final class Coordinates {
    private Stats latitudes = Stats.createEmpty(ValueFormat.UNMAPPED);
    private Stats westLongitudes = latitudes;
    private Stats eastLongitudes = latitudes;
  }

  GeoStatsCollector(AggregationContext context, ValueSource source, String typeName) {
    super(context, new ValueReader(context, source, typeName, ValueReader.Usage.POINTS));
  }

  @Override
  Coordinates createState() {
    return new Coordinates();
  }

  @Override
  void addValue(Coordinates state, long point) {
    double longitude = EncodedPoints.decodeLongitude(point);
    state.latitudes = state.latitudes.addValue(EncodedPoints.decodeLatitude(point));
    if (longitude < 0) {
      state.westLongitudes = state.westLongitudes.addValue(longitude);
    } else {
      state.eastLongitudes = state.eastLongitudes.addValue(longitude);
    }
  }

  @Override
  AggregationResult toResult(Coordinates state) {
    return new AggregationResult.GeoStats(
        state.latitudes, state.westLongitudes, state.eastLongitudes);
  }
}
