package wulan.replication;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import wulan.replication.StreamMessage.Header;
import wulan.replication.log.LogEntry;
import wulan.replication.log.ShardLog;
import wulan.runtime.Callback;
import wulan.runtime.Invariants;
import wulan.runtime.NodeIdentity;

/** The primary's side of the stream to one process of one other copy. Data loop only. */
final class ReplicaStream {
  /** How many committed operations a counted copy may have unapplied before writes wait. */
  static final long MAX_APPLY_LAG = 20_000;

  private static final long WINDOW_BYTES = 4L * ShardLog.BATCH_BYTES;

  /** A new copy of a longer history copies files, which is cheaper than indexing again. */
  private static final long MAX_REPLAYED_HISTORY = 10_000;

  // Timeouts count ticks, not time, so that a pause of this process does not expire them.
  private static final int RESEND_TICKS = 2;
  private static final int IDLE_RESEND_TICKS = 10;
  private static final int OVERDUE_TICKS = 16;
  private static final int SILENCE_TICKS = 25;
  private static final int STALLED_LOG_TICKS = 50;
  private static final int STALLED_STORE_TICKS = 300;

  private enum Mode {
    PROBING,
    STREAMING,
    /** The log cannot catch the copy up. Files are sent once the copy no longer counts. */
    FILES,
    DIVERGED
  }

  private record SentBatch(long lastSeqNo, long bytes) {}

  final long allocationId;
  final NodeIdentity node;

  /** Whether the copy counts toward the commit point and the barrier. */
  boolean counted;

  /** The epoch at which its addition to the in-sync set was last requested, or -1. */
  long additionEpoch = -1;

  /** When the silent copy may be removed; the maximum until the master has answered a report. */
  long removalNanos = Long.MAX_VALUE;

  /** The commit point when it began to count; its searches must see that much. */
  long joinSeqNo = -1;

  long leaseExpiryNanos;

  private final ReplicationContext context;
  private final ReplicationGroup group;
  private final ShardLog log;
  private final Deque<SentBatch> unacknowledgedBatches = new ArrayDeque<>();
  private Header header;
  private Mode mode = Mode.PROBING;
  private long nextSeqNo;
  private long unacknowledgedBytes;
  private long rewindStamp;
  private long sentStamp;
  private long sentCommitPoint = -1;
  private long confirmedStamp;
  private long durableSeqNo = -1;
  private long appliedSeqNo = -1;
  private long refreshedSeqNo = -1;
  private long leaseRequestNanos;
  private boolean searched;
  private boolean readingWal;
  private int ticksSinceSend;
  private int silentTicks;
  private int stalledLogTicks;
  private int stalledStoreTicks;

  ReplicaStream(
      ReplicationContext context, ReplicationGroup group, long allocationId, NodeIdentity node) {
    this.context = context;
    this.group = group;
    this.log = group.log;
    this.allocationId = allocationId;
    this.node = node;
    this.header = createHeader();
    sendProbe();
  }

  boolean isStreaming() {
    return mode == Mode.STREAMING;
  }

  boolean isCopyingFiles(long session) {
    return needsFiles() && group.inSync.isRemovable(this) && header.session() == session;
  }

  boolean needsFiles() {
    return mode == Mode.FILES;
  }

  long getDurableSeqNo() {
    return durableSeqNo;
  }

  long getRefreshedSeqNo() {
    return refreshedSeqNo;
  }

  long getConfirmedStamp() {
    return confirmedStamp;
  }

  boolean isSearched() {
    return searched;
  }

  boolean isCongested() {
    return Math.min(durableSeqNo, log.getCommitPoint()) - appliedSeqNo > MAX_APPLY_LAG;
  }

  /** Returns whether the copy has not answered for long enough to tell the master. */
  boolean isOverdue() {
    return silentTicks >= OVERDUE_TICKS;
  }

  boolean isSilent() {
    return silentTicks >= SILENCE_TICKS;
  }

  /** Returns whether requests that wait for this copy would wait indefinitely. */
  boolean isFailing() {
    return mode == Mode.FILES
        || mode == Mode.DIVERGED
        || isSilent()
        || stalledLogTicks >= STALLED_LOG_TICKS
        || stalledStoreTicks >= STALLED_STORE_TICKS;
  }

  /** Returns whether counting the copy would hold up writes for about one round trip at most. */
  boolean isCaughtUp() {
    return isStreaming()
        && nextSeqNo > log.getLastSeqNo()
        && !isCongested()
        && silentTicks <= RESEND_TICKS
        && stalledLogTicks <= RESEND_TICKS
        && stalledStoreTicks < STALLED_STORE_TICKS;
  }

  void handleAck(StreamMessage.Ack ack) {
    if (ack.header().session() != header.session() || mode == Mode.FILES) {
      return;
    }
    if (!isStreaming()) {
      mode = Mode.STREAMING;
      stalledLogTicks = 0;
      rewindTo(ack.lastSeqNo() + 1);
      if (nextSeqNo == 0 && !counted && log.getCommitPoint() > MAX_REPLAYED_HISTORY) {
        switchToFiles();
        return;
      }
    } else if (ack.missing() && ack.stamp() > rewindStamp) {
      rewindTo(Math.max(ack.lastSeqNo(), durableSeqNo) + 1);
    }
    Invariants.checkInvariant(
        ack.lastSeqNo() <= log.getLastSeqNo(),
        "shard %s: a replica acknowledged seqNo %s, but the primary's log ends at %s",
        header.shardId(),
        ack.lastSeqNo(),
        log.getLastSeqNo());
    silentTicks = 0;
    stalledLogTicks = ack.durableSeqNo() > durableSeqNo ? 0 : stalledLogTicks;
    stalledStoreTicks = ack.appliedSeqNo() > appliedSeqNo ? 0 : stalledStoreTicks;
    confirmedStamp = Math.max(confirmedStamp, ack.stamp());
    durableSeqNo = Math.max(durableSeqNo, ack.durableSeqNo());
    appliedSeqNo = Math.max(appliedSeqNo, ack.appliedSeqNo());
    refreshedSeqNo = Math.max(refreshedSeqNo, ack.refreshedSeqNo());
    leaseRequestNanos = Math.max(leaseRequestNanos, ack.requestNanos());
    nextSeqNo = Math.max(nextSeqNo, ack.lastSeqNo() + 1);
    searched = ack.searched();
    while (!unacknowledgedBatches.isEmpty()
        && unacknowledgedBatches.getFirst().lastSeqNo <= durableSeqNo) {
      unacknowledgedBytes -= unacknowledgedBatches.removeFirst().bytes;
    }
    sendEntries();
  }

  void handleUnmatched(StreamMessage.Unmatched message) {
    long session = message.header().session();
    if (session != 0 && session != header.session()) {
      return;
    }
    silentTicks = 0;
    switch (message.reason()) {
      case NOT_READY -> {}
      case READY -> restartSession();
      case NEEDS_FILES -> switchToFiles();
      case DIVERGED -> mode = Mode.DIVERGED;
    }
  }

  /** Sends the entries that the window allows. */
  void sendEntries() {
    while (isStreaming()
        && !readingWal
        && nextSeqNo <= log.getLastSeqNo()
        && unacknowledgedBytes < WINDOW_BYTES
        && !isSilent()
        && context.network.isWritable(node.address())) {
      if (log.isCached(nextSeqNo)) {
        sendAppend(log.readCached(nextSeqNo, log.getLastSeqNo()), true);
      } else if (nextSeqNo < log.getFirstSeqNo()) {
        switchToFiles();
      } else {
        sendFromWal();
      }
    }
  }

  /** Makes sure that a message with a stamp of at least {@code stamp} has been sent. */
  void requestConfirmation(long stamp) {
    if (isStreaming() && sentStamp < stamp) {
      sendAppend(List.of(), true);
    }
  }

  /**
   * Sends the commit point and the refresh targets; unless {@code forced}, only a new commit point.
   */
  void sendProgress(boolean forced) {
    if (isStreaming() && (forced || sentCommitPoint < log.getCommitPoint())) {
      sendAppend(List.of(), false);
    }
  }

  /** Grants a lease that ends no later than the primary's own, at {@code expiryNanos}. */
  void grantLease(long expiryNanos) {
    long remainingNanos = expiryNanos - context.scheduler.getNanos();
    if (isStreaming() && remainingNanos > 0) {
      leaseExpiryNanos = Math.max(leaseExpiryNanos, expiryNanos);
      sendMessage(
          new StreamMessage.LeaseGrant(
              header, leaseRequestNanos, ReadLease.discountDrift(remainingNanos), joinSeqNo));
    }
  }

  /** Counts timeouts, and repeats whatever has not been answered. */
  void handleTick() {
    boolean logAwaited = !isStreaming() || durableSeqNo < log.getLastSeqNo();
    boolean storeAwaited = isCongested() || (counted && refreshedSeqNo < group.getForcedSeqNo());
    boolean awaited =
        logAwaited
            || storeAwaited
            || confirmedStamp < Math.max(sentStamp, group.getBarrierStamp())
            || (counted && refreshedSeqNo < group.getAwaitedSeqNo());
    stalledLogTicks = logAwaited ? stalledLogTicks + 1 : 0;
    stalledStoreTicks = storeAwaited ? stalledStoreTicks + 1 : 0;
    silentTicks = awaited ? silentTicks + 1 : 0;
    ticksSinceSend++;
    boolean urgent = !isFailing();
    if (!awaited || ticksSinceSend < (urgent ? RESEND_TICKS : IDLE_RESEND_TICKS)) {
      return;
    }
    switch (mode) {
      case PROBING, DIVERGED -> sendProbe();
      case FILES -> sendStartFileCopy();
      case STREAMING -> {
        sendEntries();
        if (isStreaming()) {
          sendAppend(List.of(), true);
        }
      }
    }
  }

  /** Starts the file copy, unless the copy still counts: the file copy discards its log. */
  private void sendStartFileCopy() {
    if (isCopyingFiles(header.session()) && group.isEstablished()) {
      ticksSinceSend = 0;
      sendMessage(new StreamMessage.StartFileCopy(header));
    }
  }

  private void switchToFiles() {
    mode = Mode.FILES;
    sendStartFileCopy();
  }

  private void restartSession() {
    header = createHeader();
    mode = Mode.PROBING;
    durableSeqNo = -1;
    appliedSeqNo = -1;
    refreshedSeqNo = -1;
    // A store that has reopened can be behind the refreshes that it acknowledged.
    joinSeqNo = Math.max(joinSeqNo, log.getCommitPoint());
    sendProbe();
  }

  private void rewindTo(long seqNo) {
    nextSeqNo = seqNo;
    rewindStamp = sentStamp;
    unacknowledgedBatches.clear();
    unacknowledgedBytes = 0;
  }

  private void sendFromWal() {
    readingWal = true;
    long firstSeqNo = nextSeqNo;
    context.backgroundExecutor.submitTask(
        log.prepareRead(firstSeqNo, log.getLastSeqNo()),
        Callback.createCallback(
            entries -> {
              readingWal = false;
              if (group.containsStream(this) && isStreaming()) {
                if (nextSeqNo == firstSeqNo) {
                  sendAppend(entries, true);
                }
                sendEntries();
              }
            },
            _ -> {
              readingWal = false;
              if (group.containsStream(this) && isStreaming()) {
                switchToFiles(); // The record was released meanwhile, or is corrupt.
              }
            }));
  }

  private void sendProbe() {
    ticksSinceSend = 0;
    sentStamp = group.createStamp();
    sendMessage(new StreamMessage.Probe(header, sentStamp, group.getTerms()));
  }

  private void sendAppend(List<LogEntry> entries, boolean acknowledged) {
    if (acknowledged) {
      ticksSinceSend = 0;
      sentStamp = group.createStamp();
    }
    sentCommitPoint = log.getCommitPoint();
    sendMessage(
        new StreamMessage.Append(
            header,
            acknowledged ? sentStamp : 0,
            nextSeqNo,
            entries,
            sentCommitPoint,
            group.getForcedSeqNo(),
            group.getAwaitedSeqNo()));
    if (!entries.isEmpty()) {
      nextSeqNo += entries.size();
      long bytes = ShardLog.sumBytes(entries);
      unacknowledgedBatches.add(new SentBatch(nextSeqNo - 1, bytes));
      unacknowledgedBytes += bytes;
    }
  }

  private void sendMessage(StreamMessage.ToReplica message) {
    context.network.sendMessage(node.address(), message);
  }

  private Header createHeader() {
    return new Header(
        group.shardId, group.primaryTerm, allocationId, node.bootId(), group.createStamp());
  }
}
