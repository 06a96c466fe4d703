package wulan.replication.log;

import java.util.List;

/**
 * The in-memory description of the entries of one shard in the WAL: their positions, terms and
 * request IDs. Replay and live appends change it through the same methods.
 */
final class LogIndex {
  final LongWindow positions = new LongWindow();
  final RequestTable requests;
  TermHistory terms = TermHistory.EMPTY;
  long commitPoint = -1;
  long flushedSeqNo = -1;

  /** Whether the log may lack entries that were durable. */
  boolean damaged;

  // The positions of the first and the last record of the last rewrite.
  long rewriteStartPosition;
  long rewriteEndPosition;

  private long lastRewrittenSeqNo = -1;

  LogIndex(int requestTableSize) {
    requests = new RequestTable(requestTableSize);
  }

  long getLastSeqNo() {
    return positions.getEnd() - 1;
  }

  void addEntries(List<LogEntry> entries, long position, long nowNanos) {
    for (LogEntry entry : entries) {
      long seqNo = entry.operation().seqNo();
      if (seqNo <= getLastSeqNo()) {
        positions.setValue(seqNo, position);
      } else {
        positions.addValue(position);
        terms = terms.extendHistory(entry.operation().primaryTerm(), seqNo);
        requests.addEntry(entry, nowNanos);
      }
    }
    requests.evictExpired(nowNanos);
  }

  /** Moves entries that the log already has to {@code newPositions}. */
  void moveEntries(LongWindow newPositions) {
    for (long seqNo = newPositions.getStart(); seqNo < newPositions.getEnd(); seqNo++) {
      positions.setValue(seqNo, newPositions.getValue(seqNo));
    }
    recordRewrite(newPositions);
  }

  void recordRewrite(LongWindow newPositions) {
    lastRewrittenSeqNo = newPositions.getEnd() - 1;
    rewriteStartPosition = newPositions.getValue(newPositions.getStart());
    rewriteEndPosition = newPositions.getLastValue();
  }

  boolean hasUnflushedRewrite() {
    return flushedSeqNo < Math.min(lastRewrittenSeqNo, getLastSeqNo());
  }

  void truncateAfter(long lastSeqNo) {
    positions.removeFrom(lastSeqNo + 1);
    requests.truncateAfter(getLastSeqNo());
    terms = terms.truncateAfter(lastSeqNo);
    commitPoint = Math.min(commitPoint, lastSeqNo);
  }

  /** Forgets all entries; the next one has {@code seqNo}. */
  void restartAt(long seqNo, long nowNanos) {
    positions.restartAt(seqNo);
    requests.restartAt(seqNo, nowNanos);
    terms = TermHistory.EMPTY;
    commitPoint = -1;
    lastRewrittenSeqNo = -1;
  }

  /** Joins the entries to the commit of the store; a gap between the two is damage. */
  void attachCommit(long commitSeqNo, TermHistory commitTerms, long nowNanos) {
    boolean gap = positions.getStart() > commitSeqNo + 1;
    damaged |= gap || (commitSeqNo < flushedSeqNo && getLastSeqNo() < flushedSeqNo);
    if (gap || getLastSeqNo() < commitSeqNo) {
      restartAt(commitSeqNo + 1, nowNanos);
    }
    TermHistory joinedTerms = commitTerms.truncateAfter(commitSeqNo);
    for (long seqNo = commitSeqNo + 1;
        seqNo <= getLastSeqNo();
        seqNo = terms.findTermEnd(seqNo, getLastSeqNo()) + 1) {
      joinedTerms = joinedTerms.extendHistory(terms.getTerm(seqNo), seqNo);
    }
    terms = joinedTerms;
    commitPoint = Math.max(commitPoint, commitSeqNo);
    flushedSeqNo = commitSeqNo;
  }
}
