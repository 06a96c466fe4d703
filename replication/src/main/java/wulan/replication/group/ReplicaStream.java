package wulan.replication.group;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.replication.ReplicationContext;
import wulan.replication.group.StreamMessage.Targets;
import wulan.replication.log.LogEntry;
import wulan.replication.log.ShardLog;
import wulan.replication.recovery.ReplicaRecovery;
import wulan.replication.shard.TermState;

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
  private final InSyncTracker inSync;

  /** The targets in the last message of this session, or null. */
  private @Nullable Targets sentTargets;

  /** Starts the first session. */
  ReplicaStream(
      ReplicationContext context, TermState term, InSyncTracker inSync, ReplicaProgress progress) {
    this.context = context;
    this.term = term;
    this.log = term.log;
    this.inSync = inSync;
    this.progress = progress;
    this.recovery = new ReplicaRecovery(context, term, progress);
    recovery.startSession();
  }

  void handleAck(StreamMessage.Ack ack) {
    if (ack.header().session() != progress.getSession() || progress.needsRecovery()) {
      return;
    }
    if (progress.isStreaming()) {
      progress.rewindIfMissing(ack);
    } else {
      sentTargets = null;
      recovery.handleMatch(ack.lastSeqNo());
    }
    if (progress.isStreaming()) {
      if (ack.sendTime() > progress.getConfirmedSendTime()) {
        context.replicaReplyCount++;
        context.replicaReplyNanos += Math.max(0, context.scheduler.getNanos() - ack.sendTime());
      }
      progress.recordAck(ack);
      progress.checkInvariants(log.getLastSeqNo());
    }
  }

  /** Sends the operations that the window allows, and the targets if they have changed. */
  void sendUpdates() {
    sendEntries();
    if (progress.isStreaming() && !createTargets().equals(sentTargets)) {
      sendAppend(List.of(), false);
    }
  }

  /** Makes sure that a message with a send time of at least {@code sendTime} has been sent. */
  void requestConfirmation(long sendTime) {
    if (progress.isStreaming() && progress.getLastSendTime() < sendTime) {
      sendAppend(List.of(), true);
    }
  }

  /** Counts the timeouts, and sends again whatever the copy has not answered. */
  void handleTick() {
    Targets targets = createTargets();
    boolean required = progress.isRequiredForCommit();
    boolean logAwaited =
        !progress.isStreaming() || progress.getDurableSeqNo() < log.getDurableSeqNo();
    long committedSeqNo = Math.min(targets.commitLimit(), progress.getDurableSeqNo());
    progress.recordCommitPoint(log.getCommitPoint());
    progress.recordRequiredPositions(log.getDurableSeqNo(), committedSeqNo);
    boolean storeAwaited =
        progress.isCongested(log.getCommitPoint())
            || progress.hasJoinBacklog(log.getCommitPoint())
            || (required
                && (progress.isBehindWindow(term.indexingCosts, log.getCommitPoint())
                    || progress.getVisibleSeqNo() < committedSeqNo
                    || progress.getRefreshedSeqNo()
                        < Math.min(targets.forcedSeqNo(), committedSeqNo)));
    boolean replyAwaited =
        progress.getConfirmedSendTime()
                < Math.max(progress.getLastSendTime(), term.getBarrierSendTime())
            || (required && progress.getRefreshedSeqNo() < term.getAwaitedSeqNo())
            || (targets.mayServe() && !progress.isServing())
            || progress.isAtFloodStage(); // No write flows, so only this learns of free space.
    boolean resendDue = progress.countTick(logAwaited, storeAwaited, replyAwaited);
    checkLink();
    if (!resendDue) {
      return;
    }
    if (progress.isStreaming()) {
      sendAppend(List.of(), true);
    } else {
      recovery.resendRequest();
    }
  }

  /**
   * Looks for a relay to a copy that does not reply. A relay hides a broken link from the timeouts
   * of the stream, so the pings that report it to the master start here too.
   */
  private void checkLink() {
    if (progress.needsRouteCheck()) {
      context.streamChannel.reportSilence(progress.node.address());
    }
    if (context.streamChannel.isDirectLinkBroken(progress.node.address())) {
      context.peerProber.probePeer(progress.node);
    }
  }

  /**
   * An operation is sent only after the primary has synced it. The commit limit then already covers
   * it if the receiver is the only other copy, which needs no second message to commit it.
   */
  private void sendEntries() {
    while (progress.isWindowOpen()
        && !recovery.isReadingLog()
        && progress.getNextSeqNo() <= log.getDurableSeqNo()
        && context.streamChannel.isWritable(progress.node.address())) {
      long firstSeqNo = progress.getNextSeqNo();
      if (log.isCached(firstSeqNo)) {
        sendAppend(log.readCached(firstSeqNo, log.getDurableSeqNo()), true);
      } else {
        recovery.readEntries(
            firstSeqNo, log.getDurableSeqNo(), entries -> sendReadEntries(firstSeqNo, entries));
      }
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
    long firstSeqNo = progress.getNextSeqNo();
    if (confirmationRequired) {
      progress.recordSend(term.createSendTime());
    }
    if (!entries.isEmpty()) {
      progress.recordSentBatch(entries.size(), ShardLog.sumBytes(entries));
    }
    Targets targets = createTargets();
    sentTargets = targets;
    term.recordAnnouncement(targets.commitLimit());
    context.streamChannel.sendMessage(
        progress.node.address(),
        new StreamMessage.Append(
            recovery.createHeader(),
            confirmationRequired ? progress.getLastSendTime() : 0,
            firstSeqNo,
            entries,
            targets));
  }

  /** The commit limit stops at what was sent, so that it causes no message to a lagging copy. */
  private Targets createTargets() {
    boolean required = progress.isRequiredForCommit();
    long joinSeqNo = required ? progress.getJoinSeqNo() : -1;
    return new Targets(
        Math.min(inSync.computeCommitLimit(progress), progress.getNextSeqNo() - 1),
        Math.max(term.getForcedSeqNo(), joinSeqNo),
        Math.max(term.getAwaitedSeqNo(), joinSeqNo),
        required && term.isEstablished(),
        Math.min(term.getImportSeqNo(), progress.getNextSeqNo() - 1));
  }
}
