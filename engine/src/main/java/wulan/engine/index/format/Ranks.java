package wulan.engine.index.format;

import java.util.Arrays;

/**
 * For each of some keys, the number of distinct lower ones.
 *
 * @param count the number of distinct keys
 */
record Ranks(int[] values, int count) {
  static Ranks rankKeys(long[] keys) {
    long[] distinct = keys.clone();
    Arrays.sort(distinct);
    int count = 0;
    for (int i = 0; i < distinct.length; i++) {
      if (i == 0 || distinct[i] != distinct[count - 1]) {
        distinct[count++] = distinct[i];
      }
    }
    int[] values = new int[keys.length];
    for (int i = 0; i < keys.length; i++) {
      values[i] = Arrays.binarySearch(distinct, 0, count, keys[i]);
    }
    return new Ranks(values, count);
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

  /**
   * As {@link #sortIndexes()} for keys whose distances from {@code minKey} have {@code width} bits.
   */
  static int[] sortIndexes(long[] keys, long minKey, int width) {
    int indexWidth = PackedArray.computeWidth(keys.length);
    if (width + indexWidth >= Long.SIZE) {
      return rankKeys(keys).sortIndexes();
    }
    long[] entries = new long[keys.length];
    Arrays.setAll(entries, index -> (keys[index] - minKey) << indexWidth | index);
    Arrays.sort(entries);
    int[] indexes = new int[keys.length];
    Arrays.setAll(indexes, position -> (int) (entries[position] & ((1L << indexWidth) - 1)));
    return indexes;
  }
}
