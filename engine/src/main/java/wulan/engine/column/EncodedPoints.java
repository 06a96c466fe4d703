package wulan.engine.column;

import org.apache.lucene.geo.GeoEncodingUtils;
import wulan.state.mapping.GeoPoint;

/**
 * Converts between coordinates and the doc value of a geo point: latitude in the high half,
 * longitude in the low.
 */
public final class EncodedPoints {
  private EncodedPoints() {}

  public static long encodePoint(GeoPoint point) {
    return ((long) GeoEncodingUtils.encodeLatitude(point.lat()) << Integer.SIZE)
        | Integer.toUnsignedLong(GeoEncodingUtils.encodeLongitude(point.lon()));
  }

  public static double decodeLatitude(long point) {
    return GeoEncodingUtils.decodeLatitude((int) (point >> Integer.SIZE));
  }

  public static double decodeLongitude(long point) {
    return GeoEncodingUtils.decodeLongitude((int) point);
  }
}
