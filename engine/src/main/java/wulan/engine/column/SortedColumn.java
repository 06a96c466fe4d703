package wulan.engine.column;

import java.io.IOException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The documents of a {@link NumericColumn} in the order of their values, for sorting with early
 * termination and for ranges. Immutable.
 */
public final class SortedColumn {
  /** Below this many documents, reading the values of all candidates is as fast. */
  public static final int MIN_DOC_COUNT = 1_024;

  private static final int BUCKET_COUNT = 32;
  private static final int RADIX_BITS = 11;

  private final long[] values;
  private final int[] docs;
  private final int bucketSize;

  /** At index {@code i}, the set of the first {@code i * bucketSize} documents. */
  private final long[][] prefixSets;

  /** The value at the start of each bucket, which keeps most of a search in one array. */
  private final long[] bucketValues;

  /** Finds the sorted column of one field in any segment. */
  public static final class Key extends SegmentKey<SortedColumn> {
    private static final int BYTES_PER_DOC = Integer.BYTES + BUCKET_COUNT / Byte.SIZE;

    private final NumericColumn.Key columnKey;

    public Key(String field, NumericColumn.Key columnKey) {
      super('s', field);
      this.columnKey = columnKey;
    }

    /**
     * Returns null for a small or mutable segment, or if the cache is full. The field is
     * single-valued.
     */
    public @Nullable SortedColumn findColumn(SearchSegment segment) throws IOException {
      return segment.getMaxDoc() < MIN_DOC_COUNT ? null : segment.findValue(this, BYTES_PER_DOC);
    }

    @Override
    protected SortedColumn loadValue(SearchSegment segment) throws IOException {
      return new SortedColumn(
          segment.getValue(columnKey), segment.getMaxDoc(), segment.getWordCount());
    }

    @Override
    protected long computeByteCount(SortedColumn column) {
      return (long) BYTES_PER_DOC * column.values.length;
    }
  }

  private SortedColumn(NumericColumn column, int maxDoc, int wordCount) {
    values = column.values();
    docs = sortByValue(IntStream.range(0, maxDoc).filter(column::hasValue).toArray(), values);
    bucketSize = Math.max(1, Math.ceilDiv(docs.length, BUCKET_COUNT));
    bucketValues = new long[Math.ceilDiv(docs.length, bucketSize)];
    prefixSets = new long[bucketValues.length + 1][];
    prefixSets[0] = new long[wordCount];
    for (int bucket = 0; bucket < bucketValues.length; bucket++) {
      bucketValues[bucket] = values[docs[bucket * bucketSize]];
      long[] prefixSet = prefixSets[bucket].clone();
      for (int rank = bucket * bucketSize; rank < getBucketStart(bucket + 1); rank++) {
        DocBits.addDoc(prefixSet, docs[rank]);
      }
      prefixSets[bucket + 1] = prefixSet;
    }
  }

  /** Returns the documents that have a value, by ascending value and then ID. Do not modify. */
  public int[] getDocs() {
    return docs;
  }

  /** Returns the number of documents whose value is less than {@code value}. */
  public int countLess(long value) {
    if (value == Long.MIN_VALUE) {
      return 0;
    }
    int bucket = findFirstBucket(value);
    int low = getBucketStart(bucket);
    int high = getBucketStart(bucket + 1);
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (values[docs[middle]] < value) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the number of documents whose value is at most {@code value}. */
  public int countAtMost(long value) {
    return value == Long.MAX_VALUE ? docs.length : countLess(value + 1);
  }

  /**
   * Returns whether {@code candidateCount} reads of values cost more than the passes over the
   * buckets' sets.
   */
  public static boolean isFasterThanScan(int candidateCount, int wordCount) {
    return candidateCount > wordCount / 2 + 64;
  }

  /** Keeps in {@code candidates} the documents with a value from {@code min} to {@code max}. */
  public void retainRange(long[] candidates, int wordCount, long min, long max) {
    int start = countLess(min);
    int end = countAtMost(max);
    int startBucket = start / bucketSize;
    int endBucket = Math.ceilDiv(end, bucketSize);
    retainBucketRange(candidates, wordCount, startBucket, endBucket);
    for (int rank = getBucketStart(startBucket); rank < start; rank++) {
      DocBits.removeDoc(candidates, docs[rank]);
    }
    for (int rank = getBucketStart(endBucket) - 1; rank >= end; rank--) {
      DocBits.removeDoc(candidates, docs[rank]);
    }
  }

  /**
   * Removes from {@code candidates} the buckets that have no value from {@code min} to {@code max}.
   */
  public void retainBuckets(long[] candidates, int wordCount, long min, long max) {
    retainBucketRange(candidates, wordCount, findFirstBucket(min), findEndBucket(max));
  }

  private void retainBucketRange(long[] candidates, int wordCount, int startBucket, int endBucket) {
    long[] below = prefixSets[startBucket];
    long[] through = prefixSets[endBucket];
    for (int i = 0; i < wordCount; i++) {
      candidates[i] &= through[i] & ~below[i];
    }
  }

  /**
   * Keeps in {@code candidates}, which all have a value, the fewest buckets of the lowest or
   * highest values that hold {@code count} of them.
   */
  public void retainExtremeBuckets(long[] candidates, int wordCount, int count, boolean highest) {
    int bucketCount = bucketValues.length;
    long inversion = highest ? -1 : 0;
    int low = Math.min(1, bucketCount);
    int high = bucketCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      long[] set = prefixSets[highest ? bucketCount - middle : middle];
      int foundCount = 0;
      for (int i = 0; i < wordCount && foundCount < count; i++) {
        foundCount += Long.bitCount(candidates[i] & (set[i] ^ inversion));
      }
      if (foundCount < count) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    long[] set = prefixSets[highest ? bucketCount - low : low];
    for (int i = 0; i < wordCount; i++) {
      candidates[i] &= set[i] ^ inversion;
    }
  }

  /** Returns the first bucket that can hold a value of at least {@code min}. */
  private int findFirstBucket(long min) {
    int bucket = 0;
    while (bucket + 1 < bucketValues.length && bucketValues[bucket + 1] < min) {
      bucket++;
    }
    return bucket;
  }

  /** Returns the bucket after the last one that holds a value of at most {@code max}. */
  private int findEndBucket(long max) {
    int bucket = 0;
    while (bucket < bucketValues.length && bucketValues[bucket] <= max) {
      bucket++;
    }
    return bucket;
  }

  private int getBucketStart(int bucket) {
    return Math.min(docs.length, bucket * bucketSize);
  }

  /** A stable radix sort over the bits in which the values differ. */
  private static int[] sortByValue(int[] unsortedDocs, long[] values) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int doc : unsortedDocs) {
      min = Math.min(min, values[doc]);
      max = Math.max(max, values[doc]);
    }
    int[] source = unsortedDocs;
    int[] target = new int[source.length];
    int digitMask = (1 << RADIX_BITS) - 1;
    for (int shift = 0;
        shift < Long.SIZE - Long.numberOfLeadingZeros(max - min);
        shift += RADIX_BITS) {
      int[] offsets = new int[digitMask + 2];
      for (int doc : source) {
        offsets[((int) ((values[doc] - min) >>> shift) & digitMask) + 1]++;
      }
      for (int digit = 1; digit < offsets.length; digit++) {
        offsets[digit] += offsets[digit - 1];
      }
      for (int doc : source) {
        target[offsets[(int) ((values[doc] - min) >>> shift) & digitMask]++] = doc;
      }
      int[] sorted = target;
      target = source;
      source = sorted;
    }
    return source;
  }
}
