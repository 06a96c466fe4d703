package wulan.engine.query;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import wulan.runtime.WulanException;

/**
 * Applies {@code minimum_should_match}: {@code 2}, {@code -25%} or {@code 2<-25% 9<-3}. An instance
 * belongs to one {@link Compilation}.
 */
final class MinimumShouldMatch {
  /** The clauses of texts in which synonyms can have changed the number of clauses. */
  private final Set<Query> synonymClauses = Collections.newSetFromMap(new IdentityHashMap<>(0));

  /** The clauses for the synonyms of a stop word, which the text itself does not match. */
  private final Set<Query> stopWordClauses = Collections.newSetFromMap(new IdentityHashMap<>(0));

  /** Returns {@code query} with the requirement if it is a boolean query, and unchanged if not. */
  static Query applyMinimum(Query query, @Nullable String specification) {
    return specification != null && query instanceof BooleanQuery bool
        ? requireClauses(
            bool.clauses(), parseRequiredCount(specification, countOptional(bool.clauses())))
        : query;
  }

  void addSynonymClause(Query clause) {
    synonymClauses.add(clause);
  }

  void addStopWordClause(Query clause) {
    stopWordClauses.add(clause);
  }

  /** Returns whether {@code query} consists only of the synonyms of stop words. */
  private boolean hasOnlyStopWords(Query query) {
    return stopWordClauses.contains(query)
        || switch (query) {
          case BoostQuery boosted -> hasOnlyStopWords(boosted.getQuery());
          case DisjunctionMaxQuery fields ->
              fields.getDisjuncts().stream().allMatch(this::hasOnlyStopWords);
          case BooleanQuery bool ->
              !bool.clauses().isEmpty()
                  && bool.clauses().stream()
                      .allMatch(clause -> clause.isScoring() && hasOnlyStopWords(clause.query()));
          default -> false;
        };
  }

  /**
   * As {@link #applyMinimum} for the query of an analyzed text. If the text has synonyms, the
   * requirement is at most what a document with exactly that text matches.
   */
  Query applyToText(Query query, @Nullable String specification) {
    if ((synonymClauses.isEmpty() && stopWordClauses.isEmpty())
        || !(query instanceof BooleanQuery bool)) {
      return applyMinimum(query, specification);
    }
    List<BooleanClause> counted = new ArrayList<>();
    List<BooleanClause> uncounted = new ArrayList<>();
    for (BooleanClause clause : bool) {
      if (clause.isScoring() && hasOnlyStopWords(clause.query())) {
        uncounted.add(new BooleanClause(clause.query(), Occur.SHOULD));
      } else {
        counted.add(clause);
      }
    }
    if (uncounted.isEmpty() && !dependsOnSynonyms(counted)) {
      return applyMinimum(query, specification);
    }
    int optionalCount = countOptional(counted);
    int requiredCount =
        specification == null
            ? 0
            : Math.min(optionalCount, parseRequiredCount(specification, optionalCount));
    if (uncounted.isEmpty()) {
      return requireClauses(counted, requiredCount);
    } else if (requiredCount <= 0) {
      return new BooleanQuery.Builder().add(counted).add(uncounted).build();
    }
    return new BooleanQuery.Builder()
        .add(requireClauses(counted, requiredCount), Occur.MUST)
        .add(uncounted)
        .build();
  }

  /** A single required clause can be one word, to which no minimum applies without its synonyms. */
  private boolean dependsOnSynonyms(List<BooleanClause> clauses) {
    return clauses.stream()
        .anyMatch(
            clause ->
                synonymClauses.contains(clause.query())
                    && (clause.occur() == Occur.SHOULD || clauses.size() == 1));
  }

  private static int countOptional(List<BooleanClause> clauses) {
    return (int) clauses.stream().filter(clause -> clause.occur() == Occur.SHOULD).count();
  }

  private static Query requireClauses(List<BooleanClause> clauses, int requiredCount) {
    return new BooleanQuery.Builder()
        .add(clauses)
        .setMinimumNumberShouldMatch(Math.max(0, requiredCount))
        .build();
  }

  private static int parseRequiredCount(String specification, int optionalCount) {
    try {
      return computeRequiredCount(specification.strip(), optionalCount);
    } catch (NumberFormatException _) {
      throw WulanException.createIllegalArgument(
          "failed to parse [minimum_should_match] with value [" + specification + "]");
    }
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
