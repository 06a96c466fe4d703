package wulan.engine.index;

import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.geo.GeoUtils;
import org.jspecify.annotations.Nullable;

/**
 * A small circle in a plane of integers, with two limits on the squared distance between which a
 * point needs the exact test. A unit of the plane is two units of an encoded latitude, or about 9
 * mm, so that the squares of all points fit a long.
 *
 * @param longitudeScale the units of the plane in 2<sup>30</sup> units of an encoded longitude
 * @param innerLimit a point with at most this squared distance is inside the circle
 * @param outerLimit a point with a higher one is outside
 */
public record PlanarCircle(
    int latitude, int longitude, long longitudeScale, long innerLimit, long outerLimit) {
  static final int SCALE_SHIFT = 30;
  private static final double METERS_PER_UNIT =
      2 * Math.PI * GeoUtils.EARTH_MEAN_RADIUS_METERS / 0x1p32;
  private static final double MAX_RELATIVE_ERROR = 0.1;
  private static final double MAX_LATITUDE = 80;

  /** Covers the rounding of the encoding, and Lucene's table-based cosine. */
  private static final double MARGIN_METERS = 5;

  private static final double RELATIVE_MARGIN = 1e-4;

  /** Returns null for a circle that is too large, or too near a pole. */
  public static @Nullable PlanarCircle projectCircle(
      double latitude, double longitude, double meters) {
    // Along a path of this angle, the cosine of the latitude changes by at most the first term.
    double angle = meters / GeoUtils.EARTH_MEAN_RADIUS_METERS;
    double error = 2 * angle * (Math.abs(Math.tan(Math.toRadians(latitude))) + 1) + RELATIVE_MARGIN;
    if (!(error < MAX_RELATIVE_ERROR) || Math.abs(latitude) > MAX_LATITUDE) {
      return null;
    }
    double innerRadius = (meters * (1 - error) - MARGIN_METERS) / METERS_PER_UNIT;
    double outerRadius = (meters * (1 + error) + MARGIN_METERS) / METERS_PER_UNIT;
    return new PlanarCircle(
        GeoEncodingUtils.encodeLatitude(latitude),
        GeoEncodingUtils.encodeLongitude(longitude),
        Math.round(Math.cos(Math.toRadians(latitude)) * (1 << SCALE_SHIFT)),
        innerRadius > 0 ? (long) (innerRadius * innerRadius) : -1,
        (long) (outerRadius * outerRadius));
  }

  /** Returns a value from 0 to below 2<sup>63</sup>. */
  public long computeSquaredDistance(long point) {
    long y = ((point >> Integer.SIZE) - latitude) >> 1;
    // The difference of two ints wraps around at the date line, as longitudes do.
    long x = (((int) point - longitude) * longitudeScale) >> SCALE_SHIFT;
    return x * x + y * y;
  }
}
