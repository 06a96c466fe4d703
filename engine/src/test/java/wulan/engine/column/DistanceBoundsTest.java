package wulan.engine.column;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.util.SloppyMath;
import wulan.engine.index.PlanarCircle;

class DistanceBoundsTest {
  /** Points are from centimeters to half the globe apart, at the poles and the antimeridian too. */
  @Property(tries = 200)
  void neverContradictsLucenesDistance(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    double latitude = Math.clamp(random.nextDouble(-100, 100), -90, 90);
    double longitude = Math.clamp(random.nextDouble(-200, 200), -180, 180);
    DistanceBounds bounds = new DistanceBounds(latitude, longitude);
    for (int i = 0; i < 500; i++) {
      double spread = Math.pow(10, random.nextDouble(-7, 2.5));
      long point =
          (long)
                      GeoEncodingUtils.encodeLatitude(
                          Math.clamp(latitude + random.nextDouble(-spread, spread), -90, 90))
                  << 32
              | (GeoEncodingUtils.encodeLongitude(
                      Math.IEEEremainder(longitude + random.nextDouble(-spread, spread), 360))
                  & 0xFFFFFFFFL);
      double meters =
          SloppyMath.haversinMeters(
              latitude,
              longitude,
              EncodedPoints.decodeLatitude(point),
              EncodedPoints.decodeLongitude(point));
      assertThat(bounds.computeLowerBound(point))
          .isLessThanOrEqualTo(DistanceBounds.computeOuterLimit(meters));
      assertThat(bounds.computeUpperBound(point))
          .isGreaterThanOrEqualTo(DistanceBounds.computeInnerLimit(meters));
      assertThat(EncodedBox.encloseCircle(latitude, longitude, meters).overlapsBox(point, point))
          .isTrue();
      double radius = meters * (random.nextBoolean() ? Math.pow(10, random.nextDouble(-4, 0)) : 1);
      PlanarCircle containing = PlanarCircle.projectCircle(latitude, longitude, meters);
      PlanarCircle excluding = PlanarCircle.projectCircle(latitude, longitude, radius);
      assertThat(
              containing == null
                  || containing.computeSquaredDistance(point) <= containing.outerLimit())
          .isTrue();
      assertThat(
              excluding == null || excluding.computeSquaredDistance(point) > excluding.innerLimit())
          .isTrue();
      long min = moveCorner(point, -1, random);
      long max = moveCorner(point, 1, random);
      assertThat(bounds.computeLowerBound(min, max))
          .isLessThanOrEqualTo(DistanceBounds.computeOuterLimit(meters));
      assertThat(bounds.computeUpperBound(min, max))
          .isGreaterThanOrEqualTo(DistanceBounds.computeInnerLimit(meters));
    }
  }

  /** Returns a corner of a box around {@code point} whose sides are up to the whole globe long. */
  private static long moveCorner(long point, int direction, SplittableRandom random) {
    int latitude = moveCoordinate((int) (point >> 32), direction, random);
    return (long) latitude << 32
        | Integer.toUnsignedLong(moveCoordinate((int) point, direction, random));
  }

  private static int moveCoordinate(int encoded, int direction, SplittableRandom random) {
    long distance = random.nextLong(1L << random.nextInt(33));
    return Math.clamp(encoded + direction * distance, Integer.MIN_VALUE, Integer.MAX_VALUE);
  }
}
