package wulan.replication.group;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import wulan.replication.log.ShardLog;
import wulan.replication.recovery.RecoveryBackpressure;
import wulan.replication.write.IndexingCostWindow;
import wulan.runtime.Invariants;
import wulan.runtime.NodeIdentity;

/**
 * What a primary knows about one process of one other copy. It is plain data: it sends nothing,
 * reads no clock, and changes only through the named transitions below. Data loop only.
 *
 * <p>The {@link Mode} says how the copy receives operations, and the {@link Membership} says
 * whether requests wait for it. The two change independently.
 */
public final class ReplicaProgress {
  /** How many committed operations a required copy may have unapplied before writes wait. */
  public static final long MAX_APPLY_LAG = 20_000;

  /** A copy may join with this many unapplied operations, however old they are. */
  private static final long MAX_JOIN_APPLY_LAG = 32;

  private static final long WINDOW_BYTES = 4L * ShardLog.BATCH_BYTES;

  // Timeouts count ticks, not time, so that a pause of this process does not expire them.
  private static final int RESEND_TICKS = 2;
  private static final int FAILING_RESEND_TICKS = 10;
  private static final int ROUTE_CHECK_TICKS = 2;
  private static final int PROBE_TICKS = 6;
  private static final int OVERDUE_TICKS = 16;
  private static final int SILENCE_TICKS = 25;
  private static final int LATE_SILENCE_TICKS = 300;
  private static final int STALLED_LOG_TICKS = 50;
  private static final int STALLED_STORE_TICKS = 300;
  private static final int MAX_LAG_TICKS = 50;

  /** How the copy receives operations. */
  enum Mode {
    /** The primary waits for the copy to match its log in the current session. */
    PROBING,
    /** The copy's log is a prefix of the primary's, and the primary sends what follows it. */
    STREAMING,
    /** The log cannot catch the copy up. Once it is replaceable, it recovers from the store. */
    RECOVERY,
    /** The copy has operations that the primary lacks, and keeps them. */
    DIVERGED
  }

  /** The copy's relation to the in-sync set. In all states but the first, commits require it. */
  enum Membership {
    /** The master cannot promote this process. */
    EXCLUDED,
    /** The copy has caught up, and the primary has not yet asked the master to add it. */
    JOINING,
    /** The master may have added the copy, or may still do so. */
    ADDITION_REQUESTED,
    /** The applied state has this process in the in-sync set. */
    IN_SYNC
  }

  private record SentBatch(long lastSeqNo, long bytes) {}

  /** The positions that requests required of the copy in the tick number {@code tick}. */
  private record RequiredPositions(
      long tick, long durableSeqNo, long visibleSeqNo, long sendTime) {}

  public final long allocationId;
  public final NodeIdentity node;
  public final RecoveryBackpressure backpressure = new RecoveryBackpressure();

  private Membership membership = Membership.EXCLUDED;

  /** Whether the applied state has the copy in sync under another boot ID. */
  private boolean unverified;

  /** The epoch under which the addition was last requested. */
  private long additionEpoch;

  /** The highest sequence number that may have been committed without this copy. */
  private long joinSeqNo = -1;

  /** When the silent copy may be removed; the maximum until the master has answered a report. */
  private long removalNanos = Long.MAX_VALUE;

  /** The earliest time at which the copy may rejoin while its node is slow. */
  private long rejoinNanos = Long.MIN_VALUE;

  private Mode mode = Mode.PROBING;
  private long session;
  private boolean matchedEmptyLog;
  private boolean closed;

  // What the primary has sent.
  private final Deque<SentBatch> unacknowledgedBatches = new ArrayDeque<>();
  private long unacknowledgedBytes;
  private long matchedSeqNo = -1;
  private long nextSeqNo;
  private long lastSendTime;
  private long rewindSendTime;

  // What the copy has reported.
  private long confirmedSendTime;
  private long durableSeqNo = -1;
  private long visibleSeqNo = -1;
  private long appliedSeqNo = -1;
  private long refreshedSeqNo = -1;
  private boolean serving;
  private boolean searchBlocked;
  private boolean floodStage;

  /** See {@link StreamMessage.Ack#damaged}; null before the first acknowledgement. */
  private @Nullable Boolean damaged;

  /** The primary's commit points at the last tick, and at the one before it. */
  private long lastTickCommitPoint = Long.MAX_VALUE;

  private long previousTickCommitPoint = Long.MAX_VALUE;

  /**
   * The positions that the copy has not confirmed, oldest first; at most {@link #MAX_LAG_TICKS}.
   */
  private final Deque<RequiredPositions> unconfirmedPositions = new ArrayDeque<>(1);

  private long tick;
  private int ticksSinceSend;
  private int silentTicks;
  private int stalledLogTicks;
  private int stalledStoreTicks;

  ReplicaProgress(long allocationId, NodeIdentity node) {
    this.allocationId = allocationId;
    this.node = node;
  }

  // Membership.

  Membership getMembership() {
    return membership;
  }

  /** Returns whether commits, barriers and refreshes wait for this copy. */
  public boolean isRequiredForCommit() {
    return membership != Membership.EXCLUDED;
  }

  /** Returns whether a committed state has, or may yet have, this process in the in-sync set. */
  boolean mayBeInSync() {
    return membership == Membership.ADDITION_REQUESTED || membership == Membership.IN_SYNC;
  }

  /** Returns whether the master may still execute the addition while the epoch is {@code epoch}. */
  boolean isAdditionPending(long epoch) {
    return membership == Membership.ADDITION_REQUESTED && additionEpoch >= epoch;
  }

  /** Returns whether the copy's log may be discarded: no process of it is or can become in sync. */
  boolean isReplaceable() {
    return membership == Membership.EXCLUDED && !unverified;
  }

  long getJoinSeqNo() {
    return joinSeqNo;
  }

  /**
   * Returns whether the master may be asked to add the copy. A copy that has been out of sync can
   * answer searches as soon as it is added, so its reader must include what it missed. An
   * unverified copy has missed nothing, and no operation commits until it is added or removed.
   */
  boolean isReadyToAdd() {
    return isStreaming() && (unverified ? durableSeqNo : refreshedSeqNo) >= joinSeqNo;
  }

  /** Returns whether the copy cannot be added until the commit point passes {@code commitPoint}. */
  boolean isJoinBlocked(long commitPoint) {
    return membership == Membership.JOINING && !unverified && joinSeqNo > commitPoint;
  }

  void setUnverified(boolean newUnverified) {
    unverified = newUnverified;
  }

  /** Makes commits require the copy. Operations up to {@code requiredSeqNo} did not. */
  void startJoining(long requiredSeqNo) {
    checkTransition(membership == Membership.EXCLUDED, "start joining");
    membership = Membership.JOINING;
    joinSeqNo = requiredSeqNo;
  }

  /** Records a request to add the copy, which the master executes only under {@code epoch}. */
  void requestAddition(long epoch) {
    checkTransition(
        (membership == Membership.JOINING || membership == Membership.ADDITION_REQUESTED)
            && isReadyToAdd(),
        "request its addition");
    membership = Membership.ADDITION_REQUESTED;
    additionEpoch = epoch;
  }

  /** Follows an applied state that has this process in the in-sync set. */
  void enterInSyncSet(long requiredSeqNo) {
    if (membership == Membership.EXCLUDED) {
      startJoining(requiredSeqNo);
    }
    membership = Membership.IN_SYNC;
  }

  /** Stops requiring a copy whose addition was never requested. */
  void abortJoining() {
    checkTransition(membership == Membership.JOINING, "abort joining");
    membership = Membership.EXCLUDED;
  }

  /** Follows an applied state of {@code epoch} that does not have this process in sync. */
  void leaveInSyncSet(long epoch) {
    checkTransition(mayBeInSync() && !isAdditionPending(epoch), "leave the in-sync set");
    membership = Membership.EXCLUDED;
  }

  /** Ends the stream: the term has ended, or the process no longer holds a copy. */
  void close() {
    closed = true;
  }

  // Mode.

  public long getSession() {
    return session;
  }

  public boolean isClosed() {
    return closed;
  }

  public boolean isStreaming() {
    return mode == Mode.STREAMING;
  }

  /** Returns whether the copy may read the primary's store in {@code recoverySession}. */
  public boolean isRecoveringIn(long recoverySession) {
    return needsRecovery() && isReplaceable() && session == recoverySession;
  }

  public boolean needsRecovery() {
    return mode == Mode.RECOVERY;
  }

  /**
   * Starts a session, and forgets the positions of the previous one. The copy's store may have
   * reopened behind the refreshes that it reported, so it must reach {@code requiredSeqNo} again.
   */
  public void startSession(long newSession, long requiredSeqNo) {
    checkTransition(newSession > session, "start an older session");
    joinSeqNo = Math.max(joinSeqNo, requiredSeqNo);
    session = newSession;
    matchedEmptyLog = false;
    mode = Mode.PROBING;
    durableSeqNo = -1;
    visibleSeqNo = -1;
    appliedSeqNo = -1;
    refreshedSeqNo = -1;
    serving = false;
  }

  /** Records that the copy's log matches the primary's, and ends at {@code lastSeqNo}. */
  public void startStreaming(long lastSeqNo) {
    checkTransition(mode == Mode.PROBING || mode == Mode.DIVERGED, "start streaming");
    matchedEmptyLog = lastSeqNo < 0;
    matchedSeqNo = lastSeqNo;
    mode = Mode.STREAMING;
    stalledLogTicks = 0;
    rewindTo(lastSeqNo + 1);
  }

  /** Returns where the copy's log last matched. It can lack the request IDs up to there. */
  public long getMatchedSeqNo() {
    return matchedSeqNo;
  }

  /** Returns whether the probe of the current session has shown that the copy had no operation. */
  public boolean hasMatchedEmptyLog() {
    return matchedEmptyLog;
  }

  public void switchToRecovery() {
    mode = Mode.RECOVERY;
  }

  public void markDiverged() {
    mode = Mode.DIVERGED;
  }

  // Sending.

  long getNextSeqNo() {
    return nextSeqNo;
  }

  public long getLastSendTime() {
    return lastSendTime;
  }

  /**
   * Returns whether more operations may be sent before the copy acknowledges earlier ones. A copy
   * with a full disk receives only those that a commit requires of it.
   */
  boolean isWindowOpen() {
    return isStreaming()
        && unacknowledgedBytes < WINDOW_BYTES
        && !isSilent()
        && (!floodStage || isRequiredForCommit());
  }

  /** Returns whether a write must have all its values, because the copy can lack one intact. */
  public boolean needsWholeSources() {
    return damaged == null ? isRequiredForCommit() : damaged;
  }

  boolean isAtFloodStage() {
    return floodStage;
  }

  /** Records a message that the copy must confirm by echoing {@code sendTime}. */
  public void recordSend(long sendTime) {
    lastSendTime = sendTime;
    restartResendTimer();
  }

  public void restartResendTimer() {
    ticksSinceSend = 0;
  }

  /** Records that the next {@code entryCount} operations, of {@code bytes} in all, were sent. */
  void recordSentBatch(int entryCount, long bytes) {
    checkTransition(isStreaming(), "receive operations");
    nextSeqNo += entryCount;
    unacknowledgedBatches.add(new SentBatch(nextSeqNo - 1, bytes));
    unacknowledgedBytes += bytes;
  }

  // Reports of the copy.

  long getConfirmedSendTime() {
    return confirmedSendTime;
  }

  long getDurableSeqNo() {
    return durableSeqNo;
  }

  /** Returns the last sequence number whose acknowledgement the copy permits. */
  long getVisibleSeqNo() {
    return visibleSeqNo;
  }

  public long getAppliedSeqNo() {
    return appliedSeqNo;
  }

  long getRefreshedSeqNo() {
    return refreshedSeqNo;
  }

  /** Returns whether the copy knows that it may answer searches while it is in sync. */
  boolean isServing() {
    return serving;
  }

  /** Returns whether searches on the copy wait until the term is established. */
  boolean isSearchBlocked() {
    return searchBlocked && !serving;
  }

  /** Sends again from the end of the copy's log if {@code ack} reports a gap that is new. */
  void rewindIfMissing(StreamMessage.Ack ack) {
    if (ack.missing() && ack.sendTime() > rewindSendTime) {
      rewindTo(Math.max(ack.lastSeqNo(), durableSeqNo) + 1);
    }
  }

  /** Records an acknowledgement of the current session. They can arrive in any order. */
  void recordAck(StreamMessage.Ack ack) {
    checkTransition(isStreaming() && ack.header().session() == session, "acknowledge");
    recordReply();
    stalledLogTicks = ack.durableSeqNo() > durableSeqNo ? 0 : stalledLogTicks;
    if (ack.appliedSeqNo() > appliedSeqNo || ack.visibleSeqNo() > visibleSeqNo) {
      stalledStoreTicks = 0;
    }
    confirmedSendTime = Math.max(confirmedSendTime, ack.sendTime());
    durableSeqNo = Math.max(durableSeqNo, ack.durableSeqNo());
    appliedSeqNo = Math.max(appliedSeqNo, ack.appliedSeqNo());
    refreshedSeqNo = Math.max(refreshedSeqNo, ack.refreshedSeqNo());
    visibleSeqNo = Math.max(visibleSeqNo, ack.visibleSeqNo());
    nextSeqNo = Math.max(nextSeqNo, ack.lastSeqNo() + 1);
    serving |= ack.serving();
    searchBlocked = ack.searchBlocked();
    floodStage = ack.sendTime() == confirmedSendTime ? ack.floodStage() : floodStage;
    damaged = ack.damaged();
    while (!unacknowledgedBatches.isEmpty()
        && unacknowledgedBatches.getFirst().lastSeqNo <= durableSeqNo) {
      unacknowledgedBytes -= unacknowledgedBatches.removeFirst().bytes;
    }
  }

  /** Records any message from the copy. */
  public void recordReply() {
    silentTicks = 0;
  }

  // Timeouts.

  /**
   * Counts one tick of each timeout whose event the primary waits for, and resets the others.
   * Returns whether the primary must send its last message again.
   */
  boolean countTick(boolean logAwaited, boolean storeAwaited, boolean replyAwaited) {
    boolean awaited = logAwaited || storeAwaited || replyAwaited;
    stalledLogTicks = logAwaited ? stalledLogTicks + 1 : 0;
    stalledStoreTicks = storeAwaited ? stalledStoreTicks + 1 : 0;
    silentTicks = awaited ? silentTicks + 1 : 0;
    ticksSinceSend++;
    return awaited && ticksSinceSend >= (isFailing() ? FAILING_RESEND_TICKS : RESEND_TICKS);
  }

  /**
   * Records what requests require of the copy in this tick. The other timeouts restart at each
   * acknowledgement, so they do not detect a constant lag. Called once for each tick.
   */
  void recordRequiredPositions(long requiredDurableSeqNo, long requiredVisibleSeqNo) {
    tick++;
    while (!unconfirmedPositions.isEmpty() && isConfirmed(unconfirmedPositions.getFirst())) {
      unconfirmedPositions.removeFirst();
    }
    RequiredPositions positions =
        new RequiredPositions(tick, requiredDurableSeqNo, requiredVisibleSeqNo, lastSendTime);
    if (!isRequiredForCommit()) {
      unconfirmedPositions.clear();
    } else if (!isConfirmed(positions) && unconfirmedPositions.size() < MAX_LAG_TICKS) {
      unconfirmedPositions.addLast(positions);
    }
  }

  /** Returns whether an operation or a barrier has been unconfirmed for {@link #MAX_LAG_TICKS}. */
  boolean exceedsMaxLag() {
    RequiredPositions oldest = unconfirmedPositions.peekFirst();
    return oldest != null && tick - oldest.tick >= MAX_LAG_TICKS && !isConfirmed(oldest);
  }

  private boolean isConfirmed(RequiredPositions positions) {
    return durableSeqNo >= positions.durableSeqNo
        && visibleSeqNo >= positions.visibleSeqNo
        && confirmedSendTime >= positions.sendTime;
  }

  /** Called once for each tick. */
  void recordCommitPoint(long commitPoint) {
    previousTickCommitPoint = lastTickCommitPoint;
    lastTickCommitPoint = commitPoint;
  }

  /**
   * Returns whether the copy is excluded, and its store is more than one or two ticks behind. If it
   * joined now, its first search and the writes after it would wait for the backlog that forms
   * meanwhile. An unverified copy joins at once, because writes already wait for it.
   */
  boolean hasJoinBacklog(long commitPoint) {
    return membership == Membership.EXCLUDED
        && !unverified
        && appliedSeqNo
            < Math.min(
                previousTickCommitPoint, Math.min(durableSeqNo, commitPoint) - MAX_JOIN_APPLY_LAG);
  }

  /** Returns whether the copy's store is too far behind {@code commitPoint} for more writes. */
  boolean isCongested(long commitPoint) {
    return Math.min(durableSeqNo, commitPoint) - appliedSeqNo > MAX_APPLY_LAG;
  }

  /**
   * Returns whether the copy has not applied a committed operation from before {@code window}. What
   * it had to replay when it joined does not count until a whole window has followed it.
   */
  boolean isBehindWindow(IndexingCostWindow window, long commitPoint) {
    long requiredSeqNo = Math.min(window.getRequiredSeqNo(), Math.min(durableSeqNo, commitPoint));
    return requiredSeqNo > Math.max(appliedSeqNo, joinSeqNo);
  }

  /** Returns whether the copy has not replied for long enough to look for another route to it. */
  boolean needsRouteCheck() {
    return silentTicks >= ROUTE_CHECK_TICKS;
  }

  /**
   * Returns whether the copy has not replied, or not advanced its log, for long enough to ping its
   * node.
   */
  boolean needsProbe() {
    return silentTicks >= PROBE_TICKS || stalledLogTicks >= STALLED_LOG_TICKS / 2;
  }

  /** Returns whether the copy has been silent or stalled for longer than a late node explains. */
  boolean exceedsLateSilence() {
    return Math.max(silentTicks, stalledLogTicks) >= LATE_SILENCE_TICKS;
  }

  /** Returns whether the copy has not replied for long enough to report it to the master. */
  boolean isOverdue() {
    return silentTicks >= OVERDUE_TICKS;
  }

  public boolean isSilent() {
    return silentTicks >= SILENCE_TICKS;
  }

  /** Returns whether requests that wait for this copy would wait indefinitely. */
  boolean isFailing() {
    return mode == Mode.RECOVERY
        || mode == Mode.DIVERGED
        || isSilent()
        || stalledLogTicks >= STALLED_LOG_TICKS
        || stalledStoreTicks >= STALLED_STORE_TICKS;
  }

  /** Returns whether the copy is in sync, and no timeout that leads to its removal has begun. */
  boolean isHealthyMember() {
    return membership == Membership.IN_SYNC
        && !needsProbe()
        && !isFailing()
        && !isSilenceReported();
  }

  /** Returns whether requiring the copy would delay writes by about one round trip at most. */
  boolean isCaughtUp(long primaryDurableSeqNo, long commitPoint) {
    return isStreaming()
        && nextSeqNo > primaryDurableSeqNo
        && !isCongested(commitPoint)
        && !hasJoinBacklog(commitPoint)
        && silentTicks <= RESEND_TICKS
        && stalledLogTicks <= RESEND_TICKS
        && stalledStoreTicks < STALLED_STORE_TICKS;
  }

  /** Returns whether the master has answered a report of the copy's current silence. */
  boolean isSilenceReported() {
    return removalNanos != Long.MAX_VALUE;
  }

  /** Returns whether the copy is failing and, if it is silent, its removal delay has passed. */
  boolean isRemovalDue(long nowNanos) {
    return isSilent() ? nowNanos >= removalNanos : isFailing();
  }

  void scheduleRemoval(long newRemovalNanos) {
    removalNanos = newRemovalNanos;
  }

  void delayRejoin(long newRejoinNanos) {
    rejoinNanos = newRejoinNanos;
  }

  boolean isRejoinDue(long nowNanos) {
    return nowNanos >= rejoinNanos;
  }

  void cancelRemoval() {
    removalNanos = Long.MAX_VALUE;
  }

  /** Checks the positions against each other, and against the end of the primary's log. */
  void checkInvariants(long primaryLastSeqNo) {
    boolean ordered =
        refreshedSeqNo <= appliedSeqNo
            && refreshedSeqNo <= visibleSeqNo
            && Math.max(appliedSeqNo, visibleSeqNo) <= durableSeqNo
            && (!isStreaming() || (durableSeqNo < nextSeqNo && nextSeqNo <= primaryLastSeqNo + 1))
            && confirmedSendTime <= lastSendTime
            && (unacknowledgedBytes == 0) == unacknowledgedBatches.isEmpty();
    if (!ordered) {
      throw new IllegalStateException(
          this + " is out of order; the primary's log ends at seqNo " + primaryLastSeqNo);
    }
  }

  @Override
  public String toString() {
    return ("copy %d on node %s (%s, %s, refreshed seqNo %d, applied %d, visible %d, durable %d,"
            + " next %d, confirmed send time %d of %d)")
        .formatted(
            allocationId,
            node.id(),
            mode,
            membership,
            refreshedSeqNo,
            appliedSeqNo,
            visibleSeqNo,
            durableSeqNo,
            nextSeqNo,
            confirmedSendTime,
            lastSendTime);
  }

  private void rewindTo(long seqNo) {
    nextSeqNo = seqNo;
    rewindSendTime = lastSendTime;
    unacknowledgedBatches.clear();
    unacknowledgedBytes = 0;
  }

  private void checkTransition(boolean allowed, String transition) {
    Invariants.checkInvariant(allowed, "%s cannot %s", this, transition);
  }
}
