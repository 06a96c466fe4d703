package wulan.engine.aggregation.bucket;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.CollectorGroup;
import wulan.engine.aggregation.DocumentBatch;
import wulan.engine.aggregation.Segment;
import wulan.engine.aggregation.SegmentFilter;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.DocSet;
import wulan.engine.query.DocumentFilter;
import wulan.engine.store.ShardSnapshot;

/** Computes {@code filter} and {@code filters}. */
public final class FiltersCollector extends FixedBucketsCollector {
  private final List<Query> queries;
  private final Weight[] weights;
  private final DocumentFilter[] filters;
  private @Nullable ShardSnapshot weightSnapshot;
  private @Nullable Segment unopenedSegment;

  /** For whole sets of matches. */
  private final List<SegmentFilter> setFilters;

  public FiltersCollector(
      AggregationContext context,
      List<wulan.api.query.Query> requests,
      boolean hasOtherBucket,
      @Nullable String nestedPath,
      CollectorGroup children) {
    super(context, requests.size() + (hasOtherBucket ? 1 : 0), children);
    context.reserveBytes(requests.size() * 8192L);
    queries =
        requests.stream().map(query -> context.compiler.compileQuery(query, nestedPath)).toList();
    setFilters =
        queries.stream()
            .map(query -> new SegmentFilter(query, context.compiler.getSchema()))
            .toList();
    weights = new Weight[queries.size()];
    filters = new DocumentFilter[queries.size()];
  }

  @Override
  public void beginSegment(Segment segment) throws IOException {
    unopenedSegment = segment;
    children.beginSegment(segment);
  }

  @Override
  public boolean collectSet(SearchSegment segment, DocSet docs, int matchCount) throws IOException {
    DocSet filteredDocs = context.workspace.acquireSet();
    DocSet otherDocs = context.workspace.acquireCopy(docs);
    for (int i = 0; i < bucketsPerParent; i++) {
      DocSet bucketDocs = otherDocs;
      if (i < setFilters.size()) {
        bucketDocs = filteredDocs.copyFrom(docs);
        setFilters
            .get(i)
            .bindPlan(requireNonNull(unopenedSegment))
            .retainMatches(segment.getLeaf().ord, bucketDocs);
        otherDocs.subtractSet(bucketDocs);
      }
      addSetToBucket(segment, bucketDocs, i);
    }
    context.workspace.returnSet(otherDocs);
    context.workspace.returnSet(filteredDocs);
    return true;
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
        if (filters[i].matchesDocument(doc)) {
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
    IndexSearcher searcher =
        segment.snapshot() == weightSnapshot ? null : segment.searcherFactory().get();
    long expectedTestCount =
        (long) firstBatch.size
            * segment.leaf().reader().maxDoc()
            / (firstBatch.docs[firstBatch.size - 1] + 1);
    for (int i = 0; i < filters.length; i++) {
      if (searcher != null) {
        weights[i] =
            searcher.createWeight(
                searcher.rewrite(queries.get(i)), ScoreMode.COMPLETE_NO_SCORES, 1);
      }
      filters[i] = new DocumentFilter(weights[i], segment.leaf(), expectedTestCount);
    }
    weightSnapshot = segment.snapshot();
  }
}
