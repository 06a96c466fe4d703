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

  /** Sets {@code scores[i]} to the score of the ascending {@code docs[i]}, or {@link #NO_MATCH}. */
  abstract void computeScores(PlanContext context, int[] docs, int count, float[] scores)
      throws IOException;

  /**
   * Returns a bound on the score of the segment's documents that match no exhausted leaf, or {@link
   * #NO_MATCH} if none of them can match.
   */
  abstract float getMaxScore();

  /** Allows {@link #computeScores} to return any lower value for a score below {@code minScore}. */
  void setMinScore(float minScore) {}

  /** May remove from {@code docs}, which match no exhausted leaf, those below {@code minScore}. */
  void retainCompetitive(PlanContext context, DocSet docs, float minScore) throws IOException {}

  abstract void collectLeaves(List<Leaf> leaves);

  /** Returns whether a document matches exactly if any leaf does. */
  abstract boolean isUnionOfLeaves();

  /** A clause without scoring children. */
  abstract static class Leaf extends ScoringMatcher {
    /** The highest score in the current segment; {@link #NO_MATCH} once all matches are ranked. */
    float maxScore;

    /** Sets {@link #maxScore} for {@code docs}, the matches of the whole query in the segment. */
    abstract void resetMaxScore(PlanContext context, DocSet docs) throws IOException;

    /** Removes from {@code docs}, which were candidates, those that do not match. */
    abstract void retainKnownMatches(PlanContext context, DocSet docs);

    @Override
    final float getMaxScore() {
      return maxScore;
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
