package wulan.api.write;

import java.util.List;
import wulan.api.query.Query;

/**
 * Restricts writes to the documents whose current version matches a query. The write of any other
 * document, or of a missing one, is a no-op. An item's {@link WriteItem.IfSeqNo} names a version
 * that is known to match, and is no condition; the primary evaluates the query on any other.
 *
 * @param nowMillis the value of {@code now} in date math. A primary replaces it with its own time
 */
public record WriteFilter(Query query, long nowMillis) {
  /**
   * Returns whether a document alone decides if it matches {@code query}. That is not so if the
   * matches depend on the statistics of the index, through selected terms or through scores.
   */
  public static boolean isDecidable(Query query) {
    return switch (query) {
      case Query.MoreLikeThis _ -> false;
      case Query.FunctionScore scored -> scored.minScore() == null && isDecidable(scored.query());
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
      default -> true;
    };
  }

  private static boolean areDecidable(List<Query> queries) {
    return queries.stream().allMatch(WriteFilter::isDecidable);
  }
}
