package wulan.engine.aggregation.bucket;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.Rounding;

/**
 * Finds the histogram bucket of an integer with two array reads. The values from {@code min} to
 * {@code max} are divided into slots that overlap at most two buckets each. Immutable.
 */
final class BucketIndex {
  private static final int MAX_SLOT_COUNT = 1 << 13;

  /** Doubles hold the integers up to this exactly. */
  private static final long MAX_MAGNITUDE = 1L << 52;

  private final long min;
  private final long max;
  private final double[] keys;

  /** The last value of each bucket. */
  private final long[] lastValues;

  private final int slotShift;
  private final int[] firstBucketsBySlot;

  private BucketIndex(long min, long max, double[] keys, long[] lastValues, int slotShift) {
    this.min = min;
    this.max = max;
    this.keys = keys;
    this.lastValues = lastValues;
    this.slotShift = slotShift;
    firstBucketsBySlot = new int[(int) ((max - min) >> slotShift) + 1];
    for (int slot = 0, bucket = 0; slot < firstBucketsBySlot.length; slot++) {
      while (lastValues[bucket] < min + ((long) slot << slotShift)) {
        bucket++;
      }
      firstBucketsBySlot[slot] = bucket;
    }
  }

  /** Returns the number of buckets that {@link #createIndex} would have to compute, roughly. */
  static double estimateBucketCount(Rounding rounding, long min, long max) {
    return ((double) max - (double) min)
        / switch (rounding) {
          case Rounding.Numeric numeric -> numeric.interval();
          case Rounding.Date date -> (double) date.getMinMillis();
        };
  }

  /** Returns null if the buckets are too many, too uneven or interleaved. */
  static @Nullable BucketIndex createIndex(Rounding rounding, long min, long max) {
    if (min < -MAX_MAGNITUDE
        || max > MAX_MAGNITUDE
        || estimateBucketCount(rounding, min, max) > MAX_SLOT_COUNT / 4.0
        || !rounding.isMonotonic((double) min, (double) max)) {
      return null;
    }
    double[] keys = {rounding.getKey((double) min)};
    long[] lastValues = {};
    long minLength = max - min + 1;
    int count = 0;
    do {
      long end = (long) Math.min((double) (max + 1), Math.ceil(rounding.getNextKey(keys[count])));
      long length = end - (count == 0 ? min : lastValues[count - 1] + 1);
      keys = ArrayUtil.grow(keys, count + 2);
      keys[count + 1] = rounding.getKey((double) end);
      if (length <= 0
          || rounding.getKey((double) (end - 1)) != keys[count]
          || (end <= max && keys[count + 1] <= keys[count])) {
        return null;
      }
      minLength = count == 0 || end > max ? minLength : Math.min(minLength, length);
      lastValues = ArrayUtil.grow(lastValues, count + 1);
      lastValues[count++] = end - 1;
    } while (lastValues[count - 1] < max);
    int slotShift = Long.SIZE - 1 - Long.numberOfLeadingZeros(minLength);
    return (max - min) >> slotShift >= MAX_SLOT_COUNT
        ? null
        : new BucketIndex(min, max, Arrays.copyOf(keys, count), lastValues, slotShift);
  }

  boolean containsRange(long low, long high) {
    return low >= min && high <= max;
  }

  int getBucketCount() {
    return keys.length;
  }

  double getKey(int bucket) {
    return keys[bucket];
  }

  int findBucket(long value) {
    int bucket = firstBucketsBySlot[(int) ((value - min) >> slotShift)];
    return bucket + (int) ((lastValues[bucket] - value) >>> 63);
  }
}
