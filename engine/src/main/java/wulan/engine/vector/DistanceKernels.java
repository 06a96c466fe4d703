package wulan.engine.vector;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import wulan.engine.index.BlockKernels;

/**
 * The loops over vectors and codes, in plain Java. {@link SimdDistanceKernels} returns the same
 * results bit for bit, so a score depends neither on the processor nor on the JIT. Stateless.
 */
public sealed class DistanceKernels permits SimdDistanceKernels {
  // Only this initializer uses the subclass.
  @SuppressWarnings("ClassInitializationDeadlock")
  public static final DistanceKernels INSTANCE =
      BlockKernels.usesVectorApi() ? new SimdDistanceKernels() : new DistanceKernels();

  /** A sum adds element {@code i} to partial sum {@code i % SUM_COUNT}, and then adds those. */
  static final int SUM_COUNT = 16;

  /** The kernels on codes can read and write this many words beyond the last code. */
  public static final int PADDING_WORDS = 8;

  static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  DistanceKernels() {}

  /** Returns the dot product of two vectors of equal dimension. */
  public float computeProduct(float[] left, float[] right) {
    return finishProduct(left, right, 0, new float[SUM_COUNT]);
  }

  public float computeSquaredDistance(float[] left, float[] right) {
    return finishSquaredDistance(left, right, 0, new float[SUM_COUNT]);
  }

  /** Sets each element of {@code vector} to the signed byte at its index, times {@code scale}. */
  void scaleBytes(MemorySegment bytes, float scale, float[] vector) {
    scaleBytes(bytes, scale, vector, 0);
  }

  /**
   * Copies the codes of {@code rows[0..count)} to {@code target}, one after the other. The code of
   * row 0 is at {@code offset} in {@code memory}, and each has {@code codeWords} words.
   */
  public void gatherCodes(
      MemorySegment memory, long offset, int codeWords, int[] rows, int count, long[] target) {
    for (int i = 0; i < count; i++) {
      long start = offset + (long) Long.BYTES * codeWords * rows[i];
      MemorySegment.copy(memory, WORD, start, target, i * codeWords, codeWords);
    }
  }

  /**
   * Sets {@code products[i]} to the dot product of the bits of code {@code i} and a vector of 4-bit
   * integers. {@code planes} has that vector's 4 bit planes from the lowest on, each padded with
   * zeros to a multiple of {@link #PADDING_WORDS} words.
   */
  void multiplyCodes(long[] codes, int codeWords, int count, long[] planes, int[] products) {
    int planeWords = planes.length / 4;
    for (int i = 0; i < count; i++) {
      int product = 0;
      for (int word = 0; word < codeWords - CodeEncoder.TERM_WORDS; word++) {
        long bits = codes[i * codeWords + word];
        product +=
            Long.bitCount(bits & planes[word])
                + 2 * Long.bitCount(bits & planes[planeWords + word])
                + 4 * Long.bitCount(bits & planes[2 * planeWords + word])
                + 8 * Long.bitCount(bits & planes[3 * planeWords + word]);
      }
      products[i] = product;
    }
  }

  static void scaleBytes(MemorySegment bytes, float scale, float[] vector, int start) {
    for (int i = start; i < vector.length; i++) {
      vector[i] = bytes.get(ValueLayout.JAVA_BYTE, i) * scale;
    }
  }

  /** Adds the elements from {@code start} on to the partial {@code sums}, and returns their sum. */
  static float finishProduct(float[] left, float[] right, int start, float[] sums) {
    for (int i = start; i < left.length; i++) {
      sums[i % SUM_COUNT] += left[i] * right[i];
    }
    return addSums(sums);
  }

  static float finishSquaredDistance(float[] left, float[] right, int start, float[] sums) {
    for (int i = start; i < left.length; i++) {
      float difference = left[i] - right[i];
      sums[i % SUM_COUNT] += difference * difference;
    }
    return addSums(sums);
  }

  private static float addSums(float[] sums) {
    float total = 0;
    for (int i = 0; i < SUM_COUNT; i += 4) {
      total += (sums[i] + sums[i + 1]) + (sums[i + 2] + sums[i + 3]);
    }
    return total;
  }
}
