package wulan.replication.shard;

import org.jspecify.annotations.Nullable;
import wulan.replication.group.ReplicationGroup;
import wulan.replication.log.ShardLog;
import wulan.replication.log.TermHistory;
import wulan.replication.write.IndexingCostWindow;
import wulan.runtime.Invariants;
import wulan.runtime.ShardId;
import wulan.runtime.task.Scheduler;
import wulan.state.shard.TermStart;

/**
 * What a primary knows about its own term, apart from the progress of the other copies. The {@link
 * ReplicationGroup} changes it, and the streams read it to fill their messages. Data loop only.
 */
public final class TermState {
  public final ShardId shardId;
  public final long primaryTerm;
  public final ShardLog log;

  /** The terms of the log, including this one. */
  public final TermHistory terms;

  /** The end of the log that this term inherited. The primary commits it before it serves. */
  public final long inheritedSeqNo;

  public final IndexingCostWindow indexingCosts = new IndexingCostWindow();

  private final Scheduler scheduler;
  private long lastSendTime;
  private long barrierSendTime;
  private long announcedSeqNo = -1;
  private long forcedSeqNo = -1;
  private long awaitedSeqNo = -1;
  private long importSeqNo = -1;
  private boolean established;

  public TermState(Scheduler scheduler, ShardId shardId, long primaryTerm, ShardLog log) {
    this.scheduler = scheduler;
    this.shardId = shardId;
    this.primaryTerm = primaryTerm;
    this.log = log;
    this.inheritedSeqNo = log.getLastSeqNo();
    Invariants.checkInvariant(
        log.getTerms().getTerm(inheritedSeqNo) < primaryTerm,
        "shard %s starts term %s with the log %s",
        shardId,
        primaryTerm,
        log.getTerms());
    this.terms = log.getTerms().extendHistory(primaryTerm, inheritedSeqNo + 1);
  }

  /**
   * Returns the monotonic time in nanoseconds, raised if necessary so that no two calls return the
   * same value. A copy confirms the term by echoing the send time of a message.
   */
  public long createSendTime() {
    lastSendTime = Math.max(lastSendTime + 1, scheduler.getNanos());
    return lastSendTime;
  }

  /** Returns the start of this term, or null once a durable operation shows it in the log. */
  public @Nullable TermStart findEmptyTermStart() {
    return log.getDurableSeqNo() > inheritedSeqNo
        ? null
        : new TermStart(primaryTerm, inheritedSeqNo);
  }

  /** Starts a read barrier, and returns the send time that every required copy must confirm. */
  public long startBarrier() {
    barrierSendTime = createSendTime();
    return barrierSendTime;
  }

  public long getBarrierSendTime() {
    return barrierSendTime;
  }

  /** Returns the sequence number up to which every copy must refresh without delay. */
  public long getForcedSeqNo() {
    return forcedSeqNo;
  }

  /** Returns the sequence number up to which every copy must report its refreshes. */
  public long getAwaitedSeqNo() {
    return awaitedSeqNo;
  }

  /** Records that a request waits for a refresh of {@code seqNo}. */
  public void raiseRefreshTargets(long seqNo, boolean forced) {
    awaitedSeqNo = Math.max(awaitedSeqNo, seqNo);
    if (forced) {
      forcedSeqNo = Math.max(forcedSeqNo, seqNo);
    }
  }

  /** Returns the last operation that an import has written in this term, or -1. */
  public long getImportSeqNo() {
    return importSeqNo;
  }

  public void recordImport(long seqNo) {
    importSeqNo = seqNo;
  }

  /** Records that a copy was sent {@code commitLimit}, and may commit up to it on its own. */
  public void recordAnnouncement(long commitLimit) {
    announcedSeqNo = Math.max(announcedSeqNo, commitLimit);
  }

  /**
   * Returns the highest sequence number that any copy may have committed. A copy that lacks it must
   * not become promotable: its promotion would discard an operation that a search has returned.
   */
  public long getRequiredSeqNo() {
    return Math.max(Math.max(inheritedSeqNo, announcedSeqNo), log.getCommitPoint());
  }

  /** Returns whether the required copies have matched the inherited log, and it is committed. */
  public boolean isEstablished() {
    return established;
  }

  public void markEstablished() {
    Invariants.checkInvariant(
        log.getCommitPoint() >= inheritedSeqNo,
        "shard %s establishes term %s at commit point %s, before its inherited seqNo %s",
        shardId,
        primaryTerm,
        log.getCommitPoint(),
        inheritedSeqNo);
    established = true;
  }
}
