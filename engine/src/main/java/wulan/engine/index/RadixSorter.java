package wulan.engine.index;

import java.util.Arrays;
import java.util.function.IntConsumer;
import wulan.api.document.ByteSearch;

/** Sorts by long keys in linear time. */
public final class RadixSorter {
  private static final int MAX_DIGIT_BITS = 11;
  private static final int KEYS_PER_STEP = 1 << 16;

  private RadixSorter() {}

  /**
   * Returns the indexes of {@code keys[0..count)} in their order, and ascending among equal ones.
   * It takes one pass for each digit in which they differ.
   */
  public static int[] sortIndexes(long[] keys, int count) {
    return sortIndexes(keys, count, _ -> {});
  }

  /** {@code stepListener} regularly receives the number of keys that a pass has visited. */
  public static int[] sortIndexes(long[] keys, int count, IntConsumer stepListener) {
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
      stepListener.accept(count);
      for (int digit = 1; digit <= mask; digit++) {
        nextPositions[digit] += nextPositions[digit - 1];
      }
      for (int start = 0; start < count; start += KEYS_PER_STEP) {
        for (int next = start, end = Math.min(count, start + KEYS_PER_STEP); next < end; next++) {
          sortedIndexes[nextPositions[digits[indexes[next]]]++] = indexes[next];
        }
        stepListener.accept(KEYS_PER_STEP);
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
