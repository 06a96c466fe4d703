package wulan.engine.plan;

import java.io.IOException;
import java.util.List;
import wulan.engine.index.DocSet;

/**
 * A clause that also scores. Its scores are defined for the candidates of the last call of {@link
 * #retainMatches} or {@link #addMatches}, which a parent makes once on every segment that it
 * scores.
 */
abstract class ScoringMatcher extends Matcher {
  /** The score of a document that does not match; real scores are not negative. */
  static final float NO_MATCH = -1;

  /** More than the rounding errors of a sum of scores. */
  private static final double RELATIVE_MARGIN = 1e-6;

  /** Sets {@code scores[i]} to the score of the ascending {@code docs[i]}, or {@link #NO_MATCH}. */
  abstract void computeScores(PlanContext context, int[] docs, int count, float[] scores)
      throws IOException;

  /**
   * Returns a bound on the score of the segment's documents that match no exhausted leaf, or {@link
   * #NO_MATCH} if none of them can match.
   */
  abstract float getMaxScore();

  /**
   * Tells the clause that only its matches with at least {@code minScore} matter, or with {@link
   * #NO_MATCH} that documents matter whether it matches or not. {@link #computeScores} may then
   * return any lower value for a score below {@code minScore}. A parent passes on what follows from
   * its children's bounds.
   */
  abstract void setMinScore(float minScore);

  /**
   * Returns what a clause must reach so that it and {@code otherScore} can sum to {@code minScore}.
   */
  static double subtractScore(float minScore, double otherScore) {
    return minScore * (1 - RELATIVE_MARGIN) - otherScore * (1 + RELATIVE_MARGIN);
  }

  /** May remove from {@code docs}, which match no exhausted leaf, those below {@code minScore}. */
  void retainCompetitive(PlanContext context, DocSet docs, float minScore) throws IOException {}

  /**
   * Returns whether the clause's scores are defined for any documents, given that its leaves' are.
   */
  abstract boolean isStateless();

  /**
   * Returns whether a lower or missing score of a leaf can neither raise the clause's score nor
   * make it fail. Only then may a document be scored with a subset of its leaves.
   */
  boolean isMonotonic() {
    return false;
  }

  abstract void collectLeaves(List<Leaf> leaves);

  /** Returns whether a document matches exactly if any leaf does. */
  abstract boolean isUnionOfLeaves();

  /** A clause without scoring children. */
  abstract static class Leaf extends ScoringMatcher {
    /** The highest score in the current segment; {@link #NO_MATCH} once all matches are ranked. */
    float maxScore;

    /** The argument of the last call of {@link #setMinScore}. */
    float minScore = NO_MATCH;

    @Override
    final void setMinScore(float newMinScore) {
      minScore = newMinScore;
    }

    /** Sets {@link #maxScore} for {@code docs}, the matches of the whole query in the segment. */
    abstract void resetMaxScore(PlanContext context, DocSet docs) throws IOException;

    /** Removes from {@code docs}, which were candidates, those that do not match. */
    abstract void retainKnownMatches(PlanContext context, DocSet docs);

    @Override
    final float getMaxScore() {
      return maxScore;
    }

    @Override
    final boolean isStateless() {
      return true;
    }

    @Override
    final boolean isMonotonic() {
      return true;
    }

    @Override
    final boolean isUnionOfLeaves() {
      return true;
    }

    @Override
    final void collectLeaves(List<Leaf> leaves) {
      leaves.add(this);
    }
  }
}
