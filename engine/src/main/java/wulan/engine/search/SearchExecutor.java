package wulan.engine.search;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hits;
import wulan.engine.aggregation.Aggregator;
import wulan.engineapi.search.NodeSearcher.Shard;

/**
 * Matches, counts, aggregates and ranks the documents of one {@link CompiledSearch}. {@link
 * GroupExecutor} is the implementation; tests compare it with one on Lucene's collectors. Used by
 * one thread.
 */
interface SearchExecutor {
  /**
   * Returns the best {@code limit} hits of {@code shards} and their count, which is exact up to
   * {@code track_total_hits}, and passes the matches to {@code aggregator}. It applies the post
   * filter, {@code min_score}, {@code terminate_after} and {@code search_after}.
   *
   * @param query the search's query, or a part of its matches with the same scores
   */
  Hits findHits(List<Shard> shards, Query query, int limit, @Nullable Aggregator aggregator)
      throws IOException;

  /** Receives the hits of one shard. */
  @FunctionalInterface
  interface ShardHitsConsumer {
    void acceptHits(Shard shard, Hits hits) throws IOException;
  }

  /**
   * As {@link #findHits} for each shard by itself, except that only the sum of the counts is exact
   * up to {@code track_total_hits}. The hits of a shared index are those of each of its shards in
   * turn.
   */
  default void findHitsByShard(
      List<Shard> shards,
      Query query,
      int limit,
      @Nullable Aggregator aggregator,
      ShardHitsConsumer consumer)
      throws IOException {
    for (Shard shard : shards) {
      consumer.acceptHits(shard, findHits(List.of(shard), query, limit, aggregator));
    }
  }

  /** Returns whether {@code terminate_after} has excluded a match of a searched shard. */
  boolean isTerminatedEarly();
}
