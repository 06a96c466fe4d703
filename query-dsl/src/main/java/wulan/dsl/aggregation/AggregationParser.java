package wulan.dsl.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.AggregationType.MetricKind;
import wulan.api.aggregation.BucketComparators;
import wulan.api.aggregation.BucketOrder;
import wulan.api.aggregation.GeoFunction;
import wulan.api.aggregation.ValueFormat;
import wulan.api.aggregation.ValueSource;
import wulan.api.query.Distances;
import wulan.api.query.Query;
import wulan.api.script.Script;
import wulan.api.search.SortKey;
import wulan.dsl.json.JsonOptions;
import wulan.dsl.json.UnknownNames;
import wulan.dsl.query.QueryParser;
import wulan.dsl.script.ScriptParser;
import wulan.dsl.search.HitsParser;
import wulan.runtime.WulanException;
import wulan.state.mapping.GeoPoint;

/** Parses the {@code aggs} section of a search. Malformed input is a 400. */
public final class AggregationParser {
  /** A comparison of two buckets recurses once for each key. */
  private static final int MAX_ORDER_KEY_COUNT = 64;

  private static final int MAX_GEOHASH_LENGTH = 12;
  private static final double EQUATOR_METERS = 2 * Math.PI * 6_378_137;
  private static final double MERIDIAN_METERS = Math.PI * 6_356_752.314245;
  private static final String ERROR_TYPE = "x_content_parse_exception";
  private static final int MAX_PRECISION_THRESHOLD = 40_000;
  private static final int MAX_PERCENTILE_COUNT = 128;

  private AggregationParser() {}

  /** Parses an object that maps names to aggregations. */
  public static List<Aggregation> parseAggregations(JsonNode json) {
    return PipelineParser.orderByDependency(parseSiblings(json), null);
  }

  private static List<Aggregation> parseSiblings(JsonNode json) {
    if (!json.isObject()) {
      throw WulanException.createParsingError(
          "[aggs] must be an object, but was [" + json.getNodeType() + "]");
    }
    List<Aggregation> aggregations = new ArrayList<>();
    for (Map.Entry<String, JsonNode> entry : json.properties()) {
      aggregations.add(parseAggregation(entry.getKey(), entry.getValue()));
    }
    return aggregations;
  }

  private static Aggregation parseAggregation(String name, JsonNode json) {
    if (name.isEmpty() || name.contains("[") || name.contains("]") || name.contains(">")) {
      throw WulanException.createParsingError(
          "Invalid aggregation name ["
              + name
              + "]. Aggregation names can contain any character except '[', ']', and '>'");
    }
    List<Aggregation> children = null;
    JsonNode meta = null;
    String typeName = null;
    for (Map.Entry<String, JsonNode> entry : json.properties()) {
      String key = entry.getKey();
      boolean isChildren = key.equals("aggs") || key.equals("aggregations");
      if (!entry.getValue().isObject()) {
        throw WulanException.createParsingError(
            "Expected an object under [" + key + "] in [" + name + "]");
      } else if (key.equals("meta")) {
        meta = entry.getValue();
      } else if (isChildren ? children != null : typeName != null) {
        throw WulanException.createParsingError(
            "Found a second definition [" + key + "] in [" + name + "]");
      } else if (isChildren) {
        children = parseSiblings(entry.getValue());
      } else {
        typeName = key;
      }
    }
    if (typeName == null) {
      throw WulanException.createParsingError("Missing definition for aggregation [" + name + "]");
    }
    children = Objects.requireNonNullElse(children, List.of());
    for (Aggregation child : children) {
      if (child.type() instanceof AggregationType.Global) {
        throw WulanException.createIllegalArgument(
            "Aggregation ["
                + name
                + "] cannot have the global sub-aggregation ["
                + child.name()
                + "]; [global] is only valid at the top level");
      }
    }
    AggregationType type = parseType(typeName, json.get(typeName), children);
    if (!children.isEmpty() && !type.hasBuckets()) {
      throw WulanException.createIllegalArgument(
          "Aggregator [" + name + "] of type [" + typeName + "] cannot accept sub-aggregations");
    }
    return new Aggregation(name, type, PipelineParser.orderByDependency(children, type), meta);
  }

  private static AggregationType parseType(
      String typeName, JsonNode body, List<Aggregation> children) {
    if (typeName.equals("filter")) {
      return new AggregationType.Filter(QueryParser.parseQuery(body));
    }
    JsonOptions options = new JsonOptions(typeName, body, ERROR_TYPE);
    AggregationType type =
        switch (typeName) {
          case "terms" -> TermsParser.parseTerms(options, children);
          case "range" -> parseRange(options, parseValueSource(options), false);
          case "date_range" -> parseRange(options, parseValueSource(options), true);
          case "geo_distance" ->
              parseRange(
                  options,
                  parseValueSource(options).withGeoFunction(parseDistance(options)),
                  false);
          case "geohash_grid" ->
              TermsParser.parseGrid(
                  options, new GeoFunction.GeohashGrid(parseGeohashLength(options)), children);
          case "geotile_grid" ->
              TermsParser.parseGrid(
                  options,
                  new GeoFunction.TileGrid(options.getInt("precision", 7, 0, 29)),
                  children);
          case "geo_bounds" ->
              new AggregationType.GeoBounds(
                  parseValueSource(options), options.getBoolean("wrap_longitude", true));
          case "geo_centroid" -> new AggregationType.GeoCentroid(parseValueSource(options));
          case "composite" -> CompositeParser.parseComposite(options);
          case "extended_stats" ->
              new AggregationType.ExtendedStats(
                  parseValueSource(options), options.getFloat("sigma", 2, Float.MAX_VALUE));
          case "percentiles", "percentile_ranks" ->
              parsePercentiles(options, typeName.equals("percentile_ranks"));
          case "derivative",
              "cumulative_sum",
              "min_bucket",
              "max_bucket",
              "sum_bucket",
              "avg_bucket",
              "stats_bucket" ->
              PipelineParser.parsePipeline(typeName, options);
          case "bucket_script", "bucket_selector" ->
              PipelineParser.parseBucketScript(options, typeName.equals("bucket_selector"));
          case "bucket_sort" -> PipelineParser.parseBucketSort(options);
          case "histogram" ->
              HistogramParser.parseHistogram(
                  options, HistogramParser.parseNumericRounding(options), children);
          case "date_histogram" ->
              HistogramParser.parseHistogram(
                  options, HistogramParser.parseDateRounding(options), children);
          case "filters" -> parseFilters(options);
          case "global" -> new AggregationType.Global();
          case "missing" -> new AggregationType.Missing(parseValueSource(options));
          case "nested" -> new AggregationType.Nested(options.getString("path"));
          case "reverse_nested" -> new AggregationType.ReverseNested(options.findString("path"));
          case "min", "max", "sum", "avg", "stats", "value_count" ->
              new AggregationType.Metric(
                  MetricKind.valueOf(typeName.toUpperCase(Locale.ROOT)), parseValueSource(options));
          case "top_hits" -> new AggregationType.TopHits(HitsParser.parseInnerHits(options));
          case "cardinality" -> {
            options.getChoice(
                "execution_hint", "direct", "ordinals"); // The hint cannot change the count.
            yield new AggregationType.Cardinality(
                parseValueSource(options),
                Math.min(MAX_PRECISION_THRESHOLD, options.getInt("precision_threshold", 3000, 0)));
          }
          default ->
              throw UnknownNames.addUnknownName(
                  WulanException.createParsingError("Unknown aggregation type [" + typeName + "]"),
                  typeName);
        };
    options.checkFullyRead();
    return type;
  }

  static ValueSource parseValueSource(JsonOptions options) {
    String field = options.findString("field");
    Script script = ScriptParser.findScript(options);
    if (field == null && script == null) {
      throw WulanException.createIllegalArgument(
          "Required one of [field] and [script], but none were specified");
    }
    return new ValueSource(
        Objects.requireNonNullElse(field, ""),
        options.findScalar("missing"),
        options.findString("format"),
        options.findString("time_zone"),
        switch (options.findString("value_type")) {
          case null -> null;
          case "string" -> ValueFormat.Kind.STRING;
          case "long", "integer", "short", "byte" -> ValueFormat.Kind.LONG;
          case "double", "float", "number", "numeric" -> ValueFormat.Kind.DOUBLE;
          default ->
              ValueFormat.Kind.valueOf(
                  options
                      .getChoice("value_type", "date", "ip", "boolean", "string", "long", "double")
                      .toUpperCase(Locale.ROOT));
        },
        null,
        script);
  }

  /** Parses {@code order}. The result has one key order, at its end, which breaks all ties. */
  static List<BucketOrder> parseOrder(
      JsonOptions options, BucketOrder defaultOrder, List<Aggregation> children) {
    List<BucketOrder> order = new ArrayList<>();
    for (JsonNode element : JsonOptions.toList(options.findNode("order"), node -> node)) {
      JsonOptions directions = new JsonOptions("order", element, ERROR_TYPE);
      String path = null;
      for (Map.Entry<String, JsonNode> entry : element.properties()) {
        path = entry.getKey();
      }
      if (path == null) {
        throw options.createFailure("[order] must name a key");
      }
      boolean ascending = directions.getChoice(path, "asc", "desc").equals("asc");
      order.add(
          new BucketOrder(
              path.equals("_term") || path.equals("_time") ? BucketOrder.KEY : path, ascending));
    }
    if (order.size() > MAX_ORDER_KEY_COUNT) {
      throw options.createFailure(
          "[order] can have at most %d keys, but had %d"
              .formatted(MAX_ORDER_KEY_COUNT, order.size()));
    } else if (order.isEmpty()) {
      order.add(defaultOrder);
    }
    order.add(BucketOrder.KEY_ASCENDING);
    BucketComparators.createComparator(order, children);
    int keyIndex = order.stream().map(BucketOrder::path).toList().indexOf(BucketOrder.KEY);
    return List.copyOf(order.subList(0, keyIndex + 1));
  }

  private static AggregationType parseRange(
      JsonOptions options, ValueSource source, boolean isDateRange) {
    List<AggregationType.Interval> intervals =
        JsonOptions.toList(options.findNode("ranges"), AggregationParser::parseInterval);
    if (intervals.isEmpty()) {
      throw WulanException.createIllegalArgument("No [ranges] specified for the range aggregation");
    }
    return new AggregationType.Range(
        source, intervals, options.getBoolean("keyed", false), isDateRange);
  }

  /**
   * A distance selects the shortest geohash whose cells are that small, as OpenSearch computes it.
   */
  private static int parseGeohashLength(JsonOptions options) {
    String precision = options.getString("precision", "");
    if (!precision.matches(".*[a-zA-Z]")) {
      return options.getInt("precision", 5, 1, MAX_GEOHASH_LENGTH);
    }
    double meters = Distances.parseMeters(precision, "m");
    double cellWidth = meters / (1 + MERIDIAN_METERS / EQUATOR_METERS);
    double cellCount = Math.ceil(EQUATOR_METERS / cellWidth);
    for (int length = 1; meters > 0 && length <= MAX_GEOHASH_LENGTH; length++) {
      // Characters have 3 and 2 bits of the longitude in turn.
      if ((double) (1L << Math.ceilDiv(5 * length, 2)) >= cellCount) {
        return length;
      }
    }
    throw options.createFailure("[precision] is too high: [" + precision + "]");
  }

  private static GeoFunction parseDistance(JsonOptions options) {
    options.getChoice("distance_type", "arc");
    GeoPoint origin = GeoPoint.parsePoint(options.getNode("origin"));
    if (!origin.isInRange()) {
      throw options.createFailure("[origin] is out of range: " + options.getNode("origin"));
    }
    return new GeoFunction.Distance(
        new SortKey.Point(origin.lat(), origin.lon()),
        Distances.getMetersPerUnit(options.getString("unit", "m")));
  }

  private static AggregationType parsePercentiles(JsonOptions options, boolean ranks) {
    String keysName = ranks ? "values" : "percents";
    List<Double> keys =
        !ranks && options.findNode(keysName) == null
            ? List.of(1.0, 5.0, 25.0, 50.0, 75.0, 95.0, 99.0)
            : options.getDoubles(keysName).stream().sorted().distinct().toList();
    if (keys.isEmpty() || keys.size() > MAX_PERCENTILE_COUNT) {
      throw options.createFailure(
          "["
              + keysName
              + "] must have from 1 to "
              + MAX_PERCENTILE_COUNT
              + " numbers, but had "
              + keys.size());
    } else if (!ranks && (keys.getFirst() < 0 || keys.getLast() > 100)) {
      throw options.createFailure("[percents] must be from 0 to 100, but were " + keys);
    }
    JsonOptions digest = options.getObject("tdigest");
    int compression = Math.max(10, digest.getInt("compression", 100, 0, 10_000));
    digest.checkFullyRead();
    return new AggregationType.Percentiles(
        parseValueSource(options), ranks, keys, compression, options.getBoolean("keyed", true));
  }

  private static AggregationType.Interval parseInterval(JsonNode json) {
    JsonOptions options = new JsonOptions("ranges", json, ERROR_TYPE);
    AggregationType.Interval interval =
        new AggregationType.Interval(
            options.findString("key"), options.findScalar("from"), options.findScalar("to"));
    options.checkFullyRead();
    return interval;
  }

  private static AggregationType parseFilters(JsonOptions options) {
    JsonNode filters = options.findNode("filters");
    if (filters == null || filters.isEmpty()) {
      throw WulanException.createIllegalArgument("[filters] cannot be empty.");
    }
    String otherKey = options.findString("other_bucket_key");
    boolean hasOtherBucket = options.getBoolean("other_bucket", otherKey != null);
    otherKey = hasOtherBucket ? Objects.requireNonNullElse(otherKey, "_other_") : null;
    if (filters.isArray()) {
      return new AggregationType.Filters(
          null, JsonOptions.toList(filters, QueryParser::parseQuery), otherKey);
    }
    SortedMap<String, Query> queries = new TreeMap<>();
    filters
        .properties()
        .forEach(entry -> queries.put(entry.getKey(), QueryParser.parseQuery(entry.getValue())));
    return new AggregationType.Filters(
        List.copyOf(queries.keySet()), List.copyOf(queries.values()), otherKey);
  }
}
