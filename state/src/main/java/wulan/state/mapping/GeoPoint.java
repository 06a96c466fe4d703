package wulan.state.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import wulan.runtime.WulanException;

/** A position in degrees. */
public record GeoPoint(double lat, double lon) {
  private static final Pattern WKT_POINT =
      Pattern.compile(
          "(?i)\\s*point\\s*\\(\\s*([^\\s)]+)\\s+([^\\s)]+)(?:\\s+([^\\s)]+))?\\s*\\)\\s*");
  private static final String GEOHASH_ALPHABET = "0123456789bcdefghjkmnpqrstuvwxyz";
  private static final int MAX_GEOHASH_LENGTH = 12;

  /**
   * Parses {@code {"lat", "lon"}}, {@code {"geohash"}}, a GeoJSON point, {@code [lon, lat]}, {@code
   * "lat,lon"}, a WKT point or a geohash. Throws a 400 if malformed; does not check the range.
   */
  public static GeoPoint parsePoint(JsonNode json) {
    return parsePoint(json, true);
  }

  /**
   * As {@link #parsePoint(JsonNode)}; a third coordinate is an error unless {@code ignoreZValue}.
   */
  public static GeoPoint parsePoint(JsonNode json, boolean ignoreZValue) {
    if (json.isTextual()) {
      return parseText(json.asText(), ignoreZValue);
    }
    if (json.isArray() && json.valueStream().allMatch(JsonNode::isNumber)) {
      checkDimensions(json.size(), ignoreZValue);
      return new GeoPoint(json.path(1).asDouble(), json.path(0).asDouble());
    }
    if (json.size() == 2 && json.has("lat") && json.has("lon")) {
      return new GeoPoint(
          parseCoordinate("latitude", json.path("lat")),
          parseCoordinate("longitude", json.path("lon")));
    }
    if (json.size() == 1 && json.path("geohash").isTextual()) {
      return parseGeohash(json.path("geohash").asText(), false, false);
    }
    if (json.size() == 2
        && json.path("type").asText().equalsIgnoreCase("point")
        && json.path("coordinates").isArray()) {
      return parsePoint(json.path("coordinates"), ignoreZValue);
    }
    throw createParseError(
        "geo_point must be {lat, lon}, [lon, lat], a GeoJSON point or a string, but was ["
            + json
            + "]");
  }

  /** As {@link #parsePoint(JsonNode)}, but a geohash stands for the given corner of its cell. */
  public static GeoPoint parseCorner(JsonNode json, boolean north, boolean east) {
    String text = json.isTextual() ? json.asText() : json.path("geohash").asText();
    boolean isGeohash =
        !text.isEmpty() && text.chars().allMatch(symbol -> GEOHASH_ALPHABET.indexOf(symbol) >= 0);
    return isGeohash ? parseGeohash(text, north, east) : parsePoint(json);
  }

  public boolean isInRange() {
    return Math.abs(lat) <= 90 && Math.abs(lon) <= 180;
  }

  /** Returns the equivalent position with both coordinates in range. */
  public GeoPoint normalizePoint() {
    double wrappedLat = wrapDegrees(lat);
    return Math.abs(wrappedLat) <= 90
        ? new GeoPoint(wrappedLat, wrapDegrees(lon))
        : new GeoPoint(Math.copySign(180, wrappedLat) - wrappedLat, wrapDegrees(lon + 180));
  }

  private static double wrapDegrees(double degrees) {
    return Math.IEEEremainder(degrees, 360);
  }

  private static GeoPoint parseText(String text, boolean ignoreZValue) {
    if (text.indexOf(',') >= 0) {
      String[] coordinates = text.split(",", -1);
      checkDimensions(coordinates.length, ignoreZValue);
      return new GeoPoint(
          parseCoordinate("latitude", coordinates[0]),
          parseCoordinate("longitude", coordinates[1]));
    }
    Matcher matcher = WKT_POINT.matcher(text);
    if (matcher.matches()) {
      checkDimensions(matcher.group(3) == null ? 2 : 3, ignoreZValue);
      return new GeoPoint(
          parseCoordinate("latitude", matcher.group(2)),
          parseCoordinate("longitude", matcher.group(1)));
    }
    return parseGeohash(text, false, false);
  }

  /** Returns a corner of the cell. As in OpenSearch, a point is the south-west one. */
  private static GeoPoint parseGeohash(String geohash, boolean north, boolean east) {
    if (geohash.isEmpty()) {
      throw createParseError("empty geohash");
    }
    double[] corner = {-180, -90};
    double[] extent = {360, 180};
    int axis = 0;
    for (int i = 0; i < Math.min(geohash.length(), MAX_GEOHASH_LENGTH); i++) {
      int digit = GEOHASH_ALPHABET.indexOf(geohash.charAt(i));
      if (digit < 0) {
        throw createParseError(
            "unsupported symbol [" + geohash.charAt(i) + "] in geohash [" + geohash + "]");
      }
      for (int bit = 4; bit >= 0; bit--, axis ^= 1) {
        extent[axis] /= 2;
        corner[axis] += ((digit >> bit) & 1) * extent[axis];
      }
    }
    return new GeoPoint(corner[1] + (north ? extent[1] : 0), corner[0] + (east ? extent[0] : 0));
  }

  private static void checkDimensions(int count, boolean ignoreZValue) {
    if (count != 2 && !(count == 3 && ignoreZValue)) {
      throw createParseError(
          "geo_point must have 2 coordinates, or 3 with [ignore_z_value], but had " + count);
    }
  }

  private static double parseCoordinate(String name, JsonNode value) {
    return value.isNumber() ? value.doubleValue() : parseCoordinate(name, value.asText());
  }

  private static double parseCoordinate(String name, String text) {
    try {
      return Double.parseDouble(text);
    } catch (NumberFormatException _) {
      throw createParseError(name + " must be a number, but was [" + text + "]");
    }
  }

  private static WulanException createParseError(String reason) {
    return new WulanException(400, "parse_exception", reason);
  }
}
