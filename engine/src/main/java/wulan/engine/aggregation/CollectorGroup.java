package wulan.engine.aggregation;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationType;
import wulan.engine.aggregation.bucket.BucketCollector;
import wulan.engine.aggregation.bucket.CompositeCollector;
import wulan.engine.aggregation.bucket.FiltersCollector;
import wulan.engine.aggregation.bucket.GlobalCollector;
import wulan.engine.aggregation.bucket.HistogramCollector;
import wulan.engine.aggregation.bucket.MissingCollector;
import wulan.engine.aggregation.bucket.NestedCollector;
import wulan.engine.aggregation.bucket.RangeCollector;
import wulan.engine.aggregation.bucket.ReverseNestedCollector;
import wulan.engine.aggregation.bucket.SiblingNestedCollector;
import wulan.engine.aggregation.metric.CardinalityCollector;
import wulan.engine.aggregation.metric.GeoStatsCollector;
import wulan.engine.aggregation.metric.PercentilesCollector;
import wulan.engine.aggregation.metric.StatsCollector;
import wulan.engine.aggregation.metric.TopHitsCollector;
import wulan.engine.aggregation.terms.TermsCollector;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.DocSet;

/** The collectors of sibling aggregations, and the batch that their parent fills for them. */
public final class CollectorGroup {
  private final AggregationContext context;
  private final List<BucketCollector> collectors = new ArrayList<>();
  private final boolean isEmpty;
  private final DocumentBatch pending = new DocumentBatch();
  private final DocumentBatch setBatch = new DocumentBatch();
  private @Nullable Segment currentSegment;

  /**
   * @param nestedPath the level of the documents that are collected; null for the top level
   */
  public CollectorGroup(
      AggregationContext context, List<Aggregation> aggregations, @Nullable String nestedPath) {
    this.context = context;
    isEmpty = aggregations.isEmpty();
    for (Aggregation aggregation : aggregations) {
      context.cancellation.checkNow(); // An [include] pattern can take milliseconds to compile.
      context.reserveBytes(16 << 10);
      collectors.add(createCollector(aggregation, nestedPath));
    }
  }

  public boolean isEmpty() {
    return isEmpty;
  }

  public void beginSegment(Segment segment) throws IOException {
    currentSegment = segment;
    for (BucketCollector collector : collectors) {
      collector.beginSegment(segment);
    }
  }

  /** Queues the document of {@code source}'s entry {@code index} for {@code bucket}. */
  public void addEntry(DocumentBatch source, int index, int bucket) {
    addDocument(source.docs[index], bucket, source.scores[index]);
  }

  public void addDocument(int doc, int bucket, float score) {
    if (!isEmpty) {
      pending.addDocument(context, doc, bucket, score);
    }
  }

  /** Passes the queued documents to the collectors. */
  public void flushEntries() throws IOException {
    collectBatch(pending);
    pending.size = 0;
  }

  public void collectBatch(DocumentBatch batch) throws IOException {
    if (batch.size > 0) {
      for (BucketCollector collector : collectors) {
        context.cancellation.countSteps(batch.size);
        collector.collectBatch(batch);
      }
    }
  }

  /**
   * Collects all matches of a segment into bucket 0, which is the parent's only bucket. They all
   * have the score {@link DocumentBatch#CONSTANT_SCORE}.
   */
  public void collectSet(SearchSegment segment, DocSet docs, int matchCount) throws IOException {
    List<BucketCollector> remaining = new ArrayList<>(0);
    for (BucketCollector collector : collectors) {
      context.cancellation.countSteps(matchCount);
      if (matchCount > 0 && !collector.collectSet(segment, docs, matchCount)) {
        remaining.add(collector);
      }
    }
    if (!remaining.isEmpty()) {
      setBatch.passSet(context, docs, 0, remaining);
    }
  }

  /** Collects all documents that the current segment has in one of several buckets. */
  public void collectBucket(DocSet docs, int bucket) throws IOException {
    if (!isEmpty && docs.trimSpan()) {
      // The doc IDs start again.
      beginSegment(requireNonNull(currentSegment));
      setBatch.passSet(context, docs, bucket, collectors);
    }
  }

  public List<AggregationResult> buildResults(int bucket) throws IOException {
    if (collectors.isEmpty()) {
      return List.of();
    }
    List<AggregationResult> results = new ArrayList<>(collectors.size());
    for (BucketCollector collector : collectors) {
      context.cancellation.countSteps(1);
      results.add(collector.buildResult(bucket));
    }
    return results;
  }

  /**
   * Returns the {@link StatsCollector} at {@code index}, which the caller feeds from now on. Its
   * result among those of this group is a placeholder.
   */
  public StatsCollector detachStats(int index) {
    return (StatsCollector) collectors.set(index, new PipelineCollector());
  }

  private BucketCollector createCollector(Aggregation aggregation, @Nullable String nestedPath) {
    if (nestedPath != null
        && aggregation.type() instanceof AggregationType.Nested(var path)
        && !path.startsWith(nestedPath + ".")) {
      return new SiblingNestedCollector(context, aggregation, nestedPath);
    }
    String childPath = aggregation.findChildLevel(nestedPath);
    CollectorGroup children = new CollectorGroup(context, aggregation.children(), childPath);
    return switch (aggregation.type()) {
      case AggregationType.Terms _ -> new TermsCollector(context, aggregation, children);
      case AggregationType.Range range -> new RangeCollector(context, range, children);
      case AggregationType.Histogram histogram ->
          new HistogramCollector(context, histogram, children);
      case AggregationType.Filter(var query) ->
          new FiltersCollector(context, List.of(query), false, nestedPath, children);
      case AggregationType.Filters filters ->
          new FiltersCollector(
              context, filters.queries(), filters.otherBucketKey() != null, nestedPath, children);
      case AggregationType.Global _ -> new GlobalCollector(context, children);
      case AggregationType.Missing(var source) -> new MissingCollector(context, source, children);
      case AggregationType.Nested(var path) ->
          new NestedCollector(context, nestedPath, path, children);
      case AggregationType.ReverseNested(var path) ->
          new ReverseNestedCollector(context, nestedPath, path, children);
      case AggregationType.TopHits(var request) ->
          new TopHitsCollector(context, request, nestedPath);
      case AggregationType.Metric metric ->
          new StatsCollector(
              context, metric.source(), metric.kind().name().toLowerCase(Locale.ROOT));
      case AggregationType.ExtendedStats(var source, _) ->
          new StatsCollector(context, source, "extended_stats");
      case AggregationType.Percentiles percentiles ->
          new PercentilesCollector(context, percentiles);
      case AggregationType.GeoBounds(var source, _) ->
          new GeoStatsCollector(context, source, "geo_bounds");
      case AggregationType.GeoCentroid(var source) ->
          new GeoStatsCollector(context, source, "geo_centroid");
      case AggregationType.Composite composite ->
          new CompositeCollector(context, composite, children);
      case AggregationType.Pipeline _,
          AggregationType.BucketSort _,
          AggregationType.BucketScript _ ->
          new PipelineCollector();
      case AggregationType.Cardinality cardinality ->
          new CardinalityCollector(context, cardinality);
    };
  }

  /** Reads nothing: the coordinator computes pipelines, and the parent a detached child. */
  private record PipelineCollector() implements BucketCollector {
    @Override
    public void beginSegment(Segment segment) {}

    @Override
    public void collectBatch(DocumentBatch batch) {}

    @Override
    public boolean collectSet(SearchSegment segment, DocSet docs, int matchCount) {
      return true;
    }

    @Override
    public AggregationResult buildResult(int parent) {
      return new AggregationResult.Omitted();
    }
  }
}
