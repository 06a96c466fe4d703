package wulan.replication.group;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import wulan.replication.ReplicationContext;
import wulan.replication.log.LogEntry;
import wulan.replication.log.ShardLog;
import wulan.replication.protocol.ShardFailures;
import wulan.replication.shard.TermState;
import wulan.replication.shard.Waiters;
import wulan.replication.store.StoreDriver;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.state.ClusterState;
import wulan.state.lease.RollbackBarrier;
import wulan.state.shard.ShardRouting;

/**
 * A primary's view of all copies of its shard during one term. It advances the commit point, and
 * tells requests when a write is acknowledged, a read barrier is confirmed or a refresh is
 * complete. Data loop only.
 */
public final class ReplicationGroup {
  /** A refresh can wait for most of the data nodes to return, so its wait has a bound. */
  private static final long MAX_REFRESH_WAIT_NANOS = Nanos.ofSeconds(120);

  public final ShardId shardId;
  public final long primaryTerm;
  public final ShardLog log;
  public final InSyncTracker inSync;

  private final ReplicationContext context;
  private final TermState term;
  private final StoreDriver store;
  private final Runnable onEstablished;
  public final WriteRateLimiter writeLimiter = new WriteRateLimiter();
  private final RemovedCopies removedCopies;
  private final Waiters waiters = new Waiters();

  /** Thousands of writes can wait for one removal, so these are not evaluated at each progress. */
  private final Waiters fencingWaiters = new Waiters();

  /** One stream for each of {@link InSyncTracker#getReplicas}. */
  private List<ReplicaStream> streams = List.of();

  private boolean barrierScheduled;
  private boolean closed;
  private boolean followsRollback;

  /** {@code onEstablished} runs once the inherited log is committed, and the copy serves. */
  public ReplicationGroup(
      ReplicationContext context,
      ShardId shardId,
      long primaryTerm,
      ShardLog log,
      StoreDriver store,
      RemovedCopies removedCopies,
      Runnable onEstablished) {
    this.context = context;
    this.shardId = shardId;
    this.primaryTerm = primaryTerm;
    this.log = log;
    this.store = store;
    this.removedCopies = removedCopies;
    this.onEstablished = onEstablished;
    this.term = new TermState(context.scheduler, shardId, primaryTerm, log);
    this.inSync = new InSyncTracker(context, term, this::updateProgress);
    log.awaitDurable(this::updateProgress);
  }

  /** Returns whether the primary can serve writes and gets: its store has the inherited log. */
  public boolean isActive() {
    return term.isEstablished() && !closed && store.getAppliedSeqNo() >= term.inheritedSeqNo;
  }

  public boolean isClosed() {
    return closed;
  }

  /**
   * Returns whether {@code seqNo} is committed, and every required copy has made it visible to
   * later searches. A result that depends on it must then pass {@link #awaitFencing}.
   */
  public boolean isAcknowledged(long seqNo) {
    return store.applier.getVisibleSeqNo() >= seqNo
        && inSync.matchesAllRequired(replica -> replica.getVisibleSeqNo() >= seqNo);
  }

  /**
   * Returns whether a removed copy may still answer searches that must see every acknowledged
   * write. The searches of an index with a refresh interval need not, but after a rollback such a
   * copy can answer gets too.
   */
  public boolean needsFencing() {
    return !removedCopies.areFenced() && (followsRollback || !store.applier.hasRefreshInterval());
  }

  /** Calls back once {@link #needsFencing} is false. Fails as {@link #awaitCondition} does. */
  public void awaitFencing(long deadlineNanos, Callback<Unit> callback) {
    if (closed && needsFencing()) {
      callback.onFailure(createTermEndedFailure().toException());
    } else {
      fencingWaiters.awaitCondition(() -> !needsFencing(), deadlineNanos, callback);
    }
  }

  /** Calls back once a result that proves the operations up to {@code seqNo} may be sent. */
  public void awaitVisibility(long seqNo, long deadlineNanos, Callback<Unit> callback) {
    awaitCondition(
        () -> isActive() && isAcknowledged(seqNo),
        deadlineNanos,
        callback.onResult(_ -> awaitFencing(deadlineNanos, callback)));
  }

  /** Records the estimated cost of the batch that was appended last. */
  public void addIndexingCost(long indexingBytes) {
    term.indexingCosts.addBatch(log.getLastSeqNo(), indexingBytes);
  }

  /** Returns whether a required or a recovering copy is too far behind for more writes. */
  public boolean hasCongestedReplica() {
    for (ReplicaProgress replica : inSync.getReplicas()) {
      if (replica.isRequiredForCommit()
          ? replica.isCongested(log.getCommitPoint())
              || replica.isBehindWindow(term.indexingCosts, log.getCommitPoint())
          : replica.backpressure.delaysWrites(log.getLastSeqNo())) {
        return true;
      }
    }
    return false;
  }

  /** Returns a node that would have to store the next write but is at the flood stage, or null. */
  public @Nullable NodeId findFullNode() {
    if (context.diskMonitor.isAtFloodStage()) {
      return context.identity.id();
    }
    for (ReplicaProgress replica : inSync.getReplicas()) {
      if (replica.isAtFloodStage() && replica.isRequiredForCommit() && !replica.isFailing()) {
        return replica.node.id();
      }
    }
    return null;
  }

  public void applyRouting(ClusterState state, ShardRouting routing) {
    followsRollback = state.grantors().groups().stream().anyMatch(RollbackBarrier::isBarrier);
    inSync.applyRouting(state, routing);
    streams = inSync.getReplicas().stream().map(this::findOrStartStream).toList();
    updateProgress();
  }

  public void handleMessage(StreamMessage.ToPrimary message) {
    ReplicaStream stream = findStream(message.header().allocationId(), message.header().bootId());
    if (stream == null) {
      return;
    }
    switch (message) {
      case StreamMessage.Ack ack -> stream.handleAck(ack);
      case StreamMessage.Unmatched unmatched -> stream.recovery.handleUnmatched(unmatched);
    }
    updateProgress();
    if (!closed && !barrierScheduled) {
      // A copy that has just matched its log has not received the last barrier.
      stream.requestConfirmation(term.getBarrierSendTime());
    }
  }

  /** Appends entries to the local log. They are sent to the other copies after their fsync. */
  public void appendEntries(List<LogEntry> entries, boolean imported) {
    if (imported) {
      term.recordImport(entries.getLast().operation().seqNo());
      store.applier.recordImport(term.getImportSeqNo());
    }
    log.appendEntries(entries, this::updateProgress);
  }

  /**
   * Starts a read barrier, and returns its send time. The barriers of one loop iteration share one
   * message to each copy.
   */
  public long startBarrier() {
    long sendTime = term.startBarrier();
    if (!barrierScheduled && !streams.isEmpty()) {
      barrierScheduled = true;
      context.scheduler.executeTask(this::sendBarrier);
    }
    return sendTime;
  }

  /** Returns whether every required copy has confirmed the term after {@code sendTime}. */
  public boolean isConfirmed(long sendTime) {
    return inSync.matchesAllRequired(replica -> replica.getConfirmedSendTime() >= sendTime);
  }

  /**
   * Calls back once {@code condition} holds. Fails with {@link ShardFailures#NOT_PRIMARY} at the
   * deadline or at the end of the term. While any caller waits, failing copies are removed.
   */
  public void awaitCondition(
      BooleanSupplier condition, long deadlineNanos, Callback<Unit> callback) {
    if (closed) {
      callback.onFailure(createTermEndedFailure().toException());
      return;
    }
    boolean wasIdle = waiters.isEmpty();
    waiters.awaitCondition(condition, deadlineNanos, callback);
    if (wasIdle && !waiters.isEmpty()) {
      inSync.requestChanges(true);
    }
  }

  /**
   * Calls back once every search that starts afterwards sees {@code seqNo}, which is committed: the
   * required copies have refreshed it, and no removed copy can answer any more. Unless {@code
   * forced}, the copies of an index with a refresh interval refresh on their own schedule.
   */
  public void awaitRefresh(
      long seqNo, boolean forced, long deadlineNanos, Callback<Unit> callback) {
    term.raiseRefreshTargets(seqNo, forced || !store.applier.hasRefreshInterval());
    if (!closed) {
      store.applier.requestRefresh(term.getForcedSeqNo());
      streams.forEach(ReplicaStream::sendUpdates);
    }
    awaitCondition(
        () ->
            store.applier.getRefreshedSeqNo() >= seqNo
                && inSync.matchesAllRequired(replica -> replica.getRefreshedSeqNo() >= seqNo)
                && removedCopies.areFenced(),
        Math.min(deadlineNanos, context.scheduler.getNanos() + MAX_REFRESH_WAIT_NANOS),
        callback);
  }

  public void handleTick() {
    updateProgress();
    if (!closed) {
      streams.forEach(ReplicaStream::handleTick);
    }
    waiters.failExpired(context.scheduler.getNanos(), this::createTimeoutFailure);
    fencingWaiters.failExpired(context.scheduler.getNanos(), this::createTimeoutFailure);
  }

  /**
   * Advances the commit point, completes the requests that can complete, changes the in-sync set,
   * and sends each copy what it lacks. Call it after any progress of a log, a store or a copy.
   */
  public void updateProgress() {
    if (closed) {
      return;
    }
    advanceCommitPoint();
    waiters.completeSatisfied();
    if (!fencingWaiters.isEmpty() && !needsFencing()) {
      fencingWaiters.completeSatisfied();
    }
    if (!closed) {
      inSync.requestChanges(hasBlockedRequests());
      streams.forEach(ReplicaStream::sendUpdates);
    }
  }

  public void close() {
    closed = true;
    inSync.getReplicas().forEach(ReplicaProgress::close);
    waiters.failAll(this::createTermEndedFailure);
    fencingWaiters.failAll(this::createTermEndedFailure);
  }

  private @Nullable ReplicaStream findStream(long allocationId, long bootId) {
    for (ReplicaStream stream : streams) {
      if (stream.progress.allocationId == allocationId && stream.progress.node.bootId() == bootId) {
        return stream;
      }
    }
    return null;
  }

  private ReplicaStream findOrStartStream(ReplicaProgress replica) {
    ReplicaStream stream = findStream(replica.allocationId, replica.node.bootId());
    return stream != null ? stream : new ReplicaStream(context, term, inSync, replica);
  }

  private void advanceCommitPoint() {
    if (log.advanceCommitPoint(inSync.computeCommitLimit(null))) {
      store.advanceStore();
    }
    if (!term.isEstablished()
        && log.getDurableSeqNo() >= term.inheritedSeqNo
        && log.getCommitPoint() >= term.inheritedSeqNo
        && inSync.matchesAllRequired(replica -> replica.getDurableSeqNo() >= term.inheritedSeqNo)) {
      term.markEstablished();
      store.applier.startServing(term.inheritedSeqNo);
      onEstablished.run();
    }
  }

  private void sendBarrier() {
    barrierScheduled = false;
    if (!closed) {
      streams.forEach(stream -> stream.requestConfirmation(term.getBarrierSendTime()));
    }
  }

  /** Returns whether a request, a search, a recovery or an addition waits for a required copy. */
  private boolean hasBlockedRequests() {
    if (!waiters.isEmpty() || store.applier.isSearchBlocked()) {
      return true;
    }
    for (ReplicaProgress replica : inSync.getReplicas()) {
      if (replica.isJoinBlocked(log.getCommitPoint())
          || (!term.isEstablished() && (replica.needsRecovery() || replica.isSearchBlocked()))) {
        return true;
      }
    }
    return false;
  }

  private Failure createTimeoutFailure() {
    return ShardFailures.createNotPrimary(
        shardId,
        removedCopies.areFenced()
            ? "timed out waiting for the in-sync copies"
            : "timed out while " + removedCopies.describeWait(context.clusterView.getState()));
  }

  private Failure createTermEndedFailure() {
    return ShardFailures.createNotPrimary(
        shardId, "term " + primaryTerm + " has ended on this node");
  }
}
