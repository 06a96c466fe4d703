package wulan.coordinator.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import wulan.lease.LegacyRevocation;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.state.ClusterState;
import wulan.state.StateLineage;
import wulan.state.node.NodeInfo;

/**
 * Holds the 5 s lease of format version 3, which a heartbeat reply or a poll of all data nodes
 * renews, and answers other nodes' polls. Only a rolling upgrade from release 0.3.0 needs this
 * class. Control loop only.
 *
 * <p>If more than half of the registered data nodes have no newer version than this node after a
 * poll started, then no newer version had reached half of them, so none can be acknowledged within
 * a lease. A witness with a newer version supplies the deltas. That also fences a node marked
 * offline: it cannot count such a witness before it has applied its own mark.
 */
final class WitnessPoller {
  /** Polling starts this late so that an election, which takes under 2.5 s, causes none. */
  private static final long POLL_AGE_NANOS = Nanos.ofSeconds(3);

  private static final long ROUND_NANOS = Nanos.ofMillis(700);

  @TypeId(702)
  record Poll(
      long clusterUuid,
      long sentNanos,
      @Since(value = 3, droppable = true, defaultValue = "START") StateLineage.Position position)
      implements Message {}

  @TypeId(703)
  record PollReply(
      long receiverBootId,
      long sentNanos,
      long version,
      @Since(value = 3, droppable = true, defaultValue = "START") StateLineage.Position position)
      implements Message {}

  /** A lease that takes effect once {@code version} is visible. */
  private record Grant(long version, long expiryNanos) {}

  private final Lane lane;
  private final NodeIdentity identity;
  private final StateApplier applier;
  private final LeasedClusterView view;

  /** Each witness's latest reply. */
  private final Map<NodeId, PollReply> replies = new TreeMap<>();

  private final List<Grant> pendingGrants = new ArrayList<>();
  private long renewalNanos;
  private long roundNanos;
  private long fetchNanos;
  private boolean evaluationScheduled;

  WitnessPoller(NodeRuntime runtime, StateApplier applier, LeasedClusterView view) {
    this.lane = runtime.getLane(Lane.Kind.CONTROL);

    this.identity = runtime.getIdentity();
    this.applier = applier;
    this.view = view;
    lane.network().registerHandler(Poll.class, this::handlePoll);
    lane.network().registerHandler(PollReply.class, this::handleReply);
  }

  /** Renews the lease, given that {@code version} was current at {@code currentNanos}. */
  void renewLease(long version, long currentNanos) {
    if (view.getVisibleState().grantors().isLegacy()) {
      renewalNanos = Math.max(renewalNanos, currentNanos);
      pendingGrants.add(new Grant(version, currentNanos + LegacyRevocation.LEASE_NANOS));
      activateGrants();
    }
  }

  /** Handles a new visible state. */
  void handleStateApplied() {
    activateGrants();
    evaluateReplies();
  }

  private void activateGrants() {
    long version = applier.getVisibleVersion();
    long nowNanos = lane.scheduler().getNanos();
    pendingGrants.stream()
        .filter(grant -> grant.version() <= version)
        .forEach(grant -> view.extendLegacyLease(grant.expiryNanos()));
    pendingGrants.removeIf(grant -> grant.version() <= version || grant.expiryNanos() < nowNanos);
  }

  /** Starts a round if the lease is about to expire. */
  void handleTick() {
    long now = lane.scheduler().getNanos();
    ClusterState state = applier.getState();
    NodeInfo localNode = state.findProcess(identity);
    if (!state.grantors().isLegacy()
        || now - renewalNanos < POLL_AGE_NANOS
        || now - roundNanos < ROUND_NANOS
        || localNode == null
        || !localNode.online()) {
      return;
    }
    roundNanos = now;
    Poll poll = new Poll(state.clusterUuid(), now, state.lineage().position());
    for (NodeInfo node : state.nodes().values()) {
      if (node.dataNode() && lane.network().isWritable(node.getAddress())) {
        lane.network().sendMessage(node.getAddress(), poll);
      }
    }
  }

  /** Renews the lease from the latest time that more than half of the witnesses confirm. */
  private void evaluateReplies() {
    if (replies.isEmpty()) {
      return;
    }
    ClusterState state = applier.getState();
    long[] sendTimes =
        state.nodes().values().stream()
            .filter(NodeInfo::dataNode)
            .map(node -> replies.get(node.getId()))
            .mapToLong(
                reply ->
                    reply != null && reply.version() <= state.version() ? reply.sentNanos() : 0)
            .sorted()
            .toArray();
    long majorityNanos = sendTimes.length == 0 ? 0 : sendTimes[(sendTimes.length - 1) / 2];
    if (majorityNanos > renewalNanos) {
      renewLease(state.version(), majorityNanos);
    }
    replies.values().removeIf(reply -> reply.sentNanos() <= renewalNanos);
  }

  private void handlePoll(NodeIdentity sender, Poll poll) {
    ClusterState state = applier.getState();
    // A restarted node has lost what it applied before; its own join is later than all of that.
    if (poll.clusterUuid() == state.clusterUuid()
        && state.findProcess(identity) != null
        && !state.hasDivergedFrom(poll.position())) {
      lane.network()
          .sendMessage(
              sender.address(),
              new PollReply(
                  sender.bootId(), poll.sentNanos(), state.version(), state.lineage().position()));
    }
  }

  private void handleReply(NodeIdentity sender, PollReply reply) {
    if (reply.receiverBootId() != identity.bootId()
        || applier.getState().hasDivergedFrom(reply.position())) {
      return;
    }
    replies.merge(
        sender.id(),
        reply,
        (known, received) -> received.sentNanos() > known.sentNanos() ? received : known);
    if (reply.version() > applier.getState().version() && fetchNanos != reply.sentNanos()) {
      fetchNanos = reply.sentNanos();
      applier.fetchDeltas(sender.address());
    }
    if (!evaluationScheduled) {
      evaluationScheduled = true;
      lane.scheduler()
          .scheduleTask(
              Nanos.ofMillis(10),
              () -> {
                evaluationScheduled = false;
                evaluateReplies();
              });
    }
  }
}
