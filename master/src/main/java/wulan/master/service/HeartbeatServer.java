package wulan.master.service;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.consensus.RaftNode;
import wulan.master.protocol.Heartbeat;
import wulan.runtime.Lane;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.Scheduler;
import wulan.state.ClusterState;

/**
 * Answers heartbeats while this node leads, and runs the failure detector. It stays on the control
 * loop, so that leases are renewed and failures are found however long the state loop is busy.
 */
final class HeartbeatServer {
  private final Lane lane;
  private final Scheduler stateLoop;
  private final RaftNode raft;
  private @Nullable Session session;

  /** The part of one term of leadership that lives on the control loop. */
  private static final class Session {
    final long term;
    final MasterTerm masterTerm;
    final FailureDetector detector;
    ClusterState state;

    /** The latest heartbeat of each process, until the state loop has taken the previous ones. */
    Map<NodeIdentity, Heartbeat> unforwardedHeartbeats = new LinkedHashMap<>();

    boolean forwarding;

    Session(MasterTerm masterTerm, ClusterState state, FailureDetector detector) {
      this.term = state.term();
      this.masterTerm = masterTerm;
      this.state = state;
      this.detector = detector;
    }
  }

  HeartbeatServer(NodeRuntime runtime, RaftNode raft) {
    this.lane = runtime.getLane(Lane.Kind.CONTROL);
    this.stateLoop = runtime.getLane(Lane.Kind.STATE).scheduler();
    this.raft = raft;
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
                        new FailureDetector(
                            lane.network(),
                            state,
                            suspicion ->
                                stateLoop.executeTask(
                                    () -> masterTerm.handleSuspicion(suspicion))));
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

  /** Callable from any thread. */
  void reportUnreachablePeer(NodeId reporter, NodeId peer) {
    lane.scheduler()
        .executeTask(
            () -> runOnDetector(detector -> detector.handleUnreachablePeer(reporter, peer)));
  }

  private void handleTick() {
    if (session != null) {
      session.detector.handleTick();
      forwardHeartbeats(session);
    }
  }

  private void runOnDetector(Consumer<FailureDetector> action) {
    if (session != null) {
      action.accept(session.detector);
    }
  }

  private void handleHeartbeat(NodeIdentity sender, Heartbeat heartbeat) {
    Session current = session;
    long confirmedNanos = current == null ? 0 : raft.getConfirmedNanos(current.term);
    if (current == null || confirmedNanos == 0 || current.state.clusterUuid() == 0) {
      return;
    }
    ClusterState state = current.state;
    boolean mayJoin = false;
    if (heartbeat.clusterUuid() == state.clusterUuid()) {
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
                current.term,
                state.version(),
                state.hash(),
                lane.scheduler().getNanos() - confirmedNanos,
                mayJoin));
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
