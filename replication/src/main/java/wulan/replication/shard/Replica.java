package wulan.replication.shard;

import java.util.List;
import wulan.replication.ReplicationContext;
import wulan.replication.group.LogMatcher;
import wulan.replication.group.ReplicaProgress;
import wulan.replication.group.StreamMessage;
import wulan.replication.group.StreamMessage.Append;
import wulan.replication.group.StreamMessage.Header;
import wulan.replication.group.StreamMessage.Reason;
import wulan.replication.log.LogEntry;
import wulan.replication.log.RequestTable;
import wulan.replication.log.ShardLog;
import wulan.replication.store.StoreApplier;
import wulan.replication.store.StoreDriver;
import wulan.runtime.network.NodeAddress;

/**
 * A copy's side of the stream from the primary of one term. It appends the primary's operations in
 * order, commits them up to the primary's commit limit, and reports its progress. Data loop only.
 */
final class Replica {
  final LogMatcher matcher;

  private final ReplicationContext context;
  private final ShardLog log;
  private final StoreDriver store;
  private final NodeAddress primaryAddress;
  private Header header;

  /** Whether the log is durably a prefix of the primary's. */
  private boolean matched;

  private boolean closed;
  private long highestSendTime;

  /** Whether the message with the highest send time started after the end of the log. */
  private boolean missing;

  /** The highest {@link StreamMessage.Targets#commitLimit} received in this term. */
  private long commitLimit = -1;

  private long awaitedSeqNo = -1;
  private long reportedVisibleSeqNo = -1;
  private long reportedAppliedSeqNo = -1;
  private long reportedRefreshedSeqNo = -1;
  private boolean ackScheduled;

  /** Asks the primary to start a session. The session of {@code header} is 0. */
  Replica(
      ReplicationContext context,
      ShardLog log,
      StoreDriver store,
      NodeAddress primaryAddress,
      Header header,
      LogMatcher matcher) {
    this.context = context;
    this.log = log;
    this.store = store;
    this.primaryAddress = primaryAddress;
    this.header = header;
    this.matcher = matcher;
    sendUnmatched(header, Reason.READY);
  }

  /** Returns whether {@code session} is older than the current one. */
  boolean isStaleSession(long session) {
    return session < header.session();
  }

  void close() {
    closed = true;
  }

  /** Starts the session of {@code probe}, and acknowledges it once any truncation is durable. */
  void handleProbe(StreamMessage.Probe probe) {
    if (isStaleSession(probe.header().session())) {
      return;
    }
    header = probe.header();
    highestSendTime = Math.max(highestSendTime, probe.sendTime());
    Reason refusal = matcher.matchLog(probe);
    if (refusal == null && !restoreRequests(probe)) {
      refusal = Reason.NEEDS_REQUESTS;
    }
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
      return; // The disk is behind. The primary finds the entries missing, and sends them again.
    }
    if (append.firstSeqNo() <= nextSeqNo && append.firstSeqNo() + entries.size() > nextSeqNo) {
      int knownCount = (int) (nextSeqNo - append.firstSeqNo());
      log.appendEntries(entries.subList(knownCount, entries.size()), this::handleDurable);
    } else if (append.sendTime() != 0) {
      scheduleAck();
    }
    applyTargets(append.targets());
  }

  /** Sends an acknowledgement if the store has made progress that the primary waits for. */
  void handleStoreProgress() {
    StoreApplier applier = store.applier;
    boolean refreshAwaited =
        reportedRefreshedSeqNo < awaitedSeqNo
            && applier.getRefreshedSeqNo() > reportedRefreshedSeqNo;
    boolean lagReported =
        log.getCommitPoint() - reportedAppliedSeqNo > ReplicaProgress.MAX_APPLY_LAG / 2
            && applier.getAppliedSeqNo() > reportedAppliedSeqNo;
    if (applier.getVisibleSeqNo() > reportedVisibleSeqNo || refreshAwaited || lagReported) {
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

  /**
   * Returns whether the request table is complete, so that this copy can verify every retry that
   * the primary can once it is promoted. Requires that the log is a prefix of the primary's.
   */
  private boolean restoreRequests(StreamMessage.Probe probe) {
    RequestTable requests = log.getRequests();
    if (requests.needsSnapshot() && probe.requests() != null) {
      requests.restoreSnapshot(probe.requests(), context.scheduler.getNanos());
    }
    return !requests.needsSnapshot();
  }

  /** Returns whether a message belongs to the matched session; asks for a probe if it is newer. */
  private boolean acceptSession(Header received) {
    if (received.session() > header.session()) {
      sendUnmatched(received, Reason.READY);
    }
    return matched && received.session() == header.session();
  }

  private void applyTargets(StreamMessage.Targets targets) {
    commitLimit = Math.max(commitLimit, targets.commitLimit());
    awaitedSeqNo = Math.max(awaitedSeqNo, targets.awaitedSeqNo());
    store.applier.recordImport(targets.importSeqNo());
    log.advanceCommitPoint(commitLimit);
    if (targets.mayServe() && !store.applier.isServing()) {
      store.applier.startServing(targets.forcedSeqNo());
      scheduleAck();
    }
    store.applier.requestRefresh(targets.forcedSeqNo());
    handleStoreProgress();
  }

  /** The local fsync commits every operation that the other required copies have already synced. */
  private void handleDurable() {
    if (closed) {
      return;
    }
    if (log.advanceCommitPoint(commitLimit)) {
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
    reportedVisibleSeqNo = store.applier.getVisibleSeqNo();
    reportedAppliedSeqNo = store.getAppliedSeqNo();
    reportedRefreshedSeqNo = store.applier.getRefreshedSeqNo();
    context.streamChannel.sendMessage(
        primaryAddress,
        new StreamMessage.Ack(
            header,
            highestSendTime,
            missing,
            log.getLastSeqNo(),
            log.getDurableSeqNo(),
            reportedVisibleSeqNo,
            reportedAppliedSeqNo,
            reportedRefreshedSeqNo,
            store.applier.isServing(),
            store.applier.isSearchBlocked(),
            context.diskMonitor.isAtFloodStage(),
            store.losses.wasDamagedAtLastTick()));
  }

  private void sendUnmatched(Header replyHeader, Reason reason) {
    context.streamChannel.sendMessage(
        primaryAddress, new StreamMessage.Unmatched(replyHeader, reason));
  }
}
