package wulan.replication;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import wulan.replication.log.LogEntry;
import wulan.replication.log.ShardLog;
import wulan.replication.protocol.ShardFailures;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.state.ClusterState;
import wulan.state.ShardRouting;

/**
 * The primary's view of all copies of a shard during one term: the commit point, the read barrier,
 * read leases and refreshes. Data loop only.
 */
final class ReplicationGroup {
  private static final long MIN_COMMIT_NOTICE_NANOS = Nanos.ofMillis(10);
  private static final long MAX_COMMIT_NOTICE_NANOS = Nanos.ofMillis(100);

  final ShardId shardId;
  final long primaryTerm;
  final ShardLog log;
  final InSyncTracker inSync;

  private final ReplicationContext context;
  private final TermState term;
  private final StoreDriver store;
  private final ReadLease lease;
  private final Runnable onLeaseExtended;
  private final Waiters waiters = new Waiters();

  /** One stream for each of {@link InSyncTracker#getReplicas}. */
  private List<ReplicaStream> streams = List.of();

  private boolean barrierScheduled;

  /** The send time of the lease round that is not yet confirmed, or 0. */
  private long leaseRoundSendTime;

  private boolean commitNoticeScheduled;
  private boolean closed;

  ReplicationGroup(
      ReplicationContext context,
      ShardId shardId,
      long primaryTerm,
      ShardLog log,
      StoreDriver store,
      ReadLease lease,
      Runnable onLeaseExtended) {
    this.context = context;
    this.shardId = shardId;
    this.primaryTerm = primaryTerm;
    this.log = log;
    this.store = store;
    this.lease = lease;
    this.onLeaseExtended = onLeaseExtended;
    this.term = new TermState(context.scheduler, shardId, primaryTerm, log);
    this.leaseRoundSendTime = term.createSendTime();
    this.inSync = new InSyncTracker(context, term, this::updateProgress);
    log.awaitDurable(this::updateProgress);
  }

  /** Returns a number that no earlier call in this term has returned. */
  long createUniqueId() {
    return term.createSendTime();
  }

  /** Returns whether the primary can serve: the store has the whole inherited log. */
  boolean isActive() {
    return term.isEstablished() && !closed && store.getAppliedSeqNo() >= term.inheritedSeqNo;
  }

  boolean isClosed() {
    return closed;
  }

  /** Returns whether a write at {@code seqNo}, or an answer that depends on it, may be sent. */
  boolean isAcknowledged(long seqNo) {
    return log.getCommitPoint() >= seqNo;
  }

  /** Returns whether the store of a required copy is too far behind for more writes. */
  boolean hasCongestedReplica() {
    for (ReplicaProgress replica : inSync.getReplicas()) {
      if (replica.isRequiredForCommit() && replica.isCongested(log.getCommitPoint())) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the copy that {@code header} names may read this primary's files. */
  boolean isCopyingFiles(StreamMessage.Header header) {
    ReplicaStream stream = findStream(header.allocationId(), header.bootId());
    return !closed
        && header.primaryTerm() == primaryTerm
        && stream != null
        && stream.recovery.isCopyingFiles(header.session());
  }

  void applyRouting(ClusterState state, ShardRouting routing) {
    boolean entered = inSync.applyRouting(state, routing);
    streams = inSync.getReplicas().stream().map(this::findOrStartStream).toList();
    if (entered) {
      startLeaseRound();
    }
    updateProgress();
  }

  void handleMessage(StreamMessage.ToPrimary message) {
    ReplicaStream stream = findStream(message.header().allocationId(), message.header().bootId());
    if (stream == null) {
      return;
    }
    boolean wasStreaming = stream.progress.isStreaming();
    switch (message) {
      case StreamMessage.Ack ack -> stream.handleAck(ack);
      case StreamMessage.Unmatched unmatched -> stream.recovery.handleUnmatched(unmatched);
    }
    if (stream.progress.isStreaming() && !wasStreaming) {
      stream.sendProgress(true);
      if (stream.progress.isRequiredForCommit()) {
        startLeaseRound();
      }
    }
    updateProgress();
  }

  /** Writes entries to the local log and sends them to the other copies, in parallel. */
  void appendEntries(List<LogEntry> entries) {
    log.appendEntries(entries, 0, this::updateProgress);
    streams.forEach(ReplicaStream::sendEntries);
    context.commitNoticeTimer.runBatch(MIN_COMMIT_NOTICE_NANOS); // They share these frames.
  }

  /**
   * Starts a read barrier, and returns its send time. Barriers of one loop iteration share a round,
   * for which any operations sent meanwhile suffice.
   */
  long startBarrier() {
    long sendTime = term.startBarrier();
    if (!barrierScheduled && !streams.isEmpty()) {
      barrierScheduled = true;
      context.scheduler.executeTask(this::sendBarrier);
    }
    return sendTime;
  }

  /** Returns whether every required copy has confirmed the term after {@code sendTime}. */
  boolean isConfirmed(long sendTime) {
    return inSync.matchesAllRequired(replica -> replica.getConfirmedSendTime() >= sendTime);
  }

  /**
   * Calls back once {@code condition} holds. Fails with {@link ShardFailures#NOT_PRIMARY} at the
   * deadline or at the end of the term. A waiter counts as a request that is held up.
   */
  void awaitCondition(BooleanSupplier condition, long deadlineNanos, Callback<Unit> callback) {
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
   * Calls back once every search that starts afterwards sees {@code seqNo}, which is committed.
   * With {@code forced}, the copies refresh now; otherwise on their own schedule.
   */
  void awaitRefresh(long seqNo, boolean forced, long deadlineNanos, Callback<Unit> callback) {
    boolean raised = term.raiseRefreshTargets(seqNo, forced);
    if (forced) {
      store.applier.requestRefresh(seqNo);
    }
    if (raised && !closed) {
      streams.forEach(stream -> stream.sendProgress(true));
    }
    awaitCondition(
        () ->
            store.applier.getRefreshedSeqNo() >= seqNo
                && inSync.matchesAllRequired(replica -> replica.getRefreshedSeqNo() >= seqNo)
                && context.scheduler.getNanos() >= inSync.getStaleLeaseExpiryNanos(),
        deadlineNanos,
        callback);
  }

  /** Starts a round that renews the leases of all copies once it is confirmed. */
  void startLeaseRound() {
    leaseRoundSendTime = startBarrier();
  }

  void handleTick() {
    streams.forEach(ReplicaStream::handleTick);
    updateProgress();
    waiters.failExpired(
        context.scheduler.getNanos(),
        () -> ShardFailures.createNotPrimary(shardId, "timed out waiting for the in-sync copies"));
  }

  /** Draws the consequences of any progress. */
  void updateProgress() {
    if (closed) {
      return;
    }
    advanceCommitPoint();
    if (term.isEstablished() && leaseRoundSendTime != 0 && isConfirmed(leaseRoundSendTime)) {
      renewLeases();
    }
    waiters.completeSatisfied();
    if (!closed) {
      inSync.requestChanges(hasBlockedRequests());
    }
  }

  void close() {
    closed = true;
    inSync.getReplicas().forEach(ReplicaProgress::close);
    waiters.failAll(this::createTermEndedFailure);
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
    return stream != null ? stream : new ReplicaStream(context, term, replica);
  }

  private void advanceCommitPoint() {
    if (!inSync.matchesAllRequired(_ -> true)) {
      return;
    }
    long seqNo = log.getDurableSeqNo();
    for (ReplicaProgress replica : inSync.getReplicas()) {
      seqNo = replica.isRequiredForCommit() ? Math.min(seqNo, replica.getDurableSeqNo()) : seqNo;
    }
    if (log.advanceCommitPoint(seqNo)) {
      store.advanceStore();
      scheduleCommitNotice();
    }
    if (!term.isEstablished() && seqNo >= term.inheritedSeqNo) {
      term.markEstablished();
      store.applier.requestRefresh(term.inheritedSeqNo);
      streams.forEach(stream -> stream.sendProgress(false));
    }
  }

  /** The commit point rides on the next operations; only if none follow soon is it sent alone. */
  private void scheduleCommitNotice() {
    if (commitNoticeScheduled || streams.isEmpty()) {
      return;
    }
    commitNoticeScheduled = true;
    long intervalNanos = store.applier.getRefreshIntervalNanos();
    context.commitNoticeTimer.scheduleWithin(
        intervalNanos >= 0 && intervalNanos < 5 * MAX_COMMIT_NOTICE_NANOS
            ? MIN_COMMIT_NOTICE_NANOS
            : MAX_COMMIT_NOTICE_NANOS,
        () -> {
          commitNoticeScheduled = false;
          if (!closed) {
            streams.forEach(stream -> stream.sendProgress(false));
          }
        });
  }

  private void sendBarrier() {
    barrierScheduled = false;
    if (!closed) {
      streams.forEach(stream -> stream.requestConfirmation(term.getBarrierSendTime()));
    }
  }

  private void renewLeases() {
    long expiryNanos = leaseRoundSendTime + ReadLease.DURATION_NANOS;
    leaseRoundSendTime = 0;
    lease.extendLease(expiryNanos, term.inheritedSeqNo);
    for (ReplicaStream stream : streams) {
      if (stream.progress.getMembership() == ReplicaProgress.Membership.IN_SYNC) {
        stream.grantLease(expiryNanos);
      }
    }
    onLeaseExtended.run();
  }

  private boolean hasBlockedRequests() {
    // A file copy starts only once the term is established, so it waits like a request.
    if (!waiters.isEmpty()
        || (!term.isEstablished()
            && inSync.getReplicas().stream().anyMatch(ReplicaProgress::needsFiles))) {
      return true;
    }
    return leaseRoundSendTime != 0
        && (lease.isRecentlySearched(context.scheduler.getNanos())
            || inSync.getReplicas().stream().anyMatch(ReplicaProgress::isLeaseInUse));
  }

  private Failure createTermEndedFailure() {
    return ShardFailures.createNotPrimary(
        shardId, "term " + primaryTerm + " has ended on this node");
  }
}
