package wulan.engine.aggregation;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;
import wulan.engine.aggregation.bucket.BucketCollector;
import wulan.engine.index.DocCursor;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;

/**
 * Documents of one segment, each with the ordinal of the parent bucket that it falls into. Doc IDs
 * never decrease, and all entries of one top-level document and of its nested documents are in the
 * same batch.
 */
public final class DocumentBatch {
  public static final int TARGET_SIZE = 1024;
  static final int MIXED = -1;
  static final int BYTES_PER_ENTRY = 2 * Integer.BYTES + Float.BYTES;

  /** The score of the documents of a set, as under {@code global}. */
  static final float CONSTANT_SCORE = 1;

  public int[] docs = {};
  public int[] buckets = {};
  public float[] scores = {};
  public int size;

  /** One more than the highest bucket ordinal that has been added. */
  public int bucketCount = 1;

  /** The set that the documents are from, if there is one. */
  public @Nullable DocSet superset;

  /** The bucket of all entries, if they are known to have the same, or else {@link #MIXED}. */
  private int commonBucket = MIXED;

  /**
   * Passes {@code set} to {@code collectors} in batches for {@code bucket}. This batch is empty.
   */
  void passSet(AggregationContext context, DocSet set, int bucket, List<BucketCollector> collectors)
      throws IOException {
    ensureCapacity(TARGET_SIZE);
    if (commonBucket != bucket) {
      Arrays.fill(buckets, bucket);
      commonBucket = bucket;
      bucketCount = Math.max(bucketCount, bucket + 1);
    }
    if (context.needsScores) {
      Arrays.fill(scores, CONSTANT_SCORE);
    }
    superset = set;
    Workspace.Batch scratch = context.workspace.acquireBatch();
    DocCursor cursor = scratch.cursor.resetCursor(set);
    for (int count = cursor.readBatch(); count > 0 || size > 0; count = cursor.readBatch()) {
      System.arraycopy(cursor.docs, 0, docs, size, count);
      size += count;
      if (count == 0 || size > TARGET_SIZE - DocCursor.BATCH_SIZE) {
        for (BucketCollector collector : collectors) {
          context.cancellation.countSteps(size);
          collector.collectBatch(this);
        }
        size = 0;
      }
    }
    context.workspace.returnBatch(scratch);
    superset = null;
  }

  /**
   * As {@link #passSet} for bucket 0, without the documents that {@code filter} removes. The filter
   * gets stricter with what {@code collector} sees, so it is applied to windows that double in
   * length.
   */
  public void passFilteredSet(
      AggregationContext context,
      DocSet set,
      boolean hasStrictFilter,
      IOConsumer<DocSet> filter,
      BucketCollector collector)
      throws IOException {
    DocSet window = context.workspace.acquireSet();
    long length = hasStrictFilter ? 1 + (set.getEnd() - set.getStart()) / 8 : 1;
    for (long start = set.getStart(); start < set.getEnd(); start += length, length *= 2) {
      filter.accept(
          window.copyBlocks(set, (int) start, (int) Math.min(set.getEnd(), start + length)));
      passSet(context, window, 0, List.of(collector));
    }
    context.workspace.returnSet(window);
  }

  /** Returns the bucket of all entries, or {@link #MIXED}. */
  public int findCommonBucket() {
    return bucketCount == 1 ? 0 : commonBucket;
  }

  /** Returns the same entries with other buckets, valid while this batch is. */
  public DocumentBatch withBuckets(int[] newBuckets, int newBucketCount) {
    DocumentBatch view = new DocumentBatch();
    view.docs = docs;
    view.buckets = newBuckets;
    view.scores = scores;
    view.size = size;
    view.bucketCount = newBucketCount;
    view.superset = superset;
    return view;
  }

  void ensureCapacity(int capacity) {
    if (docs.length < capacity) {
      docs = Arrays.copyOf(docs, capacity);
      buckets = Arrays.copyOf(buckets, capacity);
      scores = Arrays.copyOf(scores, capacity);
    }
  }

  DocumentBatch copyEntries(AggregationContext context) {
    context.reserveBytes((long) size * BYTES_PER_ENTRY);
    DocumentBatch copy = new DocumentBatch();
    copy.docs = Arrays.copyOf(docs, size);
    copy.buckets = Arrays.copyOf(buckets, size);
    copy.scores = Arrays.copyOf(scores, size);
    copy.size = size;
    copy.bucketCount = bucketCount;
    return copy;
  }

  public void addDocument(AggregationContext context, int doc, int bucket, float score) {
    if (size == docs.length) {
      ensureCapacity(context.reserveCapacity(size, 2L * size + 64, BYTES_PER_ENTRY));
    }
    docs[size] = doc;
    buckets[size] = bucket;
    scores[size++] = score;
    bucketCount = Math.max(bucketCount, bucket + 1);
  }
}
