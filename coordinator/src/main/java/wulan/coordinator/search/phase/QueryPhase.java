package wulan.coordinator.search.phase;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.DeferredHit;
import wulan.api.aggregation.ZeroCountTerms;
import wulan.api.search.HitComparator;
import wulan.api.search.Hits;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;
import wulan.coordinator.search.protocol.EncodedShardRequest;
import wulan.coordinator.search.protocol.HitQuota;
import wulan.coordinator.search.protocol.SearchMessages.RunQuery;
import wulan.coordinator.search.routing.CopyChooser;
import wulan.coordinator.search.routing.SearchTargets;
import wulan.coordinator.search.scatter.RoundOutcome;
import wulan.engineapi.search.ShardSearchRequest;

/**
 * Queries the shards and merges the nodes' hits into the page. A node whose {@link HitQuota} was
 * too small is queried again. Later phases request further queries here.
 */
final class QueryPhase implements SearchPhase {
  /** Gets the outcome of a query of all shards before its failures count. */
  @FunctionalInterface
  interface FailureHandler {
    /** Returns true if it has requested another query of all shards, which replaces this one. */
    boolean tryReplaceQuery(RoundOutcome outcome);
  }

  private record RequestedQuery(
      List<SearchTargets.Shard> shards,
      CopyChooser.@Nullable PeerHint hint,
      IntFunction<HitQuota> quotaByShardCount,
      FailureHandler failureHandler) {}

  private final SearchAttempt attempt;
  private final List<RequestedQuery> requestedQueries = new ArrayList<>(1);
  private boolean started;
  private int runningRoundCount;
  private long fullQueryStartNanos;

  QueryPhase(SearchAttempt attempt) {
    this.attempt = attempt;
  }

  boolean hasRequestedQueries() {
    return !requestedQueries.isEmpty();
  }

  /** Returns when the latest query of all shards was requested. */
  long getFullQueryStartNanos() {
    return fullQueryStartNanos;
  }

  /** Discards all results, and requests a query of all remaining shards. */
  void requestFullQuery(FailureHandler failureHandler) {
    attempt.nodeResults.forEach(result -> attempt.budget.releaseBytes(result.reservedBytes));
    attempt.nodeResults.clear();
    fullQueryStartNanos = attempt.getNanos();
    List<SearchTargets.Shard> shards = attempt.getRemainingShards();
    SearchBody body = attempt.shardRequest.body();
    boolean evenShards = attempt.targets.indices().size() == 1;
    requestedQueries.add(
        new RequestedQuery(
            shards,
            null,
            shardCount ->
                HitQuota.estimateQuota(body, (double) shardCount / shards.size(), evenShards),
            failureHandler));
  }

  /**
   * Discards {@code result} with its count and aggregations, and requests a query of its shards
   * that ranks and counts without a quota.
   *
   * @param prefersSameNode whether the result's node is tried first instead of last
   * @param fetchCount how many of its best hits a node fetches at once
   */
  void requestNodeQuery(NodeResult result, boolean prefersSameNode, int fetchCount) {
    attempt.nodeResults.remove(result);
    attempt.budget.releaseBytes(result.reservedBytes);
    HitQuota quota = HitQuota.createFullQuota(attempt.shardRequest.body(), fetchCount);
    requestedQueries.add(
        new RequestedQuery(
            result.shards,
            new CopyChooser.PeerHint(result.peer, prefersSameNode),
            _ -> quota,
            _ -> false));
  }

  @Override
  public void runPhase() {
    if (!started) {
      started = true;
      requestFullQuery(_ -> false);
    }
    List<RequestedQuery> queries = List.copyOf(requestedQueries);
    requestedQueries.clear();
    runningRoundCount = queries.size();
    EncodedShardRequest request = encodeRequest();
    for (RequestedQuery query : queries) {
      attempt.startRound(
          query.shards(),
          query.hint(),
          shardCount -> new RunQuery(request, query.quotaByShardCount().apply(shardCount)),
          outcome -> completeRound(query, outcome));
    }
  }

  private EncodedShardRequest encodeRequest() {
    ShardSearchRequest request = attempt.shardRequest;
    List<Aggregation> aggregations = request.body().aggregations();
    if (!aggregations.isEmpty()) {
      request =
          request
              .withBody(
                  request
                      .body()
                      .withAggregations(new ZeroCountTerms(aggregations).listNodeAggregations()))
              .withDeferredTopHits(
                  attempt.execution.retryPolicy.mayDeferTopHits()
                      && DeferredHit.hasTopHits(aggregations));
    }
    return EncodedShardRequest.encodeRequest(request);
  }

  private void completeRound(RequestedQuery query, RoundOutcome outcome) {
    if (query.failureHandler().tryReplaceQuery(outcome)) {
      outcome.parts().forEach(part -> attempt.budget.releaseBytes(part.estimateBytes()));
      attempt.completePhase();
    } else if (attempt.acceptOutcome(query.shards(), outcome)) {
      outcome.parts().forEach(part -> attempt.nodeResults.add(new NodeResult(part)));
      if (--runningRoundCount == 0) {
        attempt.reduceResults(attempt.hasLargeResults(), this::mergeHits, this::completePage);
      }
    }
  }

  /** Decodes {@code results}. Can run off the loop. */
  private Hits mergeHits(List<NodeResult> results) {
    List<Hits> nodeHits = new ArrayList<>(results.size());
    results.forEach(result -> nodeHits.add(result.getHits()));
    return attempt.shardRequest.body().mergeHits(nodeHits);
  }

  private void completePage(Hits merged) {
    HitsRequest hits = attempt.request.body().hits();
    attempt.page =
        attempt.shardRequest.body().composition() != null
            ? merged
            : merged.sliceHits(hits.from(), hits.size());
    attempt.terminatedEarly = false;
    for (NodeResult result : List.copyOf(attempt.nodeResults)) {
      attempt.terminatedEarly |= result.getResult().terminatedEarly();
      if (hasInexactCount(result, merged) || mayHaveOmittedHits(result, merged)) {
        requestNodeQuery(result, true, hits.from() == 0 ? hits.getLimit() : 0);
      }
    }
    attempt.completePhase();
  }

  /** Returns whether the node's count is a lower bound, although the total must be exact. */
  private boolean hasInexactCount(NodeResult result, Hits merged) {
    return merged.totalCount() <= attempt.request.body().totalHitsLimit()
        && result.getHits().totalCount() > result.quota.countLimit();
  }

  /** Returns whether a hit that the node's quota has cut off could be among the merged ones. */
  private boolean mayHaveOmittedHits(NodeResult result, Hits merged) {
    HitsRequest hits = attempt.request.body().hits();
    return result.truncated
        && attempt.shardRequest.body().composition() == null // PageComposition checks its rankings.
        && (merged.hits().size() < hits.getLimit()
            || new HitComparator(hits.sort())
                    .compare(result.getHits().hits().getLast(), merged.hits().getLast())
                < 0);
  }
}
