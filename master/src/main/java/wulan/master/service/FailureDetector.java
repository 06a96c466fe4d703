package wulan.master.service;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.master.protocol.Heartbeat;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.codec.Feature;
import wulan.runtime.network.Network;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;
import wulan.state.settings.ClusterSettings;

/**
 * Decides which online nodes have failed, for one term. Control loop only.
 *
 * <p>Time is counted in ticks of that loop, so a pause of the master makes no node look silent. The
 * timeout grows with the recent lateness of a node, of its host or of the whole cluster, with
 * repeated evictions of the node, while it is slow, and while most nodes are silent. {@link
 * EarlyMarks} shortens it for a few nodes, and {@link SharedSilence} fixes it for a silent host or
 * zone. The mark of a node that a follower still reaches is <em>deferred</em>, so that {@link
 * ReachSurvey} can move the leadership first.
 */
final class FailureDetector {
  static final long TICK_NANOS = Nanos.ofMillis(100);
  private static final int HEARTBEAT_TICKS = (int) (Heartbeat.INTERVAL_NANOS / TICK_NANOS);
  private static final int SILENCE_TICKS = 15;
  private static final int MAX_SILENCE_TICKS = 100;

  /** For a node that renews its lease. It covers three losses of one packet, which take 1.4 s. */
  private static final int RENEWING_SILENCE_TICKS = 22;

  /** A node that has been silent this long has missed a heartbeat. */
  private static final int OVERDUE_TICKS = 2 * HEARTBEAT_TICKS;

  /** Leaves two ticks for a {@link LeaseRenewals} query before an early mark. */
  private static final int STALLED_CONNECTION_TICKS = 4;

  /** A longer wait for a reply is a failure, and predicts no further lateness. */
  private static final int MAX_REPLY_LATENESS_TICKS = 35;

  private static final int MAX_TIMEOUT_DOUBLING_COUNT = 2;
  private static final double LATENESS_DECAY_PER_TICK = 0.99;
  private static final int TOLERATED_EVICTION_COUNT = 2;
  private static final int EVICTION_MEMORY_TICKS = 300;

  /** A process that rejoins this soon was evicted for a congestion, which tends to recur. */
  private static final int NEEDLESS_EVICTION_TICKS = 30;

  private static final int STUCK_APPLIER_TICKS = 300;
  private static final int STALLED_PUBLICATION_TICKS = 50;
  private static final long STALLED_NANOS = Nanos.ofSeconds(5);

  /** What is known of one process. */
  private static final class Observation {
    long heartbeatTick;
    long roundTripTick;
    long progressTick;
    long appliedVersion;
    long pendingSyncNanos;
    long stalledNanos;
    long delayNanos;
    boolean heard;

    /** The longest recent delay of a heartbeat or of a reply, which decays. */
    double latenessTicks;

    /** Connection failures since the last heartbeat. */
    int disconnectCount;

    /** The consecutive heartbeats that have named no newer reply. */
    int missedReplyCount;

    long watchedStatusVersion;
    boolean suspected;

    /** Whether its mark has been deferred since the last reply that it has received. */
    boolean deferred;

    int evictionCount;
    long evictionTick;

    /** The first tick in which the process can get an early mark. */
    long earlyMarkTick;
  }

  private final Network network;
  private final Consumer<Suspicion> onSuspicion;
  private final Consumer<Set<NodeIdentity>> onIsolation;
  private final NodeContacts contacts;
  private final LeaseRenewals renewals;
  private final EarlyMarks earlyMarks;
  private final SharedSilence sharedSilence;
  private final Map<NodeIdentity, Observation> observations = new LinkedHashMap<>();
  private ClusterState state;
  private long tick = MAX_SILENCE_TICKS;
  private final UnreachablePairs pairs =
      new UnreachablePairs(OVERDUE_TICKS * TICK_NANOS, tick * TICK_NANOS);

  /**
   * Each node starts with the silence that {@code contacts} has observed.
   *
   * @param onIsolation receives {@link UnreachablePairs#listIsolatedProcesses} in each tick that
   *     has any
   */
  FailureDetector(
      Network network,
      NodeContacts contacts,
      LeaseRenewals renewals,
      ClusterState state,
      Consumer<Suspicion> onSuspicion,
      Consumer<Set<NodeIdentity>> onIsolation) {
    this.contacts = contacts;
    this.renewals = renewals;
    this.onIsolation = onIsolation;
    this.earlyMarks = new EarlyMarks(contacts);
    this.sharedSilence = new SharedSilence(contacts);
    this.network = network;
    this.state = state;
    this.onSuspicion = onSuspicion;
    for (NodeInfo node : listOnlineNodes()) {
      Observation observation = watchNode(node);
      // The previous master has already been silent for an election timeout, or answers at once.
      long silenceTicks = node.getId().equals(state.masterId()) ? OVERDUE_TICKS : 0;
      silenceTicks = Math.max(silenceTicks, contacts.getSilenceTicks(node.identity()));
      observation.heartbeatTick -= silenceTicks;
      network.sendMessage(node.getAddress(), new Heartbeat.Probe());
    }
  }

  long getTick() {
    return tick;
  }

  /** Returns whether {@code node} is online only because a follower reaches it. */
  boolean isMarkDeferred(NodeInfo node) {
    Observation observation = observations.get(node.identity());
    return observation != null && observation.deferred;
  }

  /**
   * Returns whether all other nodes, and at least two, send heartbeats but receive no state
   * version. The fault is then this master's.
   */
  boolean isPublicationStalled() {
    List<Observation> others =
        listOnlineNodes().stream()
            .filter(node -> !node.getId().equals(state.masterId()))
            .map(this::watchNode)
            .filter(observation -> tick - observation.heartbeatTick <= OVERDUE_TICKS)
            .toList();
    return others.size() >= 2
        && others.stream()
            .allMatch(observation -> tick - observation.progressTick > STALLED_PUBLICATION_TICKS);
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
    if (observation.heard
        && !observation.suspected
        && !observation.deferred
        && latenessTicks < MAX_SILENCE_TICKS) {
      observation.latenessTicks = Math.max(observation.latenessTicks, (double) latenessTicks);
    }
    long replyLatenessTicks =
        observation.heartbeatTick - observation.roundTripTick - HEARTBEAT_TICKS;
    if (observation.missedReplyCount > 0
        && !observation.deferred
        && heartbeat.masterTick() > observation.roundTripTick
        && replyLatenessTicks <= MAX_REPLY_LATENESS_TICKS) {
      observation.latenessTicks = Math.max(observation.latenessTicks, (double) replyLatenessTicks);
    }
    observation.heard = true;
    observation.heartbeatTick = tick;
    observation.disconnectCount = 0;
    pairs.recordHeartbeat(state, sender, heartbeat.report().unreachablePeers(), tick * TICK_NANOS);
    observation.stalledNanos = heartbeat.report().stalledNanos();
    observation.delayNanos = heartbeat.report().delayNanos();
    earlyMarks.recordDelay(sender, observation.delayNanos, tick);
    observation.pendingSyncNanos = heartbeat.report().oldestPendingSyncNanos();
    observation.missedReplyCount =
        heartbeat.masterTick() > observation.roundTripTick ? 0 : observation.missedReplyCount + 1;
    if (heartbeat.masterTick() <= tick) {
      observation.roundTripTick = Math.max(observation.roundTripTick, heartbeat.masterTick());
    }
    observation.deferred &= tick - observation.roundTripTick > OVERDUE_TICKS;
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
        } else if (observation.disconnectCount == 2) {
          handleRefusedConnection(node, observation);
        }
      }
    }
  }

  private void handleRefusedConnection(NodeInfo node, Observation observation) {
    Runnable suspect =
        () -> {
          if (observation.disconnectCount > 1
              && observation.watchedStatusVersion == node.statusVersion()) {
            suspectNode(node, "its connection was closed, and a new one failed");
          }
        };
    if (!Feature.RENEWAL_QUERIES.isEnabled(state.formatVersion())) {
      suspect.run();
    } else if (!observation.suspected) {
      renewals.confirmFailure(state, node.identity(), suspect);
    }
  }

  /** The limit ends the wait if no follower can take over. */
  private boolean mayDeferMark(NodeInfo node) {
    return renewals.isReachedByFollower(node.identity())
        && tick - watchNode(node).roundTripTick <= MAX_SILENCE_TICKS;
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
    ToDoubleFunction<NodeInfo> latenessTicks = computeLateness(nodes);
    sharedSilence.updateSilences(nodes);
    for (int i = 0; i < nodes.size(); i++) {
      Observation observation = watched.get(i);
      if (tick - observation.evictionTick > EVICTION_MEMORY_TICKS) {
        observation.evictionCount = 0;
      }
      String reason =
          findFailure(
              observation,
              massSilence ? MAX_SILENCE_TICKS : computeTimeoutTicks(nodes.get(i), latenessTicks));
      if (reason != null
          && mayDeferMark(nodes.get(i))
          && findFailure(observation, MAX_SILENCE_TICKS) == null) {
        observation.deferred = true;
      } else if (reason != null) {
        suspectNode(nodes.get(i), reason);
      } else if (observation.disconnectCount == 1) {
        network.sendMessage(nodes.get(i).getAddress(), new Heartbeat.Probe());
      } else if (observation.disconnectCount > 1 && !mayDeferMark(nodes.get(i))) {
        handleRefusedConnection(nodes.get(i), observation);
      }
      if (tick - observation.heartbeatTick <= OVERDUE_TICKS && !observation.suspected) {
        observation.latenessTicks *= LATENESS_DECAY_PER_TICK;
      }
    }
    List<NodeInfo> unsuspectedNodes =
        nodes.stream().filter(node -> !watchNode(node).suspected).toList();
    Predicate<NodeInfo> missesReplies =
        node -> missesReplies(watchNode(node), latenessTicks.applyAsDouble(node));
    Predicate<NodeInfo> overdue =
        node ->
            tick >= watchNode(node).earlyMarkTick
                && !sharedSilence.isHostPaused(node)
                && !renewals.isRenewing(node.identity())
                && !mayDeferMark(node)
                && (missesReplies.test(node)
                    || earlyMarks.isSilent(node, latenessTicks.applyAsDouble(node)));
    if (Feature.RENEWAL_QUERIES.isEnabled(state.formatVersion())) {
      unsuspectedNodes.stream()
          .filter(this::hasStalledConnection)
          .forEach(node -> renewals.queryProcess(state, node.identity()));
    }
    for (NodeInfo node : earlyMarks.selectNodes(state, unsuspectedNodes, overdue, tick)) {
      suspectNode(
          node,
          (missesReplies.test(node)
                  ? "it does not receive the master's replies"
                  : "its lease requests have stopped")
              + ", and other nodes can take over its shards");
    }
    checkPairs();
    if (tick % MAX_SILENCE_TICKS == 0) {
      observations
          .entrySet()
          .removeIf(
              entry ->
                  tick - entry.getValue().heartbeatTick > MAX_SILENCE_TICKS
                      && state.findProcess(entry.getKey()) == null);
    }
  }

  /**
   * Returns whether requests of {@code node} or replies to it are missing, while others flow. After
   * a repair, that lasts until a heartbeat proves a round trip.
   */
  private boolean hasStalledConnection(NodeInfo node) {
    return (contacts.getSilenceTicks(node.identity()) >= STALLED_CONNECTION_TICKS
            || watchNode(node).missedReplyCount > 0
            || tick - watchNode(node).roundTripTick > OVERDUE_TICKS + HEARTBEAT_TICKS)
        && !sharedSilence.isHostPaused(node);
  }

  private void checkPairs() {
    NodeInfo faultyNode =
        pairs.quarantineFaultyNode(
            state, node -> watchNode(node).suspected, this::isLate, tick * TICK_NANOS);
    if (faultyNode != null) {
      suspectNode(faultyNode, "several data nodes cannot exchange messages with it");
    }
    Set<NodeIdentity> isolatedProcesses = pairs.listIsolatedProcesses();
    if (!isolatedProcesses.isEmpty()) {
      onIsolation.accept(isolatedProcesses);
    }
  }

  private boolean isLate(NodeInfo node) {
    long thresholdNanos = ClusterSettings.SLOW_NODE_THRESHOLD.getValue(state);
    return thresholdNanos >= 0 && watchNode(node).delayNanos >= thresholdNanos;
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
      return "its data loop or its state loop has started no task for "
          + Nanos.toMillis(observation.stalledNanos)
          + " ms";
    } else if (tick - observation.progressTick > STUCK_APPLIER_TICKS) {
      return "it is stuck at state version " + observation.appliedVersion;
    }
    return null;
  }

  /** Returns whether the latest heartbeat was sent without the replies to the two before it. */
  private static boolean missesReplies(Observation observation, double latenessTicks) {
    return observation.missedReplyCount >= 2
        && observation.heartbeatTick - observation.roundTripTick
            > OVERDUE_TICKS + 2 * latenessTicks;
  }

  /** Returns, for each of {@code nodes}, the highest of its own, its host's and their lateness. */
  private ToDoubleFunction<NodeInfo> computeLateness(List<NodeInfo> nodes) {
    double clusterLateness = computeSharedLateness(nodes);
    Map<String, Double> latenessByHost =
        nodes.stream()
            .collect(
                Collectors.groupingBy(
                    node -> node.getAddress().host(),
                    Collectors.collectingAndThen(
                        Collectors.toList(), this::computeSharedLateness)));
    return node ->
        Math.max(
            Math.max(getOwnLateness(node), clusterLateness),
            latenessByHost.getOrDefault(node.getAddress().host(), 0.0));
  }

  /** Returns the lateness that a quarter of {@code nodes}, and at least two, have reached. */
  private double computeSharedLateness(List<NodeInfo> nodes) {
    double[] latenesses = nodes.stream().mapToDouble(this::getOwnLateness).sorted().toArray();
    return latenesses.length < 2
        ? 0
        : latenesses[latenesses.length - Math.max(2, latenesses.length / 4)];
  }

  private double getOwnLateness(NodeInfo node) {
    return Math.max(watchNode(node).latenessTicks, contacts.getLatenessTicks(node.identity()));
  }

  /**
   * The eviction of a slow node can end a shard's last active copy, and primaries remove its failed
   * replicas themselves. So it is delayed, unless a primary on that node needs a failover.
   */
  private long computeTimeoutTicks(NodeInfo node, ToDoubleFunction<NodeInfo> latenessTicks) {
    if (sharedSilence.hasZoneFailed(node)) {
      return SILENCE_TICKS;
    } else if (sharedSilence.isHostPaused(node)) {
      return MAX_SILENCE_TICKS;
    }
    Observation observation = watchNode(node);
    long timeoutTicks = SILENCE_TICKS + (long) (2 * latenessTicks.applyAsDouble(node));
    if (renewals.isRenewing(node.identity())) {
      timeoutTicks = Math.max(timeoutTicks, RENEWING_SILENCE_TICKS);
    }
    int doublingCount =
        node.slow()
                && (tick - observation.heartbeatTick <= timeoutTicks
                    || !ShardDependencies.hasReplaceablePrimary(state, node.getId()))
            ? MAX_TIMEOUT_DOUBLING_COUNT
            : Math.clamp(
                observation.evictionCount - TOLERATED_EVICTION_COUNT,
                0,
                MAX_TIMEOUT_DOUBLING_COUNT);
    return Math.min(MAX_SILENCE_TICKS, timeoutTicks << doublingCount);
  }

  /** Returns the observation of an online node, whose timeouts restart with each join. */
  private Observation watchNode(NodeInfo node) {
    Observation observation = observations.computeIfAbsent(node.identity(), _ -> new Observation());
    if (observation.watchedStatusVersion != node.statusVersion()) {
      observation.watchedStatusVersion = node.statusVersion();
      if (observation.suspected && tick - observation.evictionTick <= NEEDLESS_EVICTION_TICKS) {
        observation.earlyMarkTick = tick + EVICTION_MEMORY_TICKS;
      }
      observation.suspected = false;
      observation.deferred = false;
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
