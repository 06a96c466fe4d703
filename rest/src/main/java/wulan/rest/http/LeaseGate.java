package wulan.rest.http;

import java.util.Map;
import wulan.coordinator.document.DocumentCoordinator;
import wulan.coordinator.search.SearchCoordinator;
import wulan.runtime.Callback;
import wulan.runtime.Units;
import wulan.runtime.WulanException;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.ClusterView;

/**
 * Delays the parsing of a request until a state lease covers its arrival. Parsers read limits,
 * settings and the format version, which are defaults on a starting node and can be outdated on a
 * paused one. Thread-safe.
 *
 * @param maxTimeoutNanos the longest wait, which is that of the request's action for the lease
 */
public record LeaseGate(ClusterView clusterView, long maxTimeoutNanos) {
  public static LeaseGate createForSearches(ClusterView clusterView) {
    return new LeaseGate(clusterView, SearchCoordinator.LEASE_TIMEOUT_NANOS);
  }

  public static LeaseGate createForReads(ClusterView clusterView) {
    return new LeaseGate(clusterView, DocumentCoordinator.READ_TIMEOUT_NANOS);
  }

  /** The wait ends with the request's {@code timeout}. */
  public static LeaseGate createForWrites(ClusterView clusterView) {
    return new LeaseGate(clusterView, Units.MAX_NANOS);
  }

  boolean isOpen() {
    return clusterView.hasLease();
  }

  /**
   * Calls back on {@code dataLoop}, or fails with a 503 within the timeout of {@code parameters}.
   */
  void awaitLease(
      Map<String, String> parameters, Scheduler dataLoop, Callback<ClusterState> callback) {
    long timeoutNanos =
        Math.min(maxTimeoutNanos, AuthorizedAction.computeTimeoutNanos(parameters, Access.WRITE));
    dataLoop.executeTask(() -> clusterView.awaitLease(timeoutNanos, callback));
  }

  /**
   * The size of a body is checked while it arrives, so before the join its refusal is not final.
   */
  WulanException convertRefusal(WulanException refusal) {
    return refusal.getFailure().status() == 413 && clusterView.getState().clusterUuid() == 0
        ? new WulanException(
            503,
            "cluster_block_exception",
            "this node has not joined its cluster, whose limits may admit the request: "
                + refusal.getFailure().reason())
        : refusal;
  }
}
