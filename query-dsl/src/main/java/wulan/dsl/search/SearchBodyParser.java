package wulan.dsl.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query;
import wulan.api.query.ScoreFunction;
import wulan.api.search.Collapse;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchAfter;
import wulan.api.search.SearchBody;
import wulan.api.search.SortKey;
import wulan.api.suggest.Suggester;
import wulan.dsl.aggregation.AggregationParser;
import wulan.dsl.json.JsonOptions;
import wulan.dsl.json.ShardErrors;
import wulan.dsl.query.QueryParser;
import wulan.dsl.suggest.SuggestParser;
import wulan.runtime.Failure;
import wulan.runtime.Json;
import wulan.runtime.Units;
import wulan.runtime.WulanException;

/** Parses the body of a search. Malformed input is a 400. */
public final class SearchBodyParser {
  private static final int DEFAULT_TOTAL_HITS_LIMIT = 10_000;
  private static final String INEXACT_TOTAL_PREFIX =
      "[rest_total_hits_as_int] cannot be used if the tracking of total hits is not accurate, got ";

  /**
   * A body with the parts that address the request.
   *
   * @param timeoutNanos at most 0 if not given
   * @param pointInTimeKeepAliveNanos -1 if not given
   */
  public record ParsedBody(
      SearchBody body,
      long timeoutNanos,
      @Nullable String pointInTimeId,
      long pointInTimeKeepAliveNanos) {}

  private SearchBodyParser() {}

  /**
   * With {@code exactTotal}, the total is counted exactly or not at all, and by default exactly.
   */
  public static ParsedBody parseBody(JsonNode json, @Nullable Query uriQuery, boolean exactTotal) {
    JsonOptions options = new JsonOptions("search", json);
    List<Suggester> suggesters = SuggestParser.parseSuggesters(options.findNode("suggest"));
    boolean onlySuggests =
        !suggesters.isEmpty() && !json.hasNonNull("aggs") && !json.hasNonNull("aggregations");
    HitsRequest hits = HitsParser.parseHitsRequest(options, 10);
    UnaryOperator<Query> queryWrapper =
        inner ->
            applySlice(
                applyIndexBoosts(inner, options.findNode("indices_boost")),
                options.findNode("slice"));
    CompositionParser composition = new CompositionParser(options, hits, queryWrapper);
    Query query = composition.findHybridUnion();
    if (query == null) {
      Query bodyQuery =
          Objects.requireNonNullElse(
              parseOptionalQuery(options, "query"),
              onlySuggests ? new Query.MatchNone() : Query.MATCH_ALL);
      query = queryWrapper.apply(uriQuery != null ? uriQuery : bodyQuery);
    } else if (uriQuery != null) {
      throw WulanException.createIllegalArgument("[q] cannot be used with a [hybrid] query");
    }
    Double minScore = options.findDouble("min_score");
    JsonNode aggregations = options.findNode(json.has("aggs") ? "aggs" : "aggregations");
    SearchBody body =
        new SearchBody(
            query,
            parseOptionalQuery(options, "post_filter"),
            minScore == null ? null : minScore.floatValue(),
            hits,
            composition.continuesAfterScore()
                ? null
                : parseSearchAfter(options.findNode("search_after"), hits),
            parseCollapse(options.findNode("collapse")),
            parseTotalHitsLimit(options, exactTotal),
            options.getInt("terminate_after", 0, 0),
            aggregations == null ? List.of() : AggregationParser.parseAggregations(aggregations),
            RescoreParser.parseRescore(
                options.findNode("rescore"), hits, composition.ranksAllMatches()));
    body = composition.addComposition(body);
    // These two concern only the coordinator, which reads them from the JSON.
    options.getStrings("stats");
    options.getBoolean("profile", false);
    String timeout = options.findString("timeout");
    long timeoutNanos = timeout == null ? -1 : Units.parseNanos("timeout", timeout);
    String pointInTimeId = null;
    long keepAliveNanos = -1;
    JsonNode pointInTime = options.findNode("pit");
    if (pointInTime != null) {
      JsonOptions pointInTimeOptions = new JsonOptions("pit", pointInTime);
      pointInTimeId = pointInTimeOptions.getText("id");
      keepAliveNanos =
          Units.parseNanos("keep_alive", pointInTimeOptions.getString("keep_alive", "-1"));
      pointInTimeOptions.checkFullyRead();
    }

    options.checkFullyRead();
    checkCollapsedPaging(body);
    return new ParsedBody(
        suggesters.isEmpty() ? body : body.withSuggesters(suggesters),
        timeoutNanos,
        pointInTimeId,
        keepAliveNanos);
  }

  private static @Nullable Query parseOptionalQuery(JsonOptions options, String key) {
    JsonNode json = options.findNode(key);
    return json == null ? null : QueryParser.parseQuery(json);
  }

  /** Multiplies the scores in each index by the first boost whose pattern matches the index. */
  private static Query applyIndexBoosts(Query query, @Nullable JsonNode json) {
    if (json == null || (json.isContainerNode() && json.isEmpty())) {
      return query;
    }
    ObjectNode functionScore = Json.createObject();
    ArrayNode functions = functionScore.putObject("function_score").putArray("functions");
    for (JsonNode boosts : JsonOptions.toList(json, element -> element)) {
      JsonOptions options = new JsonOptions("indices_boost", boosts);
      boosts
          .fieldNames()
          .forEachRemaining(
              pattern ->
                  functions
                      .addObject()
                      .put("weight", options.getFloat(pattern, 1, Float.MAX_VALUE))
                      .putObject("filter")
                      .putObject("term")
                      .put("_index", pattern));
    }
    return new Query.FunctionScore(
        query,
        ((Query.FunctionScore) QueryParser.parseQuery(functionScore)).functions(),
        ScoreFunction.ScoreMode.FIRST,
        ScoreFunction.BoostMode.MULTIPLY,
        Float.MAX_VALUE,
        null);
  }

  /** Restricts {@code query} to the {@code slice} that {@code json} defines, if any. */
  public static Query applySlice(Query query, @Nullable JsonNode json) {
    if (json == null) {
      return query;
    }
    JsonOptions options = new JsonOptions("slice", json, "x_content_parse_exception");
    options.getChoice("field", "_id");
    Query.Slice slice = new Query.Slice(options.getInt("id", -1, 0), options.getInt("max", 0, 2));
    options.checkFullyRead();
    if (slice.sliceIndex() >= slice.sliceCount()) {
      throw options.createFailure(
          "[max] must be greater than [id], but they were "
              + slice.sliceCount()
              + " and "
              + slice.sliceIndex());
    }
    return Query.Bool.createFiltered(query, slice);
  }

  /** Returns whether {@code failure} refuses a {@code track_total_hits} with {@code exactTotal}. */
  public static boolean isInexactTotalFailure(Failure failure) {
    return failure.reason().startsWith(INEXACT_TOTAL_PREFIX);
  }

  private static int parseTotalHitsLimit(JsonOptions options, boolean exactTotal) {
    int limit =
        switch (options.findString("track_total_hits")) {
          case null -> exactTotal ? SearchBody.COUNT_ALL : DEFAULT_TOTAL_HITS_LIMIT;
          case "true", "" -> SearchBody.COUNT_ALL;
          case "false" -> SearchBody.COUNT_NONE;
          default -> options.getInt("track_total_hits", 0, Integer.MIN_VALUE);
        };
    if (limit < SearchBody.COUNT_NONE) {
      throw createShardsFailure(
          "[track_total_hits] parameter must be positive or equals to -1, got " + limit);
    } else if (exactTotal && limit != SearchBody.COUNT_ALL && limit != SearchBody.COUNT_NONE) {
      throw WulanException.createIllegalArgument(INEXACT_TOTAL_PREFIX + limit);
    }
    return limit;
  }

  private static @Nullable SearchAfter parseSearchAfter(@Nullable JsonNode json, HitsRequest hits) {
    if (json == null) {
      return null;
    } else if (!json.isArray() || json.isEmpty()) {
      throw WulanException.createParsingError(
          "[search_after] must be an array with at least one value, but was [" + json + "]");
    }
    List<@Nullable Object> values = new ArrayList<>();
    json.forEach(
        value -> values.add(value.isNull() ? null : JsonOptions.toScalar("search_after", value)));
    if (hits.from() > 0) {
      throw createShardsFailure("`from` parameter must be set to 0 when `search_after` is used.");
    } else if (hits.sort().isEmpty()) {
      throw createShardsFailure(
          "Sort must contain at least one field when `search_after` is used.");
    } else if (hits.sort().size() != values.size()) {
      throw createShardsFailure(
          "search_after has "
              + values.size()
              + " value(s) but sort has "
              + hits.sort().size()
              + ".");
    }
    return SearchAfter.ofValues(values);
  }

  private static @Nullable Collapse parseCollapse(@Nullable JsonNode json) {
    if (json == null) {
      return null;
    }
    JsonOptions options = new JsonOptions("collapse", json);
    Collapse collapse =
        new Collapse(
            options.getString("field"),
            new LinkedHashMap<>(),
            new LinkedHashMap<>(),
            options.getInt("max_concurrent_group_searches", 16, 1),
            options.getInt("max_hits_per_group", 1, 1));
    for (JsonOptions innerOptions :
        JsonOptions.toList(
            options.findNode("inner_hits"), element -> new JsonOptions("inner_hits", element))) {
      innerOptions.findBoolean("ignore_unmapped"); // The collapse field is always mapped.
      String name = innerOptions.getString("name", collapse.field());
      if (collapse.innerHits().put(name, HitsParser.parseInnerHits(innerOptions)) != null) {
        throw WulanException.createIllegalArgument(
            "[inner_hits] already contains an entry for key [" + name + "]");
      }
      if (innerOptions.findNode("collapse") != null) {
        JsonOptions innerCollapse = innerOptions.getObject("collapse");
        collapse
            .innerCollapses()
            .put(name, new Collapse(innerCollapse.getString("field"), Map.of(), Map.of(), 1, 1));
        innerCollapse.checkFullyRead();
      }
      innerOptions.checkFullyRead();
    }
    options.checkFullyRead();
    return collapse;
  }

  /** OpenSearch refuses these requests too. A cursor pages them, and takes fewer rounds. */
  private static void checkCollapsedPaging(SearchBody body) {
    List<SortKey> sort = body.hits().sort();
    if (body.collapse() != null
        && body.searchAfter() != null
        && !sort.isEmpty()
        && sort.getFirst() instanceof SortKey.Field key
        && !(sort.size() == 1 && key.field().equals(body.collapse().field()))) {
      throw createShardsFailure(
          "collapse field and sort field must be the same when use `collapse` in conjunction with `search_after`; sort by [_score], or page with [cursor]");
    }
  }

  /** Returns a 400 in the form of the errors that OpenSearch detects on the shards. */
  public static WulanException createShardsFailure(String reason) {
    return ShardErrors.wrapCause("all shards failed", WulanException.createIllegalArgument(reason));
  }
}
