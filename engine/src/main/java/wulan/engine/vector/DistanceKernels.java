package wulan.engine.vector;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;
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

  /**
   * A sum adds element {@code i} of each whole group of this many to partial sum {@code i}. It then
   * adds those by {@link #addSums}, and last the remaining elements.
   */
  static final int SUM_COUNT = 32;

  /** The kernels on codes can read and write this many words beyond the last code. */
  public static final int PADDING_WORDS = 8;

  static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  DistanceKernels() {}

  /** Returns the dot product of two vectors of equal dimension. */
  public float computeProduct(float[] left, float[] right) {
    float[] sums = new float[SUM_COUNT];
    int end = left.length - left.length % SUM_COUNT;
    for (int start = 0; start < end; start += SUM_COUNT) {
      for (int i = 0; i < SUM_COUNT; i++) {
        sums[i] += left[start + i] * right[start + i];
      }
    }
    return finishProduct(left, right, end, addSums(sums));
  }

  public float computeSquaredDistance(float[] left, float[] right) {
    float[] sums = new float[SUM_COUNT];
    int end = left.length - left.length % SUM_COUNT;
    for (int start = 0; start < end; start += SUM_COUNT) {
      for (int i = 0; i < SUM_COUNT; i++) {
        float difference = left[start + i] - right[start + i];
        sums[i] += difference * difference;
      }
    }
    return finishSquaredDistance(left, right, end, addSums(sums));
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
    for (int i = 0; i < count; i++) {
      int product = 0;
      for (int word = 0; word < codeWords - CodeEncoder.TERM_WORDS; word++) {
        product += multiplyWord(codes[i * codeWords + word], planes, word);
      }
      products[i] = product;
    }
  }

  /**
   * As {@link #multiplyCodes}, where {@code words[w][i]} is word {@code w} of code {@code i}. The
   * number of codes is that of {@code products}, and a multiple of {@link #PADDING_WORDS}.
   */
  void multiplyTransposed(long[][] words, long[] planes, long[] products) {
    Arrays.fill(products, 0);
    for (int word = 0; word < words.length; word++) {
      for (int i = 0; i < products.length; i++) {
        products[i] += multiplyWord(words[word][i], planes, word);
      }
    }
  }

  private static int multiplyWord(long bits, long[] planes, int word) {
    int planeWords = planes.length / 4;
    return Long.bitCount(bits & planes[word])
        + 2 * Long.bitCount(bits & planes[planeWords + word])
        + 4 * Long.bitCount(bits & planes[2 * planeWords + word])
        + 8 * Long.bitCount(bits & planes[3 * planeWords + word]);
  }

  static void scaleBytes(MemorySegment bytes, float scale, float[] vector, int start) {
    for (int i = start; i < vector.length; i++) {
      vector[i] = bytes.get(ValueLayout.JAVA_BYTE, i) * scale;
    }
  }

  /** Adds the elements from {@code start} on to {@code sum}. */
  static float finishProduct(float[] left, float[] right, int start, float sum) {
    float total = sum;
    for (int i = start; i < left.length; i++) {
      total += left[i] * right[i];
    }
    return total;
  }

  static float finishSquaredDistance(float[] left, float[] right, int start, float sum) {
    float total = sum;
    for (int i = start; i < left.length; i++) {
      total += (left[i] - right[i]) * (left[i] - right[i]);
    }
    return total;
  }

  private static float addSums(float[] sums) {
    for (int i = 0; i < 8; i++) {
      sums[i] = (sums[i] + sums[i + 8]) + (sums[i + 16] + sums[i + 24]);
    }
    return ((sums[0] + sums[1]) + (sums[2] + sums[3]))
        + ((sums[4] + sums[5]) + (sums[6] + sums[7]));
  }
}
