package wulan.api.query;

import org.jspecify.annotations.Nullable;

/**
 * The options of the full-text queries.
 *
 * @param requiresAllTerms true for {@code operator: and}
 * @param lenient whether a value of the wrong type matches nothing instead of failing; null means
 *     only when all fields are searched
 * @param matchesAllWithoutTerms true for {@code zero_terms_query: all}
 * @param synonymPhrases whether a synonym of several terms must match as a phrase
 */
public record MatchOptions(
    boolean requiresAllTerms,
    @Nullable String analyzer,
    @Nullable String minimumShouldMatch,
    @Nullable Fuzziness fuzziness,
    int slop,
    int maxExpansions,
    @Nullable Boolean lenient,
    boolean matchesAllWithoutTerms,
    boolean synonymPhrases) {
  public static final int DEFAULT_MAX_EXPANSIONS = 50;

  /** Returns these options for a quoted phrase within a query string. */
  public MatchOptions withPhraseOptions(@Nullable String phraseAnalyzer, int phraseSlop) {
    return new MatchOptions(
        requiresAllTerms,
        phraseAnalyzer,
        null,
        null,
        phraseSlop,
        maxExpansions,
        lenient,
        false,
        synonymPhrases);
  }
}
