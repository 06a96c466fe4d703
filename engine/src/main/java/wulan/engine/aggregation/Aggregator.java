package wulan.engine.aggregation;

import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationReducer;
import wulan.api.aggregation.AggregationResult;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.DocSet;
import wulan.engine.query.QueryCompiler;

/**
 * Computes the aggregations of one request over any number of shards of one index, segment after
 * segment. Used by one thread, and closed afterwards.
 *
 * <p>The caller begins every segment, and passes its live top-level matches in ascending order.
 * After any exception the counts are incomplete and the aggregator must be discarded. Snapshots
 * stay open until {@link #buildResults} has returned.
 */
public final class Aggregator implements AutoCloseable {

  private final AggregationContext context;
  private final CollectorGroup collectors;
  private final DocumentBatch batch = new DocumentBatch();

  /**
   * Throws a 400 if an aggregation does not fit the mapping.
   *
   * @param hitLoaders fetches the hits of {@code top_hits}
   * @param globalQuery supplies the query for the documents of a {@code global} aggregation
   * @param rescorer rescores the hits of {@code top_hits}, or null
   * @param hashesIntegralDoubles whether {@code cardinality} counts a double and an equal long once
   */
  public Aggregator(
      AggregationPasses passes,
      QueryCompiler compiler,
      HitLoader.Factory hitLoaders,
      Supplier<Query> globalQuery,
      HitLoader.@Nullable Rescorer rescorer,
      boolean hashesIntegralDoubles) {
    context = new AggregationContext(passes, compiler, hitLoaders, globalQuery);
    context.rescorer = rescorer;
    context.hashesIntegralDoubles = hashesIntegralDoubles;
    try {
      collectors = new CollectorGroup(context, passes.aggregations, null);
    } catch (RuntimeException exception) {
      context.releaseMemory();
      throw exception;
    }
  }

  /** Returns whether documents must be passed with their scores. */
  public boolean needsScores() {
    return context.needsScores;
  }

  public void beginSegment(Segment segment) throws IOException {
    flushBatch();
    collectors.beginSegment(segment);
  }

  /** Adds all {@code count} matches of the current segment as a set without scores. */
  public void collectSegment(SearchSegment segment, DocSet docs, int count) throws IOException {
    collectors.collectSet(segment, docs, count);
  }

  /** Adds the next {@code count} matches of the current segment, with their scores. */
  public void collectScores(int[] docs, float[] scores, int count) throws IOException {
    for (int i = 0; i < count; i++) {
      batch.addDocument(context, docs[i], 0, scores[i]);
      if (batch.size == DocumentBatch.TARGET_SIZE) {
        flushBatch();
      }
    }
  }

  /** Returns one partial result for each aggregation, for {@link AggregationReducer#mergeParts}. */
  public List<AggregationResult> buildResults() throws IOException {
    flushBatch();
    return collectors.buildResults(0);
  }

  @Override
  public void close() {
    context.releaseMemory();
  }

  /** Passes the added matches to the collectors. */
  public void flushBatch() throws IOException {
    collectors.collectBatch(batch);
    batch.size = 0;
  }
}
