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
   * Returns a bound on the sequence numbers with which a document of the current segment is of
   * interest if it has exactly the {@link #getMinCompetitiveScore}.
   */
  default long getLastTiedSeqNo() {
    return Long.MAX_VALUE;
  }

  /**
   * Receives ascending {@code docs} with their {@code scores}; batches come in no order. It may set
   * the score of a document that can never be a hit to a negative value.
   */
  void collectScores(int[] docs, float[] scores, int count) throws IOException;
}
