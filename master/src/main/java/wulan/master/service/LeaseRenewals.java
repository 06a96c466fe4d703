package wulan.master.service;

import java.util.HashMap;
import java.util.Map;
import wulan.master.protocol.RenewalQuery;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;
import wulan.runtime.task.Scheduler;

/**
 * Finds out whether a silent node still renews its lease with other grantors. A few losses of one
 * packet stall a TCP connection for over a second, and such a node has not failed. The queries use
 * the state lane, which has its own connections. Control loop only.
 */
final class LeaseRenewals {
  private static final int QUERY_INTERVAL_TICKS = 2;
  private static final long QUERY_TIMEOUT_NANOS = Nanos.ofSeconds(1);

  /** The silence of many nodes has another cause than their connections. */
  private static final int MAX_QUERIES_PER_TICK = 8;

  /** A renewal shows for this long that the node runs and reaches other nodes. */
  private static final int VALIDITY_TICKS = 5;

  private final Lane stateLane;
  private final Scheduler controlLoop;
  private final Map<NodeIdentity, Long> queryTicks = new HashMap<>();
  private final Map<NodeIdentity, Long> renewalTicks = new HashMap<>();
  private long tick;
  private int queryCount;

  LeaseRenewals(NodeRuntime runtime) {
    stateLane = runtime.getLane(Lane.Kind.STATE);
    controlLoop = runtime.getLane(Lane.Kind.CONTROL).scheduler();
  }

  void handleTick() {
    tick++;
    queryCount = 0;
    queryTicks.values().removeIf(queryTick -> tick - queryTick >= QUERY_INTERVAL_TICKS);
    renewalTicks.values().removeIf(renewalTick -> tick - renewalTick > VALIDITY_TICKS);
  }

  /** Returns whether {@code process} has lately reported a recent renewal. */
  boolean isRenewing(NodeIdentity process) {
    return renewalTicks.containsKey(process);
  }

  /** Sends {@code process} a query if one is due. */
  void queryProcess(NodeIdentity process) {
    if (queryCount == MAX_QUERIES_PER_TICK || queryTicks.putIfAbsent(process, tick) != null) {
      return;
    }
    queryCount++;
    long sentTick = tick;
    Callback<RenewalQuery.Response> callback =
        Callback.createCallback(
            response ->
                renewalTicks.merge(
                    process,
                    sentTick - response.ageNanos() / FailureDetector.TICK_NANOS,
                    Math::max),
            _ -> {});
    stateLane
        .scheduler()
        .executeTask(
            () ->
                stateLane
                    .rpc()
                    .callNode(
                        process.address(),
                        new RenewalQuery(),
                        QUERY_TIMEOUT_NANOS,
                        callback.dispatchOn(controlLoop)));
  }
}
