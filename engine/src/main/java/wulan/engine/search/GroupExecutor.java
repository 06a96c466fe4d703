package wulan.engine.search;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hits;
import wulan.api.search.SearchBody;
import wulan.coordinator.search.NodeSearcher.Shard;
import wulan.engine.aggregation.Aggregator;
import wulan.engine.aggregation.Segment;
import wulan.engine.column.SearchSegment;
import wulan.engine.column.SearchShard;
import wulan.engine.index.Cancellation;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;
import wulan.engine.plan.QueryPlan;
import wulan.engine.store.ShardSnapshot;

/**
 * Searches a node's group of shards of one index. Each segment's matches are found once, as a set,
 * and then counted, aggregated and ranked against one threshold for the whole group. Once the count
 * has passed {@code track_total_hits}, only the matches that can reach that threshold are found.
 */
final class GroupExecutor implements SearchExecutor {
  private final CompiledSearch search;
  private final SearchBody body;
  private final MatchLimits limits;

  GroupExecutor(CompiledSearch search) {
    this.search = search;
    body = search.job().body();
    limits = new MatchLimits(search);
  }

  @Override
  public Hits findHits(List<Shard> shards, Query query, int limit, @Nullable Aggregator aggregator)
      throws IOException {
    MatchRanker ranker = limit == 0 ? null : MatchRanker.createRanker(search, limit);
    boolean scored =
        body.minScore() != null
            || (ranker != null && ranker.needsScores())
            || (aggregator != null && aggregator.needsScores());
    QueryPlan plan = search.createPlan(query, scored);
    QueryPlan postFilter = search.createPostFilterPlan();
    Workspace workspace = Workspace.getCurrent();
    DocSet docs = workspace.acquireSet();
    long totalCount = 0;
    for (Shard target : shards) {
      Cancellation.getCurrent().checkNow();
      SearchShard shard = SearchShard.getShard(LuceneNodeSearcher.getSnapshot(target));
      long lastSeqNo = limits.findLastSeqNo(shard);
      plan.bindShard(shard);
      if (postFilter != null) {
        postFilter.bindShard(shard);
      }
      SearchSegment[] segments = shard.getSegments();
      for (int step = 0; step < segments.length; step++) {
        int index = ranker != null && ranker.prefersNewest() ? segments.length - 1 - step : step;
        if (ranker != null) {
          ranker.bindSegment(target.ordinal(), shard.getSnapshot(), segments[index]);
        }
        if (aggregator != null || totalCount <= body.totalHitsLimit()) {
          plan.findMatches(index, docs);
        } else if (ranker != null) {
          ranker.findCandidates(plan, index, docs);
        } else {
          continue;
        }
        limits.retainAccepted(plan, segments[index], docs, lastSeqNo);
        if (aggregator != null) {
          aggregateMatches(aggregator, target.ordinal(), shard, segments[index], plan, docs);
        }
        if (postFilter != null) {
          postFilter.retainMatches(index, docs);
        }
        int count = docs.countDocs();
        totalCount += count;
        if (count > 0 && ranker != null) {
          ranker.rankMatches(plan, docs, count);
        }
      }
    }
    workspace.returnSet(docs);
    return ranker == null ? new Hits(totalCount, Float.NaN, List.of()) : ranker.toHits(totalCount);
  }

  private void aggregateMatches(
      Aggregator aggregator,
      int shardOrdinal,
      SearchShard shard,
      SearchSegment segment,
      QueryPlan plan,
      DocSet docs)
      throws IOException {
    ShardSnapshot snapshot = shard.getSnapshot();
    aggregator.beginSegment(
        new Segment(
            shardOrdinal,
            snapshot,
            () -> search.createSearcher(snapshot),
            segment.getLeaf(),
            shard));
    if (aggregator.needsScores()) {
      plan.scoreInOrder(docs, aggregator::collectScores);
    } else {
      aggregator.collectSegment(segment, docs);
    }
  }

  @Override
  public boolean isTerminatedEarly() {
    return limits.isTerminatedEarly();
  }
}
