package wulan.engine.index;

import java.util.Arrays;
import wulan.api.document.ByteSearch;

/** Sorts by long keys in linear time. */
public final class RadixSorter {
  private static final int MAX_DIGIT_BITS = 11;

  private RadixSorter() {}

  /**
   * Returns the indexes of {@code keys[0..count)} in their order, and ascending among equal ones.
   * It takes one pass for each digit in which they differ.
   */
  public static int[] sortIndexes(long[] keys, int count) {
    long differingBits = 0;
    int[] indexes = new int[count];
    for (int index = 0; index < count; index++) {
      differingBits |= keys[index] ^ keys[0];
      indexes[index] = index;
    }
    int[] sortedIndexes = new int[count];
    short[] digits = new short[count];
    int digitBits = Math.clamp(computeWidth(count), 1, MAX_DIGIT_BITS);
    int[] nextPositions = new int[(1 << digitBits) + 1];
    while (differingBits != 0) {
      int shift = Long.numberOfTrailingZeros(differingBits);
      int mask = (1 << Math.min(digitBits, computeWidth(differingBits >>> shift))) - 1;
      differingBits &= ~((long) mask << shift);
      Arrays.fill(nextPositions, 0, mask + 2, 0);
      for (int index = 0; index < count; index++) {
        digits[index] = (short) (((keys[index] ^ Long.MIN_VALUE) >>> shift) & mask);
        nextPositions[digits[index] + 1]++;
      }
      for (int digit = 1; digit <= mask; digit++) {
        nextPositions[digit] += nextPositions[digit - 1];
      }
      for (int index : indexes) {
        sortedIndexes[nextPositions[digits[index]]++] = index;
      }
      int[] previousIndexes = indexes;
      indexes = sortedIndexes;
      sortedIndexes = previousIndexes;
    }
    return indexes;
  }

  /** Returns the first 8 bytes of a range, padded with zeros, as a long that sorts as they do. */
  public static long readPrefix(byte[] bytes, int from, int to) {
    return Long.reverseBytes(ByteSearch.readWord(bytes, from, to)) ^ Long.MIN_VALUE;
  }

  private static int computeWidth(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }
}
