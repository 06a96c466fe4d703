package wulan.api.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.api.script.Script;
import wulan.api.search.HitsRequest;
import wulan.api.search.SortKey;
import wulan.runtime.codec.RecordTrees;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;

/**
 * A parsed query, independent of any mapping. Instances are immutable and have value equality.
 * Every {@code Object} value is a {@code String}, {@code Long}, {@code Double} or {@code Boolean}.
 */
public sealed interface Query {

  Query MATCH_ALL = new MatchAll();

  @TypeId(1)
  record MatchAll() implements Query {}

  @TypeId(2)
  record MatchNone() implements Query {}

  /** Any query with a {@code boost} other than 1. */
  @TypeId(3)
  record Boosted(Query query, float boost) implements Query {}

  /** Any query with a {@code _name}, which hits report in {@code matched_queries}. */
  @TypeId(4)
  record Named(Query query, String name) implements Query {}

  @TypeId(5)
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

    /** Returns the matches of any of {@code queries}, with the sum of their scores. */
    public static Bool createUnion(List<Query> queries) {
      return new Bool(List.of(), List.of(), queries, List.of(), null);
    }
  }

  @TypeId(6)
  record ConstantScore(Query filter) implements Query {}

  @TypeId(7)
  record DisMax(List<Query> queries, float tieBreaker) implements Query {}

  @TypeId(8)
  record Boosting(Query positive, Query negative, float negativeBoost) implements Query {}

  @TypeId(9)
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
  @TypeId(10)
  record Slice(int sliceIndex, int sliceCount) implements Query {}

  enum NestedScoreMode {
    @TypeId(0)
    AVG,
    @TypeId(1)
    SUM,
    @TypeId(2)
    MIN,
    @TypeId(3)
    MAX,
    @TypeId(4)
    NONE
  }

  @TypeId(11)
  record Term(String field, Object value, boolean caseInsensitive) implements Query {}

  @TypeId(12)
  record Terms(String field, List<Object> values) implements Query {}

  /** A null bound is unbounded. {@code format} and {@code timeZone} apply to date fields. */
  @TypeId(13)
  record Range(
      String field,
      @Nullable Object lower,
      @Nullable Object upper,
      boolean includeLower,
      boolean includeUpper,
      @Nullable String format,
      @Nullable String timeZone)
      implements Query {}

  @TypeId(14)
  record Exists(String field) implements Query {}

  @TypeId(15)
  record Ids(List<String> ids) implements Query {}

  @TypeId(16)
  record Prefix(String field, String value, boolean caseInsensitive, @Nullable String rewrite)
      implements Query {}

  @TypeId(17)
  record Wildcard(String field, String pattern, boolean caseInsensitive, @Nullable String rewrite)
      implements Query {}

  /**
   * @param flags operator names separated by {@code |}, such as {@code INTERVAL|ANYSTRING}
   */
  @TypeId(18)
  record Regexp(
      String field,
      String pattern,
      String flags,
      boolean caseInsensitive,
      int maxDeterminizedStates,
      @Nullable String rewrite)
      implements Query {}

  @TypeId(19)
  record Fuzzy(String field, String value, Fuzziness fuzziness) implements Query {}

  /**
   * {@code match}, {@code match_phrase}, {@code match_phrase_prefix}, {@code match_bool_prefix}.
   */
  @TypeId(20)
  record Match(String field, String text, MatchType type, MatchOptions options) implements Query {}

  enum MatchType {
    @TypeId(0)
    BOOLEAN,
    @TypeId(1)
    PHRASE,
    @TypeId(2)
    PHRASE_PREFIX,
    @TypeId(3)
    BOOL_PREFIX
  }

  /**
   * @param fields boosts by field name or pattern; empty for the index's default fields
   */
  @TypeId(21)
  record MultiMatch(
      Map<String, Float> fields,
      String text,
      MultiMatchType type,
      @Nullable Float tieBreaker,
      MatchOptions options)
      implements Query {}

  enum MultiMatchType {
    @TypeId(0)
    BEST_FIELDS(MatchType.BOOLEAN, 0),
    @TypeId(1)
    MOST_FIELDS(MatchType.BOOLEAN, 1),
    @TypeId(2)
    CROSS_FIELDS(MatchType.BOOLEAN, 0),
    @TypeId(3)
    PHRASE(MatchType.PHRASE, 0),
    @TypeId(4)
    PHRASE_PREFIX(MatchType.PHRASE_PREFIX, 0),
    @TypeId(5)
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
   * @param hasDefaultField whether the field of {@code match} is from {@code default_field}
   */
  @TypeId(22)
  record QueryString(
      MultiMatch match,
      Fuzziness fuzziness,
      @Nullable String quoteAnalyzer,
      @Nullable String quoteFieldSuffix,
      boolean analyzeWildcard,
      boolean allowLeadingWildcard,
      int maxDeterminizedStates,
      @Nullable String rewrite,
      @Nullable String timeZone,
      @Since(value = 3, droppable = true) boolean hasDefaultField)
      implements Query {}

  /**
   * @param flags operator names separated by {@code |}, such as {@code OR|AND|PREFIX}
   */
  @TypeId(23)
  record SimpleQueryString(
      MultiMatch match,
      Fuzziness fuzziness,
      String flags,
      @Nullable String quoteFieldSuffix,
      boolean analyzeWildcard)
      implements Query {}

  @TypeId(24)
  record GeoDistance(
      String field, double latitude, double longitude, double meters, boolean ignoreUnmapped)
      implements Query {}

  /** {@code vertices} is a closed ring. */
  @TypeId(25)
  record GeoPolygon(String field, List<SortKey.Point> vertices, boolean ignoreUnmapped)
      implements Query {}

  /** Scores {@code pivot / (pivot + distance)} on a date or geo point field. */
  @TypeId(26)
  record DistanceFeature(String field, JsonNode origin, String pivot) implements Query {}

  /**
   * Scores by a function of a {@code rank_feature} field.
   *
   * @param parameter the pivot, which is 0 for the default, or the scaling factor of the logarithm
   */
  @TypeId(40)
  @Since(4)
  record RankFeature(String field, Function function, float parameter, float exponent)
      implements Query {
    public enum Function {
      @TypeId(0)
      SATURATION,
      @TypeId(1)
      LOG,
      @TypeId(2)
      SIGMOID,
      @TypeId(3)
      LINEAR
    }
  }

  /**
   * Searches for the most significant terms of some texts and documents.
   *
   * @param fields empty for the index's default fields
   * @param storedDocumentCount how many of the first {@code documents} were read from an index
   */
  @TypeId(27)
  record MoreLikeThis(
      List<String> fields,
      List<String> texts,
      List<JsonNode> documents,
      TermSelection selection,
      @Nullable String analyzer,
      String minimumShouldMatch,
      @Since(3) boolean skipsUnsupportedFields,
      @Since(value = 3, droppable = true) int storedDocumentCount)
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
  @TypeId(28)
  record GeoBoundingBox(
      String field, double top, double left, double bottom, double right, boolean ignoreUnmapped)
      implements Query {}

  /**
   * @param scoreMode combines the functions' values
   * @param boostMode combines the result with the query's score
   */
  @TypeId(29)
  record FunctionScore(
      Query query,
      List<ScoreFunction> functions,
      ScoreFunction.ScoreMode scoreMode,
      ScoreFunction.BoostMode boostMode,
      float maxBoost,
      @Nullable Float minScore)
      implements Query {}

  /** Matches the documents for which {@code script} returns true. */
  @TypeId(50)
  @Since(4)
  record ScriptFilter(Script script) implements Query {}

  /** Scores the matches of {@code query} by {@code script}. A boost multiplies its result. */
  @TypeId(51)
  @Since(4)
  record ScriptScore(Query query, Script script, @Nullable Float minScore) implements Query {}

  /**
   * Matches each shard's nearest neighbors of {@code vector} among the matches of {@code filter}.
   *
   * @param vector not to be modified
   * @param neighborCount OpenSearch's {@code k}; 0 if {@code minScore} or {@code maxDistance} is
   *     set
   * @param minProbeCount the fewest clusters that are searched
   */
  @TypeId(60)
  @Since(4)
  @SuppressWarnings("ArrayRecordComponent") // A list would box each component.
  record Knn(
      String field,
      float[] vector,
      int neighborCount,
      @Nullable Float minScore,
      @Nullable Float maxDistance,
      @Nullable Query filter,
      int minProbeCount,
      boolean ignoreUnmapped)
      implements Query {
    /** Returns whether a query of this type is among the records of {@code request}. */
    public static boolean occursIn(Object request) {
      return RecordTrees.containsRecord(request, Knn.class::isInstance);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Knn knn
          && Arrays.equals(vector, knn.vector)
          && listOptions().equals(knn.listOptions());
    }

    @Override
    public int hashCode() {
      return 31 * Arrays.hashCode(vector) + listOptions().hashCode();
    }

    @Override
    public String toString() {
      return "Knn" + listOptions() + Arrays.toString(vector);
    }

    private List<@Nullable Object> listOptions() {
      return Arrays.asList(
          field, neighborCount, minScore, maxDistance, filter, minProbeCount, ignoreUnmapped);
    }
  }

  /** Matches the saved searches in {@code field} that match one of {@code documents}. */
  @TypeId(70)
  @Since(4)
  record Percolate(String field, String name, List<JsonNode> documents) implements Query {}
}
