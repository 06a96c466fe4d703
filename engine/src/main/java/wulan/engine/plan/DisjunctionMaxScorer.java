package wulan.engine.plan;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import wulan.engine.index.Workspace;

/** The best clause's score plus a fraction of the others', in Lucene's arithmetic. */
final class DisjunctionMaxScorer extends CompositeScorer {
  private final ScoringMatcher[] clauses;
  private final float tieBreaker;

  /** A clause whose bound is lower cannot give a document a score that matters. */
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
    minClauseScore = tieBreaker == 0 ? Math.max(0, minScore) : 0;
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
    Workspace.Batch buffers = context.workspace.acquireBatch();
    float[] clauseScores = buffers.scores;
    double[] otherSums = buffers.sums;
    Arrays.fill(scores, 0, count, NO_MATCH);
    Arrays.fill(otherSums, 0, count, 0);
    for (ScoringMatcher clause : clauses) {
      if (clause.getMaxScore() < minClauseScore) {
        continue;
      }
      clause.computeScores(context, docs, count, clauseScores);
      for (int i = 0; tieBreaker != 0 && i < count; i++) {
        otherSums[i] += Math.max(0, Math.min(scores[i], clauseScores[i]));
      }
      for (int i = 0; i < count; i++) {
        scores[i] = Math.max(scores[i], clauseScores[i]);
      }
    }
    for (int i = 0; tieBreaker != 0 && i < count; i++) {
      scores[i] = (float) (scores[i] + otherSums[i] * tieBreaker);
    }
    context.workspace.returnBatch(buffers);
  }
}
