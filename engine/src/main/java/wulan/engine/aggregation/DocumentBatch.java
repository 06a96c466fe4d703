package wulan.engine.aggregation;

import java.util.Arrays;

/**
 * Documents of one segment, each with the ordinal of the parent bucket that it falls into. Doc IDs
 * never decrease, and all entries of one document are in the same batch.
 */
final class DocumentBatch {
  int[] docs;
  int[] buckets;
  float[] scores;
  int size;

  /** One more than the highest bucket ordinal that has been added. */
  int bucketCount = 1;

  DocumentBatch(int capacity) {
    docs = new int[capacity];
    buckets = new int[capacity];
    scores = new float[capacity];
  }

  void add(AggregationContext context, int doc, int bucket, float score) {
    if (size == docs.length) {
      int capacity = context.reserveCapacity(size, size + 64L, 3 * Integer.BYTES);
      docs = Arrays.copyOf(docs, capacity);
      buckets = Arrays.copyOf(buckets, capacity);
      scores = Arrays.copyOf(scores, capacity);
    }
    docs[size] = doc;
    buckets[size] = bucket;
    scores[size++] = score;
    bucketCount = Math.max(bucketCount, bucket + 1);
  }
}
