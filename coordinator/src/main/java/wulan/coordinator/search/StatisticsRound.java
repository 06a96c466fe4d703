package wulan.coordinator.search;

import wulan.coordinator.search.protocol.EncodedShardRequest;
import wulan.coordinator.search.protocol.SearchMessages.CollectStatistics;
import wulan.coordinator.search.protocol.SearchMessages.StatisticsResult;
import wulan.coordinator.search.routing.SearchTargets;
import wulan.coordinator.search.scatter.RoundOutcome;
import wulan.coordinator.search.scatter.ScatterRound;
import wulan.engineapi.search.ScoreStatistics;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.runtime.Callback;
import wulan.runtime.memory.ResponseBudget;
import wulan.runtime.task.Scheduler;

/** Collects the statistics of a query's terms without a search. Search loop only. */
public final class StatisticsRound {
  private StatisticsRound() {}

  /** Returns the sum of the statistics that the nodes of a round have returned. */
  public static ScoreStatistics sumParts(RoundOutcome outcome) {
    return ScoreStatistics.sumStatistics(
        outcome.parts().stream()
            .map(part -> ((StatisticsResult) part.result()).statistics())
            .toList());
  }

  /** Fails unless every shard of {@code targets} answers. */
  static void startRound(
      SearchServices services,
      SearchTask task,
      SearchTargets targets,
      SearchRequest request,
      Callback<ScoreStatistics> callback) {
    Scheduler scheduler = services.lane().scheduler();
    CollectStatistics operation =
        new CollectStatistics(
            EncodedShardRequest.encodeRequest(
                new ShardSearchRequest(request.body(), scheduler.getWallMillis(), null)
                    .withLivePostingCounts()));
    ResponseBudget budget = services.memory().createResponseBudget();
    ScatterRound.startRound(
        services,
        task,
        new ScatterRound.Plan(
            targets,
            targets.shards(),
            null,
            _ -> operation,
            scheduler.getNanos() + request.timeoutNanos()),
        budget,
        outcome -> {
          task.endSearch();
          budget.close();
          if (outcome.failures().isEmpty()) {
            callback.onSuccess(sumParts(outcome));
          } else {
            callback.onFailure(outcome.failures().getFirst().reason().toException());
          }
        });
  }
}
