package wulan.engine.aggregation.bucket;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.Bucket;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.CollectorGroup;
import wulan.engine.aggregation.DocumentBatch;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.DocSet;

/** The base of the aggregations that have the same buckets under every parent. */
abstract class FixedBucketsCollector implements BucketCollector {
  final AggregationContext context;
  final CollectorGroup children;
  final int bucketsPerParent;

  /** By the ordinal {@code parent * bucketsPerParent + index}. */
  long[] counts = {};

  FixedBucketsCollector(AggregationContext context, int bucketsPerParent, CollectorGroup children) {
    this.context = context;
    this.bucketsPerParent = bucketsPerParent;
    this.children = children;
  }

  /** Calls {@link #addToBucket} for each match, in non-decreasing order of doc ID. */
  abstract void assignBuckets(DocumentBatch batch) throws IOException;

  @Override
  public final void collectBatch(DocumentBatch batch) throws IOException {
    counts = context.growArray(counts, (long) batch.bucketCount * bucketsPerParent);
    assignBuckets(batch);
    children.flushEntries();
  }

  @Override
  public AggregationResult buildResult(int parent) throws IOException {
    return new AggregationResult.FixedBuckets(buildBuckets(parent));
  }

  /** Adds {@code doc} to bucket {@code index} under the parent of the batch's entry. */
  final void addToBucket(DocumentBatch batch, int entry, int index, int doc) {
    int ordinal = batch.buckets[entry] * bucketsPerParent + index;
    counts[ordinal]++;
    children.addDocument(doc, ordinal, batch.scores[entry]);
  }

  /** Adds all documents that a segment has in bucket {@code index} under parent 0. */
  final void addSetToBucket(SearchSegment segment, DocSet docs, int index) throws IOException {
    int count = docs.countDocs();
    counts = context.growArray(counts, bucketsPerParent);
    counts[index] += count;
    if (bucketsPerParent == 1) {
      children.collectSet(segment, docs, count);
    } else {
      children.collectBucket(docs, index);
    }
  }

  final List<Bucket> buildBuckets(int parent) throws IOException {
    List<Bucket> buckets = new ArrayList<>(bucketsPerParent);
    int emptyOrdinal = parent == GAP_BUCKET ? GAP_BUCKET : EMPTY_BUCKET;
    for (long index = 0; index < bucketsPerParent; index++) {
      long ordinal = (long) parent * bucketsPerParent + index;
      long count = ordinal < counts.length ? counts[(int) ordinal] : 0;
      buckets.add(
          context.createBucket(
              index, count, 0, children.buildResults(count == 0 ? emptyOrdinal : (int) ordinal)));
    }
    return buckets;
  }
}
