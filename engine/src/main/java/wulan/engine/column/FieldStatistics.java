package wulan.engine.column;

import org.apache.lucene.util.SmallFloat;
import wulan.engine.index.Impacts;

/**
 * BM25 for one field of one shard. Every floating-point operation is the one that Lucene's {@code
 * BM25Similarity} performs, so scores are equal bit for bit.
 */
public final class FieldStatistics {
  private static final float[] LENGTH_BY_NORM = new float[256];

  static {
    for (int norm = 0; norm < LENGTH_BY_NORM.length; norm++) {
      LENGTH_BY_NORM[norm] = SmallFloat.byte4ToInt((byte) norm);
    }
  }

  private final String field;
  private final long docCount;
  private final long termCount;
  private final float[] inverseNorms = new float[LENGTH_BY_NORM.length];

  /**
   * {@code termCount} is the number of tokens in the {@code docCount} documents that have the
   * field.
   */
  public FieldStatistics(String field, long docCount, long termCount) {
    this(field, docCount, termCount, FieldSimilarity.BM25);
  }

  private FieldStatistics(String field, long docCount, long termCount, FieldSimilarity similarity) {
    this.field = field;
    this.termCount = termCount;
    this.docCount = docCount;
    float averageLength = computeAverageLength(docCount, termCount);
    for (int norm = 0; norm < inverseNorms.length; norm++) {
      inverseNorms[norm] = computeInverseNorm(similarity, averageLength, norm);
    }
  }

  /** Returns 1 without a document, because score bounds must be numbers for deleted ones too. */
  public static float computeAverageLength(long docCount, long termCount) {
    return docCount == 0 ? 1 : (float) (termCount / (double) docCount);
  }

  public static float computeInverseNorm(
      FieldSimilarity similarity, float averageLength, int norm) {
    float b = similarity.b();
    return 1f / (similarity.k1() * ((1 - b) + b * LENGTH_BY_NORM[norm] / averageLength));
  }

  public static float computeIdf(long docCount, long docFreq) {
    return (float) Math.log(1 + (docCount - docFreq + 0.5) / (docFreq + 0.5));
  }

  public static float applyWeight(float weight, int frequency, float inverseNorm) {
    return weight - weight / (1f + frequency * inverseNorm);
  }

  /** Returns these statistics, which have the default parameters, for {@code similarity}. */
  public FieldStatistics withSimilarity(FieldSimilarity similarity) {
    return similarity.equals(FieldSimilarity.BM25)
        ? this
        : new FieldStatistics(field, docCount, termCount, similarity);
  }

  String getField() {
    return field;
  }

  /** Returns the score that a term in {@code docFreq} documents approaches with its frequency. */
  public float computeWeight(long docFreq, float boost) {
    return boost * computeIdf(docCount, docFreq);
  }

  /** Returns the score of a posting. {@code norm} is an unsigned byte. */
  public float computeScore(float weight, int frequency, int norm) {
    return applyWeight(weight, frequency, inverseNorms[norm]);
  }

  /**
   * Returns a bound on the scores of the postings with {@code bestImpacts} and at least {@code
   * minNorm}.
   */
  public float computeMaxScore(float weight, int[] bestImpacts, int minNorm) {
    float maxScore = 0;
    for (int impact : bestImpacts) {
      int frequency = Impacts.getFrequency(impact);
      maxScore =
          Math.max(
              maxScore,
              frequency == Impacts.MAX_FREQUENCY
                  ? weight
                  : computeScore(weight, frequency, Math.max(minNorm, Impacts.getNorm(impact))));
    }
    return maxScore;
  }
}
