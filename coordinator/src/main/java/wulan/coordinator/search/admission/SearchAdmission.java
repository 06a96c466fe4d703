package wulan.coordinator.search.admission;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import wulan.coordinator.search.SearchScope;
import wulan.coordinator.search.routing.SearchTargets;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.runtime.WulanException;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;

/**
 * Limits the searches that one coordinator has in progress. Under lasting overload it refuses whole
 * searches at the start, before the data nodes' queues fill and waste the other nodes' work. Each
 * index has its own {@link ConcurrencyLimit}; a search of several counts toward the first one's.
 * Search loop only, unless noted.
 */
public final class SearchAdmission {
  public static final int MAX_RUNNING_COUNT = 2_000;

  private static final int MAX_REACHED_LIMIT_COUNT = 256;

  private final Scheduler scheduler;
  private final Map<IndexUuid, ConcurrencyLimit> limitsByIndex = new HashMap<>();

  /** The limits that have refused searches, by the index expressions of those searches. */
  private final Map<String, ConcurrencyLimit> reachedLimits = new ConcurrentHashMap<>();

  private int runningCount;

  public SearchAdmission(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Throws a 429 if a search of {@code indexExpression} would be refused anyway, which saves
   * parsing it. Callable from any thread.
   */
  public void precheckSearch(String indexExpression) {
    ConcurrencyLimit limit = reachedLimits.get(indexExpression);
    if (limit != null && !limit.tryPassPrecheck()) {
      throw createRejection(indexExpression, limit);
    }
  }

  /** Counts a search until the returned callback is called, or throws a 429. */
  public <T> Callback<T> admitToNode(Callback<T> callback) {
    if (runningCount >= MAX_RUNNING_COUNT) {
      throw WulanException.createRejection(
          "the cluster is overloaded: this node already coordinates " + runningCount + " searches");
    }
    runningCount++;
    return callback.runBefore(() -> runningCount--);
  }

  /** As {@link #admitToNode}, for the index of {@code targets}. */
  public <T> Callback<T> admitToIndex(
      SearchScope scope, SearchTargets targets, Callback<T> callback) {
    if (targets.indices().isEmpty()) {
      return callback;
    }
    IndexMetadata index = targets.indices().getFirst().metadata();
    ConcurrencyLimit limit =
        limitsByIndex.computeIfAbsent(index.uuid(), _ -> new ConcurrencyLimit());
    if (!limit.tryAcquirePermit()) {
      if (reachedLimits.size() >= MAX_REACHED_LIMIT_COUNT) {
        reachedLimits.clear();
      }
      reachedLimits.put(scope.toIndexExpression(), limit);
      throw createRejection(scope.toIndexExpression(), limit);
    }
    return callback.runBefore(limit::releasePermit);
  }

  /** Records a completed round that had {@code nodeCount} answers. */
  public void recordRound(SearchTargets targets, int nodeCount, long delayNanos) {
    ConcurrencyLimit limit =
        targets.indices().isEmpty()
            ? null
            : limitsByIndex.get(targets.indices().getFirst().metadata().uuid());
    if (limit != null) {
      limit.recordRound(nodeCount, delayNanos, scheduler.getNanos());
    }
  }

  public void removeDeletedIndices(ClusterState state) {
    limitsByIndex.keySet().removeIf(index -> state.getIndex(index) == null);
  }

  private static WulanException createRejection(String indexExpression, ConcurrencyLimit limit) {
    return WulanException.createRejection(
        "["
            + indexExpression
            + "] is overloaded: this node currently coordinates at most "
            + limit.getLimit()
            + " of its searches at once");
  }
}
