package wulan.engine.aggregation.bucket;

import java.io.IOException;
import org.apache.lucene.util.BitSet;
import org.jspecify.annotations.Nullable;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.CollectorGroup;
import wulan.engine.aggregation.DocumentBatch;
import wulan.engine.aggregation.Segment;
import wulan.engine.query.NestedDocuments;
import wulan.runtime.WulanException;

/**
 * Computes {@code reverse_nested}: replaces nested documents with their ancestor, once a bucket.
 */
public final class ReverseNestedCollector extends FixedBucketsCollector {
  private final @Nullable String path;
  private @Nullable BitSet ancestors;

  /** By parent bucket, the segment's number in the high half and the last ancestor in the low. */
  private long[] lastAncestors = {};

  private long segmentNumber;

  public ReverseNestedCollector(
      AggregationContext context,
      @Nullable String nestedPath,
      @Nullable String path,
      CollectorGroup children) {
    super(context, 1, children);
    this.path = path;
    if (nestedPath == null || (path != null && !(nestedPath + ".").startsWith(path + "."))) {
      throw WulanException.createIllegalArgument(
          "a [reverse_nested] aggregation can only be used inside a [nested] aggregation below its path");
    } else if (path != null) {
      NestedCollector.checkNestedPath(context, path);
    }
  }

  @Override
  public void beginSegment(Segment segment) throws IOException {
    segmentNumber++;
    ancestors = NestedDocuments.getLevelBits(path).getBitSet(segment.leaf());
    children.beginSegment(segment);
  }

  @Override
  void assignBuckets(DocumentBatch batch) {
    lastAncestors = context.growArray(lastAncestors, batch.bucketCount);
    for (int entry = 0; ancestors != null && entry < batch.size; entry++) {
      int ancestor = ancestors.nextSetBit(batch.docs[entry]);
      long identity = (segmentNumber << Integer.SIZE) | ancestor;
      if (lastAncestors[batch.buckets[entry]] != identity) {
        lastAncestors[batch.buckets[entry]] = identity;
        addToBucket(batch, entry, 0, ancestor);
      }
    }
  }
}
