package wulan.master.service;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import wulan.master.protocol.RenewalQuery;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Request;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/**
 * Finds out whether a silent node still renews its lease with other grantors, and so has not
 * failed. Control loop only.
 *
 * <p>A few losses of one packet stall a TCP connection for over a second. So a direct query uses
 * the state lane, which has its own connections. If the whole link has failed, only the queries
 * through the other masters are answered. Those use the control lane, whose connections between
 * masters and nodes are always open.
 */
final class LeaseRenewals {
  /** To a follower, which returns the answer of {@code process} to a {@link RenewalQuery}. */
  @TypeId(531)
  @Since(5)
  record ForwardedQuery(NodeIdentity process) implements Request<RenewalQuery.Response> {}

  private static final int QUERY_INTERVAL_TICKS = 2;
  private static final long QUERY_TIMEOUT_NANOS = Nanos.ofSeconds(1);

  /** Bounds the delay that a silent follower adds to the failover of a killed node. */
  private static final long CONFIRMATION_TIMEOUT_NANOS = Nanos.ofMillis(50);

  /** The silence of many nodes has another cause than their connections. */
  private static final int MAX_QUERIES_PER_TICK = 8;

  /** A renewal shows for this long that the node runs and reaches other nodes. */
  private static final int VALIDITY_TICKS = 5;

  private final Lane stateLane;
  private final Lane controlLane;
  private final NodeId localId;
  private final Map<NodeIdentity, Long> queryTicks = new HashMap<>();
  private final Map<NodeIdentity, Long> directRenewalTicks = new HashMap<>();
  private final Map<NodeIdentity, Long> forwardedRenewalTicks = new HashMap<>();
  private long tick;
  private int queryCount;

  LeaseRenewals(NodeRuntime runtime) {
    stateLane = runtime.getLane(Lane.Kind.STATE);
    controlLane = runtime.getLane(Lane.Kind.CONTROL);
    localId = runtime.getIdentity().id();
    controlLane
        .rpc()
        .registerHandler(
            ForwardedQuery.class,
            (_, query, reply) -> sendQuery(controlLane, query.process(), reply));
  }

  void handleTick() {
    tick++;
    queryCount = 0;
    queryTicks.values().removeIf(queryTick -> tick - queryTick >= QUERY_INTERVAL_TICKS);
    directRenewalTicks.values().removeIf(this::isExpired);
    forwardedRenewalTicks.values().removeIf(this::isExpired);
  }

  /** Returns whether {@code process} has lately reported a recent renewal to this master. */
  boolean isRenewing(NodeIdentity process) {
    return directRenewalTicks.containsKey(process);
  }

  /** Returns whether {@code process} has lately reported a recent renewal to a follower. */
  boolean isReachedByFollower(NodeIdentity process) {
    return forwardedRenewalTicks.containsKey(process);
  }

  /** Sends {@code process} the queries if they are due. */
  void queryProcess(ClusterState state, NodeIdentity process) {
    if (queryCount == MAX_QUERIES_PER_TICK || queryTicks.putIfAbsent(process, tick) != null) {
      return;
    }
    queryCount++;
    Callback<RenewalQuery.Response> callback =
        createRecorder(directRenewalTicks, process, () -> {}).dispatchOn(controlLane.scheduler());
    stateLane.scheduler().executeTask(() -> sendQuery(stateLane, process, callback));
    queryFollowers(state, process, QUERY_TIMEOUT_NANOS, () -> {});
  }

  /** Runs {@code onFailure}, possibly inline, unless a follower reaches {@code process} now. */
  void confirmFailure(ClusterState state, NodeIdentity process, Runnable onFailure) {
    queryFollowers(state, process, CONFIRMATION_TIMEOUT_NANOS, onFailure);
  }

  private void queryFollowers(
      ClusterState state, NodeIdentity process, long timeoutNanos, Runnable onFailure) {
    List<NodeInfo> followers =
        state.nodes().values().stream()
            .filter(node -> node.masterEligible() && node.online())
            .filter(node -> !node.getId().equals(localId) && !node.getId().equals(process.id()))
            .filter(node -> controlLane.network().isWritable(node.getAddress()))
            .toList();
    AtomicInteger pendingCount = new AtomicInteger(followers.size() + 1);
    Runnable countFailure =
        () -> {
          if (pendingCount.decrementAndGet() == 0) {
            onFailure.run();
          }
        };
    Callback<RenewalQuery.Response> callback =
        createRecorder(forwardedRenewalTicks, process, countFailure);
    for (NodeInfo follower : followers) {
      controlLane
          .rpc()
          .callNode(follower.getAddress(), new ForwardedQuery(process), timeoutNanos, callback);
    }
    countFailure.run();
  }

  private static void sendQuery(
      Lane lane, NodeIdentity process, Callback<RenewalQuery.Response> callback) {
    lane.rpc().callNode(process.address(), new RenewalQuery(), QUERY_TIMEOUT_NANOS, callback);
  }

  /** Returns the callback of a query that is sent now. An expired renewal is a failure. */
  private Callback<RenewalQuery.Response> createRecorder(
      Map<NodeIdentity, Long> renewalTicks, NodeIdentity process, Runnable onFailure) {
    long sentTick = tick;
    return Callback.createCallback(
        response -> {
          long renewalTick = sentTick - response.ageNanos() / FailureDetector.TICK_NANOS;
          if (isExpired(renewalTick)) {
            onFailure.run();
          } else {
            renewalTicks.merge(process, renewalTick, Math::max);
          }
        },
        _ -> onFailure.run());
  }

  private boolean isExpired(long renewalTick) {
    return tick - renewalTick > VALIDITY_TICKS;
  }
}
