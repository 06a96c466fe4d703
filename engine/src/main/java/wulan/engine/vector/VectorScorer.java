package wulan.engine.vector;

import wulan.state.mapping.VectorFormat.Space;

/**
 * Scores vectors against one query by OpenSearch's formulas. Immutable.
 *
 * <p>A score rises with the <em>similarity</em>, which is the cosine, the dot product, or half of
 * the negated squared distance.
 */
public final class VectorScorer {
  private final Space space;
  private final float[] query;
  private final double squaredQueryLength;

  /** {@code query} is not modified afterwards. */
  public VectorScorer(Space space, float[] query) {
    this.space = space;
    this.query = query;
    squaredQueryLength = DistanceKernels.INSTANCE.computeProduct(query, query);
  }

  /** Do not modify. */
  public float[] getQuery() {
    return query;
  }

  public float computeScore(float[] vector) {
    DistanceKernels kernels = DistanceKernels.INSTANCE;
    return switch (space) {
      case L2 -> convertDistance(kernels.computeSquaredDistance(query, vector));
      case COSINESIMIL -> (1 + computeCosine(vector)) / 2;
      case INNERPRODUCT -> convertDistance(-kernels.computeProduct(query, vector));
    };
  }

  /** Returns 0 if either vector has the length 0. */
  public float computeCosine(float[] vector) {
    DistanceKernels kernels = DistanceKernels.INSTANCE;
    double lengths = Math.sqrt(squaredQueryLength * kernels.computeProduct(vector, vector));
    return lengths == 0
        ? 0
        : (float) Math.clamp(kernels.computeProduct(query, vector) / lengths, -1, 1);
  }

  /** Returns the score of a squared distance, of 1 minus a cosine, or of a negated dot product. */
  public float convertDistance(float distance) {
    if (space == Space.COSINESIMIL) {
      return (2 - distance) / 2;
    }
    return distance >= 0 ? 1 / (1 + distance) : 1 - distance;
  }

  /** Returns a similarity that every vector with at least {@code minScore} reaches. */
  float computeMinSimilarity(float minScore) {
    double score = minScore * (1 - 0x1p-21);
    if (score <= 0) {
      return Float.NEGATIVE_INFINITY;
    }
    return (float)
        switch (space) {
          case L2 -> (1 - 1 / score) / 2;
          case COSINESIMIL -> 2 * score - 1;
          case INNERPRODUCT -> score >= 1 ? score - 1 : 1 - 1 / score;
        };
  }
}
