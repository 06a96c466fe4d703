package wulan.master.service;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.consensus.Member;
import wulan.consensus.RaftNode;
import wulan.master.MasterComponent;
import wulan.master.MasterContext;
import wulan.master.MetadataLimits;
import wulan.master.StateInvariants;
import wulan.master.protocol.Heartbeat;
import wulan.master.protocol.MasterCalls;
import wulan.master.protocol.RequestCodec;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Ids;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.codec.MessageTypes;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.network.Request;
import wulan.runtime.network.Rpc;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.ConfirmStateRequest;
import wulan.state.MasterRequest;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.StateDelta;
import wulan.state.job.Job;
import wulan.state.node.NodeInfo;
import wulan.state.node.NodeReport;

/**
 * The leader loop of one term. State loop only.
 *
 * <p>One batch is in flight at a time. It takes the queued requests and suspicions, and becomes the
 * next version. A batch that changes nothing adds no version: a quorum only confirms the term.
 */
final class MasterTerm implements MasterContext {
  /** A batch takes no further request once those so far have changes of this encoded size. */
  private static final long MAX_BATCH_BYTES = 4 << 20;

  /** The parts of {@link MasterService} that outlive a term. */
  record Dependencies(
      NodeRuntime runtime,
      RaftNode raft,
      Supplier<List<Member>> voters,
      HeartbeatServer heartbeatServer,
      CommittedState committed,
      NodeProgressTable nodeProgress,
      List<NodeAddress> otherMasters,
      String clusterName,
      IntSupplier initialFormatVersion,
      RollbackConsent rollbackConsent,
      int requestTableSize,
      boolean startedAsSoleVoter) {}

  private final Dependencies dependencies;
  private final long term;
  private final Scheduler scheduler;
  private final Scheduler controlLoop;
  private final CommittedState committed;
  private final Publisher publisher;
  private final AcknowledgementTracker acknowledgements;
  private final NodeMembership membership;
  private final SlowNodeDetector slowNodeDetector;
  private final GrantorAssigner grantorAssigner;
  private final RequestQueue requests;
  private final EarlierRequests earlierRequests;
  private final CredentialDeletions credentialDeletions;
  private final Map<NodeId, NodeReport> reports = new HashMap<>();
  private final Map<Class<?>, Rpc.Handler<Message, Message>> queryHandlers = new HashMap<>();
  private final Function<MasterContext, List<MasterComponent>> componentFactory;
  private final ComponentChain components = new ComponentChain();
  private final BatchPacer pacer = new BatchPacer();
  private MetadataLimits limits = new MetadataLimits();
  private long batchBytes;
  private boolean batchInFlight = true;
  private boolean batchScheduled;
  private boolean proposalNeeded;
  private boolean masterNamed;
  private boolean componentsStarted;
  private boolean ended;

  MasterTerm(
      Dependencies dependencies,
      long term,
      Function<MasterContext, List<MasterComponent>> componentFactory) {
    this.componentFactory = componentFactory;
    this.dependencies = dependencies;
    this.term = term;
    NodeRuntime runtime = dependencies.runtime();
    Lane lane = runtime.getLane(Lane.Kind.STATE);
    scheduler = lane.scheduler();
    controlLoop = runtime.getLane(Lane.Kind.CONTROL).scheduler();
    committed = dependencies.committed();
    grantorAssigner = new GrantorAssigner(dependencies.voters());
    requests =
        new RequestQueue(
            dependencies.requestTableSize(),
            runtime.getExecutor(NodeRuntime.Pool.BACKGROUND, scheduler),
            this::scheduleBatch);
    earlierRequests = new EarlierRequests(committed.getState(), dependencies.requestTableSize());
    credentialDeletions = new CredentialDeletions(committed.getState());
    publisher = new Publisher(runtime, committed, dependencies.otherMasters());
    acknowledgements =
        new AcknowledgementTracker(
            scheduler, lane.network(), publisher, dependencies.nodeProgress());
    membership =
        new NodeMembership(
            scheduler,
            lane.network(),
            dependencies.nodeProgress(),
            dependencies.startedAsSoleVoter());
    slowNodeDetector = new SlowNodeDetector(this);
  }

  void startTerm() {
    dependencies.nodeProgress().limitAcknowledgedVersion(committed.getState().version());
    resetComponents();
    handleCommit();
  }

  void endTerm() {
    ended = true;
    dependencies.heartbeatServer().endTerm();
    WulanException failure =
        MasterCalls.createRetryFailure("this node no longer leads term " + term);
    requests.failRequests(failure);
    acknowledgements.close(failure);
    publisher.close();
  }

  @Override
  public Scheduler getScheduler() {
    return scheduler;
  }

  @Override
  public @Nullable NodeReport getNodeReport(NodeId nodeId) {
    return reports.get(nodeId);
  }

  @Override
  public long getRebuildDelayNanos(NodeInfo node) {
    return slowNodeDetector.getRebuildDelayNanos(node);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <R extends Message, Q extends Request<R>> void registerQueryHandler(
      Class<Q> type, Rpc.Handler<Q, R> handler) {
    MessageTypes.registerTypes(type)
        .forEach(
            concreteType ->
                queryHandlers.put(
                    concreteType, (Rpc.Handler<Message, Message>) (Rpc.Handler<?, ?>) handler));
  }

  @Override
  public <K, V> List<V> computeInBackground(List<K> inputs, Function<K, V> function) {
    return requests.getCurrentResults().computeResults(inputs, function);
  }

  /** See {@link Heartbeat.Reply#stalledVersion}. Callable from any thread. */
  long getStalledVersion() {
    return acknowledgements.getStalledVersion();
  }

  void handleSubmit(
      NodeIdentity sender, MasterCalls.Submit submit, Callback<MasterCalls.Outcome> reply) {
    // Another term can have answered the request since an attempt for an earlier term was sent.
    if (submit.term() != term) {
      throw MasterCalls.createRetryFailure(
          "the request names term " + submit.term() + ", but this node leads term " + term);
    }
    requests.addRequest(sender, submit, reply);
    scheduleBatch();
  }

  void handleQuery(
      NodeIdentity sender, MasterCalls.Query query, Callback<MasterCalls.QueryResult> reply) {
    Message request = query.request().decodeMessage(Message.class);
    Rpc.Handler<Message, Message> handler = queryHandlers.get(request.getClass());
    if (handler == null) {
      throw WulanException.createIllegalArgument(
          "the master has no handler for " + request.getClass().getSimpleName());
    } else if (!componentsStarted) {
      throw MasterCalls.createRetryFailure("the master is starting term " + term);
    }
    Failure failure =
        components.runGuarded(
            request.getClass(),
            () ->
                handler.handleRequest(
                    sender,
                    request,
                    reply.onResult(
                        response -> reply.onSuccess(new MasterCalls.QueryResult(response)))));
    if (failure != null) {
      throw failure.toException();
    }
  }

  void awaitAcknowledgement(MasterCalls.AwaitAcknowledgement request, Callback<Unit> reply) {
    acknowledgements.awaitAcknowledgement(
        request.version(),
        request.nodeId(),
        request.needsMark() ? reply.onResult(_ -> checkMark(request.version(), reply)) : reply);
  }

  /**
   * Without a mark, a restart of a sole master on an old disk would undo {@code version} unnoticed.
   */
  private void checkMark(long version, Callback<Unit> reply) {
    controlLoop.executeTask(
        () -> {
          if (dependencies.raft().ensureMark(version)) {
            scheduler.executeTask(() -> reply.onSuccess(Unit.INSTANCE));
          } else {
            String reason = "no witness has stored a mark of state version " + version;
            scheduler.executeTask(() -> reply.onFailure(MasterCalls.createRetryFailure(reason)));
          }
        });
  }

  void handleHeartbeat(NodeIdentity sender, Heartbeat heartbeat) {
    if (ended) {
      return;
    }
    NodeInfo registered = committed.getState().getNode(sender.id());
    if (registered == null || registered.identity().equals(sender) || !registered.online()) {
      reports.put(sender.id(), heartbeat.report());
    }
    if (registered != null && registered.identity().equals(sender)) {
      membership.recordHeartbeat(sender.id(), heartbeat.masterTick());
      dependencies.nodeProgress().recordWalPosition(registered, heartbeat.report().walPosition());
    }
    publisher.handleHeartbeat(sender, heartbeat.appliedVersion());
    acknowledgements.handleHeartbeat(sender, heartbeat);
  }

  void handleApplied(NodeIdentity sender, long version) {
    publisher.handleApplied(sender, version);
    acknowledgements.handleProgress(sender.id());
  }

  void handleRelayFailure(NodeIdentity sender) {
    publisher.handleRelayFailure(sender);
  }

  void handleSuspicion(Suspicion suspicion) {
    membership.addSuspicion(suspicion);
    pacer.resetBurst();
    scheduleBatch();
  }

  void handleIsolation(Set<NodeIdentity> processes) {
    slowNodeDetector.addIsolatedProcesses(processes);
    scheduleBatch();
  }

  void handleProposalNeeded() {
    proposalNeeded = true;
    scheduleBatch();
  }

  void handleTick() {
    acknowledgements.handleTick();
    publisher.expireCursors();
    runBatch();
  }

  /** Publishes the batch that has committed, and starts the next. */
  void handleCommit() {
    ClusterState state = committed.getState();
    long commitNanos = scheduler.getNanos();
    publisher.publishToAll();

    dependencies
        .heartbeatServer()
        .setState(
            this,
            state,
            () -> {
              if (!ended) {
                acknowledgements.handleCommit(state, commitNanos);
                completeBatch();
              }
            });
  }

  /** Adds this term's figures to {@code base}. */
  MasterStats extendStats(MasterStats base) {
    SortedMap<NodeId, Long> appliedVersions = new TreeMap<>();
    committed
        .getState()
        .nodes()
        .forEach(
            (nodeId, node) ->
                appliedVersions.put(nodeId, publisher.getAppliedVersion(node.identity())));
    return new MasterStats(
        base.term(),
        base.masterId(),
        base.status(),
        base.voters(),
        base.committedVersion(),
        base.acknowledgedVersion(),
        appliedVersions,
        requests.getQueuedCount(),
        base.publishedBytes() + publisher.getPublishedBytes(),
        base.snapshotBytes(),
        acknowledgements.listPublicationNanos(),
        base.componentFailureCount() + components.getFailureCount());
  }

  private void completeBatch() {
    if (!ended) {
      batchInFlight = false;
      requests.completeBatch(committed.getState().version());
      scheduleBatch();
    }
  }

  /** Defers the batch by one loop iteration, so that requests that arrived together share it. */
  private void scheduleBatch() {
    if (!batchScheduled) {
      batchScheduled = true;
      Runnable batch =
          () -> {
            batchScheduled = false;
            runBatch();
          };
      long delayNanos = pacer.computeDelayNanos(scheduler.getNanos());
      if (delayNanos > 0) {
        scheduler.scheduleTask(delayNanos, batch);
      } else {
        scheduler.executeTask(batch);
      }
    }
  }

  private void startLeadership(StateBuilder builder) {
    ClusterState state = builder.getBaseState();
    builder.applyChange(
        new StateChange.SetMaster(
            state.clusterUuid() != 0 ? state.clusterUuid() : Ids.generateId(scheduler.getRandom()),
            dependencies.runtime().getIdentity().id(),
            state.initialName().isEmpty() ? dependencies.clusterName() : state.initialName(),
            Ids.generateId(scheduler.getRandom())));
    long generation = dependencies.rollbackConsent().generation();
    if (generation > state.lineage().position().generation()) {
      builder.applyChange(new StateChange.AcceptRollback(generation));
    }
  }

  /**
   * Executes {@code request} unless it has taken effect in an earlier term, and returns its refusal
   * or null. A request that changes nothing needs no record: its sender either has the outcome and
   * sends no further attempt, or has none and accepts that of a later execution.
   */
  private @Nullable Failure executeOnce(
      StateBuilder builder, NodeIdentity sender, MasterCalls.Submit submit) {
    return components.runGuarded(
        MasterCalls.Submit.class,
        () -> {
          MasterRequest request = RequestCodec.decodeRequest(submit.request());
          if (request instanceof ConfirmStateRequest) {
            return;
          } else if (request.isConditional()) {
            checkCredential(builder.getState(), request, submit);
            components.executeRequest(builder, sender, request);
          } else if (!earlierRequests.hasTakenEffect(sender, submit)) {
            checkCredential(builder.getState(), request, submit);
            List<StateChange> changes = builder.getChanges();
            int changeCount = changes.size();
            if (executeWithinLimits(builder, sender, request)) {
              long recordId = EarlierRequests.computeRecordId(sender, submit);
              credentialDeletions.recordChanges(
                  changes.subList(changeCount, changes.size()), recordId);
              builder.applyChange(new StateChange.RecordRequest(recordId));
            }
          }
        });
  }

  private void checkCredential(
      ClusterState state, MasterRequest request, MasterCalls.Submit submit) {
    credentialDeletions.checkRequest(state, request, submit);
    Job.CredentialId credential = submit.credential();
    if (credential != null) {
      credential.checkExists(state);
    }
  }

  /**
   * Returns whether {@code request} has changed anything. If it exceeds a limit or breaks an
   * invariant, nothing changes.
   */
  private boolean executeWithinLimits(
      StateBuilder builder, NodeIdentity sender, MasterRequest request) {
    ClusterState before = builder.getState();
    List<StateChange> changes = builder.getChanges();
    int changeCount = changes.size();
    components.executeRequest(builder, sender, request);
    if (changes.size() == changeCount) {
      return false;
    }
    try {
      List<StateChange> added = changes.subList(changeCount, changes.size());
      ClusterState after = builder.getState();
      StateInvariants.checkChanges(before, added, after);
      int changeBytes = limits.checkChanges(request, added, before, after);
      if (MetadataLimits.addsDefinitions(request)) {
        LogSpace.checkFreeSpace(before, reports, batchBytes + changeBytes);
      }
      batchBytes += changeBytes;
    } catch (RuntimeException exception) {
      builder.discardChanges(changeCount, before);
      throw exception;
    }
    return true;
  }

  /**
   * Returns the entry of {@code builder} after applying it as every node will, or null if that
   * fails.
   */
  private byte @Nullable [] encodeVerifiedEntry(StateBuilder builder) {
    ClusterState state = builder.getBaseState();
    try {
      byte[] data = StateDelta.encodeEntry(builder.getChanges(), state.getEncodingVersion());
      StateDelta.decodeEntry(data).forEach(new StateBuilder(state)::applyChange);
      return data;
    } catch (RuntimeException | StackOverflowError exception) {
      components.recordFailure(StateDelta.class, exception);
      requests.refuseBatch(
          new Failure(
              500,
              "exception",
              "the master has discarded a batch of changes that nodes could not apply: "
                  + exception));
      return null;
    }
  }

  /** Creates the components, which examine the whole state at their first call. */
  private void resetComponents() {
    components.setComponents(
        Stream.concat(
                Stream.of(membership, slowNodeDetector), componentFactory.apply(this).stream())
            .toList());
    componentsStarted = false;
    limits = new MetadataLimits();
  }

  private void runBatch() {
    if (batchInFlight || ended) {
      return;
    }
    ClusterState state = committed.getState();
    long acknowledgedVersion = dependencies.nodeProgress().getAcknowledgedVersion();
    StateBuilder builder = StateBuilder.createProposal(state, acknowledgedVersion);
    boolean firstBatch = !masterNamed;
    if (firstBatch) {
      masterNamed = true;
      startLeadership(builder);
      if (state.clusterUuid() == 0) {
        FormatUpgrade.setVersion(builder, dependencies.initialFormatVersion().getAsInt());
      }
    }
    if (!componentsStarted) {
      componentsStarted = true;
      // The components examine the whole state before they see a request.
      components.reconcileAll(builder);
    }
    membership.reconcileState(builder);
    FormatUpgrade.finalizeRestartedCluster(builder);
    batchBytes = 0;
    boolean hasRequests =
        requests.executeBatch(
            (sender, submit) -> executeOnce(builder, sender, submit),
            () -> batchBytes < MAX_BATCH_BYTES);
    components.reconcileAll(builder);
    grantorAssigner.assignGrantors(
        builder,
        acknowledgedVersion,
        acknowledgements.computeOpenWitnessShare(),
        scheduler.getNanos());
    RaftNode raft = dependencies.raft();
    boolean proposes = !builder.getChanges().isEmpty() || proposalNeeded;
    byte[] data = proposes ? encodeVerifiedEntry(builder) : null;
    if (proposes && data == null) {
      masterNamed &= !firstBatch;
      resetComponents(); // They have seen changes that will not commit.
    }
    if (data != null) {
      batchInFlight = true;
      pacer.recordVersion(state.nodes().size(), scheduler.getNanos());
      proposalNeeded = false;
      controlLoop.executeTask(() -> raft.proposeEntry(term, data));
    } else if (hasRequests) {
      batchInFlight = true;
      controlLoop.executeTask(
          () -> raft.confirmLeadership(term, () -> scheduler.executeTask(this::completeBatch)));
    }
  }
}
