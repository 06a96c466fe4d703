package wulan.replication;

import java.util.List;
import wulan.replication.log.LogEntry;
import wulan.replication.log.ShardLog;

/**
 * Sends a primary's operations to one process of one other copy, and records the replies in that
 * copy's {@link ReplicaProgress}. Data loop only.
 */
final class ReplicaStream {
  final ReplicaProgress progress;
  final ReplicaRecovery recovery;

  private final ReplicationContext context;
  private final TermState term;
  private final ShardLog log;
  private long sentCommitPoint = -1;

  /** Starts the first session. */
  ReplicaStream(ReplicationContext context, TermState term, ReplicaProgress progress) {
    this.context = context;
    this.term = term;
    this.log = term.log;
    this.progress = progress;
    this.recovery = new ReplicaRecovery(context, term, progress);
    recovery.startSession();
  }

  void handleAck(StreamMessage.Ack ack) {
    if (ack.header().session() != progress.getSession() || progress.needsFiles()) {
      return;
    }
    if (progress.isStreaming()) {
      progress.rewindIfMissing(ack);
    } else {
      recovery.handleMatch(ack.lastSeqNo());
    }
    if (progress.isStreaming()) {
      progress.recordAck(ack);
      progress.checkInvariants(log.getLastSeqNo());
      sendEntries();
    }
  }

  /** Sends the entries that the window allows. */
  void sendEntries() {
    while (progress.isWindowOpen()
        && !recovery.isReadingLog()
        && progress.getNextSeqNo() <= log.getLastSeqNo()
        && context.network.isWritable(progress.node.address())) {
      long firstSeqNo = progress.getNextSeqNo();
      if (log.isCached(firstSeqNo)) {
        sendAppend(log.readCached(firstSeqNo, log.getLastSeqNo()), true);
      } else {
        recovery.readEntries(
            firstSeqNo, log.getLastSeqNo(), entries -> sendReadEntries(firstSeqNo, entries));
      }
    }
  }

  /** Makes sure that a message with a send time of at least {@code sendTime} has been sent. */
  void requestConfirmation(long sendTime) {
    if (progress.isStreaming() && progress.getLastSendTime() < sendTime) {
      sendAppend(List.of(), true);
    }
  }

  /**
   * Sends the commit point and the refresh targets; unless {@code forced}, only a new commit point.
   */
  void sendProgress(boolean forced) {
    if (progress.isStreaming() && (forced || sentCommitPoint < log.getCommitPoint())) {
      sendAppend(List.of(), false);
    }
  }

  /** Grants a lease that ends no later than the primary's own, at {@code expiryNanos}. */
  void grantLease(long expiryNanos) {
    long remainingNanos = expiryNanos - context.scheduler.getNanos();
    if (progress.isStreaming() && remainingNanos > 0) {
      progress.recordLeaseGrant(expiryNanos);
      context.network.sendMessage(
          progress.node.address(),
          new StreamMessage.LeaseGrant(
              recovery.createHeader(),
              progress.getLeaseRequestNanos(),
              ReadLease.discountDrift(remainingNanos),
              progress.getJoinSeqNo()));
    }
  }

  /** Counts the timeouts, and sends again whatever the copy has not answered. */
  void handleTick() {
    boolean required = progress.isRequiredForCommit();
    boolean logAwaited = !progress.isStreaming() || progress.getDurableSeqNo() < log.getLastSeqNo();
    boolean storeAwaited =
        progress.isCongested(log.getCommitPoint())
            || (required && progress.getRefreshedSeqNo() < term.getForcedSeqNo());
    boolean replyAwaited =
        progress.getConfirmedSendTime()
                < Math.max(progress.getLastSendTime(), term.getBarrierSendTime())
            || (required && progress.getRefreshedSeqNo() < term.getAwaitedSeqNo());
    if (!progress.countTick(logAwaited, storeAwaited, replyAwaited)) {
      return;
    }
    if (!progress.isStreaming()) {
      recovery.resendRequest();
      return;
    }
    sendEntries();
    if (progress.isStreaming()) {
      sendAppend(List.of(), true);
    }
  }

  /** The stream can have been rewound while the entries from {@code firstSeqNo} were read. */
  private void sendReadEntries(long firstSeqNo, List<LogEntry> entries) {
    if (progress.getNextSeqNo() == firstSeqNo) {
      sendAppend(entries, true);
    }
    sendEntries();
  }

  private void sendAppend(List<LogEntry> entries, boolean confirmationRequired) {
    if (confirmationRequired) {
      progress.recordSend(term.createSendTime());
    }
    sentCommitPoint = log.getCommitPoint();
    context.network.sendMessage(
        progress.node.address(),
        new StreamMessage.Append(
            recovery.createHeader(),
            confirmationRequired ? progress.getLastSendTime() : 0,
            progress.getNextSeqNo(),
            entries,
            sentCommitPoint,
            term.getForcedSeqNo(),
            term.getAwaitedSeqNo()));
    if (!entries.isEmpty()) {
      progress.recordSentBatch(entries.size(), ShardLog.sumBytes(entries));
    }
  }
}
