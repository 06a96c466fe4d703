package wulan.engine.search;

import java.io.IOException;
import wulan.api.search.Hits;
import wulan.api.search.SearchAfter;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.DocSet;
import wulan.engine.plan.QueryPlan;
import wulan.engine.store.ShardSnapshot;

/** Finds the best hits among the matches of a group's segments. Used once, by one thread. */
interface MatchRanker {
  /** Returns the fastest ranker for the search's sort keys. {@code limit} is positive. */
  static MatchRanker createRanker(CompiledSearch search, int limit) {
    HitRanker order = search.ranker();
    SearchAfter after = search.job().body().searchAfter();
    if (!TopHits.supportsSort(order)) {
      return new ComparatorRanker(order, limit, after);
    }
    return order.getColumns().getFirst() instanceof NumericSortColumn column
        ? new ColumnRanker(order, column, limit, after)
        : new ScoreRanker(order, limit, after);
  }

  /** Returns whether {@link #rankMatches} needs a plan that scores. */
  boolean needsScores();

  /** Returns whether the best hits are likely in a shard's newest segments. */
  default boolean prefersNewest() {
    return false;
  }

  /**
   * Selects the segment of the next matches. Shards come in ascending ordinal order, except for a
   * {@link BoundedRanker}.
   */
  void bindSegment(int shardOrdinal, ShardSnapshot snapshot, SearchSegment segment)
      throws IOException;

  /**
   * As {@link QueryPlan#findMatches} for the selected segment, but may leave out the matches that
   * cannot be among the best hits.
   */
  default void findCandidates(QueryPlan plan, int segmentIndex, DocSet docs) throws IOException {
    plan.findMatches(segmentIndex, docs);
  }

  /** Ranks {@code docs}, which {@code plan} has just found. They are {@code count}, at least 1. */
  void rankMatches(QueryPlan plan, DocSet docs, int count) throws IOException;

  /** Returns the hits in rank order. */
  Hits toHits(long totalCount) throws IOException;
}
