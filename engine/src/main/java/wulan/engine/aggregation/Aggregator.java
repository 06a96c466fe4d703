package wulan.engine.aggregation;

import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.search.ScoreMode;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationResult;
import wulan.engine.query.QueryCompiler;
import wulan.engine.search.HitFetcher;
import wulan.engine.search.HitRanker;
import wulan.engine.store.ShardSnapshot;

/**
 * Computes the aggregations of one request over any number of shards of one index, segment after
 * segment. Used by one thread, and closed afterwards.
 *
 * <p>The caller begins every segment, and passes its live top-level matches in ascending order.
 * After any exception the counts are incomplete and the aggregator must be discarded. Snapshots
 * stay open until {@link #buildResults} has returned.
 */
public final class Aggregator implements AutoCloseable {
  private static final int BATCH_SIZE = 512;

  private final AggregationContext context;
  private final CollectorGroup collectors;
  private final DocumentBatch batch = new DocumentBatch(BATCH_SIZE);

  /** Throws a 400 if an aggregation does not fit the mapping. */
  public Aggregator(
      List<Aggregation> aggregations,
      QueryCompiler compiler,
      Function<HitRanker, HitFetcher> fetcherFactory) {
    context = new AggregationContext(compiler, fetcherFactory);
    try {
      collectors = new CollectorGroup(context, aggregations, null);
    } catch (RuntimeException exception) {
      context.releaseMemory();
      throw exception;
    }
  }

  /** Returns whether documents must be passed with their scores. */
  public boolean needsScores() {
    return context.needsScores;
  }

  /**
   * @param shardOrdinal the shard's ordinal in the hits of {@code top_hits}
   */
  public void beginSegment(
      int shardOrdinal, ShardSnapshot snapshot, IndexSearcher searcher, LeafReaderContext leaf)
      throws IOException {
    flushBatch();
    collectors.beginSegment(new Segment(shardOrdinal, snapshot, searcher, leaf));
  }

  /** Adds one match; {@code score} is ignored unless {@link #needsScores}. */
  public void collect(int doc, float score) throws IOException {
    batch.docs[batch.size] = doc;
    batch.scores[batch.size++] = score;
    if (batch.size == BATCH_SIZE) {
      flushBatch();
    }
  }

  /** Adds the first {@code count} elements of {@code docs}, without scores. */
  public void collect(int[] docs, int count) throws IOException {
    for (int offset = 0; offset < count; ) {
      int length = Math.min(count - offset, BATCH_SIZE - batch.size);
      System.arraycopy(docs, offset, batch.docs, batch.size, length);
      offset += length;
      batch.size += length;
      if (batch.size == BATCH_SIZE) {
        flushBatch();
      }
    }
  }

  /** Adds the set bits of the first {@code wordCount} words, without scores. */
  public void collect(long[] words, int wordCount) throws IOException {
    for (int i = 0; i < wordCount; i++) {
      if (batch.size >= BATCH_SIZE - Long.SIZE) {
        flushBatch();
      }
      int size = batch.size;
      for (long word = words[i]; word != 0; word &= word - 1) {
        batch.docs[size++] = i * Long.SIZE + Long.numberOfTrailingZeros(word);
      }
      batch.size = size;
    }
  }

  /** Returns a collector that feeds this aggregator from a search of one shard. */
  public Collector createCollector(
      int shardOrdinal, ShardSnapshot snapshot, IndexSearcher searcher) {
    return new Collector() {
      @Override
      public LeafCollector getLeafCollector(LeafReaderContext leaf) throws IOException {
        beginSegment(shardOrdinal, snapshot, searcher, leaf);
        return new SegmentCollector();
      }

      @Override
      public ScoreMode scoreMode() {
        return needsScores() ? ScoreMode.COMPLETE : ScoreMode.COMPLETE_NO_SCORES;
      }
    };
  }

  /** Returns one partial result for each aggregation, for {@link AggregationReducer#merge}. */
  public List<AggregationResult> buildResults() throws IOException {
    flushBatch();
    return collectors.buildResults(0);
  }

  @Override
  public void close() {
    context.releaseMemory();
  }

  private void flushBatch() throws IOException {
    collectors.collect(batch);
    batch.size = 0;
  }

  private final class SegmentCollector implements LeafCollector {
    private @Nullable Scorable scorer;

    @Override
    public void setScorer(Scorable newScorer) {
      scorer = needsScores() ? newScorer : null;
    }

    @Override
    public void collect(int doc) throws IOException {
      Aggregator.this.collect(doc, scorer == null ? 0 : scorer.score());
    }
  }
}
