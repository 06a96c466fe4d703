package wulan.dsl.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.POJONode;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query;
import wulan.dsl.json.JsonOptions;
import wulan.dsl.json.UnknownNames;
import wulan.dsl.script.ScriptParser;
import wulan.dsl.search.HitsParser;
import wulan.runtime.Failure;
import wulan.runtime.Json;
import wulan.runtime.OptionLimits;
import wulan.runtime.WulanException;

/** Parses the query DSL. Malformed input is a 400. */
public final class QueryParser {

  private static final String OBJECT_PARSER_ERROR = "x_content_parse_exception";

  private QueryParser() {}

  /** As {@link #parseQuery}, without the limits of options, for a query that is stored. */
  public static Query parseAcceptedQuery(JsonNode json) {
    return OptionLimits.parseAccepted(() -> parseQuery(json));
  }

  /** Parses an object such as {@code {"term": {...}}}. */
  public static Query parseQuery(JsonNode json) {
    if (!json.isObject()) {
      throw WulanException.createParsingError(
          "[_na] query malformed, must start with start_object");
    } else if (json.isEmpty()) {
      throw WulanException.createIllegalArgument("query malformed, empty clause found");
    }
    String type = json.fieldNames().next();
    JsonNode body = json.get(type);
    if (!body.isObject()) {
      throw WulanException.createParsingError(
          "[" + type + "] query malformed, no start_object after query name");
    } else if (json.size() > 1) {
      throw WulanException.createParsingError(
          "[" + type + "] malformed query, expected [END_OBJECT] but found [FIELD_NAME]");
    }
    return switch (type) {
      case "match_all" -> parseOptions(type, body, _ -> Query.MATCH_ALL);
      case "match_none" -> parseOptions(type, body, _ -> new Query.MatchNone());
      case "bool" ->
          parseOptions(new JsonOptions(type, body, OBJECT_PARSER_ERROR), QueryParser::parseBool);
      case "constant_score" ->
          parseOptions(
              type, body, options -> new Query.ConstantScore(parseChild(options, "filter")));
      case "dis_max" -> parseOptions(type, body, QueryParser::parseDisMax);
      case "boosting" -> parseOptions(type, body, QueryParser::parseBoosting);
      case "nested" -> parseOptions(type, body, QueryParser::parseNested);
      case "wrapper" -> parseOptions(type, body, QueryParser::parseWrapper);
      case "function_score" -> parseOptions(type, body, FunctionScoreParser::parseFunctionScore);
      case "script" ->
          parseOptions(
              type, body, options -> new Query.ScriptFilter(ScriptParser.parseScript(options)));
      case "script_score" -> parseOptions(type, body, FunctionScoreParser::parseScriptScore);
      case "term" -> parseFieldQuery(type, body, "value", QueryParser::parseTerm);
      case "terms" ->
          parseOptions(type, body, options -> options.parseField(QueryParser::parseTerms));
      case "range" -> parseFieldQuery(type, body, null, QueryParser::parseRange);
      case "exists" ->
          parseOptions(type, body, options -> new Query.Exists(options.getString("field")));
      case "ids" -> parseOptions(type, body, options -> new Query.Ids(options.getTexts("values")));
      case "prefix" -> parseFieldQuery(type, body, "value", QueryParser::parsePrefix);
      case "wildcard" -> parseFieldQuery(type, body, "value", QueryParser::parseWildcard);
      case "regexp" -> parseFieldQuery(type, body, "value", QueryParser::parseRegexp);
      case "fuzzy" -> parseFieldQuery(type, body, "value", TextQueryParser::parseFuzzy);
      case "match" -> parseMatch(type, body, Query.MatchType.BOOLEAN);
      case "match_phrase" -> parseMatch(type, body, Query.MatchType.PHRASE);
      case "match_phrase_prefix" -> parseMatch(type, body, Query.MatchType.PHRASE_PREFIX);
      case "match_bool_prefix" -> parseMatch(type, body, Query.MatchType.BOOL_PREFIX);
      case "multi_match" -> parseOptions(type, body, TextQueryParser::parseMultiMatch);
      case "query_string" -> parseOptions(type, body, TextQueryParser::parseQueryString);
      case "simple_query_string" ->
          parseOptions(type, body, TextQueryParser::parseSimpleQueryString);
      case "geo_distance" -> parseOptions(type, body, GeoQueryParser::parseGeoDistance);
      case "geo_bounding_box" -> parseOptions(type, body, GeoQueryParser::parseGeoBoundingBox);
      case "geo_polygon" -> parseOptions(type, body, GeoQueryParser::parseGeoPolygon);
      case "distance_feature" ->
          parseOptions(
              type,
              body,
              options ->
                  new Query.DistanceFeature(
                      options.getString("field"),
                      options.getNode("origin"),
                      options.getString("pivot")));
      case "rank_feature" -> parseOptions(type, body, RankFeatureParser::parseRankFeature);
      case "knn" -> parseFieldQuery(type, body, null, KnnParser::parseKnn);
      case "percolate" -> parseOptions(type, body, PercolateParser::parsePercolate);
      case "more_like_this" -> parseOptions(type, body, MoreLikeThisParser::parseMoreLikeThis);
      case "hybrid" ->
          throw WulanException.createIllegalArgument(
              "hybrid query must be a top level query of a search and cannot be wrapped into other queries");
      default ->
          throw UnknownNames.addUnknownName(
              WulanException.createParsingError("unknown query [" + type + "]"), type);
    };
  }

  private static Query parseOptions(
      String type, JsonNode body, Function<JsonOptions, Query> parser) {
    return parseOptions(new JsonOptions(type, body), parser);
  }

  /** Reads {@code boost} and {@code _name}, runs {@code parser}, and rejects the other keys. */
  private static Query parseOptions(JsonOptions options, Function<JsonOptions, Query> parser) {
    float boost = options.getFloat("boost", 1, Float.MAX_VALUE);
    String name = options.findString("_name");
    Query query = parser.apply(options);
    options.checkFullyRead();
    Query boosted = boost == 1 ? query : new Query.Boosted(query, boost);
    return name == null ? boosted : new Query.Named(boosted, name);
  }

  /**
   * Parses {@code {FIELD: {options}}}, or {@code {FIELD: value}} as the option {@code valueKey}.
   */
  private static Query parseFieldQuery(
      String type,
      JsonNode body,
      @Nullable String valueKey,
      BiFunction<String, JsonOptions, Query> parser) {
    return new JsonOptions(type, body)
        .parseField(
            (field, value) -> {
              boolean isShortForm = valueKey != null && !value.isObject();
              return parseOptions(
                  type,
                  isShortForm ? Json.createObject().set(valueKey, value) : value,
                  options -> parser.apply(field, options));
            });
  }

  private static Query parseMatch(String type, JsonNode body, Query.MatchType matchType) {
    return parseFieldQuery(
        type,
        body,
        "query",
        (field, options) -> TextQueryParser.parseMatch(field, matchType, options));
  }

  private static Query parseChild(JsonOptions options, String key) {
    return parseQuery(options.getNode(key));
  }

  private static Query parseBool(JsonOptions options) {
    Query.Bool bool =
        new Query.Bool(
            parseClauses(options, "must"),
            parseClauses(options, "filter"),
            parseClauses(options, "should"),
            parseClauses(options, options.findNode("mustNot") != null ? "mustNot" : "must_not"),
            options.findString("minimum_should_match"));
    boolean isPureNegative =
        bool.must().isEmpty()
            && bool.filter().isEmpty()
            && bool.should().isEmpty()
            && !bool.mustNot().isEmpty();
    return !options.getBoolean("adjust_pure_negative", true) && isPureNegative
        ? new Query.MatchNone()
        : bool;
  }

  private static List<Query> parseClauses(JsonOptions options, String key) {
    try {
      return JsonOptions.toList(options.findNode(key), QueryParser::parseQuery);
    } catch (WulanException exception) {
      Failure cause = exception.getFailure();
      if (cause.reason().startsWith("unknown query") || exception.hasType(OBJECT_PARSER_ERROR)) {
        throw exception;
      }
      throw options
          .createFailure("failed to parse field [" + key + "]: " + cause.reason())
          .getFailure()
          .withCause(cause)
          .toException();
    }
  }

  private static Query parseDisMax(JsonOptions options) {
    return new Query.DisMax(
        JsonOptions.toList(options.getNode("queries"), QueryParser::parseQuery),
        options.getFloat("tie_breaker", 0, 1));
  }

  private static Query parseBoosting(JsonOptions options) {
    options.getNode("negative_boost");
    return new Query.Boosting(
        parseChild(options, "positive"),
        parseChild(options, "negative"),
        options.getFloat("negative_boost", 0, Float.MAX_VALUE));
  }

  private static Query parseNested(JsonOptions options) {
    return new Query.Nested(
        options.getString("path"),
        parseChild(options, "query"),
        options.getEnum("score_mode", Query.NestedScoreMode.AVG),
        options.getBoolean("ignore_unmapped", false),
        parseInnerHits(options));
  }

  private static Query.@Nullable InnerHits parseInnerHits(JsonOptions nestedOptions) {
    JsonNode json = nestedOptions.findNode("inner_hits");
    if (json == null) {
      return null;
    }
    JsonOptions options = new JsonOptions("inner_hits", json, OBJECT_PARSER_ERROR);
    options.findBoolean("ignore_unmapped"); // The option of the nested query decides.
    Query.InnerHits innerHits =
        new Query.InnerHits(
            options.getString("name", nestedOptions.getString("path")),
            HitsParser.parseInnerHits(options));
    options.checkFullyRead();
    return innerHits;
  }

  private static Query parseWrapper(JsonOptions options) {
    // DocumentLookups replaces the Base64 text of a query that has lookups with its tree.
    return parseQuery(
        options.getNode("query") instanceof POJONode node && node.getPojo() instanceof JsonNode tree
            ? tree
            : WrappedQueries.decodeQuery(options));
  }

  private static Query parseTerm(String field, JsonOptions options) {
    Object value = options.findScalar(options.findNode("term") != null ? "term" : "value");
    if (value == null) {
      throw WulanException.createIllegalArgument(
          "[term] value of field [" + field + "] cannot be null");
    }
    return new Query.Term(field, value, options.getBoolean("case_insensitive", false));
  }

  private static Query parseTerms(String field, JsonNode values) {
    if (!values.isArray()) {
      throw WulanException.createParsingError(
          "[terms] query requires an array for ["
              + field
              + "]"
              + (values.isObject()
                  ? ", or in a search a lookup with [index], [id] and [path]"
                  : ""));
    }
    return new Query.Terms(
        field, JsonOptions.toList(values, value -> JsonOptions.toScalar(field, value)));
  }

  private static Query parseRange(String field, JsonOptions options) {
    Bound lower = parseBound(options, "gt", "from", "include_lower");
    Bound upper = parseBound(options, "lt", "to", "include_upper");
    options.getChoice("relation", "intersects", "contains", "within");
    return new Query.Range(
        field,
        lower.value(),
        upper.value(),
        lower.inclusive(),
        upper.inclusive(),
        options.findString("format"),
        options.findString("time_zone"));
  }

  private record Bound(@Nullable Object value, boolean inclusive) {}

  /** As in OpenSearch, a later key replaces an earlier one on the same side. */
  private static Bound parseBound(
      JsonOptions options, String exclusiveKey, String plainKey, String inclusionKey) {
    String inclusiveKey = exclusiveKey + "e";
    Bound bound = new Bound(null, true);
    for (String key : options.listKeys()) {
      if (key.equals(inclusionKey)) {
        bound = new Bound(bound.value(), options.getBoolean(key, true));
      } else if (key.equals(plainKey) && options.findScalar(key) != null) {
        bound = new Bound(options.findScalar(key), bound.inclusive());
      } else if ((key.equals(exclusiveKey) || key.equals(inclusiveKey))
          && options.findScalar(key) != null) {
        bound = new Bound(options.findScalar(key), !key.equals(exclusiveKey));
      }
    }
    return bound;
  }

  private static Query parsePrefix(String field, JsonOptions options) {
    return new Query.Prefix(
        field,
        options.getText("value"),
        options.getBoolean("case_insensitive", false),
        options.findString("rewrite"));
  }

  private static Query parseWildcard(String field, JsonOptions options) {
    return new Query.Wildcard(
        field,
        options.getText(options.findNode("wildcard") != null ? "wildcard" : "value"),
        options.getBoolean("case_insensitive", false),
        options.findString("rewrite"));
  }

  /** {@code flags_value} has the flags as Lucene's bits. */
  private static String parseRegexpFlags(JsonOptions options) {
    if (options.findNode("flags_value") == null) {
      return options.getString("flags", "ALL");
    }
    int bits = options.getInt("flags_value", 0, 0);
    // Lucene 10 has moved the complement from 0x2 to 0x10000, but its ALL of 0xff still has 0x2.
    int complementMask = (bits & 0xffff) == 0xff ? 0x10000 : 0x10002;
    return Stream.of(
            Map.entry("INTERSECTION", 0x1),
            Map.entry("COMPLEMENT", complementMask),
            Map.entry("EMPTY", 0x4),
            Map.entry("ANYSTRING", 0x8),
            Map.entry("INTERVAL", 0x20))
        .filter(flag -> (bits & flag.getValue()) != 0)
        .map(flag -> "|" + flag.getKey())
        .collect(Collectors.joining("", "NONE", ""));
  }

  private static Query parseRegexp(String field, JsonOptions options) {
    return new Query.Regexp(
        field,
        options.getText("value"),
        parseRegexpFlags(options),
        options.getBoolean("case_insensitive", false),
        TextQueryParser.parseMaxDeterminizedStates(options),
        options.findString("rewrite"));
  }
}
