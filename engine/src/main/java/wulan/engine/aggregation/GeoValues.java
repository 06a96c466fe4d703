package wulan.engine.aggregation;

import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.util.NumericUtils;
import org.apache.lucene.util.SloppyMath;
import wulan.api.aggregation.GeoFunction;
import wulan.api.search.SortKey;
import wulan.state.mapping.GeoPoint;

/** Converts the doc values of a geo point field. */
final class GeoValues {
  private GeoValues() {}

  static long encodePoint(GeoPoint point) {
    return ((long) GeoEncodingUtils.encodeLatitude(point.lat()) << Integer.SIZE)
        | Integer.toUnsignedLong(GeoEncodingUtils.encodeLongitude(point.lon()));
  }

  static double decodeLatitude(long point) {
    return GeoEncodingUtils.decodeLatitude((int) (point >> Integer.SIZE));
  }

  static double decodeLongitude(long point) {
    return GeoEncodingUtils.decodeLongitude((int) point);
  }

  /** Returns a cell number, or a distance as a sortable long. */
  static long applyFunction(GeoFunction function, long point) {
    double latitude = decodeLatitude(point);
    double longitude = decodeLongitude(point);
    return switch (function) {
      case GeoFunction.Grid grid -> grid.computeCell(latitude, longitude);
      case GeoFunction.Distance(SortKey.Point origin, double metersPerUnit) ->
          NumericUtils.doubleToSortableLong(
              SloppyMath.haversinMeters(origin.latitude(), origin.longitude(), latitude, longitude)
                  / metersPerUnit);
    };
  }
}
