package wulan.engine.index.format;

import java.util.Arrays;

/**
 * For each of some keys, the number of distinct lower ones.
 *
 * @param count the number of distinct keys
 */
record Ranks(int[] values, int count) {
  private static final int DIGIT_BITS = 11;

  static Ranks rankKeys(long[] keys) {
    int[] values = new int[keys.length];
    int count = 0;
    long previous = 0;
    for (int index : sortByRadix(keys, keys.length)) {
      count += count == 0 || keys[index] != previous ? 1 : 0;
      previous = keys[index];
      values[index] = count - 1;
    }
    return new Ranks(values, count);
  }

  /**
   * Returns the indexes of {@code keys[0..count)} in their order, and ascending among equal ones.
   * It takes one pass for each digit in which they differ.
   */
  static int[] sortByRadix(long[] keys, int count) {
    long differingBits = 0;
    int[] indexes = new int[count];
    for (int index = 0; index < count; index++) {
      differingBits |= keys[index] ^ keys[0];
      indexes[index] = index;
    }
    int[] sortedIndexes = new int[count];
    short[] digits = new short[count];
    int[] nextPositions = new int[(1 << DIGIT_BITS) + 1];
    while (differingBits != 0) {
      int shift = Long.numberOfTrailingZeros(differingBits);
      int mask = (1 << Math.min(DIGIT_BITS, PackedArray.computeWidth(differingBits >>> shift))) - 1;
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

  /** Returns the indexes of the keys in the order of the keys, and ascending among equal ones. */
  int[] sortIndexes() {
    int[] nextPositions = new int[count + 1];
    for (int rank : values) {
      nextPositions[rank + 1]++;
    }
    for (int rank = 1; rank <= count; rank++) {
      nextPositions[rank] += nextPositions[rank - 1];
    }
    int[] indexes = new int[values.length];
    for (int index = 0; index < values.length; index++) {
      indexes[nextPositions[values[index]]++] = index;
    }
    return indexes;
  }
}
