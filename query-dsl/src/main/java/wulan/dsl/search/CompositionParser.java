package wulan.dsl.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import wulan.api.page.Composition;
import wulan.api.page.Fusion;
import wulan.api.page.Hybrid;
import wulan.api.page.PageCursor;
import wulan.api.page.Promotion;
import wulan.api.query.Query;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;
import wulan.api.search.SortKey;
import wulan.dsl.json.JsonOptions;
import wulan.dsl.query.QueryParser;
import wulan.runtime.Json;
import wulan.runtime.WulanException;

/**
 * Parses the parts of one search body that make its {@link Composition}: a {@code hybrid} query,
 * {@code search_pipeline}, {@code promote} and {@code cursor}. Malformed input is a 400.
 */
final class CompositionParser {
  private static final int MAX_HYBRID_QUERY_COUNT = 5;
  private static final int MAX_POSITION_COUNT = 100;

  /** The depth of a hybrid search without hits, whose {@code min_score} affects only the total. */
  private static final int DEFAULT_DEPTH = 10;

  private final JsonOptions options;
  private final HitsRequest hits;
  private final UnaryOperator<Query> queryWrapper;
  private List<Query> hybridQueries = List.of();

  /** 0 if the request has none. */
  private int paginationDepth;

  /** {@code queryWrapper} applies the options of the body that concern each of its queries. */
  CompositionParser(JsonOptions options, HitsRequest hits, UnaryOperator<Query> queryWrapper) {
    this.options = options;
    this.hits = hits;
    this.queryWrapper = queryWrapper;
    JsonNode query = options.findNode("query");
    if (query != null && query.size() == 1 && query.has("hybrid")) {
      parseHybrid(new JsonOptions("hybrid", query.get("hybrid")));
    }
  }

  /** Returns the matches of the body's hybrid query, or null if it has another query. */
  @Nullable Query findHybridUnion() {
    return hybridQueries.isEmpty() ? null : Query.Bool.createUnion(hybridQueries);
  }

  /** Returns the value of {@link wulan.api.search.Rescore#ranksAllMatches}. */
  boolean ranksAllMatches() {
    return !hybridQueries.isEmpty() || hasKey("collapse") || hasKey("promote") || hasKey("cursor");
  }

  /**
   * Returns whether {@code search_after} is the score of a collapsed search that sorts only by it.
   * The hits of such a search have no sort values, so the position is a cursor.
   */
  boolean continuesAfterScore() {
    JsonNode after = options.findNode("search_after");
    return after != null
        && after.isArray()
        && after.size() == 1
        && hits.sort().isEmpty()
        && hits.from() == 0
        && hasKey("collapse");
  }

  /** Returns {@code body}, with a composition if its page or its pipeline needs one. */
  SearchBody addComposition(SearchBody body) {
    JsonNode pipeline = options.findNode("search_pipeline");
    boolean isInline = pipeline != null && pipeline.isObject();
    String pipelineName = isInline ? null : options.findString("search_pipeline");
    Hybrid hybrid =
        createHybrid(body, pipeline != null && isInline ? parseInlineFusion(pipeline) : null);
    Promotion promotion = parsePromotion();
    PageCursor cursor = parseCursor(promotion);
    if (hits.size() == 0) {
      promotion = null;
      cursor = null;
    }
    Composition composition = new Composition(hybrid, promotion, cursor, pipelineName, 0, 0);
    boolean affectsPage = composition.affectsPage(body);
    if (body.terminateAfter() > 0
        && (affectsPage || (body.rescore() != null && body.rescore().ranksAllMatches()))) {
      throw SearchBodyParser.createShardsFailure(
          "[terminate_after] cannot be used with [hybrid], [promote] or [cursor], or with [collapse] and [rescore] or [search_after]");
    }
    return affectsPage || (pipelineName != null && !pipelineName.equals(Composition.NO_PIPELINE))
        ? body.withComposition(composition)
        : body;
  }

  private boolean hasKey(String key) {
    return options.findNode(key) != null;
  }

  private static Fusion parseInlineFusion(JsonNode pipeline) {
    Fusion fusion = SearchPipelineParser.parsePipeline(pipeline);
    return fusion == null ? Fusion.DEFAULT : fusion;
  }

  private void parseHybrid(JsonOptions hybrid) {
    JsonNode filter = hybrid.findNode("filter");
    Query parsedFilter = filter == null ? null : QueryParser.parseQuery(filter);
    String name = hybrid.findString("_name");
    if (hybrid.getDouble("boost", 1) != 1) {
      throw hybrid.createFailure(
          "query does not support [boost]; use the [weights] of a search pipeline");
    }
    hybridQueries =
        JsonOptions.toList(
            hybrid.getNode("queries"),
            json -> {
              Query query = QueryParser.parseQuery(json);
              if (filter != null && parsedFilter != null) {
                query =
                    json.has("knn")
                        ? QueryParser.parseQuery(addKnnFilter(json, filter))
                        : Query.Bool.createFiltered(query, parsedFilter);
              }
              return queryWrapper.apply(name == null ? query : new Query.Named(query, name));
            });
    if (hybridQueries.isEmpty() || hybridQueries.size() > MAX_HYBRID_QUERY_COUNT) {
      throw hybrid.createFailure(
          "[queries] must have 1 to %d queries, but had %d"
              .formatted(MAX_HYBRID_QUERY_COUNT, hybridQueries.size()));
    }
    paginationDepth =
        hybrid.findNode("pagination_depth") == null ? 0 : hybrid.getInt("pagination_depth", 0, 1);
    hybrid.checkFullyRead();
  }

  /**
   * Returns a valid {@code knn} query with {@code filter}, which then applies before its {@code k}.
   */
  private static JsonNode addKnnFilter(JsonNode query, JsonNode filter) {
    JsonNode copy = query.deepCopy();
    for (JsonNode member : copy.get("knn")) {
      if (member instanceof ObjectNode field) {
        ObjectNode combined = Json.createObject();
        combined.putObject("bool").putArray("filter").add(filter);
        if (field.hasNonNull("filter")) {
          combined.withArray("/bool/filter").add(field.get("filter"));
        }
        field.set("filter", combined);
      }
    }
    return copy;
  }

  /** Returns null if no hit needs a fused score, so that the union is a plain query. */
  private @Nullable Hybrid createHybrid(SearchBody body, @Nullable Fusion fusion) {
    if (hybridQueries.isEmpty()) {
      return null;
    } else if (!hits.sort().isEmpty()) {
      if (hits.needsScores() || body.minScore() != null) {
        throw SearchBodyParser.createShardsFailure(
            "a [hybrid] query is sorted either by descending [_score] alone, or by other keys without [_score], [track_scores] and [min_score]");
      }
      return null;
    } else if (hits.size() == 0 && body.minScore() == null) {
      return null;
    } else if (paginationDepth == 0
        && (hits.from() > 0 || hasKey("cursor") || continuesAfterScore())) {
      throw WulanException.createIllegalArgument(
          "pagination_depth param is missing in the search request: a [hybrid] query needs the same [pagination_depth] on every page");
    }
    int defaultDepth = hits.size() == 0 ? DEFAULT_DEPTH : hits.size();
    return new Hybrid(hybridQueries, paginationDepth == 0 ? defaultDepth : paginationDepth, fusion);
  }

  private @Nullable Promotion parsePromotion() {
    if (!hasKey("promote")) {
      return null;
    }
    JsonOptions promote = options.getObject("promote");
    Query query = queryWrapper.apply(QueryParser.parseQuery(promote.getNode("query")));
    List<SortKey> sort = SortParser.parseSort(promote.findNode("sort"));
    int period = promote.findNode("every") == null ? 0 : promote.getInt("every", 0, 1);
    List<Double> positions = promote.getDoubles("positions");
    promote.checkFullyRead();
    int maxPosition = period == 0 ? Integer.MAX_VALUE : period - 1;
    if (positions.isEmpty() || positions.size() > MAX_POSITION_COUNT) {
      throw promote.createFailure(
          "[positions] must have 1 to %d elements, but had %d"
              .formatted(MAX_POSITION_COUNT, positions.size()));
    }
    for (double position : positions) {
      if (position < 0 || position > maxPosition || position != Math.rint(position)) {
        throw promote.createFailure(
            "[positions] must be integers from 0 to %d%s, but had [%s]"
                .formatted(maxPosition, period == 0 ? "" : ", which is below [every]", position));
      }
    }
    return new Promotion(
        query, sort, positions.stream().map(Double::intValue).distinct().sorted().toList(), period);
  }

  private @Nullable PageCursor parseCursor(@Nullable Promotion promotion) {
    String token = options.findText("cursor");
    if (hasKey("search_after") && (token != null || promotion != null)) {
      throw SearchBodyParser.createShardsFailure(
          "[search_after] cannot be used with [cursor] or [promote]; page with [cursor] alone");
    } else if (continuesAfterScore()) {
      return PageCursor.createAfterScore(
          options.getDoubles("search_after").getFirst().floatValue());
    } else if (token == null) {
      return null;
    } else if (hits.from() > 0) {
      throw SearchBodyParser.createShardsFailure(
          "[from] must be 0 with [cursor], but was [" + hits.from() + "]");
    }
    PageCursor cursor = PageCursor.parseToken(token);
    cursor.organic().checkSort(hits.sort());
    if (promotion != null) {
      cursor.promoted().checkSort(promotion.sort());
    }
    return cursor;
  }
}
