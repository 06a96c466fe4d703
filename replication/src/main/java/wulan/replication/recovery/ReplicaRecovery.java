package wulan.replication.recovery;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.replication.ReplicationContext;
import wulan.replication.group.LogMatcher;
import wulan.replication.group.ReplicaProgress;
import wulan.replication.group.StreamMessage;
import wulan.replication.group.StreamMessage.Header;
import wulan.replication.log.LogEntry;
import wulan.replication.log.RequestTable;
import wulan.replication.log.ShardLog;
import wulan.replication.shard.TermState;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;

/**
 * The primary's side of bringing one other copy to the point from which it can be streamed to. It
 * starts each session with a probe, and decides whether the copy catches up from the log or from
 * the store, which {@link RecoverySource} serves. {@link LogMatcher} is the copy's side. Data loop
 * only.
 */
public final class ReplicaRecovery {
  /** A new copy of a longer history copies files, which is cheaper than indexing again. */
  private static final long MAX_REPLAYED_HISTORY = 10_000;

  private final ReplicationContext context;
  private final TermState term;
  private final ReplicaProgress progress;
  private WriteCredit credit;
  private boolean readingLog;
  private Cancellable readSlot = () -> {};

  public ReplicaRecovery(ReplicationContext context, TermState term, ReplicaProgress progress) {
    this.context = context;
    this.term = term;
    this.progress = progress;
    this.credit = new WriteCredit(term.log);
  }

  /** Returns the header of the current session. */
  public Header createHeader() {
    return new Header(
        term.shardId,
        term.primaryTerm,
        progress.allocationId,
        progress.node.bootId(),
        progress.getSession());
  }

  /** Starts a new session, and asks the copy to match its log. */
  public void startSession() {
    progress.startSession(term.createSendTime(), term.getRequiredSeqNo());
    sendProbe(null);
  }

  /** Chooses the log or the store for a copy whose matched log ends at {@code lastSeqNo}. */
  public void handleMatch(long lastSeqNo) {
    progress.startStreaming(lastSeqNo);
    credit = new WriteCredit(term.log);
    if (lastSeqNo < 0
        && !progress.isRequiredForCommit()
        && term.log.getCommitPoint() > MAX_REPLAYED_HISTORY) {
      switchToRecovery();
    }
  }

  public void handleUnmatched(StreamMessage.Unmatched message) {
    long session = message.header().session();
    if (session != 0 && session != progress.getSession()) {
      return;
    }
    progress.recordReply();
    switch (message.reason()) {
      case NOT_READY -> {}
      case READY -> startSession();
      case NEEDS_FILES -> switchToRecovery();
      case DIVERGED -> progress.markDiverged();
      case NEEDS_REQUESTS -> {
        if (!progress.isStreaming() && !progress.needsRecovery()) {
          sendProbe(term.log.getRequests().createSnapshot());
        }
      }
    }
  }

  /** Sends the probe or the start of the recovery again, for a copy that is not streaming. */
  public void resendRequest() {
    if (progress.needsRecovery()) {
      sendStartRecovery();
    } else {
      sendProbe(null);
    }
  }

  /** Returns whether a call of {@link #readEntries} has not yet completed. */
  public boolean isReadingLog() {
    return readingLog;
  }

  /**
   * Reads one batch of entries that are no longer in memory, and passes it to {@code onEntries} if
   * the copy is still streaming. If the WAL cannot supply them, the copy recovers from the store.
   */
  public void readEntries(long firstSeqNo, long lastSeqNo, Consumer<List<LogEntry>> onEntries) {
    if (firstSeqNo < term.log.getFirstSeqNo()) {
      switchToRecovery();
      return;
    }
    readingLog = true;
    if (progress.isRequiredForCommit()) {
      readBatch(firstSeqNo, lastSeqNo, onEntries);
      return;
    }
    readSlot =
        context.fileCopies.logReads.requestSlot(() -> readBatch(firstSeqNo, lastSeqNo, onEntries));
    context.fileCopies.logReads.admitWaiting();
  }

  /** The log and the session can have changed while the read waited for its slot. */
  private void readBatch(long firstSeqNo, long lastSeqNo, Consumer<List<LogEntry>> onEntries) {
    if (firstSeqNo < term.log.getFirstSeqNo() || lastSeqNo > term.log.getLastSeqNo()) {
      context.scheduler.executeTask(() -> finishRead(this::switchToRecovery));
      return;
    }
    context.backgroundExecutor.submitTask(
        term.log.prepareRead(firstSeqNo, lastSeqNo),
        Callback.createCallback(
            entries -> throttleEntries(entries, () -> finishRead(() -> onEntries.accept(entries))),
            // The record is corrupt, or its segment was released during the read.
            _ -> finishRead(this::switchToRecovery)));
  }

  /** Only a copy that no write waits for is throttled. */
  private void throttleEntries(List<LogEntry> entries, Runnable action) {
    if (progress.isRequiredForCommit()) {
      action.run();
    } else {
      long bytes = ShardLog.sumBytes(entries);
      context.throttle.awaitSendPermit(
          term.shardId, bytes, credit.computeThrottledBytes(bytes), action);
    }
  }

  private void finishRead(Runnable action) {
    readingLog = false;
    readSlot.cancelTask();
    context.fileCopies.logReads.admitWaiting();
    if (!progress.isClosed() && progress.isStreaming()) {
      action.run();
    }
  }

  private void switchToRecovery() {
    progress.switchToRecovery();
    sendStartRecovery();
  }

  /** A recovery can discard the copy's log, so it waits until the copy is replaceable. */
  private void sendStartRecovery() {
    if (progress.isRecoveringIn(progress.getSession()) && term.isEstablished()) {
      progress.restartResendTimer();
      context.streamChannel.sendMessage(
          progress.node.address(), new StreamMessage.StartRecovery(createHeader()));
    }
  }

  private void sendProbe(RequestTable.@Nullable Snapshot requests) {
    progress.recordSend(term.createSendTime());
    context.streamChannel.sendMessage(
        progress.node.address(),
        new StreamMessage.Probe(createHeader(), progress.getLastSendTime(), term.terms, requests));
  }
}
