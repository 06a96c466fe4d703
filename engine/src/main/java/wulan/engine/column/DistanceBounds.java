package wulan.engine.column;

/**
 * Bounds on the haversine of the distance from one origin, without trigonometry. The haversine is
 * {@code sin²(a) + cos(lat1) cos(lat2) sin²(b)} for the half differences {@code a} and {@code b}.
 * The bounds use {@code x - x³/6 <= sin(x) <= x} and {@code |cos(lat2) - cos(lat1)| <= 2|a|}, so
 * for nearby points they are within a percent of each other.
 */
public final class DistanceBounds {
  public static final double EARTH_RADIUS_METERS = 6_371_008.7714;
  private static final double HALF_RADIANS_PER_LATITUDE_UNIT = Math.PI / 0x1p33;
  private static final double HALF_RADIANS_PER_LONGITUDE_UNIT = Math.PI / 0x1p32;

  /** Far more than the rounding errors of these bounds and of Lucene's table-based cosine. */
  private static final double RELATIVE_MARGIN = 1e-5;

  private static final double ABSOLUTE_MARGIN = 1e-13;

  private final double halfLatitude;
  private final double halfLongitude;
  private final double latitudeCosine;

  public DistanceBounds(double latitude, double longitude) {
    halfLatitude = Math.toRadians(latitude) / 2;
    halfLongitude = Math.toRadians(longitude) / 2;
    latitudeCosine = Math.cos(Math.toRadians(latitude));
  }

  /** Returns a haversine above which Lucene finds every point farther than {@code meters}. */
  public static double computeOuterLimit(double meters) {
    return computeHaversine(meters) * (1 + RELATIVE_MARGIN) + ABSOLUTE_MARGIN;
  }

  /** Returns a haversine below which Lucene finds every point within {@code meters}. */
  public static double computeInnerLimit(double meters) {
    return computeHaversine(meters) * (1 - RELATIVE_MARGIN) - ABSOLUTE_MARGIN;
  }

  /** Returns a value that no encoded point within {@code meters} is below. */
  public long computeMinPoint(double meters) {
    return (long) encodeLatitude(halfLatitude - computeHalfAngle(meters)) << 32;
  }

  /** Returns a value that no encoded point within {@code meters} is above. */
  public long computeMaxPoint(double meters) {
    return (long) encodeLatitude(halfLatitude + computeHalfAngle(meters)) << 32 | 0xFFFFFFFFL;
  }

  public double computeLowerBound(long point) {
    double a = computeLatitudeHalfDifference(point);
    double b = computeLongitudeHalfDifference(point);
    double latitudeSine = a - a * a * a * (1 / 6.0);
    double longitudeSine = b - b * b * b * (1 / 6.0);
    // A negative product only lowers the bound.
    return latitudeSine * latitudeSine
        + latitudeCosine * (latitudeCosine - 2 * a) * longitudeSine * longitudeSine;
  }

  public double computeUpperBound(long point) {
    double a = computeLatitudeHalfDifference(point);
    double b = computeLongitudeHalfDifference(point);
    return a * a + latitudeCosine * (latitudeCosine + 2 * a) * b * b;
  }

  private double computeLatitudeHalfDifference(long point) {
    return Math.abs((int) (point >> 32) * HALF_RADIANS_PER_LATITUDE_UNIT - halfLatitude);
  }

  private double computeLongitudeHalfDifference(long point) {
    double difference = Math.abs((int) point * HALF_RADIANS_PER_LONGITUDE_UNIT - halfLongitude);
    return difference > Math.PI / 2 ? Math.PI - difference : difference;
  }

  private static double computeHaversine(double meters) {
    double sine = Math.sin(Math.min(Math.PI, meters / EARTH_RADIUS_METERS) / 2);
    return sine * sine;
  }

  /** The conversion saturates at the poles. */
  private static int encodeLatitude(double halfRadians) {
    return (int) (halfRadians / HALF_RADIANS_PER_LATITUDE_UNIT);
  }

  /** Includes a margin of 10 meters for rounding. */
  private static double computeHalfAngle(double meters) {
    return (meters * (1 + RELATIVE_MARGIN) + 10) / EARTH_RADIUS_METERS / 2;
  }
}
