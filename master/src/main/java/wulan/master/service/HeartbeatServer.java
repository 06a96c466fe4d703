package wulan.master.service;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.consensus.RaftNode;
import wulan.master.protocol.Heartbeat;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.task.LoopStallCounter;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.StateLineage;
import wulan.state.node.NodeInfo;

/**
 * Answers heartbeats while this node leads, and runs the failure detector. It stays on the control
 * loop, so that failures are found however long the state loop is busy.
 *
 * <p>While nothing can commit, it does neither, as in a pause of the master. The nodes then report
 * that they have no master, instead of the health of an outdated state.
 */
final class HeartbeatServer {
  private static final Logger LOGGER = LoggerFactory.getLogger(HeartbeatServer.class);
  private static final long WARNING_INTERVAL_NANOS = Nanos.ofSeconds(10);

  /** Below the timeout of an election. */
  private static final long MAX_CONFIRMATION_AGE_NANOS = Nanos.ofSeconds(1);

  private static final int PROBE_INTERVAL_TICKS = 20;
  private static final int MAX_UNJOINED_CHECK_COUNT = 2;
  private static final int STALLED_STATE_LOOP_TICKS = 50;
  private final NodeIdentity identity;
  private final Lane lane;
  private final Scheduler stateLoop;
  private final RaftNode raft;
  private final ReachSurvey reachSurvey;
  private final List<NodeAddress> masters;
  private final NodeContacts contacts = new NodeContacts();
  private final LeaseRenewals renewals;
  private @Nullable Session session;
  private final LoopStallCounter stateLoopStall;

  /** The part of one term of leadership that lives on the control loop. */
  private static final class Session {
    final long term;
    final MasterTerm masterTerm;
    final FailureDetector detector;
    final long previousLeadershipId;
    ClusterState state;

    /** The latest heartbeat of each process, until the state loop has taken the previous ones. */
    Map<NodeIdentity, Heartbeat> unforwardedHeartbeats = new LinkedHashMap<>();

    boolean forwarding;
    long nextWarningNanos;
    int unjoinedCheckCount;
    int offerCount;

    Session(MasterTerm masterTerm, ClusterState state, long nowNanos, FailureDetector detector) {
      this.term = state.term();
      this.masterTerm = masterTerm;
      this.state = state;
      this.previousLeadershipId = state.lineage().position().leadershipId();
      this.detector = detector;
      // A node can apply the first version of the term before the control loop has it.
      this.nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS / 10;
    }

    /** A node can be ahead of {@link #state} only with a version that this term is publishing. */
    boolean admitsPosition(StateLineage.Position applied) {
      long leadershipId = state.lineage().position().leadershipId();
      return (applied.leadershipId() == leadershipId && leadershipId != previousLeadershipId)
          || state.lineage().admitsPosition(applied);
    }
  }

  HeartbeatServer(
      NodeRuntime runtime, RaftNode raft, ReachSurvey reachSurvey, List<NodeAddress> masters) {
    this.masters = masters;
    this.identity = runtime.getIdentity();
    this.lane = runtime.getLane(Lane.Kind.CONTROL);
    this.stateLoop = runtime.getLane(Lane.Kind.STATE).scheduler();
    this.stateLoopStall = new LoopStallCounter(stateLoop);
    this.renewals = new LeaseRenewals(runtime);
    this.raft = raft;
    this.reachSurvey = reachSurvey;
    lane.network().registerHandler(Heartbeat.class, this::handleHeartbeat);
    lane.network()
        .addDisconnectListener(
            address -> runOnDetector(detector -> detector.handleDisconnect(address)));
    lane.scheduler()
        .executeTask(
            () -> lane.scheduler().scheduleRepeating(FailureDetector.TICK_NANOS, this::handleTick));
  }

  /**
   * Takes the latest committed state of {@code masterTerm}, and then runs {@code next} on the state
   * loop. Callable from any thread.
   */
  void setState(MasterTerm masterTerm, ClusterState state, Runnable next) {
    lane.scheduler()
        .executeTask(
            () -> {
              if (session == null || session.term != state.term()) {
                session =
                    new Session(
                        masterTerm,
                        state,
                        lane.scheduler().getNanos(),
                        new FailureDetector(
                            lane.network(),
                            contacts,
                            renewals,
                            state,
                            suspicion ->
                                stateLoop.executeTask(() -> masterTerm.handleSuspicion(suspicion)),
                            processes ->
                                stateLoop.executeTask(
                                    () -> masterTerm.handleIsolation(processes))));
                reachSurvey.setDeferredMarks(session.detector::isMarkDeferred);
              }
              session.state = state;
              session.detector.setState(state);
              stateLoop.executeTask(next);
            });
  }

  /** Callable from any thread. */
  void endTerm() {
    lane.scheduler().executeTask(() -> session = null);
  }

  /** Records a lease request of {@code sender}, which shows that it runs. */
  void recordContact(NodeIdentity sender) {
    contacts.recordContact(sender);
  }

  private void handleTick() {
    contacts.handleTick();
    renewals.handleTick();
    stateLoopStall.handleTick();
    raft.setApplicationStalled(stateLoopStall.getStalledTickCount() >= STALLED_STATE_LOOP_TICKS);
    if (session != null && !raft.isCommitStalled()) {
      session.detector.handleTick();
      forwardHeartbeats(session);
      if (session.detector.getTick() % PROBE_INTERVAL_TICKS == 0) {
        probeOfflineMasters(session.state);
        handOverIfUnable(session);
      }
    }
  }

  /**
   * A process that cannot join, as with an undeclared zone, gets no state and runs no snapshot. One
   * whose state lane is blocked commits failovers of which no node learns.
   */
  private void handOverIfUnable(Session current) {
    boolean joined = current.state.findProcess(identity) != null;
    current.unjoinedCheckCount = joined ? 0 : current.unjoinedCheckCount + 1;
    if (current.detector.isPublicationStalled()) {
      LOGGER.warn("no other node applies the published state; handing over the leadership");
    } else if (current.unjoinedCheckCount <= MAX_UNJOINED_CHECK_COUNT) {
      return;
    }
    List<NodeAddress> successors =
        raft.listVoters().stream()
            .flatMap(voter -> Stream.ofNullable(current.state.getNode(voter.id())))
            .filter(
                node ->
                    node.online() && !node.shuttingDown() && !node.getId().equals(identity.id()))
            .map(NodeInfo::getAddress)
            .toList();
    if (!successors.isEmpty()) {
      raft.offerLeadership(successors.get(current.offerCount++ % successors.size()));
    }
  }

  /** A master whose list lacks this one cannot find it, but answers a probe with a heartbeat. */
  private void probeOfflineMasters(ClusterState state) {
    for (NodeInfo node : state.nodes().values()) {
      if (node.masterEligible()
          && !node.online()
          && masters.contains(node.getAddress())
          && lane.network().isWritable(node.getAddress())) {
        lane.network().sendMessage(node.getAddress(), new Heartbeat.Probe());
      }
    }
  }

  private void logMissingHistory(
      Session current, NodeIdentity sender, StateLineage.Position position) {
    long nowNanos = lane.scheduler().getNanos();
    // After a pause, this master can have a successor whose versions the node has applied.
    if (nowNanos >= current.nextWarningNanos
        && nowNanos - raft.getConfirmedNanos(current.term) < MAX_CONFIRMATION_AGE_NANOS) {
      current.nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
      LOGGER.warn(
          "the node at {} cannot join: {}",
          sender.address(),
          Heartbeat.describeMissingHistory(position));
    }
  }

  private void runOnDetector(Consumer<FailureDetector> action) {
    if (session != null) {
      action.accept(session.detector);
    }
  }

  private void handleHeartbeat(NodeIdentity sender, Heartbeat heartbeat) {
    Session current = session;
    if (current == null) {
      raft.locateWitness(sender);
      reachSurvey.handleMisdirectedHeartbeat(sender);
      return;
    }
    if (raft.getConfirmedNanos(current.term) == 0
        || current.state.initialName().isEmpty()
        || raft.isCommitStalled()) {
      return;
    }
    ClusterState state = current.state;
    boolean mayJoin = false;
    boolean sameCluster = heartbeat.clusterUuid() == state.clusterUuid();
    boolean historyMissing = sameCluster && !current.admitsPosition(heartbeat.position());
    if (historyMissing) {
      logMissingHistory(current, sender, heartbeat.position());
    } else if (sameCluster) {
      contacts.recordContact(sender);
      mayJoin = current.detector.handleHeartbeat(sender, heartbeat);
      current.unforwardedHeartbeats.put(sender, heartbeat);
      // The heartbeat of a node that is up to date waits for the tick, which saves two thread
      // wakeups.
      if (heartbeat.appliedVersion() < state.version() || heartbeat.masterTick() == 0) {
        forwardHeartbeats(current);
      }
    }
    lane.network()
        .sendMessage(
            sender.address(),
            new Heartbeat.Reply(
                sender.bootId(),
                heartbeat.sentNanos(),
                current.detector.getTick(),
                state.clusterUuid(),
                state.getClusterName(),
                historyMissing,
                current.term,
                state.version(),
                state.hash(),
                0,
                mayJoin,
                current.masterTerm.getStalledVersion()));
  }

  private void forwardHeartbeats(Session current) {
    if (current.forwarding || current.unforwardedHeartbeats.isEmpty()) {
      return;
    }
    current.forwarding = true;
    Map<NodeIdentity, Heartbeat> heartbeats = current.unforwardedHeartbeats;
    current.unforwardedHeartbeats = new LinkedHashMap<>();
    stateLoop.executeTask(
        () -> {
          heartbeats.forEach(current.masterTerm::handleHeartbeat);
          lane.scheduler()
              .executeTask(
                  () -> {
                    current.forwarding = false;
                    forwardHeartbeats(current);
                  });
        });
  }
}
