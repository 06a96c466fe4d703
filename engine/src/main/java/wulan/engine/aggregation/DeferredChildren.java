package wulan.engine.aggregation;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationResult;
import wulan.engine.aggregation.bucket.BucketCollector;

/**
 * The sub-aggregations of a {@code terms} aggregation. Once it has far more buckets than it
 * returns, the documents of further buckets are only recorded, and those of the selected buckets
 * are collected at the end.
 */
public final class DeferredChildren {
  /** {@code newSegment} is null if the doc IDs continue those of the previous batch. */
  private record RecordedBatch(@Nullable Segment newSegment, DocumentBatch batch) {}

  /** Recording ends at this many documents, unless each bucket has few of them. */
  private static final int MAX_RECORDED_COUNT = 1 << 20;

  /** A bucket's sub-aggregations take about as much memory as this many recorded documents. */
  private static final int DOCS_PER_BUCKET_STATE = 16;

  private final AggregationContext context;
  private final CollectorGroup children;
  private final List<RecordedBatch> recorded = new ArrayList<>();
  private final DocumentBatch pending = new DocumentBatch();

  /** The current segment, until a batch of it has been recorded. */
  private @Nullable Segment segment;

  private long recordedCount;
  private boolean canDefer;

  /** The lowest ordinal whose documents are recorded. */
  private int firstDeferred = Integer.MAX_VALUE;

  /** By ordinal less {@link #firstDeferred}, a selected bucket's ordinal among the children. */
  private int[] childOrdinals = {};

  private int selectedCount;

  public DeferredChildren(AggregationContext context, CollectorGroup children, boolean canDefer) {
    this.context = context;
    this.children = children;
    this.canDefer = canDefer;
  }

  public void beginSegment(Segment newSegment) throws IOException {
    segment = newSegment;
    children.beginSegment(newSegment);
  }

  /** Adds all entries of {@code source}, whose buckets {@code ordinals} has. */
  public void addBatch(DocumentBatch source, int[] ordinals, int bucketCount) throws IOException {
    if (bucketCount <= firstDeferred) {
      children.collectBatch(source.withBuckets(ordinals, bucketCount));
      return;
    }
    for (int entry = 0; entry < source.size; entry++) {
      addEntry(source, entry, ordinals[entry]);
    }
  }

  public void addEntry(DocumentBatch source, int entry, int ordinal) {
    if (ordinal < firstDeferred) {
      children.addEntry(source, entry, ordinal);
    } else {
      pending.addDocument(context, source.docs[entry], ordinal, source.scores[entry]);
    }
  }

  /**
   * Ends a batch. The parent has {@code bucketCount} buckets, and returns {@code returnedCount}.
   */
  public void flushEntries(int bucketCount, long returnedCount) throws IOException {
    children.flushEntries();
    if (pending.size > 0) {
      recorded.add(new RecordedBatch(segment, pending.copyEntries(context)));
      segment = null;
      recordedCount += pending.size;
      pending.size = 0;
      if (recordedCount
          > Math.max(MAX_RECORDED_COUNT, (long) DOCS_PER_BUCKET_STATE * bucketCount)) {
        // The last recorded batch leaves the children in the current segment.
        firstDeferred = Integer.MAX_VALUE;
        replayDocuments();
      }
    } else if (canDefer && bucketCount > 2 * returnedCount) {
      canDefer = false;
      firstDeferred = bucketCount;
    }
  }

  /**
   * Returns whether {@link #selectBucket} and {@link #replayDocuments} must precede the results.
   */
  public boolean hasRecordedDocuments() {
    return !recorded.isEmpty();
  }

  public void selectBucket(int ordinal) {
    if (ordinal >= firstDeferred && ordinal != BucketCollector.EMPTY_BUCKET) {
      childOrdinals = context.growArray(childOrdinals, ordinal - firstDeferred + 1L);
      childOrdinals[ordinal - firstDeferred] = firstDeferred + selectedCount++;
    }
  }

  /** Passes the recorded documents of the selected buckets to the children. */
  public void replayDocuments() throws IOException {
    for (RecordedBatch next : recorded) {
      if (next.newSegment() != null) {
        children.beginSegment(next.newSegment());
      }
      DocumentBatch batch = next.batch();
      context.cancellation.countSteps(batch.size);
      for (int entry = 0; entry < batch.size; entry++) {
        int ordinal = findChildOrdinal(batch.buckets[entry]);
        if (ordinal != BucketCollector.EMPTY_BUCKET) {
          children.addEntry(batch, entry, ordinal);
        }
      }
      children.flushEntries();
    }
    recorded.clear();
    context.reserveBytes(-recordedCount * DocumentBatch.BYTES_PER_ENTRY);
  }

  public List<AggregationResult> buildResults(int ordinal) throws IOException {
    return children.buildResults(findChildOrdinal(ordinal));
  }

  private int findChildOrdinal(int ordinal) {
    if (ordinal < firstDeferred) {
      return ordinal;
    }
    int index = ordinal - firstDeferred;
    return index < childOrdinals.length && childOrdinals[index] != 0
        ? childOrdinals[index]
        : BucketCollector.EMPTY_BUCKET;
  }
}
