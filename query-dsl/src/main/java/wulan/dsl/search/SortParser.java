package wulan.dsl.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Distances;
import wulan.api.query.Query;
import wulan.api.search.SortKey;
import wulan.dsl.json.JsonOptions;
import wulan.dsl.query.QueryParser;
import wulan.dsl.script.ScriptParser;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.mapping.GeoPoint;

/** Parses the {@code sort} of a search. Malformed input is a 400. */
public final class SortParser {
  /** The most keys of one sort. */
  private static final int MAX_KEY_COUNT = 64;

  private SortParser() {}

  /** Parses a key or an array of keys. */
  public static List<SortKey> parseSort(@Nullable JsonNode json) {
    List<SortKey> keys = new ArrayList<>();
    for (JsonNode element : JsonOptions.toList(json, Function.identity())) {
      if (element.isTextual()) {
        keys.add(parseKey(element.asText(), Json.createObject()));
      } else if (element.isObject()) {
        element.properties().forEach(entry -> keys.add(parseKey(entry.getKey(), entry.getValue())));
      } else {
        throw WulanException.createIllegalArgument(
            "malformed sort format, within the sort array, an object, or an actual string are allowed");
      }
    }
    if (keys.size() > MAX_KEY_COUNT) {
      throw WulanException.createIllegalArgument(
          "[sort] can have at most " + MAX_KEY_COUNT + " keys, but had " + keys.size());
    }
    return keys;
  }

  /** Converts the URL parameter's {@code field:order} elements to the body's format. */
  public static ArrayNode convertParameter(List<String> elements) {
    ArrayNode sort = Json.MAPPER.createArrayNode();
    for (String element : elements) {
      int colonIndex = element.lastIndexOf(':');
      if (colonIndex < 0) {
        sort.add(element);
      } else {
        sort.addObject().put(element.substring(0, colonIndex), element.substring(colonIndex + 1));
      }
    }
    return sort;
  }

  private static SortKey parseKey(String name, JsonNode json) {
    JsonOptions options =
        new JsonOptions(
            name.startsWith("_") ? name : "field_sort",
            json.isTextual() ? Json.createObject().set("order", json) : json,
            "x_content_parse_exception");
    boolean descending =
        (name.equals("_score")
                ? options.getChoice("order", "desc", "asc")
                : options.getChoice("order", "asc", "desc"))
            .equals("desc");
    JsonNode nested = options.findNode("nested");
    SortKey key =
        switch (name) {
          case "_score" -> new SortKey.Score(descending);
          case "_doc" -> new SortKey.Doc(descending);
          case "_shard_doc" -> new SortKey.ShardDoc(descending);
          case "_geo_distance", "_geoDistance" -> parseGeoDistance(options, descending);
          case "_script" -> parseScriptKey(options, descending);
          default ->
              new SortKey.Field(
                  name,
                  descending,
                  parseMode(options, descending),
                  options.getText("missing", SortKey.MISSING_LAST),
                  options.findString("unmapped_type"),
                  options.findNode("numeric_type") == null
                      ? null
                      : options.getChoice("numeric_type", "long", "double", "date"));
        };
    options.checkFullyRead();
    return nested == null ? key : parseNested(key, nested);
  }

  private static SortKey parseScriptKey(JsonOptions options, boolean descending) {
    options.getNode("type");
    parseMode(options, descending); // Every mode gives the script's only value.
    return new SortKey.ScriptValue(
        ScriptParser.parseScript(options),
        options.getChoice("type", "number", "string").equals("number"),
        descending);
  }

  private static SortKey parseNested(SortKey key, JsonNode json) {
    JsonOptions options = new JsonOptions("nested", json);
    JsonNode filter = options.findNode("filter");
    SortKey nestedKey =
        new SortKey.Nested(
            key,
            options.getString("path"),
            filter == null ? Query.MATCH_ALL : QueryParser.parseQuery(filter));
    options.checkFullyRead();
    if (!(key instanceof SortKey.Field || key instanceof SortKey.GeoDistance)) {
      throw options.createFailure("applies only to a field or to [_geo_distance]");
    }
    return nestedKey;
  }

  private static SortKey.Mode parseMode(JsonOptions options, boolean descending) {
    return options.getEnum("mode", descending ? SortKey.Mode.MAX : SortKey.Mode.MIN);
  }

  private static SortKey parseGeoDistance(JsonOptions options, boolean descending) {
    SortKey.Mode mode = parseMode(options, descending);
    if (mode == SortKey.Mode.SUM) {
      throw WulanException.createIllegalArgument(
          "sort_mode [sum] isn't supported for sorting by geo distance");
    }
    double metersPerUnit = Distances.getMetersPerUnit(options.getString("unit", "m"));
    boolean planar = options.getChoice("distance_type", "arc", "plane").equals("plane");
    boolean ignoreUnmapped = options.getBoolean("ignore_unmapped", false);
    String validation =
        options.getChoice("validation_method", "strict", "coerce", "ignore_malformed");
    return options.parseField(
        (field, value) -> {
          List<JsonNode> origins =
              value.isArray() && !value.isEmpty() && !value.get(0).isNumber()
                  ? value.valueStream().toList()
                  : List.of(value);
          return new SortKey.GeoDistance(
              field,
              descending,
              mode,
              origins.stream().map(origin -> parseOrigin(origin, validation)).toList(),
              metersPerUnit,
              planar,
              ignoreUnmapped);
        });
  }

  private static SortKey.Point parseOrigin(JsonNode json, String validation) {
    GeoPoint point = GeoPoint.parsePoint(json);
    if (!point.isInRange()) {
      if (validation.equals("strict")) {
        throw WulanException.createIllegalArgument(
            "[_geo_distance] latitude must be within 90 degrees and longitude within 180, but the point was ["
                + json
                + "]");
      }
      point = point.normalizePoint();
    }
    return new SortKey.Point(point.lat(), point.lon());
  }
}
