package wulan.engine.query;

import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import wulan.runtime.WulanException;

/** Applies {@code minimum_should_match}: {@code 2}, {@code -25%} or {@code 2<-25% 9<-3}. */
final class MinimumShouldMatch {
  private MinimumShouldMatch() {}

  /** Returns {@code query} with the requirement if it is a boolean query, and unchanged if not. */
  static Query applyMinimum(Query query, @Nullable String specification) {
    if (specification == null || !(query instanceof BooleanQuery bool)) {
      return query;
    }
    int optionalCount =
        (int) bool.clauses().stream().filter(clause -> clause.occur() == Occur.SHOULD).count();
    int requiredCount;
    try {
      requiredCount = computeRequiredCount(specification.strip(), optionalCount);
    } catch (NumberFormatException _) {
      throw WulanException.createIllegalArgument(
          "failed to parse [minimum_should_match] with value [" + specification + "]");
    }
    return requiredCount <= 0
        ? query
        : new BooleanQuery.Builder()
            .add(bool.clauses())
            .setMinimumNumberShouldMatch(requiredCount)
            .build();
  }

  private static int computeRequiredCount(String specification, int optionalCount) {
    if (!specification.contains("<")) {
      return evaluateAmount(specification, optionalCount);
    }
    int requiredCount = optionalCount;
    for (String condition : specification.replaceAll("\\s*+<\\s*+", "<").split(" ")) {
      String[] parts = condition.split("<", 2);
      if (optionalCount <= Integer.parseInt(parts[0])) {
        break;
      }
      requiredCount = evaluateAmount(parts.length == 2 ? parts[1] : "", optionalCount);
    }
    return requiredCount;
  }

  private static int evaluateAmount(String amount, int optionalCount) {
    float count =
        amount.endsWith("%")
            ? (optionalCount * (float) Integer.parseInt(amount.substring(0, amount.length() - 1)))
                * 0.01f
            : Integer.parseInt(amount);
    return count < 0 ? optionalCount + (int) count : (int) count;
  }
}
