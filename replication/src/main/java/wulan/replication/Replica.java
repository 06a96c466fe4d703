package wulan.replication;

import java.util.List;
import wulan.replication.StreamMessage.Append;
import wulan.replication.StreamMessage.Header;
import wulan.replication.StreamMessage.Reason;
import wulan.replication.log.LogEntry;
import wulan.replication.log.ShardLog;
import wulan.runtime.NodeAddress;

/** A copy's side of the stream from the primary of one term. Data loop only. */
final class Replica {
  private final ReplicationContext context;
  private final ShardLog log;
  private final StoreDriver store;
  private final ReadLease lease;
  private final NodeAddress primaryAddress;
  private final LogMatcher matcher;
  private Header header;

  /** Whether the log is durably a prefix of the primary's. */
  private boolean matched;

  private boolean closed;
  private long highestSendTime;
  private boolean missing;
  private long primaryCommitPoint = -1;
  private long awaitedSeqNo = -1;
  private long reportedAppliedSeqNo = -1;
  private long reportedRefreshedSeqNo = -1;
  private boolean ackScheduled;

  /** Asks the primary for a session; {@code header} has none yet. */
  Replica(
      ReplicationContext context,
      ShardLog log,
      StoreDriver store,
      ReadLease lease,
      NodeAddress primaryAddress,
      Header header,
      long historyId) {
    this.context = context;
    this.log = log;
    this.store = store;
    this.lease = lease;
    this.primaryAddress = primaryAddress;
    this.header = header;
    this.matcher = new LogMatcher(log, historyId);
    sendUnmatched(header, Reason.READY);
  }

  long getPrimaryTerm() {
    return header.primaryTerm();
  }

  boolean isDiverged() {
    return matcher.isDiverged();
  }

  /** Returns whether {@code session} is older than the current one. */
  boolean isStaleSession(long session) {
    return session < header.session();
  }

  void close() {
    closed = true;
  }

  void handleProbe(StreamMessage.Probe probe) {
    if (isStaleSession(probe.header().session())) {
      return;
    }
    header = probe.header();
    highestSendTime = Math.max(highestSendTime, probe.sendTime());
    Reason refusal = matcher.matchLog(probe);
    if (refusal != null) {
      sendUnmatched(header, refusal);
      return;
    }
    log.awaitDurable(
        () -> {
          matched = true;
          scheduleAck();
        });
  }

  void handleAppend(Append append) {
    if (!acceptSession(append.header())) {
      return;
    }
    long nextSeqNo = log.getLastSeqNo() + 1;
    if (append.sendTime() > highestSendTime) {
      highestSendTime = append.sendTime();
      missing = append.firstSeqNo() > nextSeqNo;
    }
    List<LogEntry> entries = append.entries();
    if (!entries.isEmpty()
        && context.nodeLog.getWal().getPendingBytes() > context.options.maxBacklogBytes()) {
      return; // The disk is behind. The primary finds these missing, and sends them again.
    }
    if (append.firstSeqNo() <= nextSeqNo && append.firstSeqNo() + entries.size() > nextSeqNo) {
      int knownCount = (int) (nextSeqNo - append.firstSeqNo());
      log.appendEntries(
          entries.subList(knownCount, entries.size()),
          context.pacer.getIntervalNanos(),
          this::handleDurable);
    } else if (append.sendTime() != 0) {
      scheduleAck();
    }
    primaryCommitPoint = Math.max(primaryCommitPoint, append.commitPoint());
    log.advanceCommitPoint(primaryCommitPoint);
    store.applier.requestRefresh(append.forcedSeqNo());
    awaitedSeqNo = Math.max(awaitedSeqNo, append.awaitedSeqNo());
    handleStoreProgress();
  }

  void handleLeaseGrant(StreamMessage.LeaseGrant grant) {
    if (acceptSession(grant.header())) {
      lease.extendLease(grant.requestNanos() + grant.durationNanos(), grant.minSeqNo());
      store.applier.requestRefresh(grant.minSeqNo());
    }
  }

  /** Reports progress only if the primary waits for it. */
  void handleStoreProgress() {
    boolean refreshAwaited =
        reportedRefreshedSeqNo < awaitedSeqNo
            && store.applier.getRefreshedSeqNo() > reportedRefreshedSeqNo;
    boolean lagReported =
        log.getCommitPoint() - reportedAppliedSeqNo > ReplicaProgress.MAX_APPLY_LAG / 2
            && store.getAppliedSeqNo() > reportedAppliedSeqNo;
    if (refreshAwaited || lagReported) {
      scheduleAck();
    }
  }

  /** Sends one acknowledgement for everything that happens in this loop iteration. */
  void scheduleAck() {
    if (!ackScheduled) {
      ackScheduled = true;
      context.scheduler.executeTask(this::sendAck);
    }
  }

  private boolean acceptSession(Header received) {
    if (received.session() > header.session()) {
      sendUnmatched(received, Reason.READY);
    }
    return matched && received.session() == header.session();
  }

  private void handleDurable() {
    if (closed) {
      return;
    }
    if (log.advanceCommitPoint(primaryCommitPoint)) {
      store.advanceStore();
    }
    if (context.isBacklogFull()) {
      log.evictThrough(log.getDurableSeqNo());
    }
    scheduleAck();
  }

  private void sendAck() {
    ackScheduled = false;
    if (closed || !matched) {
      return;
    }
    long nowNanos = context.scheduler.getNanos();
    reportedAppliedSeqNo = store.getAppliedSeqNo();
    reportedRefreshedSeqNo = store.applier.getRefreshedSeqNo();
    context.network.sendMessage(
        primaryAddress,
        new StreamMessage.Ack(
            header,
            highestSendTime,
            missing,
            log.getLastSeqNo(),
            log.getDurableSeqNo(),
            reportedAppliedSeqNo,
            reportedRefreshedSeqNo,
            nowNanos,
            lease.isRecentlySearched(nowNanos)));
  }

  private void sendUnmatched(Header replyHeader, Reason reason) {
    context.network.sendMessage(primaryAddress, new StreamMessage.Unmatched(replyHeader, reason));
  }
}
