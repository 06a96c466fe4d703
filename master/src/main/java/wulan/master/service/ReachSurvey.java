package wulan.master.service;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.consensus.RaftNode;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;
import wulan.state.node.Ping;

/**
 * Finds a master that reaches more nodes than the elected one. Control loop only, unless noted.
 *
 * <p>A node that the leader does not answer sends its heartbeats to all masters. A follower that
 * gets them pings every registered node, and tells the leader how many answer. The leader then does
 * the same. Requiring strictly more nodes keeps the leadership from moving in a cycle.
 */
final class ReachSurvey {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReachSurvey.class);
  private static final long ROUND_NANOS = Nanos.ofMillis(500);

  /** How long an answer, a report or a misdirected heartbeat counts. */
  private static final long VALIDITY_NANOS = Nanos.ofMillis(1500);

  private static final long SUPERIORITY_NANOS = Nanos.ofSeconds(3);

  /** From a follower to the leader. */
  @TypeId(28419)
  record ReachReport(int nodeCount) implements Message {}

  /**
   * An uninterrupted series of reports of a follower, whose lowest count this master has not
   * reached. While nodes are starting, a master that only lags behind the follower reaches it.
   */
  private record Superiority(long startNanos, long latestNanos, int minNodeCount) {}

  private final Lane lane;
  private final NodeId localId;
  private final RaftNode raft;
  private final Map<NodeId, Long> answerNanos = new HashMap<>();
  private final Map<NodeAddress, Superiority> superiorities = new HashMap<>();
  private volatile ClusterState state = ClusterState.EMPTY;
  private Predicate<NodeInfo> markDeferred = _ -> false;
  private long surveyEndNanos;
  private boolean surveying;

  ReachSurvey(NodeRuntime runtime, RaftNode raft) {
    this.lane = runtime.getLane(Lane.Kind.CONTROL);
    this.localId = runtime.getIdentity().id();
    this.raft = raft;
    lane.network().registerHandler(ReachReport.class, this::handleReport);
  }

  /** Sets {@link FailureDetector#isMarkDeferred} of the current term. */
  void setDeferredMarks(Predicate<NodeInfo> predicate) {
    markDeferred = predicate;
  }

  /** Takes the latest committed state. Callable from any thread. */
  void setState(ClusterState newState) {
    state = newState;
  }

  /** Handles a heartbeat that reached this master although it does not lead. */
  void handleMisdirectedHeartbeat(NodeIdentity sender) {
    if (state.getNode(sender.id()) != null) {
      extendSurvey();
    }
  }

  private void extendSurvey() {
    surveyEndNanos = lane.scheduler().getNanos() + VALIDITY_NANOS;
    if (!surveying) {
      surveying = true;
      // An election also causes such heartbeats, but seldom for longer than a round.
      lane.scheduler().scheduleTask(ROUND_NANOS, this::runRound);
    }
  }

  private void runRound() {
    surveying = lane.scheduler().getNanos() < surveyEndNanos;
    if (!surveying) {
      return;
    }
    NodeId leaderId = raft.getStatus().leaderId();
    NodeInfo leader = leaderId == null ? null : state.getNode(leaderId);
    if (leader != null) {
      if (!localId.equals(leaderId)) {
        lane.network().sendMessage(leader.getAddress(), new ReachReport(countReachedNodes()));
      }
      state.nodes().values().forEach(this::sendPing);
    }
    lane.scheduler().scheduleTask(ROUND_NANOS, this::runRound);
  }

  private void sendPing(NodeInfo node) {
    if (lane.network().isWritable(node.getAddress())) {
      lane.rpc()
          .callNode(
              node.getAddress(),
              new Ping(),
              VALIDITY_NANOS,
              Callback.createCallback(
                  _ -> answerNanos.put(node.getId(), lane.scheduler().getNanos()), _ -> {}));
    }
  }

  private int countReachedNodes() {
    long nowNanos = lane.scheduler().getNanos();
    answerNanos.values().removeIf(nanos -> nowNanos - nanos > VALIDITY_NANOS);
    return answerNanos.size();
  }

  /**
   * The leader counts these as reached, because the links of a congested node stall at random, and
   * a node that it lastingly fails to reach soon goes offline or has its mark deferred. Returns 0
   * if they are the majority, whose offline marks are delayed.
   */
  private int countSilentOnlineNodes() {
    List<NodeInfo> nodes = state.nodes().values().stream().filter(NodeInfo::online).toList();
    List<NodeInfo> silentNodes =
        nodes.stream().filter(node -> !answerNanos.containsKey(node.getId())).toList();
    return 2 * silentNodes.size() > nodes.size()
        ? 0
        : (int) silentNodes.stream().filter(markDeferred.negate()).count();
  }

  private void handleReport(NodeIdentity sender, ReachReport report) {
    if (!localId.equals(raft.getStatus().leaderId())) {
      return;
    }
    extendSurvey();
    long nowNanos = lane.scheduler().getNanos();
    int localCount = countReachedNodes() + countSilentOnlineNodes();
    Superiority previous = superiorities.remove(sender.address());
    if (report.nodeCount() <= localCount) {
      return;
    }
    Superiority current =
        previous == null
                || nowNanos - previous.latestNanos() > VALIDITY_NANOS
                || previous.minNodeCount() <= localCount
            ? new Superiority(nowNanos, nowNanos, report.nodeCount())
            : new Superiority(
                previous.startNanos(),
                nowNanos,
                Math.min(previous.minNodeCount(), report.nodeCount()));
    if (nowNanos - current.startNanos() < SUPERIORITY_NANOS) {
      superiorities.put(sender.address(), current);
      return;
    }
    LOGGER.warn(
        "master {} reaches {} nodes and this one {}; handing over the leadership",
        sender.address(),
        report.nodeCount(),
        localCount);
    raft.offerLeadership(sender.address());
  }
}
