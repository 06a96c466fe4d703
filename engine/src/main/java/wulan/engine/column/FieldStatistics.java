package wulan.engine.column;

import org.apache.lucene.util.SmallFloat;
import wulan.engine.index.Impacts;

/**
 * BM25 for one field of one shard. Every floating-point operation is the one that Lucene's {@code
 * BM25Similarity} performs with its default parameters, so scores are equal bit for bit.
 */
public final class FieldStatistics {
  private static final float K1 = 1.2f;
  private static final float B = 0.75f;
  private static final float[] LENGTH_BY_NORM = new float[256];

  static {
    for (int norm = 0; norm < LENGTH_BY_NORM.length; norm++) {
      LENGTH_BY_NORM[norm] = SmallFloat.byte4ToInt((byte) norm);
    }
  }

  private final String field;
  private final long docCount;
  private final float[] inverseNorms = new float[LENGTH_BY_NORM.length];

  /**
   * {@code termCount} is the number of tokens in the {@code docCount} documents that have the
   * field.
   */
  public FieldStatistics(String field, long docCount, long termCount) {
    this.field = field;
    this.docCount = docCount;
    // Score bounds must be numbers even if only deleted documents have the field.
    float averageLength = docCount == 0 ? 1 : (float) (termCount / (double) docCount);
    for (int norm = 0; norm < inverseNorms.length; norm++) {
      inverseNorms[norm] = 1f / (K1 * ((1 - B) + B * LENGTH_BY_NORM[norm] / averageLength));
    }
  }

  String getField() {
    return field;
  }

  /** Returns the score that a term in {@code docFreq} documents approaches with its frequency. */
  public float computeWeight(long docFreq, float boost) {
    return boost * (float) Math.log(1 + (docCount - docFreq + 0.5) / (docFreq + 0.5));
  }

  /** Returns the score of a posting. {@code norm} is an unsigned byte. */
  public float computeScore(float weight, int frequency, int norm) {
    return weight - weight / (1f + frequency * inverseNorms[norm]);
  }

  /** Returns a bound on the scores of the postings that have {@code bestImpacts}. */
  public float computeMaxScore(float weight, int[] bestImpacts) {
    float maxScore = 0;
    for (int impact : bestImpacts) {
      int frequency = Impacts.getFrequency(impact);
      maxScore =
          Math.max(
              maxScore,
              frequency == Impacts.MAX_FREQUENCY
                  ? weight
                  : computeScore(weight, frequency, Impacts.getNorm(impact)));
    }
    return maxScore;
  }
}
