package wulan.replication;

import java.util.List;
import java.util.function.BooleanSupplier;
import wulan.replication.log.LogEntry;
import wulan.replication.log.ShardLog;
import wulan.replication.log.TermHistory;
import wulan.replication.protocol.ShardFailures;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Invariants;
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
  private final StoreDriver store;
  private final ReadLease lease;
  private final Runnable onLeaseExtended;
  private final Waiters waiters = new Waiters();
  private final TermHistory terms;

  /** The end of the log that this term inherited, all of which it commits before it serves. */
  private final long inheritedSeqNo;

  private long lastStamp;
  private long barrierStamp;
  private boolean barrierScheduled;

  /** The start of the lease round that is not yet confirmed, or 0. */
  private long leaseRoundStamp;

  private long forcedSeqNo = -1;
  private long awaitedSeqNo = -1;
  private boolean commitNoticeScheduled;
  private boolean established;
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
    this.inheritedSeqNo = log.getLastSeqNo();
    Invariants.checkInvariant(
        log.getTerms().getTerm(inheritedSeqNo) < primaryTerm,
        "shard %s starts term %s with the log %s",
        shardId,
        primaryTerm,
        log.getTerms());
    this.terms = log.getTerms().extendHistory(primaryTerm, inheritedSeqNo + 1);
    this.leaseRoundStamp = createStamp();
    this.inSync = new InSyncTracker(context, this);
    log.awaitDurable(this::updateProgress);
  }

  /** Returns the local time, made unique. Copies echo it to confirm the term. */
  long createStamp() {
    lastStamp = Math.max(lastStamp + 1, context.scheduler.getNanos());
    return lastStamp;
  }

  TermHistory getTerms() {
    return terms;
  }

  long getBarrierStamp() {
    return barrierStamp;
  }

  long getForcedSeqNo() {
    return forcedSeqNo;
  }

  long getAwaitedSeqNo() {
    return awaitedSeqNo;
  }

  /** Returns the sequence number up to which any operation may have been acknowledged. */
  long getRequiredSeqNo() {
    return Math.max(inheritedSeqNo, log.getCommitPoint());
  }

  /** Returns whether the other copies have matched the inherited log, and it is committed. */
  boolean isEstablished() {
    return established;
  }

  /** Returns whether the primary can serve: the store has the whole inherited log. */
  boolean isActive() {
    return established && !closed && store.getAppliedSeqNo() >= inheritedSeqNo;
  }

  boolean isClosed() {
    return closed;
  }

  boolean containsStream(ReplicaStream stream) {
    return !closed && inSync.getStreams().contains(stream);
  }

  void applyRouting(ClusterState state, ShardRouting routing) {
    if (inSync.applyRouting(state, routing)) {
      startLeaseRound();
    }
    updateProgress();
  }

  void handleMessage(StreamMessage.ToPrimary message) {
    ReplicaStream stream =
        inSync.findStream(message.header().allocationId(), message.header().bootId());
    if (stream == null) {
      return;
    }
    boolean wasStreaming = stream.isStreaming();
    switch (message) {
      case StreamMessage.Ack ack -> stream.handleAck(ack);
      case StreamMessage.Unmatched unmatched -> stream.handleUnmatched(unmatched);
    }
    if (stream.isStreaming() && !wasStreaming) {
      stream.sendProgress(true);
      if (stream.counted) {
        startLeaseRound();
      }
    }
    updateProgress();
  }

  /** Writes entries to the local log and sends them to the other copies, in parallel. */
  void appendEntries(List<LogEntry> entries) {
    log.appendEntries(entries, 0, this::updateProgress);
    inSync.getStreams().forEach(ReplicaStream::sendEntries);
    context.commitNoticeTimer.runBatch(MIN_COMMIT_NOTICE_NANOS); // They share these frames.
  }

  /**
   * Starts a read barrier, and returns its stamp. Barriers of one loop iteration share a round,
   * which rides on any operations sent meanwhile.
   */
  long startBarrier() {
    barrierStamp = createStamp();
    if (!barrierScheduled && !inSync.getStreams().isEmpty()) {
      barrierScheduled = true;
      context.scheduler.executeTask(this::sendBarrier);
    }
    return barrierStamp;
  }

  /** Returns whether every counted copy has confirmed the term after {@code stamp} was created. */
  boolean isConfirmed(long stamp) {
    return inSync.matchesAllCounted(stream -> stream.getConfirmedStamp() >= stamp);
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
    boolean raised = seqNo > awaitedSeqNo || (forced && seqNo > forcedSeqNo);
    awaitedSeqNo = Math.max(awaitedSeqNo, seqNo);
    if (forced) {
      forcedSeqNo = Math.max(forcedSeqNo, seqNo);
      store.requestRefresh(seqNo);
    }
    if (raised && !closed) {
      inSync.getStreams().forEach(stream -> stream.sendProgress(true));
    }
    awaitCondition(
        () ->
            store.getRefreshedSeqNo() >= seqNo
                && inSync.matchesAllCounted(stream -> stream.getRefreshedSeqNo() >= seqNo)
                && context.scheduler.getNanos() >= inSync.getStaleLeaseExpiryNanos(),
        deadlineNanos,
        callback);
  }

  /** Starts a round that renews the leases of all copies once it is confirmed. */
  void startLeaseRound() {
    leaseRoundStamp = startBarrier();
  }

  void handleTick() {
    inSync.getStreams().forEach(ReplicaStream::handleTick);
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
    if (established && leaseRoundStamp != 0 && isConfirmed(leaseRoundStamp)) {
      renewLeases();
    }
    waiters.completeSatisfied();
    if (!closed) {
      inSync.requestChanges(isHeldUp());
    }
  }

  void close() {
    closed = true;
    waiters.failAll(this::createTermEndedFailure);
  }

  private void advanceCommitPoint() {
    if (!inSync.matchesAllCounted(_ -> true)) {
      return;
    }
    long seqNo = log.getDurableSeqNo();
    for (ReplicaStream stream : inSync.getStreams()) {
      seqNo = stream.counted ? Math.min(seqNo, stream.getDurableSeqNo()) : seqNo;
    }
    if (log.advanceCommitPoint(seqNo)) {
      store.advanceStore();
      scheduleCommitNotice();
    }
    if (!established && seqNo >= inheritedSeqNo) {
      established = true;
      store.requestRefresh(inheritedSeqNo);
      inSync.getStreams().forEach(stream -> stream.sendProgress(false));
    }
  }

  /** The commit point rides on the next operations; only if none follow soon is it sent alone. */
  private void scheduleCommitNotice() {
    if (commitNoticeScheduled || inSync.getStreams().isEmpty()) {
      return;
    }
    commitNoticeScheduled = true;
    long intervalNanos = store.getRefreshIntervalNanos();
    context.commitNoticeTimer.scheduleWithin(
        intervalNanos >= 0 && intervalNanos < 5 * MAX_COMMIT_NOTICE_NANOS
            ? MIN_COMMIT_NOTICE_NANOS
            : MAX_COMMIT_NOTICE_NANOS,
        () -> {
          commitNoticeScheduled = false;
          if (!closed) {
            inSync.getStreams().forEach(stream -> stream.sendProgress(false));
          }
        });
  }

  private void sendBarrier() {
    barrierScheduled = false;
    if (!closed) {
      inSync.getStreams().forEach(stream -> stream.requestConfirmation(barrierStamp));
    }
  }

  private void renewLeases() {
    long expiryNanos = leaseRoundStamp + ReadLease.DURATION_NANOS;
    leaseRoundStamp = 0;
    lease.extendLease(expiryNanos, inheritedSeqNo);
    for (ReplicaStream stream : inSync.getStreams()) {
      if (inSync.isInSync(stream)) {
        stream.grantLease(expiryNanos);
      }
    }
    onLeaseExtended.run();
  }

  private boolean isHeldUp() {
    // A file copy starts only once the term is established, so it waits like a request.
    if (!waiters.isEmpty()
        || (!established && inSync.getStreams().stream().anyMatch(ReplicaStream::needsFiles))) {
      return true;
    }
    return leaseRoundStamp != 0
        && (lease.isRecentlySearched(context.scheduler.getNanos())
            || inSync.getStreams().stream().anyMatch(ReplicaStream::isSearched));
  }

  private Failure createTermEndedFailure() {
    return ShardFailures.createNotPrimary(
        shardId, "term " + primaryTerm + " has ended on this node");
  }
}
