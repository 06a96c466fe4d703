package wulan.script.library;

/** A value of a {@code geo_point} field, in degrees. */
public record Point(double lat, double lon) {
  @Override
  public String toString() {
    return lat + ", " + lon;
  }
}
