package wulan.engine.plan;

import wulan.engine.column.FieldStatistics;
import wulan.engine.index.Workspace;

/** What one term's scores depend on, in one shard or in the shards of a shared index. */
sealed interface TermWeight permits TermWeight.Uniform, SharedTermWeight {
  /**
   * Returns a bound on the scores of those postings with {@code bestImpacts} whose unsigned norm is
   * at least {@code minNorm}.
   */
  float computeMaxScore(int[] bestImpacts, int minNorm);

  /**
   * Scores {@code count} postings of the context's segment. Posting {@code n} has the document
   * {@code batch.cursor.docs[n]} and the norm {@code batch.cursor.values[n]}. Its frequency is at
   * the index {@code batch.indexes[n]} of {@code batch.integers}, and its score goes to that of
   * {@code scores}.
   */
  void computeScores(PlanContext context, Workspace.Batch batch, int count, float[] scores);

  /** The weight in one shard. */
  record Uniform(FieldStatistics statistics, float value) implements TermWeight {
    @Override
    public float computeMaxScore(int[] bestImpacts, int minNorm) {
      return statistics.computeMaxScore(value, bestImpacts, minNorm);
    }

    @Override
    public void computeScores(
        PlanContext context, Workspace.Batch batch, int count, float[] scores) {
      long[] norms = batch.cursor.values;
      for (int match = 0; match < count; match++) {
        int i = batch.indexes[match];
        scores[i] = statistics.computeScore(value, batch.integers[i], (int) norms[match]);
      }
    }
  }
}
