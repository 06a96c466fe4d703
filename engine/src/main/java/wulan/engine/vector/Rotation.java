package wulan.engine.vector;

import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A fixed pseudorandom orthogonal transform, after which every component of a vector has about the
 * same variance. Stored codes depend on it, so it must never change. Immutable.
 *
 * <p>Each round permutes the components, negates some, and applies a Hadamard transform to each 8.
 */
final class Rotation {
  private static final int ROUND_COUNT = 3;
  private static final float ROUND_SCALE = (float) Math.sqrt(1 / 8.0);
  private static final Map<Integer, Rotation> ROTATIONS_BY_LENGTH = new ConcurrentHashMap<>();

  private final int[][] sourceIndexes = new int[ROUND_COUNT][];
  private final float[][] factors = new float[ROUND_COUNT][];

  private Rotation(int length) {
    // The specification of this class fixes its sequence.
    Random random = new Random(length);
    for (int round = 0; round < ROUND_COUNT; round++) {
      int[] indexes = new int[length];
      factors[round] = new float[length];
      for (int i = 0; i < length; i++) {
        int other = random.nextInt(i + 1);
        indexes[i] = indexes[other];
        indexes[other] = i;
        factors[round][i] = random.nextBoolean() ? ROUND_SCALE : -ROUND_SCALE;
      }
      sourceIndexes[round] = indexes;
    }
  }

  /** Returns the number of components of a rotated vector, which is a multiple of 64. */
  static int getLength(int dimension) {
    return Long.SIZE * Math.ceilDiv(dimension, Long.SIZE);
  }

  static Rotation getRotation(int dimension) {
    return ROTATIONS_BY_LENGTH.computeIfAbsent(getLength(dimension), Rotation::new);
  }

  /** Sets {@code result} to the rotated {@code vector}. Both buffers have {@link #getLength}. */
  void rotateVector(float[] vector, float[] result, float[] scratch) {
    System.arraycopy(vector, 0, scratch, 0, vector.length);
    Arrays.fill(scratch, vector.length, scratch.length, 0);
    applyRound(0, scratch, result);
    applyRound(1, result, scratch);
    applyRound(2, scratch, result);
  }

  private void applyRound(int round, float[] input, float[] output) {
    int[] indexes = sourceIndexes[round];
    float[] roundFactors = factors[round];
    for (int i = 0; i < indexes.length; i += 8) {
      float a = input[indexes[i]] * roundFactors[i];
      float b = input[indexes[i + 1]] * roundFactors[i + 1];
      float c = input[indexes[i + 2]] * roundFactors[i + 2];
      float d = input[indexes[i + 3]] * roundFactors[i + 3];
      float e = input[indexes[i + 4]] * roundFactors[i + 4];
      float f = input[indexes[i + 5]] * roundFactors[i + 5];
      float g = input[indexes[i + 6]] * roundFactors[i + 6];
      float h = input[indexes[i + 7]] * roundFactors[i + 7];
      transformFour(a + e, b + f, c + g, d + h, output, i);
      transformFour(a - e, b - f, c - g, d - h, output, i + 4);
    }
  }

  private static void transformFour(float a, float b, float c, float d, float[] output, int index) {
    output[index] = (a + b) + (c + d);
    output[index + 1] = (a - b) + (c - d);
    output[index + 2] = (a + b) - (c + d);
    output[index + 3] = (a - b) - (c - d);
  }
}
