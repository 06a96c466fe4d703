package wulan.engine.plan;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import wulan.engine.index.Workspace;

/** The best clause's score plus a fraction of the others', in Lucene's arithmetic. */
final class DisjunctionMaxScorer extends CompositeScorer {
  /** Without a tie breaker, their order does not matter, and changes. */
  private final ScoringMatcher[] clauses;

  private final float tieBreaker;

  /**
   * Without a tie breaker, a clause whose bound is lower cannot give a document a score that
   * matters.
   */
  private float minClauseScore;

  DisjunctionMaxScorer(List<ScoringMatcher> clauses, float tieBreaker) {
    super(BooleanFilter.matchAny(clauses), clauses);
    this.clauses = clauses.toArray(new ScoringMatcher[0]);
    this.tieBreaker = tieBreaker;
  }

  @Override
  boolean isPureDisjunction() {
    return true;
  }

  @Override
  float getMaxScore() {
    float best = NO_MATCH;
    double otherSum = 0;
    for (ScoringMatcher clause : clauses) {
      float maxScore = clause.getMaxScore();
      otherSum += Math.max(0, Math.min(best, maxScore));
      best = Math.max(best, maxScore);
    }
    // With a tie breaker, rounding is not monotonic in the clauses' scores.
    return best == NO_MATCH || tieBreaker == 0
        ? best
        : Math.nextUp((float) (best + otherSum * tieBreaker));
  }

  @Override
  void setMinScore(float minScore) {
    minClauseScore = Math.max(0, minScore);
    ScoringMatcher best = null;
    for (ScoringMatcher clause : clauses) {
      best = best == null || clause.getMaxScore() > best.getMaxScore() ? clause : best;
    }
    float otherMaxScore = NO_MATCH;
    double otherSum = 0;
    for (ScoringMatcher clause : clauses) {
      if (clause != best) {
        otherMaxScore = Math.max(otherMaxScore, clause.getMaxScore());
        otherSum += Math.max(0, clause.getMaxScore());
        clause.setMinScore(NO_MATCH);
      }
    }
    if (best == null) {
      return;
    } else if (tieBreaker == 0 || otherMaxScore == NO_MATCH) {
      best.setMinScore(otherMaxScore < minScore ? minScore : NO_MATCH);
      return;
    }
    // Below this, the best clause cannot reach minScore, whether its score is the highest or not.
    double remainder =
        subtractScore(minScore, otherMaxScore + (otherSum - otherMaxScore) * tieBreaker);
    best.setMinScore(remainder > 0 ? (float) remainder : NO_MATCH);
  }

  @Override
  void computeScores(PlanContext context, int[] docs, int count, float[] scores)
      throws IOException {
    if (tieBreaker == 0) {
      computeBestScores(context, docs, count, scores);
      return;
    }
    Workspace.Batch buffers = context.workspace.acquireBatch();
    float[] clauseScores = buffers.scores;
    double[] otherSums = buffers.sums;
    Arrays.fill(scores, 0, count, NO_MATCH);
    Arrays.fill(otherSums, 0, count, 0);
    for (ScoringMatcher clause : clauses) {
      if (clause.getMaxScore() == NO_MATCH) {
        continue;
      }
      clause.computeScores(context, docs, count, clauseScores);
      for (int i = 0; i < count; i++) {
        otherSums[i] += Math.max(0, Math.min(scores[i], clauseScores[i]));
      }
      for (int i = 0; i < count; i++) {
        scores[i] = Math.max(scores[i], clauseScores[i]);
      }
    }
    for (int i = 0; i < count; i++) {
      scores[i] = (float) (scores[i] + otherSums[i] * tieBreaker);
    }
    context.workspace.returnBatch(buffers);
  }

  /** Scores a clause only on the documents whose best score so far is below its bound. */
  private void computeBestScores(PlanContext context, int[] docs, int count, float[] scores)
      throws IOException {
    Arrays.sort(clauses, HIGHEST_BOUND_FIRST);
    Arrays.fill(scores, 0, count, NO_MATCH);
    Workspace.Batch buffers = context.workspace.acquireBatch();
    for (ScoringMatcher clause : clauses) {
      float maxScore = clause.getMaxScore();
      if (maxScore < minClauseScore) {
        break;
      }
      int openCount = 0;
      for (int i = 0; i < count; i++) {
        buffers.integers[openCount] = docs[i];
        buffers.indexes[openCount] = i;
        openCount += scores[i] >= maxScore ? 0 : 1;
      }
      if (openCount > 0) {
        clause.computeScores(context, buffers.integers, openCount, buffers.scores);
      }
      for (int i = 0; i < openCount; i++) {
        scores[buffers.indexes[i]] = Math.max(scores[buffers.indexes[i]], buffers.scores[i]);
      }
    }
    context.workspace.returnBatch(buffers);
  }
}
