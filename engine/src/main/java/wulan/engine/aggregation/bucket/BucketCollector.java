package wulan.engine.aggregation.bucket;

import java.io.IOException;
import wulan.api.aggregation.AggregationResult;
import wulan.engine.aggregation.DocumentBatch;
import wulan.engine.aggregation.Segment;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.DocSet;

/** Computes one aggregation for all buckets of its parent, which are identified by ordinals. */
public interface BucketCollector {
  /** The ordinal of a parent bucket without documents. */
  int EMPTY_BUCKET = Integer.MAX_VALUE;

  /** The ordinal of a histogram's bucket without documents, under which no term is listed. */
  int GAP_BUCKET = Integer.MAX_VALUE - 1;

  void beginSegment(Segment segment) throws IOException;

  /** Takes a non-empty batch, which it does not change. */
  void collectBatch(DocumentBatch batch) throws IOException;

  /**
   * Takes all matches of the current segment for parent bucket 0, or returns false to get them in
   * batches.
   */
  default boolean collectSet(SearchSegment segment, DocSet docs, int matchCount)
      throws IOException {
    return false;
  }

  /** Returns the result for one parent bucket, which may never have been collected. */
  AggregationResult buildResult(int parent) throws IOException;
}
