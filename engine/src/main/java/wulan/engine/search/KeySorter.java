package wulan.engine.search;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import wulan.engine.index.Column;

/**
 * A stable sort of long keys with an int value each. It distributes them to about as many buckets
 * as there are keys, which avoids the mispredicted branches of a comparison sort. Reusable; used by
 * one thread.
 */
final class KeySorter {
  private static final int MAX_INSERTION_LENGTH = 32;

  private long[] keyBuffer = {};
  private int[] valueBuffer = {};
  private int[] bucketStarts = {};

  /** Returns the index after the run of equal {@code keys} that includes {@code start}. */
  static int findRunEnd(long[] keys, int start, int limit) {
    int end = start + 1;
    while (end < limit && keys[end] == keys[start]) {
      end++;
    }
    return end;
  }

  /** Sorts the elements {@code [from, to)} of both arrays by ascending key. */
  void sortRange(long[] keys, int[] values, int from, int to) {
    if (to - from > MAX_INSERTION_LENGTH) {
      distributeRange(keys, values, from, to);
    }
    for (int i = from + 1; i < to; i++) {
      long key = keys[i];
      int value = values[i];
      int index = i;
      for (; index > from && keys[index - 1] > key; index--) {
        keys[index] = keys[index - 1];
        values[index] = values[index - 1];
      }
      keys[index] = key;
      values[index] = value;
    }
  }

  /** Moves each element to within {@link #MAX_INSERTION_LENGTH} of its sorted index. */
  private void distributeRange(long[] keys, int[] values, int from, int to) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      min = Math.min(min, keys[i]);
      max = Math.max(max, keys[i]);
    }
    if (min == max) {
      return;
    }
    int length = to - from;
    int shift =
        Math.max(0, Long.numberOfLeadingZeros(length) - Long.numberOfLeadingZeros(max - min));
    int bucketCount = (int) ((max - min) >>> shift) + 1;
    bucketStarts = ArrayUtil.growNoCopy(bucketStarts, bucketCount + 1);
    keyBuffer = ArrayUtil.growNoCopy(keyBuffer, length);
    valueBuffer = ArrayUtil.growNoCopy(valueBuffer, length);
    int[] starts = bucketStarts;
    Arrays.fill(starts, 0, bucketCount + 1, 0);
    for (int i = from; i < to; i++) {
      starts[(int) ((keys[i] - min) >>> shift) + 1]++;
    }
    for (int bucket = 1; bucket < bucketCount; bucket++) {
      starts[bucket] += starts[bucket - 1];
    }
    for (int i = from; i < to; i++) {
      int index = starts[(int) ((keys[i] - min) >>> shift)]++;
      keyBuffer[index] = keys[i];
      valueBuffer[index] = values[i];
    }
    System.arraycopy(keyBuffer, 0, keys, from, length);
    System.arraycopy(valueBuffer, 0, values, from, length);
    for (int start = from; shift > 0 && start + MAX_INSERTION_LENGTH < to; start++) {
      long bucket = (keys[start] - min) >>> shift;
      int end = start + MAX_INSERTION_LENGTH;
      if ((keys[end] - min) >>> shift == bucket) {
        while (end < to && (keys[end] - min) >>> shift == bucket) {
          end++;
        }
        distributeRange(keys, values, start, end);
        start = end - 1;
      }
    }
  }

  /**
   * Returns the key that would be at {@code index} if the first {@code count} were sorted, and
   * overwrites them. Each round keeps one side of a pivot, without a branch on a key.
   */
  static long selectKey(long[] keys, int count, int index) {
    for (int length = count, rank = index; ; ) {
      long pivot = keys[length / 2];
      int lowerCount = 0;
      int higherCount = 0;
      for (int i = 0; i < length; i++) {
        lowerCount += (int) Column.countIfOutside(keys[i], pivot, Long.MAX_VALUE);
        higherCount += (int) Column.countIfOutside(keys[i], Long.MIN_VALUE, pivot);
      }
      if (rank >= lowerCount && rank < length - higherCount) {
        return pivot;
      }
      boolean isLower = rank < lowerCount;
      long min = isLower ? Long.MIN_VALUE : pivot + 1;
      long max = isLower ? pivot - 1 : Long.MAX_VALUE;
      rank -= isLower ? 0 : length - higherCount;
      int keptCount = 0;
      for (int i = 0; i < length; i++) {
        long key = keys[i];
        keys[keptCount] = key;
        keptCount += 1 - (int) Column.countIfOutside(key, min, max);
      }
      length = keptCount;
    }
  }
}
