package wulan.replication;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.replication.StreamMessage.Reason;
import wulan.replication.log.ShardLog;

/**
 * A copy's side of the start of a session: decides whether its log may be truncated to a prefix of
 * the primary's. {@link ReplicaRecovery} is the primary's side. Data loop only.
 */
final class LogMatcher {
  private static final Logger LOG = LoggerFactory.getLogger(LogMatcher.class);

  private final ShardLog log;
  private final long historyId;
  private boolean diverged;

  LogMatcher(ShardLog log, long historyId) {
    this.log = log;
    this.historyId = historyId;
  }

  /** Returns whether the copy has refused a probe because it has data that the primary lacks. */
  boolean isDiverged() {
    return diverged;
  }

  /**
   * Truncates the log to the part that it shares with the primary's, and returns null; the
   * truncation is not yet durable. Or leaves the log unchanged, and returns the reason.
   */
  @Nullable Reason matchLog(StreamMessage.Probe probe) {
    long matchPoint = log.getTerms().findMatchPoint(probe.terms(), log.getLastSeqNo());
    if (matchPoint >= log.getCommitPoint()) {
      log.truncateAfter(matchPoint);
      return null;
    }
    // The store cannot be rolled back, and only an operator discards acknowledged operations.
    if (log.getTerms().getTerm(log.getCommitPoint()) < historyId) {
      return Reason.NEEDS_FILES;
    }
    if (!diverged) {
      LOG.error(
          "shard {}: this copy has committed operations up to seqNo {}, but the primary has lost those"
              + " after {}; the copy is kept and stays out of sync",
          probe.header().shardId(),
          log.getCommitPoint(),
          matchPoint);
    }
    diverged = true;
    return Reason.DIVERGED;
  }
}
