package wulan.engine.search;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Scorable;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hits;
import wulan.api.search.SearchAfter;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.Cancellation;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.plan.QueryPlan;
import wulan.engine.store.ShardSnapshot;
import wulan.runtime.memory.TaskMemory;

/** Ranks by any sort keys: Lucene's comparators see the matches, shard by shard. */
final class ComparatorRanker implements MatchRanker {
  private static final class CurrentScore extends Scorable {
    float value;

    @Override
    public float score() {
      return value;
    }
  }

  private final HitRanker ranker;
  private final int limit;
  private final @Nullable SearchAfter after;
  private final CurrentScore score = new CurrentScore();

  /** The best hits of the finished shards, which {@link TaskMemory} counts. */
  private Hits bestHits = Hits.EMPTY;

  private int currentOrdinal;
  private @Nullable ShardHitsCollector shardCollector;
  private @Nullable SearchSegment segment;

  ComparatorRanker(HitRanker ranker, int limit, @Nullable SearchAfter after) {
    this.ranker = ranker;
    this.limit = limit;
    this.after = after;
  }

  @Override
  public boolean needsScores() {
    return ranker.getRequest().needsScores();
  }

  @Override
  public void bindSegment(int shardOrdinal, ShardSnapshot snapshot, SearchSegment segment)
      throws IOException {
    if (shardCollector == null || shardOrdinal != currentOrdinal) {
      finishShard();
      currentOrdinal = shardOrdinal;
      shardCollector = new ShardHitsCollector(ranker, snapshot, shardOrdinal, limit, after, false);
    }
    this.segment = segment;
  }

  @Override
  public void rankMatches(QueryPlan plan, DocSet docs, int count) throws IOException {
    if (after == null
        && !needsScores()
        && ranker.getColumns().getFirst() instanceof KeywordSortColumn keyword) {
      SearchSegment current = requireNonNull(segment);
      Column tieKeys = ranker.getColumns().size() == 1 ? current.getSeqNos() : null;
      keyword.retainFirstDocs(current.getIndex(), docs, count, limit, tieKeys);
    }
    LeafCollector collector =
        requireNonNull(shardCollector).getLeafCollector(requireNonNull(segment).getLeaf());
    collector.setScorer(score);
    DocIdSetIterator competitive = collector.competitiveIterator();
    if (competitive != null && !needsScores()) {
      collectCompetitive(collector, competitive, docs);
      collector.finish();
      return;
    }
    plan.scoreInOrder(
        docs,
        (batch, scores, batchSize) -> {
          for (int i = 0; i < batchSize; i++) {
            int doc = batch[i];
            if (competitive == null
                || (competitive.docID() < doc ? competitive.advance(doc) : competitive.docID())
                    == doc) {
              score.value = scores[i];
              collector.collect(doc);
            }
          }
        });
    collector.finish();
  }

  /** Skips the matches that {@code competitive} lacks, which are soon nearly all. */
  private static void collectCompetitive(
      LeafCollector collector, DocIdSetIterator competitive, DocSet docs) throws IOException {
    Cancellation cancellation = Cancellation.getCurrent();
    for (int doc = docs.findNextDoc(0); doc != DocIdSetIterator.NO_MORE_DOCS; ) {
      cancellation.countSteps(1);
      int next = competitive.docID() < doc ? competitive.advance(doc) : competitive.docID();
      if (next == doc) {
        collector.collect(doc);
        next++;
      }
      doc = docs.findNextDoc(next);
    }
  }

  @Override
  public Hits toHits(long totalCount) throws IOException {
    finishShard();
    TaskMemory.reserveBytes(-bestHits.estimateBytes());
    return new Hits(totalCount, bestHits.maxScore(), bestHits.hits());
  }

  private void finishShard() throws IOException {
    if (shardCollector != null) {
      Hits merged =
          Hits.mergeHits(
              List.of(bestHits, shardCollector.toHits()), ranker.getRequest().sort(), limit);
      TaskMemory.reserveBytes(merged.estimateBytes() - bestHits.estimateBytes());
      bestHits = merged;
    }
  }
}
