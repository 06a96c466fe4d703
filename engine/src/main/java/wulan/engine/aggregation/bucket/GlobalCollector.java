package wulan.engine.aggregation.bucket;

import java.io.IOException;
import java.util.List;
import wulan.api.aggregation.AggregationResult;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.CollectorGroup;
import wulan.engine.aggregation.DocumentBatch;
import wulan.engine.aggregation.Segment;
import wulan.engine.aggregation.SegmentFilter;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.DocSet;

/**
 * Computes {@code global}, a top-level aggregation: it collects each segment whole as it begins.
 */
public final class GlobalCollector implements BucketCollector {
  private final AggregationContext context;
  private final CollectorGroup children;
  private final SegmentFilter filter;
  private long docCount;

  public GlobalCollector(AggregationContext context, CollectorGroup children) {
    this.context = context;
    this.children = children;
    filter = new SegmentFilter(context.globalQuery.get(), context.compiler.getSchema());
  }

  @Override
  public void beginSegment(Segment segment) throws IOException {
    children.beginSegment(segment);
    DocSet docs = context.workspace.acquireSet();
    filter.bindPlan(segment).findMatches(segment.leaf().ord, docs);
    int count = docs.countDocs();
    docCount += count;
    children.collectSet(segment.shard().getSegments()[segment.leaf().ord], docs, count);
    context.workspace.returnSet(docs);
  }

  @Override
  public boolean collectSet(SearchSegment segment, DocSet docs, int matchCount) {
    return true;
  }

  @Override
  public void collectBatch(DocumentBatch batch) {
    // The matches of the query do not matter.
  }

  @Override
  public AggregationResult buildResult(int parent) throws IOException {
    return new AggregationResult.FixedBuckets(
        List.of(
            context.createBucket(
                0L, docCount, 0, children.buildResults(docCount == 0 ? EMPTY_BUCKET : 0))));
  }
}
