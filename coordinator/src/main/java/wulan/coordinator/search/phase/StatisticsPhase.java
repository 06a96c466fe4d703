package wulan.coordinator.search.phase;

import java.util.List;
import wulan.coordinator.search.StatisticsRound;
import wulan.coordinator.search.protocol.EncodedShardRequest;
import wulan.coordinator.search.protocol.SearchMessages.CollectStatistics;
import wulan.coordinator.search.routing.SearchTargets;

/** Sums the term statistics of all shards, with which {@code dfs_query_then_fetch} then scores. */
final class StatisticsPhase implements SearchPhase {
  private final SearchAttempt attempt;

  StatisticsPhase(SearchAttempt attempt) {
    this.attempt = attempt;
  }

  @Override
  public void runPhase() {
    List<SearchTargets.Shard> shards = attempt.getRemainingShards();
    CollectStatistics operation =
        new CollectStatistics(EncodedShardRequest.encodeRequest(attempt.shardRequest));
    attempt.startRound(
        shards,
        null,
        _ -> operation,
        outcome -> {
          if (attempt.acceptOutcome(shards, outcome)) {
            attempt.shardRequest =
                attempt.shardRequest.withStatistics(StatisticsRound.sumParts(outcome));
            attempt.completePhase();
          }
        });
  }
}
