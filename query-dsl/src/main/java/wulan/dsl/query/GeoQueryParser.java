package wulan.dsl.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import wulan.api.query.Distances;
import wulan.api.query.Query;
import wulan.api.search.SortKey;
import wulan.dsl.json.JsonOptions;
import wulan.runtime.WulanException;
import wulan.state.mapping.GeoPoint;

/** Parses the queries on geo point fields. */
final class GeoQueryParser {
  private static final Pattern WKT_BOX =
      Pattern.compile(
          "(?i)\\s*bbox\\s*\\(\\s*(?<left>%1$s)\\s*,\\s*(?<right>%1$s)\\s*,\\s*(?<top>%1$s)\\s*,\\s*(?<bottom>%1$s)\\s*\\)\\s*"
              .formatted("[+-]?\\d+(?:\\.\\d+)?"));

  private GeoQueryParser() {}

  static Query parseGeoDistance(JsonOptions options) {
    String distance = options.getString("distance");
    double meters = Distances.parseMeters(distance, options.getString("unit", "m"));
    if (meters <= 0 || !Double.isFinite(meters)) {
      throw WulanException.createIllegalArgument(
          "[distance] must be greater than zero, but was [" + distance + "]");
    }
    // As in OpenSearch, both values select by arc distance.
    options.getChoice("distance_type", "arc", "plane");
    boolean isStrict = parseStrictValidation(options);
    boolean ignoreUnmapped = options.getBoolean("ignore_unmapped", false);
    return options.parseField(
        (field, json) -> {
          GeoPoint center = validatePoint(GeoPoint.parsePoint(json), isStrict);
          return new Query.GeoDistance(field, center.lat(), center.lon(), meters, ignoreUnmapped);
        });
  }

  static Query parseGeoBoundingBox(JsonOptions options) {
    options.getChoice("type", "memory", "indexed");
    boolean isStrict = parseStrictValidation(options);
    boolean ignoreUnmapped = options.getBoolean("ignore_unmapped", false);
    return options.parseField(
        (field, json) -> {
          double[] edges = parseEdges(new JsonOptions("geo_bounding_box", json, "parse_exception"));
          if (edges[0] < edges[2]) {
            throw WulanException.createIllegalArgument(
                "[geo_bounding_box] requires that top is not below bottom, but"
                    + " [top, left, bottom, right] was "
                    + Arrays.toString(edges));
          }
          GeoPoint topLeft = validatePoint(new GeoPoint(edges[0], edges[1]), isStrict);
          GeoPoint bottomRight = validatePoint(new GeoPoint(edges[2], edges[3]), isStrict);
          boolean spansAllLongitudes = edges[3] - edges[1] >= 360;
          return new Query.GeoBoundingBox(
              field,
              topLeft.lat(),
              spansAllLongitudes ? -180 : topLeft.lon(),
              bottomRight.lat(),
              spansAllLongitudes ? 180 : bottomRight.lon(),
              ignoreUnmapped);
        });
  }

  static Query parseGeoPolygon(JsonOptions options) {
    boolean isStrict = parseStrictValidation(options);
    boolean ignoreUnmapped = options.getBoolean("ignore_unmapped", false);
    return options.parseField(
        (field, json) -> {
          JsonOptions polygon = new JsonOptions("geo_polygon", json);
          List<SortKey.Point> vertices = new ArrayList<>();
          for (GeoPoint point :
              JsonOptions.toList(
                  polygon.getNode("points"),
                  element -> validatePoint(GeoPoint.parsePoint(element), isStrict))) {
            vertices.add(new SortKey.Point(point.lat(), point.lon()));
          }
          polygon.checkFullyRead();
          if (vertices.stream().distinct().count() < 3) {
            throw WulanException.createIllegalArgument(
                "too few points defined for geo_polygon query; [points] needs at least 3");
          } else if (!vertices.getFirst().equals(vertices.getLast())) {
            vertices.add(vertices.getFirst());
          }
          return new Query.GeoPolygon(field, vertices, ignoreUnmapped);
        });
  }

  /** Returns top, left, bottom and right. */
  private static double[] parseEdges(JsonOptions options) {
    List<String> edgeNames = List.of("top", "left", "bottom", "right");
    double[] edges = new double[edgeNames.size()];
    Arrays.setAll(edges, i -> options.getDouble(edgeNames.get(i), Double.NaN));
    for (int latitudeIndex : new int[] {0, 2}) {
      for (int longitudeIndex : new int[] {1, 3}) {
        JsonNode corner =
            options.findNode(edgeNames.get(latitudeIndex) + "_" + edgeNames.get(longitudeIndex));
        if (corner != null) {
          GeoPoint point = GeoPoint.parseCorner(corner, latitudeIndex == 0, longitudeIndex == 3);
          edges[latitudeIndex] = point.lat();
          edges[longitudeIndex] = point.lon();
        }
      }
    }
    String wkt = options.findText("wkt");
    if (wkt != null) {
      Matcher box = WKT_BOX.matcher(wkt);
      if (!box.matches()) {
        throw options.createFailure(
            "[wkt] must be BBOX (left, right, top, bottom), but was [" + wkt + "]");
      }
      Arrays.setAll(edges, i -> Double.parseDouble(box.group(edgeNames.get(i))));
    }
    options.checkFullyRead();
    for (int i = 0; i < edges.length; i++) {
      if (!Double.isFinite(edges[i])) {
        throw WulanException.createIllegalArgument(
            "[geo_bounding_box] requires the [" + edgeNames.get(i) + "] edge");
      }
    }
    return edges;
  }

  private static boolean parseStrictValidation(JsonOptions options) {
    return options
        .getChoice("validation_method", "strict", "coerce", "ignore_malformed")
        .equals("strict");
  }

  private static GeoPoint validatePoint(GeoPoint point, boolean isStrict) {
    if (point.isInRange()) {
      return point;
    } else if (isStrict || !Double.isFinite(point.lat() + point.lon())) {
      throw WulanException.createIllegalArgument(
          "latitude must be in [-90, 90] and longitude in [-180, 180], but the point was ["
              + point.lat()
              + ", "
              + point.lon()
              + "]");
    }
    return point.normalizePoint();
  }
}
