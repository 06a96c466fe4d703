package wulan.master.service;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wulan.consensus.LogEntry;
import wulan.consensus.Member;
import wulan.consensus.RaftListener;
import wulan.consensus.RaftNode;
import wulan.consensus.RaftStatus;
import wulan.consensus.Snapshot;
import wulan.master.MasterComponent;
import wulan.master.MasterContext;
import wulan.master.protocol.MasterCalls;
import wulan.master.protocol.Publication;
import wulan.master.protocol.SnapshotCodec;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.task.BlockingExecutor;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;

/**
 * The control plane of a master-eligible node: a Raft voter on the control loop, and on the state
 * loop the committed state and, while this node leads, a {@link MasterTerm}.
 */
public final class MasterService {
  public static final int DEFAULT_ENTRIES_PER_SNAPSHOT = 1000;
  public static final int DEFAULT_REQUEST_TABLE_SIZE = 16_384;

  private static final long TICK_NANOS = Nanos.ofMillis(100);

  private final Scheduler controlLoop;
  private final Scheduler stateLoop;
  private final BlockingExecutor backgroundExecutor;
  private final Function<MasterContext, List<MasterComponent>> componentFactory;
  private final CommittedState committed;
  private final NodeProgressTable nodeProgress;
  private final SnapshotServer snapshotServer;
  private final RaftNode raft;
  private final ReachSurvey reachSurvey;
  private final WitnessTracker witnessTracker;
  private final MasterTerm.Dependencies dependencies;

  private @Nullable MasterTerm masterTerm;
  private ClusterState witnessedState = ClusterState.EMPTY;
  private long endedTermsPublishedBytes;
  private long endedTermsFailureCount;
  private volatile int initialFormatVersion = FormatVersions.getLatest();
  private volatile RaftStatus raftStatus;
  private volatile List<Member> voters = List.of();
  private volatile @Nullable String voterWaitReason;
  private volatile MasterStats stats;

  /**
   * Reads the Raft log and starts to take part in elections.
   *
   * @param masters the transport addresses of all master-eligible nodes, this one included
   * @param clusterName the name of the cluster, if this master is the first to give it one
   * @param entriesPerSnapshot the number of entries after which the Raft log is compacted
   * @param requestTableSize the maximum number of executed requests whose retries are recognized
   * @param componentFactory creates the components at the start of each term of leadership
   */
  public MasterService(
      NodeRuntime runtime,
      List<NodeAddress> masters,
      String clusterName,
      int entriesPerSnapshot,
      int requestTableSize,
      Function<MasterContext, List<MasterComponent>> componentFactory) {
    Lane stateLane = runtime.getLane(Lane.Kind.STATE);
    this.controlLoop = runtime.getLane(Lane.Kind.CONTROL).scheduler();
    this.stateLoop = stateLane.scheduler();
    this.backgroundExecutor = runtime.getExecutor(NodeRuntime.Pool.BACKGROUND, controlLoop);
    this.componentFactory = componentFactory;
    this.committed = new CommittedState(entriesPerSnapshot);
    List<NodeAddress> otherMasters =
        masters.stream()
            .filter(address -> !address.equals(runtime.getIdentity().address()))
            .toList();
    RollbackConsent rollbackConsent;
    try {
      rollbackConsent = RollbackConsent.readConsent(runtime.getDisk());
      nodeProgress = new NodeProgressTable(runtime, otherMasters);
      raft = new RaftNode(runtime, masters, new StateLoopForwarder());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    snapshotServer = new SnapshotServer(runtime, committed);
    reachSurvey = new ReachSurvey(runtime, raft);
    witnessTracker = new WitnessTracker(runtime.getLane(Lane.Kind.CONTROL), raft);
    dependencies =
        new MasterTerm.Dependencies(
            runtime,
            raft,
            () -> voters,
            new HeartbeatServer(runtime, raft, reachSurvey, masters),
            committed,
            nodeProgress,
            otherMasters,
            clusterName,
            () -> initialFormatVersion,
            rollbackConsent,
            requestTableSize,
            raft.isSoleVoter());
    raftStatus = raft.getStatus();
    voterWaitReason = raft.findVoterWaitReason();
    stats = computeStats();
    registerHandlers(stateLane);
    controlLoop.executeTask(() -> controlLoop.scheduleRepeating(TICK_NANOS, this::readRaftStatus));
    stateLoop.executeTask(() -> stateLoop.scheduleRepeating(TICK_NANOS, this::handleTick));
  }

  /**
   * Transfers leadership, if it is held, and stops campaigning; a sole master keeps leading.
   * Callable from any thread. {@code callback} runs on the control loop within 2 s.
   */
  public void transferMastership(Runnable callback) {
    controlLoop.executeTask(() -> raft.requestLeadershipTransfer(callback));
  }

  /**
   * Sets the format version of a cluster that this master creates. The default is the latest, which
   * needs no finalization; the simulator uses an earlier one to run an upgrade.
   */
  public void setInitialFormatVersion(int version) {
    initialFormatVersion = version;
  }

  /** Records a lease request of {@code sender} for the failure detector. Control loop only. */
  public void recordContact(NodeIdentity sender) {
    dependencies.heartbeatServer().recordContact(sender);
  }

  /** Returns the highest version that this master knows to be acknowledged. State loop only. */
  public long getAcknowledgedVersion() {
    return nodeProgress.getAcknowledgedVersion();
  }

  /** Returns figures that are at most 200 ms old. Callable from any thread. */
  public MasterStats getStats() {
    return stats;
  }

  /** Returns why this node takes no part in elections, or null. Callable from any thread. */
  public @Nullable String findVoterWaitReason() {
    return voterWaitReason;
  }

  /** Control loop only. */
  private void readRaftStatus() {
    voters = raft.listVoters();
    raftStatus = raft.getStatus();
    voterWaitReason = raft.findVoterWaitReason();
  }

  private void registerHandlers(Lane lane) {
    lane.rpc()
        .registerHandler(
            MasterCalls.Submit.class,
            (sender, submit, reply) -> requireTerm().handleSubmit(sender, submit, reply));
    lane.rpc()
        .registerHandler(
            MasterCalls.Query.class,
            (sender, query, reply) -> requireTerm().handleQuery(sender, query, reply));
    lane.rpc()
        .registerHandler(
            MasterCalls.AwaitAcknowledgement.class,
            (_, request, reply) -> requireTerm().awaitAcknowledgement(request, reply));
    lane.network()
        .registerHandler(
            Publication.Applied.class,
            (sender, applied) -> runInTerm(term -> term.handleApplied(sender, applied.version())));
    lane.network()
        .registerHandler(
            Publication.RelayFailure.class,
            (sender, _) -> runInTerm(term -> term.handleRelayFailure(sender)));
  }

  private MasterTerm requireTerm() {
    if (masterTerm == null) {
      throw MasterCalls.createRetryFailure("this node is not the elected master");
    }
    return masterTerm;
  }

  private void runInTerm(Consumer<MasterTerm> action) {
    if (masterTerm != null) {
      action.accept(masterTerm);
    }
  }

  private void handleTick() {
    runInTerm(MasterTerm::handleTick);
    stats = computeStats();
  }

  private MasterStats computeStats() {
    RaftStatus status = raftStatus;
    MasterStats base =
        new MasterStats(
            status.term(),
            status.leaderId(),
            status.description(),
            status.voters(),
            committed.getState().version(),
            nodeProgress.getAcknowledgedVersion(),
            Collections.emptySortedMap(),
            0,
            endedTermsPublishedBytes,
            snapshotServer.getSentBytes(),
            List.of(),
            endedTermsFailureCount);
    return masterTerm == null ? base : masterTerm.extendStats(base);
  }

  @SuppressWarnings("ReferenceEquality") // Versions share their unchanged parts.
  private void handleStateChanged() {
    ClusterState state = committed.getState();
    if (!dependencies.runtime().raiseFormatVersion(state.clusterUuid(), state.formatVersion())) {
      return;
    }
    nodeProgress.retainState(state);
    reachSurvey.setState(state);
    if (state.term() != witnessedState.term()) {
      nodeProgress.broadcastContent();
    }
    if (state.nodes() != witnessedState.nodes() || state.term() != witnessedState.term()) {
      witnessedState = state;
      controlLoop.executeTask(() -> witnessTracker.applyState(state));
    }
    if (committed.takeSnapshotDue(raft.isLogShortOfSpace())) {
      backgroundExecutor.submitTask(
          () -> SnapshotCodec.encodeState(state),
          Callback.createCallback(
              bytes -> raft.compactLog(state.version(), bytes),
              failure -> {
                throw new IllegalStateException("cannot encode state " + state.version(), failure);
              }));
    }
    runInTerm(MasterTerm::handleCommit);
  }

  /** Moves Raft's events from the control loop to the state loop, in order. */
  private final class StateLoopForwarder implements RaftListener {
    @Override
    public void onSnapshot(Snapshot snapshot) {
      stateLoop.executeTask(
          () -> {
            committed.applySnapshot(snapshot);
            handleStateChanged();
          });
    }

    @Override
    public void onCommitted(List<LogEntry> entries) {
      readRaftStatus();
      stateLoop.executeTask(
          () -> {
            entries.forEach(committed::applyEntry);
            handleStateChanged();
          });
    }

    @Override
    public void onLeadershipStarted(long term) {
      stateLoop.executeTask(
          () -> {
            masterTerm = new MasterTerm(dependencies, term, componentFactory);
            masterTerm.startTerm();
          });
    }

    @Override
    public void onLeadershipEnded() {
      stateLoop.executeTask(
          () -> {
            MasterStats finalStats = computeStats();
            endedTermsPublishedBytes = finalStats.publishedBytes();
            endedTermsFailureCount = finalStats.componentFailureCount();
            runInTerm(MasterTerm::endTerm);
            masterTerm = null;
          });
    }

    @Override
    public void onProposalNeeded() {
      stateLoop.executeTask(() -> runInTerm(MasterTerm::handleProposalNeeded));
    }
  }
}
