package wulan.engine.search;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hits;
import wulan.engine.aggregation.Aggregator;
import wulan.engine.index.Cancellation;
import wulan.engine.plan.QueryPlan;
import wulan.engine.store.shared.SharedSnapshot;
import wulan.engineapi.search.NodeSearcher.Shard;

/**
 * Searches a node's group of shards of one index, with one threshold for the whole group.
 *
 * <p>Most searches take two passes. The first aggregates the matches, and counts them until {@code
 * track_total_hits} is passed. The second is a {@link BestFirstSearch}, which reads only what can
 * be on the page. The other searches rank each segment's matches as the first pass finds them.
 */
final class GroupExecutor implements SearchExecutor {
  /** The plans of one query, and its count in the shards that have been searched. */
  private final class Execution implements AutoCloseable {
    private final QueryPlan plan;
    private final QueryPlan rankedPlan;
    private final MatchPass pass;

    /** {@code ranker} is of the kind that {@link #findHits} will get. */
    Execution(Query query, @Nullable MatchRanker ranker, @Nullable Aggregator aggregator)
        throws IOException {
      boolean scored =
          search.job().body().minScore() != null
              || (ranker != null && ranker.needsScores())
              // The matches of a boosted function_score can depend on whether it is scored.
              || (aggregator != null
                  && (aggregator.needsScores() || search.job().body().hits().needsScores()));
      plan = search.createPlan(query, scored);
      pass = new MatchPass(search, limits, plan, aggregator);
      rankedPlan =
          ranker instanceof BoundedRanker && search.postFilter() != null
              ? search.createPlan(IndexSearch.addFilter(query, search.postFilter()), scored)
              : plan;
    }

    Hits findHits(List<Shard> shards, @Nullable MatchRanker ranker) throws IOException {
      long previousCount = pass.getTotalCount();
      int groupSize = plan.isShardDependent() ? 1 : shards.size();
      for (int start = 0; start < shards.size(); start += groupSize) {
        searchGroup(new TargetGroup(shards.subList(start, start + groupSize)), ranker);
      }
      long count = pass.getTotalCount() - previousCount;
      return ranker == null ? new Hits(count, Float.NaN, List.of()) : ranker.toHits(count);
    }

    private void searchGroup(TargetGroup targets, @Nullable MatchRanker ranker) throws IOException {
      Cancellation.getCurrent().checkNow();
      pass.bindGroup(targets);
      if (rankedPlan != plan) {
        rankedPlan.bindGroup(targets.group());
      }
      if (!limits.acceptsAll() || !rankedPlan.isIncremental()) {
        pass.rankSegments(ranker);
      } else if (ranker == null) {
        pass.countSegments();
      } else if (ranker instanceof BoundedRanker bounded
          && bounded.bindPlan(rankedPlan, targets.group())) {
        BestFirstSearch.rankGroup(targets, rankedPlan, bounded, pass.countSegments());
      } else {
        pass.rankSegments(ranker);
      }
    }

    @Override
    public void close() {
      plan.releaseSets();
      rankedPlan.releaseSets();
    }
  }

  private final CompiledSearch search;
  private final MatchLimits limits;

  GroupExecutor(CompiledSearch search) {
    this.search = search;
    limits = new MatchLimits(search);
  }

  @Override
  public Hits findHits(List<Shard> shards, Query query, int limit, @Nullable Aggregator aggregator)
      throws IOException {
    MatchRanker ranker = limit == 0 ? null : MatchRanker.createRanker(search, limit);
    try (Execution execution = new Execution(query, ranker, aggregator)) {
      return execution.findHits(shards, ranker);
    }
  }

  @Override
  public void findHitsByShard(
      List<Shard> shards,
      Query query,
      int limit,
      @Nullable Aggregator aggregator,
      ShardHitsConsumer consumer)
      throws IOException {
    try (Execution execution =
        new Execution(query, MatchRanker.createRanker(search, 1), aggregator)) {
      for (Shard shard : shards) {
        MatchRanker ranker =
            LuceneNodeSearcher.getSnapshot(shard) instanceof SharedSnapshot shared
                ? new SlotScoreRanker(search.ranker(), limit, shared)
                : MatchRanker.createRanker(search, limit);
        consumer.acceptHits(shard, execution.findHits(List.of(shard), ranker));
      }
    }
  }

  @Override
  public boolean isTerminatedEarly() {
    return limits.isTerminatedEarly();
  }
}
