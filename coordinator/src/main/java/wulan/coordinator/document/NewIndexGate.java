package wulan.coordinator.document;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.task.Scheduler;
import wulan.state.AcknowledgedVersion;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.MasterClient;
import wulan.state.index.IndexState;

/**
 * Holds back writes to an index until its creation is acknowledged, and writes through an alias
 * until its last change is. Before that, another node may serve from an earlier state, and would
 * answer a later get or search without the write. The master is asked as soon as the state changes,
 * so that writes do not depend on it later. Data loop only.
 */
final class NewIndexGate {
  private static final long MIN_WAIT_NANOS = Nanos.ofSeconds(1);

  private final Scheduler scheduler;
  private final ClusterView clusterView;
  private final AcknowledgedVersion acknowledgedVersion;

  /** Each waiting request's next check, and its timeout. */
  private final Map<Runnable, Cancellable> waiters = new LinkedHashMap<>();

  NewIndexGate(Scheduler scheduler, ClusterView clusterView, MasterClient masterClient) {
    this.scheduler = scheduler;
    this.clusterView = clusterView;
    this.acknowledgedVersion = new AcknowledgedVersion(scheduler, masterClient, this::checkWaiters);
    clusterView.addListener(
        (previous, current, _) -> {
          if (previous.indexNames() != current.indexNames()) {
            acknowledgedVersion.requestVersion(
                current.indices().values().stream()
                    .mapToLong(IndexState::computeLatestNameVersion)
                    .max()
                    .orElse(0));
          }
        });
  }

  /**
   * Calls back once none of {@code writes} addresses an unacknowledged name; inline if none does.
   */
  <W> void awaitKnownIndices(
      List<W> writes, Function<W, String> getName, long deadlineNanos, Callback<Unit> callback) {
    String blocked =
        acknowledgedVersion.isCurrent()
            ? null
            : writes.stream()
                .map(getName)
                .filter(name -> !acknowledgedVersion.isAcknowledged(findNameVersion(name)))
                .findFirst()
                .orElse(null);
    if (blocked == null) {
      callback.onSuccess(Unit.INSTANCE);
      return;
    }
    Runnable check = () -> awaitKnownIndices(writes, getName, deadlineNanos, callback);
    waiters.put(
        check,
        scheduler.scheduleTask(
            Math.max(MIN_WAIT_NANOS, deadlineNanos - scheduler.getNanos()),
            () -> {
              waiters.remove(check);
              callback.onFailure(
                  new WulanException(
                      503,
                      "cluster_block_exception",
                      "the creation or change of the index or alias ["
                          + blocked
                          + "] was not acknowledged within the timeout; nothing was written"));
            }));
    // A restarted node knows of no acknowledgement, and that of a newer index can be far off.
    acknowledgedVersion.requestEarlierVersion(findNameVersion(blocked));
  }

  /** Returns the state version since which {@code name} covers its indices, or 0. */
  private long findNameVersion(String name) {
    ClusterState state = clusterView.getState();
    IndexState index = state.getIndex(name);
    return (index != null ? List.of(index) : state.getAliasedIndices(name))
        .stream().mapToLong(named -> named.getNameVersion(name)).max().orElse(0);
  }

  private void checkWaiters() {
    waiters.values().forEach(Cancellable::cancelTask);
    List<Runnable> checks = List.copyOf(waiters.keySet());
    waiters.clear();
    checks.forEach(Runnable::run);
  }
}
