package wulan.engine.column;

import org.apache.lucene.geo.GeoEncodingUtils;

/** An inclusive box of encoded coordinates that does not cross the date line. */
public record EncodedBox(int minLatitude, int maxLatitude, int minLongitude, int maxLongitude) {
  /** Far more than the errors of Lucene's distances and of the encoding. */
  private static final double MARGIN = 1.001;

  private static final double MARGIN_METERS = 10;

  /** Returns a box around a circle, with all longitudes if that nears a pole or the date line. */
  public static EncodedBox encloseCircle(double latitude, double longitude, double meters) {
    double height =
        Math.toDegrees((meters * MARGIN + MARGIN_METERS) / DistanceBounds.EARTH_RADIUS_METERS);
    double width = height / Math.cos(Math.toRadians(Math.min(90, Math.abs(latitude) + height)));
    boolean wraps = !(Math.abs(longitude) + width < 180);
    return new EncodedBox(
        GeoEncodingUtils.encodeLatitude(Math.max(-90, latitude - height)),
        GeoEncodingUtils.encodeLatitude(Math.min(90, latitude + height)),
        wraps ? Integer.MIN_VALUE : GeoEncodingUtils.encodeLongitude(longitude - width),
        wraps ? Integer.MAX_VALUE : GeoEncodingUtils.encodeLongitude(longitude + width));
  }

  /** Returns whether the box with the encoded corners {@code min} and {@code max} overlaps this. */
  public boolean overlapsBox(long min, long max) {
    // Four comparisons would be four unpredictable branches.
    return ((max >> Integer.SIZE) - minLatitude
            | maxLatitude - (min >> Integer.SIZE)
            | (long) (int) max - minLongitude
            | (long) maxLongitude - (int) min)
        >= 0;
  }
}
