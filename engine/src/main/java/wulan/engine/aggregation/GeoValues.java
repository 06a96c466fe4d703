package wulan.engine.aggregation;

import org.apache.lucene.util.NumericUtils;
import org.apache.lucene.util.SloppyMath;
import wulan.api.aggregation.GeoFunction;
import wulan.api.search.SortKey;
import wulan.engine.column.EncodedPoints;

/** Converts the doc values of a geo point field. */
final class GeoValues {
  private GeoValues() {}

  /** Returns a cell number, or a distance as a sortable long. */
  static long applyFunction(GeoFunction function, long point) {
    double latitude = EncodedPoints.decodeLatitude(point);
    double longitude = EncodedPoints.decodeLongitude(point);
    return switch (function) {
      case GeoFunction.Grid grid -> grid.computeCell(latitude, longitude);
      case GeoFunction.Distance(SortKey.Point origin, double metersPerUnit) ->
          NumericUtils.doubleToSortableLong(
              SloppyMath.haversinMeters(origin.latitude(), origin.longitude(), latitude, longitude)
                  / metersPerUnit);
    };
  }
}
