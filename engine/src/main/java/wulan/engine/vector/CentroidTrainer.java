package wulan.engine.vector;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Computes {@link Centroids} by spherical k-means, with a new sample in each iteration. */
final class CentroidTrainer {
  /** A source of random vectors. */
  @FunctionalInterface
  interface Sampler {
    /** Passes about {@code count} rotated vectors to {@code consumer}, which does not keep them. */
    void sampleVectors(int count, Consumer<float[]> consumer) throws IOException;
  }

  private static final int MIN_CLUSTER_COUNT = 64;
  private static final int MAX_CLUSTER_COUNT = 4096;

  /** Bounds the heap of the directions, and the time to assign a vector. */
  private static final int MAX_COMPONENT_COUNT = 4 << 20;

  private static final int VECTORS_PER_CLUSTER = 128;
  private static final int SAMPLES_PER_CLUSTER = 32;
  private static final int ITERATION_COUNT = 6;

  /** Above this coefficient of variation, lengths decide about neighbors more than directions. */
  private static final double MAX_LENGTH_VARIATION = 0.4;

  private CentroidTrainer() {}

  /** Returns the clusters for {@code vectorCount} rotated vectors of {@code length} components. */
  static Centroids trainCentroids(long vectorCount, int length, Sampler sampler)
      throws IOException {
    int clusterCount =
        Math.clamp(
            vectorCount / VECTORS_PER_CLUSTER,
            MIN_CLUSTER_COUNT,
            Math.min(MAX_CLUSTER_COUNT, MAX_COMPONENT_COUNT / length));
    List<float[]> seeds = new ArrayList<>();
    sampler.sampleVectors(clusterCount, vector -> seeds.add(vector.clone()));
    if (seeds.size() < MIN_CLUSTER_COUNT / 2) {
      throw new IOException("only " + seeds.size() + " vectors are left to train clusters on");
    }
    float[] mean = new float[length];
    seeds.forEach(seed -> addMultiple(mean, seed, 1f / seeds.size()));
    seeds.forEach(seed -> addMultiple(seed, mean, -1));
    boolean predictsNeighbors = computeLengthVariation(seeds) <= MAX_LENGTH_VARIATION;
    float[][] directions = seeds.stream().map(Centroids::normalizeVector).toArray(float[][]::new);
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      Centroids.Selector selector =
          new Centroids(mean, directions, predictsNeighbors).createSelector();
      // The previous direction counts as one sample, so that an empty cluster keeps it.
      float[][] sums = new float[directions.length][];
      for (int cluster = 0; cluster < sums.length; cluster++) {
        sums[cluster] = directions[cluster].clone();
      }
      sampler.sampleVectors(
          SAMPLES_PER_CLUSTER * clusterCount,
          vector -> {
            float[] direction = selector.computeDirection(vector);
            addMultiple(sums[selector.findNearest(direction)], direction, 1);
          });
      for (float[] sum : sums) {
        Centroids.normalizeVector(sum);
      }
      directions = sums;
    }
    return new Centroids(mean, directions, predictsNeighbors);
  }

  /** Returns the standard deviation of the lengths divided by their mean, or NaN if all are 0. */
  private static double computeLengthVariation(List<float[]> vectors) {
    double sum = 0;
    double squareSum = 0;
    for (float[] vector : vectors) {
      double squaredLength = DistanceKernels.INSTANCE.computeProduct(vector, vector);
      sum += Math.sqrt(squaredLength);
      squareSum += squaredLength;
    }
    return Math.sqrt(Math.max(0, vectors.size() * squareSum / (sum * sum) - 1));
  }

  private static void addMultiple(float[] sum, float[] vector, float factor) {
    for (int i = 0; i < sum.length; i++) {
      sum[i] += factor * vector[i];
    }
  }
}
