package wulan.engine.aggregation;

import java.util.Arrays;

/**
 * Documents of one segment, each with the ordinal of the parent bucket that it falls into. Doc IDs
 * never decrease, and all entries of one document are in the same batch.
 */
final class DocumentBatch {
  static final int TARGET_SIZE = 512;

  int[] docs = {};
  int[] buckets = {};
  float[] scores = {};
  int size;

  /** One more than the highest bucket ordinal that has been added. */
  int bucketCount = 1;

  void ensureCapacity(int capacity) {
    if (docs.length < capacity) {
      docs = Arrays.copyOf(docs, capacity);
      buckets = Arrays.copyOf(buckets, capacity);
      scores = Arrays.copyOf(scores, capacity);
    }
  }

  void addDocument(AggregationContext context, int doc, int bucket, float score) {
    if (size == docs.length) {
      ensureCapacity(context.reserveCapacity(size, 2L * size + 64, 3 * Integer.BYTES));
    }
    docs[size] = doc;
    buckets[size] = bucket;
    scores[size++] = score;
    bucketCount = Math.max(bucketCount, bucket + 1);
  }
}
