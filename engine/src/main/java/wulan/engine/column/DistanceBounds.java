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

  public double computeLowerBound(long point) {
    double a = computeLatitudeHalfDifference(point);
    return computeLowerBound(a, a, computeLongitudeHalfDifference(point));
  }

  /**
   * Returns a bound for all points in the box with the encoded corners {@code min}, {@code max}.
   */
  public double computeLowerBound(long min, long max) {
    double southOffset = computeLatitudeOffset(min);
    double northOffset = computeLatitudeOffset(max);
    boolean spansLongitude = computeLongitudeOffset(min) <= 0 && computeLongitudeOffset(max) >= 0;
    return computeLowerBound(
        Math.max(0, Math.max(southOffset, -northOffset)),
        Math.max(-southOffset, northOffset),
        spansLongitude
            ? 0
            : Math.min(computeLongitudeHalfDifference(min), computeLongitudeHalfDifference(max)));
  }

  private double computeLowerBound(double minA, double maxA, double minB) {
    double latitudeSine = minA - minA * minA * minA * (1 / 6.0);
    double longitudeSine = minB - minB * minB * minB * (1 / 6.0);
    // A negative product only lowers the bound.
    return latitudeSine * latitudeSine
        + latitudeCosine * (latitudeCosine - 2 * maxA) * longitudeSine * longitudeSine;
  }

  public double computeUpperBound(long point) {
    return computeHaversineBound(
        computeLatitudeHalfDifference(point), computeLongitudeHalfDifference(point));
  }

  /**
   * Returns a bound for all points in the box with the encoded corners {@code min}, {@code max}.
   */
  public double computeUpperBound(long min, long max) {
    return computeHaversineBound(
        Math.max(-computeLatitudeOffset(min), computeLatitudeOffset(max)),
        Math.max(-computeLongitudeOffset(min), computeLongitudeOffset(max)));
  }

  private double computeHaversineBound(double maxA, double maxB) {
    return maxA * maxA + latitudeCosine * (latitudeCosine + 2 * maxA) * maxB * maxB;
  }

  private double computeLatitudeOffset(long point) {
    return (int) (point >> 32) * HALF_RADIANS_PER_LATITUDE_UNIT - halfLatitude;
  }

  private double computeLongitudeOffset(long point) {
    return (int) point * HALF_RADIANS_PER_LONGITUDE_UNIT - halfLongitude;
  }

  private double computeLatitudeHalfDifference(long point) {
    return Math.abs(computeLatitudeOffset(point));
  }

  private double computeLongitudeHalfDifference(long point) {
    double difference = Math.abs(computeLongitudeOffset(point));
    return difference > Math.PI / 2 ? Math.PI - difference : difference;
  }

  private static double computeHaversine(double meters) {
    double sine = Math.sin(Math.min(Math.PI, meters / EARTH_RADIUS_METERS) / 2);
    return sine * sine;
  }
}
