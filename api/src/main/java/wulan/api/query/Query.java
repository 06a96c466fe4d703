package wulan.api.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.api.search.HitsRequest;
import wulan.api.search.SortKey;

/**
 * A parsed query, independent of any mapping. Instances are immutable and have value equality.
 * Every {@code Object} value is a {@code String}, {@code Long}, {@code Double} or {@code Boolean}.
 */
public sealed interface Query {

  Query MATCH_ALL = new MatchAll();

  record MatchAll() implements Query {}

  record MatchNone() implements Query {}

  /** Any query with a {@code boost} other than 1. */
  record Boosted(Query query, float boost) implements Query {}

  /** Any query with a {@code _name}, which hits report in {@code matched_queries}. */
  record Named(Query query, String name) implements Query {}

  record Bool(
      List<Query> must,
      List<Query> filter,
      List<Query> should,
      List<Query> mustNot,
      @Nullable String minimumShouldMatch)
      implements Query {
    /** Returns {@code query} with its scores, restricted to the matches of {@code filter}. */
    public static Bool createFiltered(Query query, Query filter) {
      return new Bool(List.of(query), List.of(filter), List.of(), List.of(), null);
    }
  }

  record ConstantScore(Query filter) implements Query {}

  record DisMax(List<Query> queries, float tieBreaker) implements Query {}

  record Boosting(Query positive, Query negative, float negativeBoost) implements Query {}

  record Nested(
      String path,
      Query query,
      NestedScoreMode scoreMode,
      boolean ignoreUnmapped,
      @Nullable InnerHits innerHits)
      implements Query {}

  /** The matching nested documents that each hit lists under {@code name}. */
  record InnerHits(String name, HitsRequest request) {}

  /** The documents whose ID hashes to {@code sliceIndex} modulo {@code sliceCount}. */
  record Slice(int sliceIndex, int sliceCount) implements Query {}

  enum NestedScoreMode {
    AVG,
    SUM,
    MIN,
    MAX,
    NONE
  }

  record Term(String field, Object value, boolean caseInsensitive) implements Query {}

  record Terms(String field, List<Object> values) implements Query {}

  /** A null bound is unbounded. {@code format} and {@code timeZone} apply to date fields. */
  record Range(
      String field,
      @Nullable Object lower,
      @Nullable Object upper,
      boolean includeLower,
      boolean includeUpper,
      @Nullable String format,
      @Nullable String timeZone)
      implements Query {}

  record Exists(String field) implements Query {}

  record Ids(List<String> ids) implements Query {}

  record Prefix(String field, String value, boolean caseInsensitive, @Nullable String rewrite)
      implements Query {}

  record Wildcard(String field, String pattern, boolean caseInsensitive, @Nullable String rewrite)
      implements Query {}

  /**
   * @param flags operator names separated by {@code |}, such as {@code INTERVAL|ANYSTRING}
   */
  record Regexp(
      String field,
      String pattern,
      String flags,
      boolean caseInsensitive,
      int maxDeterminizedStates,
      @Nullable String rewrite)
      implements Query {}

  record Fuzzy(String field, String value, Fuzziness fuzziness) implements Query {}

  /**
   * {@code match}, {@code match_phrase}, {@code match_phrase_prefix}, {@code match_bool_prefix}.
   */
  record Match(String field, String text, MatchType type, MatchOptions options) implements Query {}

  enum MatchType {
    BOOLEAN,
    PHRASE,
    PHRASE_PREFIX,
    BOOL_PREFIX
  }

  /**
   * @param fields boosts by field name or pattern; empty for the index's default fields
   */
  record MultiMatch(
      Map<String, Float> fields,
      String text,
      MultiMatchType type,
      @Nullable Float tieBreaker,
      MatchOptions options)
      implements Query {}

  enum MultiMatchType {
    BEST_FIELDS(MatchType.BOOLEAN, 0),
    MOST_FIELDS(MatchType.BOOLEAN, 1),
    CROSS_FIELDS(MatchType.BOOLEAN, 0),
    PHRASE(MatchType.PHRASE, 0),
    PHRASE_PREFIX(MatchType.PHRASE_PREFIX, 0),
    BOOL_PREFIX(MatchType.BOOL_PREFIX, 1);

    public final MatchType matchType;
    public final float defaultTieBreaker;

    MultiMatchType(MatchType matchType, float defaultTieBreaker) {
      this.matchType = matchType;
      this.defaultTieBreaker = defaultTieBreaker;
    }
  }

  /**
   * A query in Lucene's syntax.
   *
   * @param match the text, the default fields and the options for each unprefixed clause
   * @param fuzziness applies to terms that end with {@code ~}
   */
  record QueryString(
      MultiMatch match,
      Fuzziness fuzziness,
      @Nullable String quoteAnalyzer,
      @Nullable String quoteFieldSuffix,
      boolean analyzeWildcard,
      boolean allowLeadingWildcard,
      int maxDeterminizedStates,
      @Nullable String rewrite,
      @Nullable String timeZone)
      implements Query {}

  /**
   * @param flags operator names separated by {@code |}, such as {@code OR|AND|PREFIX}
   */
  record SimpleQueryString(
      MultiMatch match,
      Fuzziness fuzziness,
      String flags,
      @Nullable String quoteFieldSuffix,
      boolean analyzeWildcard)
      implements Query {}

  record GeoDistance(
      String field, double latitude, double longitude, double meters, boolean ignoreUnmapped)
      implements Query {}

  /** {@code vertices} is a closed ring. */
  record GeoPolygon(String field, List<SortKey.Point> vertices, boolean ignoreUnmapped)
      implements Query {}

  /** Scores {@code pivot / (pivot + distance)} on a date or geo point field. */
  record DistanceFeature(String field, JsonNode origin, String pivot) implements Query {}

  /**
   * Searches for the most significant terms of some texts and documents.
   *
   * @param fields empty for the index's default fields
   */
  record MoreLikeThis(
      List<String> fields,
      List<String> texts,
      List<JsonNode> documents,
      TermSelection selection,
      @Nullable String analyzer,
      String minimumShouldMatch)
      implements Query {}

  /**
   * Which terms {@link MoreLikeThis} uses. A {@code maxWordLength} or {@code boostFactor} of 0 is
   * none.
   */
  record TermSelection(
      int maxTermCount,
      int minTermFrequency,
      int minDocFrequency,
      int maxDocFrequency,
      int minWordLength,
      int maxWordLength,
      List<String> stopWords,
      float boostFactor) {}

  /** The box crosses the date line if {@code right} is less than {@code left}. */
  record GeoBoundingBox(
      String field, double top, double left, double bottom, double right, boolean ignoreUnmapped)
      implements Query {}

  /**
   * @param scoreMode combines the functions' values
   * @param boostMode combines the result with the query's score
   */
  record FunctionScore(
      Query query,
      List<ScoreFunction> functions,
      ScoreFunction.ScoreMode scoreMode,
      ScoreFunction.BoostMode boostMode,
      float maxBoost,
      @Nullable Float minScore)
      implements Query {}
}
