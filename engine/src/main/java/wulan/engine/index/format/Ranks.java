package wulan.engine.index.format;

import java.util.stream.IntStream;

/**
 * For each of some keys, the number of distinct lower ones.
 *
 * @param count the number of distinct keys
 */
record Ranks(int[] values, int count) {
  static Ranks rankKeys(long[] keys) {
    int[] values = new int[keys.length];
    int count = 0;
    long previous = 0;
    for (int index : sortByRadix(keys)) {
      count += count == 0 || keys[index] != previous ? 1 : 0;
      previous = keys[index];
      values[index] = count - 1;
    }
    return new Ranks(values, count);
  }

  /**
   * Returns the indexes of {@code keys} in their order, and ascending among equal ones. It takes
   * one pass for each byte in which they differ.
   */
  static int[] sortByRadix(long[] keys) {
    long differingBits = 0;
    for (long key : keys) {
      differingBits |= key ^ keys[0];
    }
    int[] indexes = IntStream.range(0, keys.length).toArray();
    int[] sortedIndexes = new int[keys.length];
    byte[] digits = new byte[keys.length];
    for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
      if ((byte) (differingBits >>> shift) == 0) {
        continue;
      }
      int[] nextPositions = new int[(1 << Byte.SIZE) + 1];
      for (int index = 0; index < keys.length; index++) {
        digits[index] = (byte) ((keys[index] ^ Long.MIN_VALUE) >>> shift);
        nextPositions[Byte.toUnsignedInt(digits[index]) + 1]++;
      }
      for (int digit = 1; digit < nextPositions.length; digit++) {
        nextPositions[digit] += nextPositions[digit - 1];
      }
      for (int index : indexes) {
        sortedIndexes[nextPositions[Byte.toUnsignedInt(digits[index])]++] = index;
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
