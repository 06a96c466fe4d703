package wulan.api.write;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.query.MatchOptions;
import wulan.api.query.Query;
import wulan.runtime.Nanos;

/**
 * Restricts writes to the documents whose current version matches a query. The write of any other
 * document, or of a missing one, is a no-op. An item's {@link WriteItem.IfSeqNo} names a version
 * that is known to match, and is no condition; the primary evaluates the query on any other.
 *
 * @param nowMillis the value of {@code now} in date math. In a message, it is the job's time when
 *     the message was sent, and a primary replaces it by {@link #selectNow}
 */
public record WriteFilter(Query query, long nowMillis) {
  private static final long MAX_CLOCK_OFFSET_MILLIS = 5_000;

  /**
   * Returns the value of {@code now} on a node that works for a job. The job's time follows the
   * clock of its owner, but is late by the delays of its messages, so it can precede a write that
   * is evaluated. The node's own time is used unless it is too far from that to be right.
   */
  public static long selectNow(long jobMillis, long localMillis) {
    return Math.abs(localMillis - jobMillis) <= MAX_CLOCK_OFFSET_MILLIS ? localMillis : jobMillis;
  }

  /** Returns this filter as of {@code elapsedNanos} later. */
  public WriteFilter advanceTime(long elapsedNanos) {
    return new WriteFilter(query, nowMillis + Nanos.toMillis(elapsedNanos));
  }

  /**
   * Returns this filter on a node that received it {@code elapsedNanos} before {@code localMillis}.
   */
  public WriteFilter resolveTime(long elapsedNanos, long localMillis) {
    return new WriteFilter(query, selectNow(advanceTime(elapsedNanos).nowMillis, localMillis));
  }

  /**
   * Returns whether a document alone decides if it matches {@code query}. That is not so if the
   * matches depend on the other documents of the index: through scores, through selected terms, or
   * through an expansion that keeps only some of the index's terms. A type is decidable only if it
   * is listed here.
   */
  public static boolean isDecidable(Query query) {
    return switch (query) {
      case Query.MatchAll _,
          Query.MatchNone _,
          Query.Slice _,
          Query.Term _,
          Query.Terms _,
          Query.Range _,
          Query.Exists _,
          Query.Ids _,
          Query.GeoDistance _,
          Query.GeoPolygon _,
          Query.GeoBoundingBox _,
          Query.DistanceFeature _,
          Query.RankFeature _,
          Query.ScriptFilter _,
          Query.Percolate _ ->
          true;
      case Query.FunctionScore scored -> scored.minScore() == null && isDecidable(scored.query());
      case Query.ScriptScore scored -> scored.minScore() == null && isDecidable(scored.query());
      case Query.Boosted boosted -> isDecidable(boosted.query());
      case Query.Named named -> isDecidable(named.query());
      case Query.ConstantScore constant -> isDecidable(constant.filter());
      case Query.Boosting boosting -> isDecidable(boosting.positive());
      case Query.Nested nested -> isDecidable(nested.query());
      case Query.DisMax disMax -> areDecidable(disMax.queries());
      case Query.Bool bool ->
          areDecidable(bool.must())
              && areDecidable(bool.filter())
              && areDecidable(bool.should())
              && areDecidable(bool.mustNot());
      case Query.Prefix prefix -> keepsAllTerms(prefix.rewrite());
      case Query.Wildcard wildcard -> keepsAllTerms(wildcard.rewrite());
      case Query.Regexp regexp -> keepsAllTerms(regexp.rewrite());
      case Query.Match match -> keepsAllTerms(match.type(), match.options());
      case Query.MultiMatch match -> keepsAllTerms(match.type().matchType, match.options());
      case Query.QueryString string ->
          keepsAllTerms(string.rewrite()) && isDecidableText(string.match());
      case Query.SimpleQueryString string -> isDecidableText(string.match());
      default -> false;
    };
  }

  private static boolean keepsAllTerms(@Nullable String rewrite) {
    return rewrite == null || !rewrite.startsWith("top_terms");
  }

  private static boolean keepsAllTerms(Query.MatchType type, MatchOptions options) {
    return type != Query.MatchType.PHRASE_PREFIX && options.fuzziness() == null;
  }

  /** In both query syntaxes, only a {@code ~} can make a term fuzzy. */
  private static boolean isDecidableText(Query.MultiMatch match) {
    return isDecidable(match) && !match.text().contains("~");
  }

  private static boolean areDecidable(List<Query> queries) {
    return queries.stream().allMatch(WriteFilter::isDecidable);
  }
}
