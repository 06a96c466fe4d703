package wulan.replication;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.replication.StreamMessage.Header;
import wulan.replication.log.ShardLog;
import wulan.replication.log.TermHistory;
import wulan.replication.protocol.CopyStats;
import wulan.replication.protocol.ShardFailures;
import wulan.runtime.BlockingExecutor;
import wulan.runtime.Callback;
import wulan.runtime.CorruptDataException;
import wulan.runtime.Failure;
import wulan.runtime.NodeIdentity;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.IndexMetadata;
import wulan.state.IndexState;
import wulan.state.NodeInfo;
import wulan.state.ShardCopy;
import wulan.state.ShardRouting;
import wulan.state.shard.ReportCopiesRequest.Report;
import wulan.state.shard.ReportCopiesRequest.Status;

/**
 * The life cycle of one shard on this node: opens, closes, replaces and deletes its store, and
 * gives it the role that the cluster state assigns. It also stands for files that are no longer
 * assigned. Data loop only.
 */
final class LocalCopy implements StoreDriver.Listener, SearchGate.Copy {
  private static final Logger LOG = LoggerFactory.getLogger(LocalCopy.class);

  /** What a copy needs of the node's other copies. */
  interface Owner {
    /** {@link #createReport} has something new for the master. */
    void scheduleReports();

    void removeCopy(ShardId shardId);
  }

  private record OpenedStore(ShardStore store, long seqNo, TermHistory terms) {}

  final ShardId shardId;
  final ShardLog log;
  final SearchGate searchGate;

  private final ReplicationContext context;
  private final Owner owner;
  private final StoreFailureState failures;
  private final Waiters waiters = new Waiters();
  private ShardRouting routing = ShardRouting.UNASSIGNED;
  private @Nullable ShardCopy assignment;
  private @Nullable StoreDriver store;
  private @Nullable Primary primary;
  private @Nullable Replica replica;
  private @Nullable FileCopyTarget fileCopy;
  private CopyStats.@Nullable Recovery lastRecovery;

  /** Whether the store is being opened, closed, replaced or deleted. */
  private boolean busy;

  /** Whether the store failed on a corrupt WAL record, and has not been opened since. */
  private boolean logCorrupt;

  LocalCopy(ReplicationContext context, Owner owner, ShardId shardId) {
    this.context = context;
    this.owner = owner;
    this.failures = new StoreFailureState(context.identity.bootId());
    this.shardId = shardId;
    this.log = context.nodeLog.getLog(shardId);
    this.searchGate = new SearchGate(shardId, this, waiters);
  }

  @Nullable ShardCopy getAssignment() {
    return assignment;
  }

  @Nullable StoreDriver getStore() {
    return store;
  }

  @Nullable Primary getPrimary() {
    return primary;
  }

  /** Takes the next step toward what the applied cluster state asks for. */
  void reconcileState() {
    ClusterState state = context.clusterView.getState();
    IndexState index = state.getIndex(shardId.index());
    applyRouting(index == null ? ShardRouting.UNASSIGNED : index.shards().get(shardId.number()));
    ShardCopy copy = assignment;
    if (busy || failures.isRetryDelayed(context.scheduler.getNanos())) {
      waiters.completeSatisfied();
      return;
    }
    if (index == null || copy == null) {
      if (store != null) {
        closeStore(this::reconcileState);
      } else if (index == null
          || routing.listActiveCopies(state).size() > index.metadata().replicaCount()) {
        deleteStore(this::removeIfUnassigned);
      }
    } else if (store != null) {
      store.applier.setIndex(index.metadata());
      assumeRole(state, copy, store);
    } else if (failures.isReplaceable(state, routing, copy)) {
      failures.recordReplacement();
      deleteStore(this::reconcileState);
    } else if (!failures.mustStayClosed(state, routing, copy)) {
      openStore(index.metadata());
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
    if (store != null) {
      store.flushIfOld(nowNanos);
      store.checkFaults();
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
    if (current == null
        || current.getPrimaryTerm() != header.primaryTerm()
        || requireNonNull(assignment).allocationId() != header.allocationId()) {
      context.network.sendMessage(
          sender.address(), new StreamMessage.Unmatched(header, StreamMessage.Reason.NOT_READY));
      return;
    }
    switch (message) {
      case StreamMessage.Probe probe -> current.handleProbe(probe);
      case StreamMessage.Append append -> {
        current.handleAppend(append);
        waiters.completeSatisfied();
      }
      case StreamMessage.StartFileCopy _ -> {
        if (!current.isStaleSession(header.session())
            && !current.isDiverged()
            && !requireNonNull(assignment).isInSync()) {
          startFileCopy(sender, header);
        }
      }
    }
  }

  /** Calls back once this copy is the primary; fails at once if the state does not make it so. */
  void awaitPrimary(long deadlineNanos, Callback<Primary> callback) {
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
        () -> store != null || assignment == null,
        deadlineNanos,
        callback.onResult(
            _ -> {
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
    ShardCopy copy = assignment;
    if (copy == null) {
      return null;
    }
    boolean unverified = copy.isInSync() && !isVerified(copy);
    Status status;
    if (failures.isFailingAs(copy)) {
      status = failures.getReportStatus();
    } else if (unverified && store != null && log.isDamaged()) {
      status = Status.DAMAGED;
    } else if (unverified
        && store != null
        && routing.findActivePrimary(context.clusterView.getState()) == null) {
      status = Status.INTACT;
    } else {
      return null;
    }
    return new Report(
        shardId,
        copy.allocationId(),
        routing.primaryTerm(),
        status,
        log.getTerms().getTerm(log.getLastSeqNo()),
        log.getLastSeqNo());
  }

  CopyStats createStats(ShardStore.Stats storeStats) {
    return new CopyStats(
        shardId,
        assignment == null ? 0 : assignment.allocationId(),
        getPhase(),
        log.getLastSeqNo(),
        log.getCommitPoint(),
        store == null ? -1 : store.applier.getRefreshedSeqNo(),
        storeStats,
        fileCopy != null ? fileCopy.getProgress() : lastRecovery);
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
    logCorrupt |= failure.hasType(StoreDriver.CORRUPT_LOG);
    recordFailure(failure);
    closeStore(this::reconcileState);
  }

  @Override
  public boolean hasActivePeer() {
    return routing.listActiveCopies(context.clusterView.getState()).stream()
        .anyMatch(copy -> !copy.nodeId().equals(context.identity.id()));
  }

  CopyStats.Phase getPhase() {
    if (fileCopy != null) {
      return CopyStats.Phase.COPYING_FILES;
    } else if (failures.isFailing()
        || (store != null && log.isDamaged())
        || (replica != null && replica.isDiverged())) {
      return CopyStats.Phase.FAILED;
    } else if (store == null) {
      return CopyStats.Phase.OPENING;
    } else if (primary != null) {
      return CopyStats.Phase.PRIMARY;
    }
    return assignment != null && isVerified(assignment)
        ? CopyStats.Phase.REPLICA
        : CopyStats.Phase.CATCHING_UP;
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
    if (reallocated && store != null) {
      store.applier.stopServing();
    }
    if (termEnded || (primary != null && !isAssignedPrimary())) {
      endRole();
    }
    if (termEnded && fileCopy != null) {
      fileCopy.abortCopy(
          ShardFailures.createNotPrimary(shardId, "the source's term has ended").toException());
    }
  }

  private void assumeRole(ClusterState state, ShardCopy copy, StoreDriver driver) {
    if (log.isDamaged()) {
      if (copy.isInSync()
          && !isVerified(copy)
          && !context.nodeLog.isUnwrittenSince(shardId, Math.abs(copy.inSyncBootId()))) {
        owner.scheduleReports();
        return;
      }
      log.repairLog();
    }
    if (primary == null && isAssignedPrimary()) {
      failures.recordPrimaryRole(copy);
      primary =
          new Primary(
              context,
              new ReplicationGroup(
                  context, shardId, routing.primaryTerm(), log, driver, waiters::completeSatisfied),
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
          new Replica(context, log, driver, primaryNode.getAddress(), header, routing.historyId());
    }
    if (primary == null && createReport() != null) {
      owner.scheduleReports();
    }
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

  private boolean isVerified(ShardCopy copy) {
    return copy.inSyncBootId() == context.identity.bootId();
  }

  private boolean isAssignedPrimary() {
    return assignment != null
        && assignment.allocationId() == routing.primaryAllocationId()
        && isVerified(assignment);
  }

  private void openStore(IndexMetadata index) {
    busy = true;
    // No request waits for a copy that is still recovering.
    BlockingExecutor executor =
        requireNonNull(assignment).isInSync() ? context.backgroundExecutor : context.copyExecutor;
    executor.submitTask(
        () -> {
          try {
            return readCommit(context.stores.openStore(shardId, index));
          } catch (CorruptDataException exception) {
            throw new WulanException(500, StoreDriver.CORRUPT_STORE, exception.toString());
          }
        },
        Callback.createCallback(
            opened -> {
              busy = false;
              failures.recordSuccess();
              failures.setCorrupt(false);
              if (logCorrupt) {
                logCorrupt = false;
                log.markDamaged();
              }
              log.attachCommit(opened.seqNo, opened.terms);
              store = new StoreDriver(context, log, opened.store, index, this);
              store.advanceStore();
              reconcileState();
            },
            failure -> {
              busy = false;
              failures.setCorrupt(failure.hasType(StoreDriver.CORRUPT_STORE));
              recordFailure(failure);
            }));
  }

  private static OpenedStore readCommit(ShardStore opened) throws IOException {
    try {
      ShardStore.Commit commit = opened.getLastCommit();
      return new OpenedStore(opened, commit.seqNo(), TermHistory.fromMetadata(commit.metadata()));
    } catch (IOException | RuntimeException exception) {
      opened.close();
      throw exception;
    }
  }

  private void closeStore(Runnable onClosed) {
    StoreDriver closed = requireNonNull(store);
    busy = true;
    store = null;
    endRole();
    closed.close(
        () -> {
          busy = false;
          log.evictThrough(log.getDurableSeqNo());
          onClosed.run();
        });
  }

  private void deleteStore(Runnable onDeleted) {
    busy = true;
    log.resetLog(
        () ->
            context.backgroundExecutor.submitTask(
                () -> {
                  context.stores.deleteStore(shardId);
                  return Unit.INSTANCE;
                },
                Callback.createCallback(
                    _ -> {
                      busy = false;
                      failures.recordSuccess();
                      onDeleted.run();
                    },
                    failure -> {
                      busy = false;
                      recordFailure(failure);
                    })));
  }

  private void removeIfUnassigned() {
    if (assignment == null) {
      owner.removeCopy(shardId);
    } else {
      reconcileState();
    }
  }

  private void startFileCopy(NodeIdentity source, Header header) {
    FileCopyTarget target =
        new FileCopyTarget(
            context,
            log,
            source,
            header,
            Callback.createCallback(
                _ -> finishFileCopy(),
                failure -> {
                  LOG.warn(
                      "shard {}: the file copy from node {} failed: {}",
                      shardId,
                      source.id(),
                      failure.getMessage());
                  failures.delayRetry(context.scheduler.getNanos());
                  finishFileCopy();
                }));
    closeStore(
        () -> {
          if (assignment == null
              || assignment.allocationId() != header.allocationId()
              || routing.primaryTerm() != header.primaryTerm()) {
            reconcileState();
            return;
          }
          busy = true;
          fileCopy = target;
          target.startCopy();
        });
  }

  private void finishFileCopy() {
    lastRecovery = requireNonNull(fileCopy).getProgress();
    fileCopy = null;
    busy = false;
    reconcileState();
  }

  private void recordFailure(WulanException failure) {
    LOG.error("shard {}: the store failed: {}", shardId, failure.getMessage());
    failures.recordFailure(
        assignment == null ? 0 : assignment.allocationId(), context.scheduler.getNanos());
    owner.scheduleReports();
  }
}
