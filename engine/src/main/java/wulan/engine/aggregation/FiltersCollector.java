package wulan.engine.aggregation;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;
import wulan.engine.query.DocumentFilter;

/** Computes {@code filter} and {@code filters}. */
final class FiltersCollector extends FixedBucketsCollector {
  private final List<Query> queries;
  private final Weight[] weights;
  private final DocumentFilter[] filters;
  private @Nullable IndexSearcher weightSearcher;
  private @Nullable Segment unopenedSegment;

  FiltersCollector(
      AggregationContext context,
      List<wulan.api.query.Query> requests,
      boolean hasOtherBucket,
      @Nullable String nestedPath,
      CollectorGroup children) {
    super(context, requests.size() + (hasOtherBucket ? 1 : 0), children);
    context.reserveBytes(requests.size() * 8192L);
    queries = requests.stream().map(query -> context.compiler.compile(query, nestedPath)).toList();
    weights = new Weight[queries.size()];
    filters = new DocumentFilter[queries.size()];
  }

  @Override
  public void beginSegment(Segment segment) throws IOException {
    unopenedSegment = segment;
    children.beginSegment(segment);
  }

  @Override
  void assignBuckets(DocumentBatch batch) throws IOException {
    if (unopenedSegment != null) {
      openFilters(unopenedSegment, batch);
      unopenedSegment = null;
    }
    for (int entry = 0; entry < batch.size; entry++) {
      int doc = batch.docs[entry];
      boolean matched = false;
      for (int i = 0; i < filters.length; i++) {
        if (filters[i].matches(doc)) {
          matched = true;
          addToBucket(batch, entry, i, doc);
        }
      }
      if (!matched && bucketsPerParent > filters.length) {
        addToBucket(batch, entry, filters.length, doc);
      }
    }
  }

  private void openFilters(Segment segment, DocumentBatch firstBatch) throws IOException {
    IndexSearcher searcher = segment.searcher();
    long expectedTestCount =
        (long) firstBatch.size
            * segment.leaf().reader().maxDoc()
            / (firstBatch.docs[firstBatch.size - 1] + 1);
    for (int i = 0; i < filters.length; i++) {
      if (searcher != weightSearcher) {
        weights[i] =
            searcher.createWeight(
                searcher.rewrite(queries.get(i)), ScoreMode.COMPLETE_NO_SCORES, 1);
      }
      filters[i] = new DocumentFilter(weights[i], segment.leaf(), expectedTestCount);
    }
    weightSearcher = searcher;
  }
}
