package wulan.coordinator.search.phase;

import java.util.List;
import wulan.coordinator.search.protocol.EncodedShardRequest;
import wulan.coordinator.search.protocol.SearchMessages.CollectStatistics;
import wulan.coordinator.search.protocol.SearchMessages.StatisticsResult;
import wulan.coordinator.search.routing.SearchTargets;
import wulan.engineapi.search.ScoreStatistics;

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
            List<ScoreStatistics> statistics =
                outcome.parts().stream()
                    .map(part -> ((StatisticsResult) part.result()).statistics())
                    .toList();
            attempt.shardRequest =
                attempt.shardRequest.withStatistics(ScoreStatistics.sumStatistics(statistics));
            attempt.completePhase();
          }
        });
  }
}
