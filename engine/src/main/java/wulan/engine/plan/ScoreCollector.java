package wulan.engine.plan;

import java.io.IOException;

/** Receives scored matches. */
@FunctionalInterface
public interface ScoreCollector {
  /** Returns the score below which a match is of no interest. It only rises. */
  default float getMinCompetitiveScore() {
    return 0;
  }

  /**
   * Receives ascending {@code docs} with their {@code scores}; batches come in no order. It may set
   * the score of a document that can never be a hit to a negative value.
   */
  void collectScores(int[] docs, float[] scores, int count) throws IOException;
}
