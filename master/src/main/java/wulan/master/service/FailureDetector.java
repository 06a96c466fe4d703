package wulan.master.service;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;
import wulan.master.protocol.Heartbeat;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.network.Network;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/**
 * Decides which online nodes have failed, for one term. Control loop only.
 *
 * <p>Time is counted in ticks of that loop, so a pause of the master makes no node look silent. The
 * timeout grows with the recent lateness of a node's heartbeats or of the whole cluster's, with
 * repeated evictions of the node, and while most nodes are silent. {@link EarlyMarks} shortens it
 * for a few nodes.
 */
final class FailureDetector {
  static final long TICK_NANOS = Nanos.ofMillis(100);
  private static final int HEARTBEAT_TICKS = (int) (Heartbeat.INTERVAL_NANOS / TICK_NANOS);
  private static final int SILENCE_TICKS = 15;
  private static final int MAX_SILENCE_TICKS = 100;

  /** A node that has been silent this long has missed a heartbeat. */
  private static final int OVERDUE_TICKS = 2 * HEARTBEAT_TICKS;

  private static final double LATENESS_DECAY_PER_TICK = 0.99;
  private static final int TOLERATED_EVICTION_COUNT = 2;
  private static final int EVICTION_MEMORY_TICKS = 300;
  private static final int STUCK_APPLIER_TICKS = 300;
  private static final long STALLED_NANOS = Nanos.ofSeconds(5);

  /** What is known of one process. */
  private static final class Observation {
    long heartbeatTick;
    long roundTripTick;
    long progressTick;
    long appliedVersion;
    long pendingSyncNanos;
    long stalledNanos;
    boolean heard;
    double latenessTicks;

    /** Connection failures since the last heartbeat. */
    int disconnectCount;

    /** The consecutive heartbeats that have named no newer reply. */
    int missedReplyCount;

    long watchedStatusVersion;
    boolean suspected;
    int evictionCount;
    long evictionTick;
  }

  private final Network network;
  private final Consumer<Suspicion> onSuspicion;
  private final EarlyMarks earlyMarks;
  private final Map<NodeIdentity, Observation> observations = new LinkedHashMap<>();
  private ClusterState state;
  private long tick = MAX_SILENCE_TICKS;
  private final UnreachablePairs pairs =
      new UnreachablePairs(OVERDUE_TICKS * TICK_NANOS, tick * TICK_NANOS);

  /** Each node starts with the silence and the lateness that {@code contacts} has observed. */
  FailureDetector(
      Network network, NodeContacts contacts, ClusterState state, Consumer<Suspicion> onSuspicion) {
    this.earlyMarks = new EarlyMarks(contacts);
    this.network = network;
    this.state = state;
    this.onSuspicion = onSuspicion;
    for (NodeInfo node : listOnlineNodes()) {
      Observation observation = watchNode(node);
      // The previous master has already been silent for an election timeout, or answers at once.
      long silenceTicks = node.getId().equals(state.masterId()) ? OVERDUE_TICKS : 0;
      if (!state.grantors().isLegacy()) {
        silenceTicks = Math.max(silenceTicks, contacts.getSilenceTicks(node.identity()));
        observation.latenessTicks = contacts.getLatenessTicks(node.identity());
      }
      observation.heartbeatTick -= silenceTicks;
      network.sendMessage(node.getAddress(), new Heartbeat.Probe());
    }
  }

  long getTick() {
    return tick;
  }

  void setState(ClusterState newState) {
    state = newState;
  }

  /** Records {@code heartbeat}, and returns whether its sender may join if it is offline. */
  boolean handleHeartbeat(NodeIdentity sender, Heartbeat heartbeat) {
    NodeInfo registered = state.getNode(sender.id());
    if (registered != null
        && registered.online()
        && !registered.identity().equals(sender)
        && watchNode(registered).disconnectCount > 0) {
      suspectNode(registered, "its connection was closed, and another process has its node ID");
    }
    Observation observation = observations.computeIfAbsent(sender, _ -> new Observation());
    long latenessTicks = tick - observation.heartbeatTick - HEARTBEAT_TICKS - 1;
    if (observation.heard && !observation.suspected && latenessTicks < MAX_SILENCE_TICKS) {
      observation.latenessTicks = Math.max(observation.latenessTicks, (double) latenessTicks);
    }
    observation.heard = true;
    observation.heartbeatTick = tick;
    observation.disconnectCount = 0;
    pairs.recordHeartbeat(state, sender, heartbeat.report().unreachablePeers(), tick * TICK_NANOS);
    observation.stalledNanos = heartbeat.report().stalledNanos();
    observation.pendingSyncNanos = heartbeat.report().oldestPendingSyncNanos();
    observation.missedReplyCount =
        heartbeat.masterTick() > observation.roundTripTick ? 0 : observation.missedReplyCount + 1;
    if (heartbeat.masterTick() <= tick) {
      observation.roundTripTick = Math.max(observation.roundTripTick, heartbeat.masterTick());
    }
    if (heartbeat.appliedVersion() > observation.appliedVersion
        || heartbeat.appliedVersion() >= state.version()) {
      observation.appliedVersion = heartbeat.appliedVersion();
      observation.progressTick = tick;
    }
    return !pairs.isQuarantined(sender)
        && Math.max(observation.pendingSyncNanos, observation.stalledNanos) < STALLED_NANOS / 2;
  }

  /** Reconnects after a first failure, which a live node survives, and suspects at the second. */
  void handleDisconnect(NodeAddress address) {
    for (NodeInfo node : state.nodes().values()) {
      if (node.online() && node.getAddress().equals(address)) {
        Observation observation = watchNode(node);
        if (++observation.disconnectCount == 1) {
          network.sendMessage(address, new Heartbeat.Probe());
        } else {
          suspectNode(node, "its connection was closed, and a new one failed");
        }
      }
    }
  }

  void handleTick() {
    tick++;
    List<NodeInfo> nodes = listOnlineNodes();
    List<Observation> watched = nodes.stream().map(this::watchNode).toList();
    long overdueCount =
        watched.stream()
            .filter(observation -> tick - observation.heartbeatTick > OVERDUE_TICKS)
            .count();
    boolean massSilence = overdueCount > 2 && overdueCount * 2 > watched.size();
    double clusterLateness =
        computeClusterLateness(
            watched.stream().mapToDouble(observation -> observation.latenessTicks));
    for (int i = 0; i < nodes.size(); i++) {
      Observation observation = watched.get(i);
      String reason =
          findFailure(
              observation,
              massSilence ? MAX_SILENCE_TICKS : computeTimeoutTicks(observation, clusterLateness));
      if (reason != null) {
        suspectNode(nodes.get(i), reason);
      } else if (observation.disconnectCount == 1) {
        network.sendMessage(nodes.get(i).getAddress(), new Heartbeat.Probe());
      }
      if (tick - observation.heartbeatTick <= OVERDUE_TICKS && !observation.suspected) {
        observation.latenessTicks *= LATENESS_DECAY_PER_TICK;
      }
    }
    List<NodeInfo> unsuspectedNodes =
        nodes.stream().filter(node -> !watchNode(node).suspected).toList();
    Predicate<NodeInfo> missesReplies = node -> missesReplies(watchNode(node), clusterLateness);
    for (NodeInfo node : earlyMarks.selectNodes(state, unsuspectedNodes, missesReplies, tick)) {
      suspectNode(
          node,
          (missesReplies.test(node)
                  ? "it does not receive the master's replies"
                  : "its lease requests have stopped")
              + ", and other nodes can take over its shards");
    }
    NodeInfo faultyNode =
        pairs.quarantineFaultyNode(state, node -> watchNode(node).suspected, tick * TICK_NANOS);
    if (faultyNode != null) {
      suspectNode(faultyNode, "several data nodes cannot exchange messages with it");
    }
    if (tick % MAX_SILENCE_TICKS == 0) {
      observations
          .entrySet()
          .removeIf(
              entry ->
                  tick - entry.getValue().heartbeatTick > MAX_SILENCE_TICKS
                      && state.findProcess(entry.getKey()) == null);
    }
  }

  private @Nullable String findFailure(Observation observation, long timeoutTicks) {
    if (tick - observation.heartbeatTick > timeoutTicks) {
      return "no heartbeat for " + Nanos.toMillis(timeoutTicks * TICK_NANOS) + " ms";
    } else if (tick - observation.roundTripTick > 2 * timeoutTicks
        && tick - observation.heartbeatTick <= HEARTBEAT_TICKS
        && observation.heartbeatTick - observation.roundTripTick > MAX_SILENCE_TICKS / 5) {
      return "it does not receive the master's replies";
    } else if (observation.pendingSyncNanos > STALLED_NANOS) {
      return "an fsync has been pending for "
          + Nanos.toMillis(observation.pendingSyncNanos)
          + " ms";
    } else if (observation.stalledNanos > STALLED_NANOS) {
      return "its data loop has started no task for "
          + Nanos.toMillis(observation.stalledNanos)
          + " ms";
    } else if (tick - observation.progressTick > STUCK_APPLIER_TICKS) {
      return "it is stuck at state version " + observation.appliedVersion;
    }
    return null;
  }

  /** Returns whether the latest heartbeat was sent without the replies to the two before it. */
  private static boolean missesReplies(Observation observation, double clusterLateness) {
    return observation.missedReplyCount >= 2
        && observation.heartbeatTick - observation.roundTripTick
            > OVERDUE_TICKS + 2 * Math.max(observation.latenessTicks, clusterLateness);
  }

  /** Returns the lateness that a tenth of the nodes, and at least two, have reached. */
  static double computeClusterLateness(DoubleStream nodeLatenesses) {
    double[] latenesses = nodeLatenesses.sorted().toArray();
    return latenesses.length < 2
        ? 0
        : latenesses[latenesses.length - Math.max(2, latenesses.length / 10)];
  }

  private long computeTimeoutTicks(Observation observation, double clusterLateness) {
    if (tick - observation.evictionTick > EVICTION_MEMORY_TICKS) {
      observation.evictionCount = 0;
    }
    long timeoutTicks =
        SILENCE_TICKS + (long) (2 * Math.max(observation.latenessTicks, clusterLateness));
    return Math.min(
        MAX_SILENCE_TICKS,
        timeoutTicks << Math.clamp(observation.evictionCount - TOLERATED_EVICTION_COUNT, 0, 2));
  }

  /** Returns the observation of an online node, whose timeouts restart with each join. */
  private Observation watchNode(NodeInfo node) {
    Observation observation = observations.computeIfAbsent(node.identity(), _ -> new Observation());
    if (observation.watchedStatusVersion != node.statusVersion()) {
      observation.watchedStatusVersion = node.statusVersion();
      observation.suspected = false;
      observation.disconnectCount = 0;
      observation.missedReplyCount = 0;
      observation.heartbeatTick = tick;
      observation.roundTripTick = tick;
      observation.progressTick = tick;
    }
    return observation;
  }

  private void suspectNode(NodeInfo node, String reason) {
    Observation observation = watchNode(node);
    if (!observation.suspected) {
      observation.suspected = true;
      observation.evictionCount++;
      observation.evictionTick = tick;
      onSuspicion.accept(new Suspicion(node.getId(), node.statusVersion(), reason));
    }
  }

  private List<NodeInfo> listOnlineNodes() {
    return state.nodes().values().stream().filter(NodeInfo::online).toList();
  }
}
