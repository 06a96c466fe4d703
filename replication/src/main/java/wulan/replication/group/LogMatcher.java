package wulan.replication.group;

import org.jspecify.annotations.Nullable;
import wulan.replication.group.StreamMessage.Reason;
import wulan.replication.log.ShardLog;
import wulan.replication.recovery.ReplicaRecovery;
import wulan.replication.store.FileRetention;

/**
 * A copy's side of the start of a session: truncates its log to a prefix of the primary's if {@link
 * FileRetention} allows it. {@link ReplicaRecovery} is the primary's side. Data loop only.
 */
public final class LogMatcher {
  private final ShardLog log;
  private final FileRetention retention;

  /** The session of the last probe, or 0, and the reason for which it was refused. */
  private long session;

  private @Nullable Reason refusal;

  public LogMatcher(ShardLog log, FileRetention retention) {
    this.log = log;
    this.retention = retention;
  }

  /**
   * Truncates the log to the part that it shares with the primary's, and returns null; the
   * truncation is not yet durable. Or leaves the log unchanged, and returns the reason.
   */
  public @Nullable Reason matchLog(StreamMessage.Probe probe) {
    session = probe.header().session();
    long matchPoint = log.getTerms().findMatchPoint(probe.terms(), log.getLastSeqNo());
    if (!retention.mayDiscardAfter(matchPoint, probe.terms())) {
      refusal = Reason.DIVERGED;
    } else if (matchPoint < log.getCommitPoint()) {
      refusal = Reason.NEEDS_FILES; // The store cannot be rolled back.
    } else {
      refusal = null;
      log.truncateAfter(matchPoint);
    }
    return refusal;
  }

  /** Returns whether the probe of {@code probedSession} has shown that the copy may be replaced. */
  public boolean isReplaceableIn(long probedSession) {
    return session == probedSession && refusal != Reason.DIVERGED;
  }

  /** Returns whether the last probe has left the log as a prefix of the primary's. */
  public boolean isPrefix() {
    return session != 0 && refusal == null;
  }
}
