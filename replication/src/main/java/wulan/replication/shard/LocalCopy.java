package wulan.replication.shard;

import static java.util.Objects.requireNonNull;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engineapi.store.ShardStore;
import wulan.replication.ReplicationContext;
import wulan.replication.backup.BackupAccess;
import wulan.replication.group.LogMatcher;
import wulan.replication.group.RemovedCopies;
import wulan.replication.group.ReplicationGroup;
import wulan.replication.group.StreamMessage;
import wulan.replication.group.StreamMessage.Header;
import wulan.replication.group.StreamMessage.Reason;
import wulan.replication.log.ShardLog;
import wulan.replication.protocol.CopyStats;
import wulan.replication.protocol.ShardFailures;
import wulan.replication.recovery.FileCopyTarget;
import wulan.replication.recovery.RecoveryTarget;
import wulan.replication.store.FileRetention;
import wulan.replication.store.ReplicaMonitor;
import wulan.replication.store.StoreApplier;
import wulan.replication.store.StoreDriver;
import wulan.replication.store.StoreFailureState;
import wulan.replication.store.StoreLifecycle;
import wulan.replication.store.StoreLifecycle.Closed;
import wulan.replication.store.StoreLifecycle.Open;
import wulan.replication.store.StoreLifecycle.Recovering;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Failure;
import wulan.runtime.NodeIdentity;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ReportCopiesRequest.Report;
import wulan.state.shard.ReportCopiesRequest.Status;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * One shard on this node. It follows the cluster state: it gives an open store the role of the
 * primary or of a replica, and decides when the {@link StoreLifecycle} closes or recovers it.
 * {@link ClosedStoreReconciler} handles a closed store, also one that is not assigned. Data loop
 * only.
 */
public final class LocalCopy implements StoreLifecycle.Listener, SearchGate.Copy {
  private static final Logger LOG = LoggerFactory.getLogger(LocalCopy.class);

  /** What a copy needs of the node's other copies. */
  interface Owner {
    /** {@link #createReport} has something new for the master. */
    void scheduleReports();

    void removeCopy(ShardId shardId);
  }

  public final ShardId shardId;
  public final ShardLog log;
  final SearchGate searchGate;
  final RemovedCopies removedCopies;

  private final ReplicationContext context;
  private final Owner owner;
  private final StoreFailureState failures;
  private final StoreLifecycle lifecycle;
  private final FileRetention retention;
  private final ReplicaMonitor replicaMonitor;
  private final ClosedStoreReconciler closedStore;
  private final Waiters waiters = new Waiters();
  private ShardRouting routing = ShardRouting.UNASSIGNED;
  private @Nullable ShardCopy assignment;
  private boolean soleCopy;
  private @Nullable Primary primary;
  private @Nullable Replica replica;
  private boolean removed;

  LocalCopy(ReplicationContext context, Owner owner, ShardId shardId) {
    this.context = context;
    this.owner = owner;
    this.failures = new StoreFailureState(context.identity.bootId());
    this.shardId = shardId;
    this.log = context.nodeLog.getLog(shardId);
    this.searchGate = new SearchGate(shardId, this, waiters);
    this.removedCopies = new RemovedCopies(context.removalAcknowledgements);
    this.retention = new FileRetention(context, shardId, log, this::reconcileState);
    this.lifecycle = new StoreLifecycle(context, shardId, log, failures, retention, this);
    this.replicaMonitor = new ReplicaMonitor(context, retention);
    this.closedStore =
        new ClosedStoreReconciler(
            context,
            shardId,
            failures,
            lifecycle,
            retention,
            this::hasActivePeer,
            this::removeIfUnassigned);
  }

  public @Nullable ShardCopy getAssignment() {
    return assignment;
  }

  public @Nullable StoreDriver getStore() {
    return lifecycle.findDriver();
  }

  public @Nullable Primary getPrimary() {
    return primary;
  }

  /** See {@link BackupAccess#holdClosedStore}. */
  public @Nullable Cancellable holdClosedStore() {
    return removed ? null : closedStore.holdFiles();
  }

  /** See {@link BackupAccess#findRestoredTerm}. */
  public OptionalLong findRestoredTerm() {
    return closedStore.findRestoredTerm();
  }

  /** Takes the next step toward what the applied cluster state asks for. */
  void reconcileState() {
    if (removed) {
      return;
    }
    ClusterState state = context.clusterView.getState();
    IndexState index = state.getIndex(shardId.index());
    applyRouting(index == null ? ShardRouting.UNASSIGNED : index.shards().get(shardId.number()));
    ShardCopy copy = assignment;
    if (lifecycle.getState() instanceof Open(StoreDriver driver)) {
      if (index == null || copy == null) {
        closeStore();
      } else {
        driver.applier.setIndex(index.metadata());
        assumeRole(state, copy, driver);
      }
    } else if (lifecycle.getState() instanceof Closed closed
        && !failures.isRetryDelayed(context.scheduler.getNanos())) {
      closedStore.reconcileFiles(
          state, index == null ? null : index.metadata(), routing, closed.files());
    }
    waiters.completeSatisfied();
  }

  void handleTick() {
    long nowNanos = context.scheduler.getNanos();
    if (failures.pollDueRetry(nowNanos)) {
      reconcileState();
    }
    if (primary != null) {
      primary.handleTick();
    }
    if (lifecycle.getState() instanceof Open(StoreDriver driver)) {
      if (isInSync()) {
        lifecycle.recordInSync();
      }
      driver.handleTick(nowNanos);
    }
    if (replica != null && lifecycle.getState() instanceof Open(StoreDriver driver)) {
      replicaMonitor.checkReplica(routing, isInSync(), driver);
    }
    waiters.failExpired(
        nowNanos,
        () ->
            new Failure(
                503,
                ShardFailures.NOT_PRIMARY,
                "[" + shardId + "] timed out while the copy is " + getPhase()));
  }

  void handleMessage(NodeIdentity sender, StreamMessage.ToReplica message) {
    Header header = message.header();
    Replica current = replica;
    if (current == null || !isCurrent(header)) {
      sendUnmatched(sender, header, Reason.NOT_READY);
      return;
    }
    switch (message) {
      case StreamMessage.Probe probe -> current.handleProbe(probe);
      case StreamMessage.Append append -> {
        if (!isInSync() && !append.entries().isEmpty()) {
          long bytes = ShardLog.sumBytes(append.entries());
          lifecycle.recordReplay(sender.id(), bytes);
          context.throttle.countReceivedBytes(bytes);
        }
        current.handleAppend(append);
        waiters.completeSatisfied();
      }
      case StreamMessage.StartRecovery _ -> startRecovery(sender, header, current);
    }
  }

  /** Calls back once this copy is the primary; fails at once if the state does not make it so. */
  public void awaitPrimary(long deadlineNanos, Callback<Primary> callback) {
    waiters.awaitCondition(
        () -> primary != null || !isAssignedPrimary(),
        deadlineNanos,
        callback.onResult(
            _ -> {
              if (primary != null) {
                callback.onSuccess(primary);
              } else {
                callback.onFailure(
                    ShardFailures.createNotPrimary(shardId, "this copy is not the primary")
                        .toException());
              }
            }));
  }

  /** Calls back once the store is open; fails if the copy is no longer assigned. */
  void awaitStore(long deadlineNanos, Callback<StoreDriver> callback) {
    waiters.awaitCondition(
        () -> getStore() != null || assignment == null,
        deadlineNanos,
        callback.onResult(
            _ -> {
              StoreDriver store = getStore();
              if (store != null) {
                callback.onSuccess(store);
              } else {
                callback.onFailure(SearchGate.createNoCopyFailure(shardId));
              }
            }));
  }

  @Override
  public boolean isInSync() {
    return assignment != null && isVerified(assignment);
  }

  @Override
  public @Nullable StoreApplier findApplier() {
    StoreDriver store = getStore();
    return store == null ? null : store.applier;
  }

  @Override
  public void reportBlockedSearch() {
    if (primary != null) {
      primary.group.updateProgress();
    } else if (replica != null) {
      replica.scheduleAck();
    }
  }

  /** Returns what the master must know about this copy, or null. */
  @Nullable Report createReport() {
    Status status = findReportStatus();
    return status == null
        ? null
        : new Report(
            shardId,
            assignment == null ? 0 : assignment.allocationId(),
            routing.primaryTerm(),
            status,
            log.getLastStoredTerm(),
            log.getLastStoredSeqNo());
  }

  /** Returns the size of the closed store, or 0 if it is open or has not been inspected. */
  long getClosedBytes() {
    return lifecycle.getState() instanceof Closed(var files) && files != null
        ? files.sizeBytes()
        : 0;
  }

  /** {@code storeStats} is null if the store is not open. */
  CopyStats createStats(ShardStore.@Nullable Stats storeStats) {
    StoreApplier applier = findApplier();
    // An operator who promotes a mismatched store gets none of the log.
    StoreLifecycle.CommitPosition commit = lifecycle.getMismatchedCommit();
    return new CopyStats(
        shardId,
        assignment == null ? 0 : assignment.allocationId(),
        getPhase(),
        commit == null ? log.getLastTerm() : commit.terms().getTerm(commit.seqNo()),
        commit == null ? log.getLastSeqNo() : commit.seqNo(),
        commit == null ? log.getCommitPoint() : commit.seqNo(),
        applier == null ? -1 : applier.getRefreshedSeqNo(),
        storeStats != null ? storeStats : new ShardStore.Stats(0, 0, getClosedBytes()),
        lifecycle.findRecovery());
  }

  @Override
  public void onStoreProgress() {
    if (primary != null) {
      primary.handleStoreProgress();
    } else if (replica != null) {
      replica.handleStoreProgress();
    }
    waiters.completeSatisfied();
  }

  @Override
  public void onStoreFailure(WulanException failure) {
    onTransitionFailure(failure);
    closeStore();
  }

  @Override
  public void onTransitionFailure(WulanException failure) {
    LOG.error("shard {}: the store failed: {}", shardId, failure.getMessage());
    failures.recordFailure(
        failure, assignment == null ? 0 : assignment.allocationId(), context.scheduler.getNanos());
    owner.scheduleReports();
  }

  @Override
  public void onStableState() {
    retention.resetEvidence();
    reconcileState();
  }

  @Override
  public boolean hasActivePeer() {
    return routing.listActiveCopies(context.clusterView.getState()).stream()
        .anyMatch(copy -> !copy.nodeId().equals(context.identity.id()));
  }

  @Override
  public boolean isSoleCopy() {
    return soleCopy;
  }

  @Override
  public @Nullable IndexMetadata findIndex() {
    IndexState index = context.clusterView.getState().getIndex(shardId.index());
    return index == null ? null : index.metadata();
  }

  @Override
  public boolean isCurrent(Header header) {
    return assignment != null
        && assignment.allocationId() == header.allocationId()
        && routing.primaryTerm() == header.primaryTerm();
  }

  public CopyStats.Phase getPhase() {
    if (lifecycle.getState() instanceof Recovering(RecoveryTarget target)) {
      return target instanceof FileCopyTarget
          ? CopyStats.Phase.COPYING_FILES
          : CopyStats.Phase.CATCHING_UP;
    } else if (failures.isUnopenable()
        || closedStore.hasCorruptCommit()
        || lifecycle.isStoreMissing()) {
      // An operator's promotion of such a copy empties the shard, so it needs a confirmation.
      return CopyStats.Phase.CORRUPT;
    } else if (assignment == null || retention.isRetained(routing)) {
      return CopyStats.Phase.RETAINED;
    } else if (failures.isFailing() || (getStore() != null && log.isDamaged())) {
      return CopyStats.Phase.FAILED;
    } else if (getStore() == null) {
      return CopyStats.Phase.OPENING;
    } else if (primary != null) {
      return CopyStats.Phase.PRIMARY;
    }
    return isInSync() ? CopyStats.Phase.REPLICA : CopyStats.Phase.CATCHING_UP;
  }

  /** Ends whatever the new routing has ended. */
  private void applyRouting(ShardRouting newRouting) {
    ShardCopy previous = assignment;
    ShardCopy copy = newRouting.findCopy(context.identity.id());
    boolean reallocated =
        copy == null || previous == null || copy.allocationId() != previous.allocationId();
    boolean termEnded = reallocated || newRouting.primaryTerm() != routing.primaryTerm();
    routing = newRouting;
    assignment = copy;
    soleCopy =
        copy != null
            && copy.isInSync()
            && routing.copies().stream().filter(ShardCopy::isInSync).count() == 1;
    if (reallocated && lifecycle.getState() instanceof Open(StoreDriver driver)) {
      driver.applier.stopServing();
    }
    if (termEnded || (primary != null && !isAssignedPrimary())) {
      endRole();
    }
    lifecycle.abortObsoleteRecovery();
  }

  private void removeIfUnassigned() {
    if (assignment == null) {
      removed = true;
      owner.removeCopy(shardId);
    } else {
      onStableState();
    }
  }

  private void closeStore() {
    StoreDriver driver = lifecycle.beginClosing();
    endRole();
    lifecycle.closeStore(driver);
  }

  /**
   * Starts a catch-up if the log is a prefix of the primary's, and otherwise a file copy. Only the
   * probe of the same session is evidence for either.
   */
  private void startRecovery(NodeIdentity source, Header header, Replica current) {
    if (current.isStaleSession(header.session()) || requireNonNull(assignment).isInSync()) {
      return;
    }
    if (!current.matcher.isReplaceableIn(header.session())) {
      sendUnmatched(source, header, Reason.READY);
      return;
    }
    boolean catchesUp =
        current.matcher.isPrefix() && log.getCommitPoint() >= 0 && lifecycle.mayCatchUp();
    if (catchesUp && log.getFlushedSeqNo() < log.getCommitPoint()) {
      // The catch-up starts from the store's commit, so the store first takes what the log has.
      sendUnmatched(source, header, Reason.NOT_READY);
      requireNonNull(getStore())
          .awaitFlush(
              Callback.createCallback(
                  _ -> {
                    if (replica == current) {
                      startRecovery(source, header, current);
                    }
                  },
                  _ -> {}));
      return;
    }
    StoreDriver driver = lifecycle.beginClosing();
    endRole();
    if (catchesUp) {
      lifecycle.startCatchUp(driver, source, header);
    } else {
      lifecycle.startFileCopy(driver, source, header);
    }
  }

  private void assumeRole(ClusterState state, ShardCopy copy, StoreDriver driver) {
    if (log.isDamaged()) {
      // A verified copy with a damaged log is new, or an operator has promoted it.
      if (!(copy.isInSync() ? isVerified(copy) || isUnwritten(copy) : retention.mayRepairLog())) {
        owner.scheduleReports();
        return;
      }
      log.repairLog();
    }
    if (isVerified(copy)) {
      lifecycle.recordInSync();
    }
    if (primary == null && isAssignedPrimary()) {
      if (routing.historyId() == routing.primaryTerm()) {
        // An operator has chosen this copy, so it serves all that its disk has.
        int entryCount = log.restoreDiscardedEntries();
        if (entryCount > 0) {
          LOG.warn(
              "shard {}: restored {} operations that an earlier start could not read",
              shardId,
              entryCount);
        }
      }
      primary =
          new Primary(
              context,
              new ReplicationGroup(
                  context,
                  shardId,
                  routing.primaryTerm(),
                  log,
                  driver,
                  removedCopies,
                  waiters::completeSatisfied),
              driver);
    }
    ShardCopy primaryCopy = routing.findAllocation(routing.primaryAllocationId());
    NodeInfo primaryNode = primaryCopy == null ? null : state.getNode(primaryCopy.nodeId());
    if (primary != null) {
      primary.applyRouting(state, routing);
    } else if (replica == null
        && primaryNode != null
        && !primaryNode.getId().equals(copy.nodeId())) {
      Header header =
          new Header(
              shardId, routing.primaryTerm(), copy.allocationId(), context.identity.bootId(), 0);
      replica =
          new Replica(
              context,
              log,
              driver,
              primaryNode.getAddress(),
              header,
              new LogMatcher(log, retention));
    }
    if (primary == null && findReportStatus() != null) {
      owner.scheduleReports();
    }
  }

  /**
   * Returns whether the in-sync {@code copy}, whose store is open, has never logged an operation.
   */
  private boolean isUnwritten(ShardCopy copy) {
    return copy.isInSyncSince(context.identity.bootId())
        ? !lifecycle.hasReopenedStore() && !context.nodeLog.hasReplayedRecords(shardId)
        : context.nodeLog.isUnwrittenSince(shardId, copy.getInSyncBootId());
  }

  private void endRole() {
    Primary endedPrimary = primary;
    primary = null;
    if (replica != null) {
      replica.close();
      replica = null;
    }
    if (endedPrimary != null) {
      endedPrimary.close();
    }
  }

  private @Nullable Status findReportStatus() {
    ShardCopy copy = assignment;
    if (retention.isRetained(routing)) {
      return routing.hasReportedFiles(context.identity) ? null : Status.RETAINED;
    } else if (copy != null && failures.isFailingAs(copy)) {
      return failures.isUnopenable() || lifecycle.getMismatchedCommit() != null
          ? Status.CORRUPT
          : Status.FAILED;
    } else if (copy == null || !copy.isInSync() || isVerified(copy) || getStore() == null) {
      return null;
    } else if (log.isDamaged()) {
      return Status.DAMAGED;
    }
    return routing.findActivePrimary(context.clusterView.getState()) == null ? Status.INTACT : null;
  }

  private boolean isVerified(ShardCopy copy) {
    return copy.isVerifiedIn(context.identity.bootId());
  }

  private boolean isAssignedPrimary() {
    return assignment != null
        && assignment.allocationId() == routing.primaryAllocationId()
        && isVerified(assignment);
  }

  private void sendUnmatched(NodeIdentity receiver, Header header, Reason reason) {
    context.streamChannel.sendMessage(
        receiver.address(), new StreamMessage.Unmatched(header, reason));
  }
}
