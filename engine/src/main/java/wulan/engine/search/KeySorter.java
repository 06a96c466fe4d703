package wulan.engine.search;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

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
}
