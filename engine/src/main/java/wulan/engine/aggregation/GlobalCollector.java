package wulan.engine.aggregation;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationResult;

/**
 * Computes {@code global}, a top-level aggregation: it collects each segment whole as it begins.
 */
final class GlobalCollector implements BucketCollector {
  private final AggregationContext context;
  private final CollectorGroup children;
  private long docCount;
  private @Nullable Weight weight;
  private int shardOrdinal;

  GlobalCollector(AggregationContext context, CollectorGroup children) {
    this.context = context;
    this.children = children;
  }

  @Override
  public void beginSegment(Segment segment) throws IOException {
    children.beginSegment(segment);
    DocIdSetIterator docs = findDocuments(segment);
    Bits liveDocs = segment.leaf().reader().getLiveDocs();
    for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
      if (liveDocs == null || liveDocs.get(doc)) {
        children.addDocument(doc, 0, 1);
        if (++docCount % DocumentBatch.TARGET_SIZE == 0) {
          children.flushEntries();
        }
      }
    }
    children.flushEntries();
  }

  private DocIdSetIterator findDocuments(Segment segment) throws IOException {
    if (weight == null || shardOrdinal != segment.shardOrdinal()) {
      IndexSearcher searcher = segment.searcherFactory().get();
      weight =
          searcher.createWeight(
              searcher.rewrite(context.globalQuery.get()), ScoreMode.COMPLETE_NO_SCORES, 1);
      shardOrdinal = segment.shardOrdinal();
    }
    Scorer scorer = weight.scorer(segment.leaf());
    return scorer == null ? DocIdSetIterator.empty() : scorer.iterator();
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
