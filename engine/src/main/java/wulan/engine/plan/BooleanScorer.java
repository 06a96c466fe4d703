package wulan.engine.plan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;

/**
 * Sums scores as Lucene does: required and optional clauses each in a double, and the two rounded
 * sums in a float.
 */
final class BooleanScorer extends CompositeScorer {
  private final ScoringMatcher[] required;
  private final ScoringMatcher[] optional;
  private final int minimumMatchCount;
  private final boolean pureDisjunction;
  private float minScore = NO_MATCH;

  /** Whether all clauses are required terms, whose scores tell whether a document matches. */
  private final boolean termConjunction;

  /** The matches among the last candidates; not kept for these two kinds. */
  private final HeldSet matches = new HeldSet();

  BooleanScorer(
      List<ScoringMatcher> required,
      List<Matcher> filters,
      List<ScoringMatcher> optional,
      int minimumMatchCount,
      List<Matcher> prohibited) {
    super(
        new BooleanFilter(
            concatenateLists(required, filters), optional, minimumMatchCount, prohibited, true),
        concatenateLists(required, optional));
    this.required = required.toArray(new ScoringMatcher[0]);
    this.optional = optional.toArray(new ScoringMatcher[0]);
    this.minimumMatchCount = minimumMatchCount;
    boolean hasOnlyTerms =
        minimumMatchCount == 0 && optional.isEmpty() && filters.isEmpty() && prohibited.isEmpty();
    for (ScoringMatcher clause : required) {
      hasOnlyTerms &= clause instanceof TermScorer;
    }
    termConjunction = hasOnlyTerms;
    this.pureDisjunction =
        minimumMatchCount == 1 && required.isEmpty() && filters.isEmpty() && prohibited.isEmpty();
  }

  @Override
  boolean isPureDisjunction() {
    return pureDisjunction;
  }

  @Override
  void retainMatches(PlanContext context, DocSet docs) throws IOException {
    super.retainMatches(context, docs);
    holdMatches(context, docs);
  }

  @Override
  void findMatches(PlanContext context, DocSet docs) throws IOException {
    super.findMatches(context, docs);
    holdMatches(context, docs);
  }

  private void holdMatches(PlanContext context, DocSet docs) {
    if (!pureDisjunction && !termConjunction) {
      matches.copyFrom(context, docs);
    }
  }

  @Override
  boolean isStateless() {
    return termConjunction || (pureDisjunction && super.isStateless());
  }

  @Override
  float getMaxScore() {
    double requiredSum = 0;
    for (ScoringMatcher clause : required) {
      float maxScore = clause.getMaxScore();
      if (maxScore == NO_MATCH) {
        return NO_MATCH;
      }
      requiredSum += maxScore;
    }
    double optionalSum = 0;
    int optionalCount = 0;
    for (ScoringMatcher clause : optional) {
      float maxScore = clause.getMaxScore();
      if (maxScore != NO_MATCH) {
        optionalSum += maxScore;
        optionalCount++;
      }
    }
    return optionalCount < minimumMatchCount ? NO_MATCH : (float) requiredSum + (float) optionalSum;
  }

  @Override
  void setMinScore(float newMinScore) {
    minScore = newMinScore;
    double boundSum = 0;
    int optionalCount = 0;
    for (ScoringMatcher clause : required) {
      boundSum += Math.max(0, clause.getMaxScore());
    }
    for (ScoringMatcher clause : optional) {
      float maxScore = clause.getMaxScore();
      boundSum += Math.max(0, maxScore);
      optionalCount += maxScore == NO_MATCH ? 0 : 1;
    }
    for (ScoringMatcher clause : required) {
      passMinScore(clause, minScore, boundSum, true);
    }
    for (ScoringMatcher clause : optional) {
      passMinScore(clause, minScore, boundSum, optionalCount <= minimumMatchCount);
    }
  }

  private static void passMinScore(
      ScoringMatcher clause, float minScore, double boundSum, boolean isRequired) {
    float maxScore = clause.getMaxScore();
    // With an infinite bound this is negative or NaN.
    double remainder = subtractScore(minScore, boundSum - maxScore);
    if (minScore == NO_MATCH || maxScore == NO_MATCH) {
      clause.setMinScore(NO_MATCH);
    } else {
      clause.setMinScore(remainder > 0 ? (float) remainder : isRequired ? 0 : NO_MATCH);
    }
  }

  @Override
  void computeScores(PlanContext context, int[] docs, int count, float[] scores)
      throws IOException {
    Workspace.Batch buffers = context.workspace.acquireBatch();
    double[] sums = buffers.sums;
    if (pureDisjunction && minScore > 0) {
      computeCompetitiveScores(context, docs, count, scores, buffers);
    } else if (pureDisjunction) {
      // The sign bit of the sum tells whether any clause has matched, since -0 + 0 is 0.
      sumScores(optional, context, docs, count, buffers);
      for (int i = 0; i < count; i++) {
        scores[i] = Double.doubleToRawLongBits(sums[i]) < 0 ? NO_MATCH : (float) sums[i];
      }
    } else if (termConjunction) {
      Arrays.fill(sums, 0, count, 0);
      for (ScoringMatcher clause : required) {
        clause.computeScores(context, docs, count, buffers.scores);
        for (int i = 0; i < count; i++) {
          sums[i] += buffers.scores[i] == NO_MATCH ? Double.NEGATIVE_INFINITY : buffers.scores[i];
        }
      }
      for (int i = 0; i < count; i++) {
        scores[i] = sums[i] < 0 ? NO_MATCH : (float) sums[i];
      }
    } else {
      // Only matches are scored, because a function can fail on another document.
      int[] matchedDocs = buffers.integers;
      int[] indexes = buffers.indexes;
      int matchCount = 0;
      for (int i = 0; i < count; i++) {
        scores[i] = NO_MATCH;
        indexes[matchCount] = i;
        matchedDocs[matchCount] = docs[i];
        matchCount += matches.getDocs().containsDoc(docs[i]) ? 1 : 0;
      }
      sumScores(required, context, matchedDocs, matchCount, buffers);
      for (int i = 0; i < matchCount; i++) {
        scores[indexes[i]] = (float) sums[i] + 0f;
      }
      sumScores(optional, context, matchedDocs, matchCount, buffers);
      for (int i = 0; i < matchCount; i++) {
        scores[indexes[i]] += (float) sums[i];
      }
    }
    context.workspace.returnBatch(buffers);
  }

  /**
   * Sums the optional clauses from the highest bound down, and drops a document as soon as the
   * remaining bounds cannot lift it to the positive {@link #minScore}.
   */
  private void computeCompetitiveScores(
      PlanContext context, int[] docs, int count, float[] scores, Workspace.Batch buffers)
      throws IOException {
    Arrays.sort(optional, HIGHEST_BOUND_FIRST);
    // At index i, the sum of the bounds after clause i.
    double[] remainders = new double[optional.length];
    for (int i = optional.length - 1; i > 0; i--) {
      remainders[i - 1] = remainders[i] + Math.max(0, optional[i].getMaxScore());
    }
    int[] remainingDocs = buffers.integers;
    int[] indexes = buffers.indexes;
    double[] sums = buffers.sums;
    System.arraycopy(docs, 0, remainingDocs, 0, count);
    for (int i = 0; i < count; i++) {
      indexes[i] = i;
    }
    Arrays.fill(sums, 0, count, 0);
    Arrays.fill(scores, 0, count, NO_MATCH);
    int remainingCount = count;
    for (int clause = 0; clause < optional.length && remainingCount > 0; clause++) {
      if (optional[clause].getMaxScore() == NO_MATCH) {
        break;
      }
      optional[clause].computeScores(context, remainingDocs, remainingCount, buffers.scores);
      double minSum = subtractScore(minScore, remainders[clause]);
      int keptCount = 0;
      for (int i = 0; i < remainingCount; i++) {
        double sum = sums[i] + Math.max(buffers.scores[i], 0);
        sums[keptCount] = sum;
        remainingDocs[keptCount] = remainingDocs[i];
        indexes[keptCount] = indexes[i];
        keptCount += sum < minSum ? 0 : 1;
      }
      remainingCount = keptCount;
    }
    for (int i = 0; i < remainingCount; i++) {
      scores[indexes[i]] = sums[i] > 0 ? (float) sums[i] : NO_MATCH;
    }
  }

  /** Leaves in {@code buffers.sums} the sums over the matching clauses, or -0 if there is none. */
  private static void sumScores(
      ScoringMatcher[] clauses, PlanContext context, int[] docs, int count, Workspace.Batch buffers)
      throws IOException {
    float[] clauseScores = buffers.scores;
    double[] sums = buffers.sums;
    Arrays.fill(sums, 0, count, -0.0);
    for (ScoringMatcher clause : clauses) {
      if (count > 0 && clause.getMaxScore() != NO_MATCH) {
        clause.computeScores(context, docs, count, clauseScores);
        for (int i = 0; i < count; i++) {
          sums[i] += Math.max(clauseScores[i], -0f);
        }
      }
    }
  }

  private static <T> List<T> concatenateLists(List<? extends T> first, List<? extends T> second) {
    List<T> all = new ArrayList<>(first);
    all.addAll(second);
    return all;
  }
}
