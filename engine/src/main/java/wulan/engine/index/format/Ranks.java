package wulan.engine.index.format;

import wulan.engine.index.Cancellation;
import wulan.engine.index.RadixSorter;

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
    for (int index :
        RadixSorter.sortIndexes(keys, keys.length, Cancellation.getCurrent()::countSteps)) {
      count += count == 0 || keys[index] != previous ? 1 : 0;
      previous = keys[index];
      values[index] = count - 1;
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
}
