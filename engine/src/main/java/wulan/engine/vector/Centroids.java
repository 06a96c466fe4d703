package wulan.engine.vector;

import java.util.Arrays;
import org.apache.lucene.util.LongHeap;
import org.apache.lucene.util.NumericUtils;
import wulan.state.mapping.VectorFormat;
import wulan.state.mapping.VectorFormat.Space;

/**
 * The clusters of one field. A cluster is a unit <em>direction</em> from the mean of all vectors,
 * after the {@link Rotation}, and a vector belongs to {@link #ASSIGNMENT_COUNT} of them. Immutable.
 */
final class Centroids {
  static final int ASSIGNMENT_COUNT = 4;

  /** The clusters that the codes propose for a vector's assignments. */
  private static final int CANDIDATE_COUNT = 24;

  /** The clusters that are ordered for a query by their directions, and not only by their codes. */
  private static final int EXACT_RANK_COUNT = 96;

  /** Finds the clusters of vectors and queries. Used by one thread. */
  final class Selector {
    private final CodeQuery codeQuery = new CodeQuery(codeFormat, 0);
    private final long[] scratch = new long[codes.getPaddedCount()];
    private final float[] estimates = new float[directions.length];
    private final float[] direction = new float[mean.length];

    /** Returns the unit direction of a rotated vector, in a buffer that any call overwrites. */
    float[] computeDirection(float[] rotated) {
      for (int i = 0; i < direction.length; i++) {
        direction[i] = rotated[i] - mean[i];
      }
      return normalizeVector(direction);
    }

    /** Returns the cluster that is nearest to a unit {@code vectorDirection}. */
    int findNearest(float[] vectorDirection) {
      estimateProducts(vectorDirection);
      return getCluster(selectBest(vectorDirection, 8)[0]);
    }

    /**
     * Returns the clusters of a rotated vector in 16 bits each. After the nearest one, it prefers
     * those whose residual is orthogonal to the earlier ones', as in SOAR (Sun et al., 2023).
     */
    long assignVector(float[] rotated) {
      estimateProducts(computeDirection(rotated));
      long[] candidates = selectBest(direction, CANDIDATE_COUNT);
      float[] losses = new float[candidates.length];
      for (int i = 0; i < candidates.length; i++) {
        losses[i] = 1 - getProduct(candidates[i]) * Math.abs(getProduct(candidates[i]));
      }
      long clusters = 0;
      for (int assignment = 1; ; assignment++) {
        int best = 0;
        for (int i = 1; i < candidates.length; i++) {
          best = losses[i] < losses[best] ? i : best;
        }
        clusters = clusters << Short.SIZE | getCluster(candidates[best]);
        if (assignment == ASSIGNMENT_COUNT) {
          return clusters;
        }
        losses[best] = Float.POSITIVE_INFINITY;
        for (int i = 0; i < candidates.length; i++) {
          losses[i] += computeParallelLoss(candidates[best], candidates[i]);
        }
      }
    }

    /** Returns all clusters, from the most to the least promising for a rotated query. */
    int[] rankClusters(float[] rotatedQuery, Space space) {
      // The product with a vector is that with the mean plus that with its offset from the mean.
      float[] query = space == Space.INNERPRODUCT ? rotatedQuery : computeDirection(rotatedQuery);
      estimateProducts(query);
      int[] order = sortByEstimates();
      long[] best = new long[Math.min(EXACT_RANK_COUNT, order.length)];
      Arrays.setAll(best, i -> encodeKey(computeProduct(query, order[i]), order[i]));
      Arrays.sort(best);
      for (int i = 0; i < best.length; i++) {
        order[i] = getCluster(best[best.length - 1 - i]);
      }
      return order;
    }

    private void estimateProducts(float[] vector) {
      codeQuery.bindQuery(vector, origin, 0);
      codeQuery.estimateProducts(codes, scratch, estimates);
    }

    /** Returns the keys of the clusters with the best estimates, by descending exact product. */
    private long[] selectBest(float[] vector, int count) {
      LongHeap heap = new LongHeap(count);
      float threshold = Float.NEGATIVE_INFINITY;
      for (int cluster = 0; cluster < estimates.length; cluster++) {
        if (estimates[cluster] > threshold) {
          heap.insertWithOverflow(encodeKey(estimates[cluster], cluster));
          threshold = heap.size() < count ? threshold : getProduct(heap.top());
        }
      }
      long[] keys = new long[heap.size()];
      for (int i = 0; i < keys.length; i++) {
        int cluster = getCluster(heap.get(i + 1));
        keys[i] = ~encodeKey(computeProduct(vector, cluster), cluster);
      }
      Arrays.sort(keys);
      Arrays.setAll(keys, i -> ~keys[i]);
      return keys;
    }

    /** Orders the clusters by descending estimate, with a counting sort that leaves near ties. */
    private int[] sortByEstimates() {
      float maxMagnitude = 1e-30f;
      for (float estimate : estimates) {
        maxMagnitude = Math.abs(estimate) > maxMagnitude ? Math.abs(estimate) : maxMagnitude;
      }
      int bucketCount = 512;
      float bucketsPerUnit = bucketCount / (2 * maxMagnitude);
      int[] starts = new int[bucketCount + 2];
      int[] buckets = new int[estimates.length];
      for (int cluster = 0; cluster < buckets.length; cluster++) {
        buckets[cluster] = (int) ((maxMagnitude - estimates[cluster]) * bucketsPerUnit);
        starts[buckets[cluster] + 1]++;
      }
      for (int bucket = 0; bucket < bucketCount; bucket++) {
        starts[bucket + 1] += starts[bucket];
      }
      int[] order = new int[buckets.length];
      for (int cluster = 0; cluster < buckets.length; cluster++) {
        order[starts[buckets[cluster]]++] = cluster;
      }
      return order;
    }
  }

  /** False if the vectors' distances from the mean vary so much that a direction says little. */
  final boolean predictsNeighbors;

  private final float[] mean;
  private final float[][] directions;
  private final float[] origin;
  private final VectorFormat codeFormat;
  private final TransposedCodes codes;

  /** Each of {@code directions} has the length 1 or 0. Neither array is modified afterwards. */
  Centroids(float[] mean, float[][] directions, boolean predictsNeighbors) {
    this.predictsNeighbors = predictsNeighbors;
    this.mean = mean;
    this.directions = directions;
    origin = new float[mean.length];
    codeFormat = new VectorFormat(mean.length, Space.INNERPRODUCT, VectorFormat.Encoding.FLOAT);
    codes = new TransposedCodes(new CodeEncoder(codeFormat, origin), directions);
  }

  int getClusterCount() {
    return directions.length;
  }

  Selector createSelector() {
    return new Selector();
  }

  /** Returns one of the clusters in a result of {@link Selector#assignVector}. */
  static int getAssignment(long clusters, int assignment) {
    return (char) (clusters >>> (Short.SIZE * assignment));
  }

  /** Scales {@code vector} to the length 1 unless it is 0, and returns it. */
  static float[] normalizeVector(float[] vector) {
    float squaredLength = DistanceKernels.INSTANCE.computeProduct(vector, vector);
    float factor = squaredLength < Float.MIN_NORMAL ? 0 : (float) (1 / Math.sqrt(squaredLength));
    for (int i = 0; i < vector.length; i++) {
      vector[i] *= factor;
    }
    return vector;
  }

  /** Returns the square of the part of a vector's residual in one cluster along that in another. */
  private float computeParallelLoss(long assignedKey, long candidateKey) {
    float assigned = getProduct(assignedKey);
    float candidate = getProduct(candidateKey);
    float squaredResidual = Math.max(1e-6f, 1 - assigned * assigned);
    float between = computeProduct(directions[getCluster(assignedKey)], getCluster(candidateKey));
    float product = squaredResidual - candidate * candidate + assigned * candidate * between;
    return product * product / squaredResidual;
  }

  private float computeProduct(float[] vector, int cluster) {
    return DistanceKernels.INSTANCE.computeProduct(vector, directions[cluster]);
  }

  /** A key orders clusters by a product. */
  private static long encodeKey(float product, int cluster) {
    return (long) NumericUtils.floatToSortableInt(product) << Integer.SIZE | cluster;
  }

  private static float getProduct(long key) {
    return NumericUtils.sortableIntToFloat((int) (key >> Integer.SIZE));
  }

  private static int getCluster(long key) {
    return (int) key;
  }
}
