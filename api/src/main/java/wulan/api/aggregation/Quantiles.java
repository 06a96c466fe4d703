package wulan.api.aggregation;

import java.util.Arrays;
import wulan.api.aggregation.AggregationResult.Centroids;

/**
 * A t-digest on immutable arrays. It keeps up to 10 values for each unit of {@code compression}
 * exactly. Beyond that it merges neighbors, fewest at the extremes.
 */
public final class Quantiles {
  private static final int EXACT_VALUES_PER_COMPRESSION = 10;

  private Quantiles() {}

  public static Centroids mergeCentroids(Centroids left, Centroids right, int compression) {
    int size = left.means().length + right.means().length;
    Centroids merged =
        new Centroids(
            AggregationReducer.chooseFormat(left.format(), right.format()),
            new double[size],
            new long[size]);
    for (int i = 0, leftIndex = 0; i < size; i++) {
      int rightIndex = i - leftIndex;
      boolean takesLeft =
          rightIndex == right.means().length
              || (leftIndex < left.means().length
                  && left.means()[leftIndex] <= right.means()[rightIndex]);
      merged.means()[i] = takesLeft ? left.means()[leftIndex] : right.means()[rightIndex];
      merged.weights()[i] = takesLeft ? left.weights()[leftIndex++] : right.weights()[rightIndex];
    }
    return size <= EXACT_VALUES_PER_COMPRESSION * compression
        ? merged
        : compressInPlace(merged, compression);
  }

  /**
   * Returns the percentile or the percentile rank that {@code type} asks of {@code key}; NaN
   * without values.
   */
  public static double computeValue(
      AggregationType.Percentiles type, Centroids centroids, double key) {
    double total = (double) Arrays.stream(centroids.weights()).sum();
    if (total == 0) {
      return Double.NaN;
    }
    return type.ranks()
        ? 100 * computeRank(centroids, key) / total
        : findValueAtRank(centroids, key / 100 * total);
  }

  /**
   * The mean of a centroid lies at its middle rank. Between single values there is nothing to
   * interpolate.
   */
  private static double findValueAtRank(Centroids centroids, double rank) {
    double[] means = centroids.means();
    long[] weights = centroids.weights();
    double endRank = 0;
    for (int i = 0; i < means.length - 1; i++) {
      endRank += (double) weights[i];
      double gapStart = endRank - computeHalfSpread(weights[i]);
      double gapEnd = endRank + computeHalfSpread(weights[i + 1]);
      if (rank < gapEnd) {
        return rank < gapStart
            ? means[i]
            : means[i] + (means[i + 1] - means[i]) * (rank - gapStart) / (gapEnd - gapStart);
      }
    }
    return means[means.length - 1];
  }

  /** Returns the number of smaller values plus half of the equal ones. */
  private static double computeRank(Centroids centroids, double value) {
    double[] means = centroids.means();
    long[] weights = centroids.weights();
    double rank = 0;
    int next = 0;
    for (; next < means.length && means[next] <= value; next++) {
      rank += (double) weights[next] / (means[next] == value ? 2 : 1);
    }
    if (next == 0 || next == means.length || means[next - 1] == value) {
      return rank;
    }
    double share = (value - means[next - 1]) / (means[next] - means[next - 1]);
    return rank
        - (1 - share) * computeHalfSpread(weights[next - 1])
        + share * computeHalfSpread(weights[next]);
  }

  private static double computeHalfSpread(long weight) {
    return weight == 1 ? 0 : weight / 2.0;
  }

  private static Centroids compressInPlace(Centroids centroids, int compression) {
    double[] means = centroids.means();
    long[] weights = centroids.weights();
    double total = (double) Arrays.stream(weights).sum();
    double startRank = 0;
    int last = 0;
    for (int i = 1; i < means.length; i++) {
      double weight = (double) (weights[last] + weights[i]);
      // The limit is 0 at both ends, which keeps the minimum and the maximum exact.
      if (weight * compression <= 2 * Math.sqrt(startRank * (total - startRank - weight))) {
        means[last] += (means[i] - means[last]) * (double) weights[i] / weight;
        weights[last] += weights[i];
      } else {
        startRank += (double) weights[last++];
        means[last] = means[i];
        weights[last] = weights[i];
      }
    }
    return new Centroids(
        centroids.format(), Arrays.copyOf(means, last + 1), Arrays.copyOf(weights, last + 1));
  }
}
