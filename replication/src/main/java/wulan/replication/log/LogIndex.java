package wulan.replication.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The in-memory description of the entries of one shard in the WAL: their positions, terms and
 * request IDs. Replay and live appends change it through the same methods.
 */
final class LogIndex {
  /** Contiguous entries, from {@code firstSeqNo} on, that precede a corrupt range of the WAL. */
  record Fragment(long firstSeqNo, long[] positions, TermHistory terms, long commitPoint) {
    boolean hasEntry(long seqNo, long term) {
      return covers(seqNo) && terms.getTerm(seqNo) == term;
    }

    /** Returns whether it has the operation that follows a commit of the same history. */
    boolean continuesCommit(long commitSeqNo, TermHistory commitTerms) {
      long commitTerm = commitTerms.getTerm(commitSeqNo);
      return covers(commitSeqNo + 1)
          && terms.getTerm(commitSeqNo + 1) >= commitTerm
          && (!covers(commitSeqNo) || hasEntry(commitSeqNo, commitTerm));
    }

    private boolean covers(long seqNo) {
      return seqNo >= firstSeqNo && seqNo < firstSeqNo + positions.length;
    }
  }

  /** The term, the sequence number and the WAL position of an entry. */
  record EntryLocation(long term, long seqNo, long position) {}

  final LongWindow positions = new LongWindow();
  final RequestTable requests;

  /**
   * Contiguous entries that an earlier process discarded as a torn tail, and that are readable now.
   * A later append or truncation clears them.
   */
  final List<LogEntry> discardedEntries = new ArrayList<>();

  /** The replayed entries before each gap, oldest first, until a commit is attached. */
  final List<Fragment> fragments = new ArrayList<>();

  /** The last of the intact entries that a gap separates from this damaged log, or null. */
  @Nullable EntryLocation lastDetachedEntry;

  TermHistory terms = TermHistory.EMPTY;
  long commitPoint = -1;
  long flushedSeqNo = -1;

  /**
   * The end of the log by a replayed record without entries, until later entries or the commit are
   * compared with it; otherwise -1.
   */
  long recordedLastSeqNo = -1;

  /** The last replayed summary, until a commit is attached. */
  WalRecord.@Nullable Summary replayedSummary;

  /** Whether the log may lack entries that were durable. */
  boolean damaged;

  // The positions of the first and the last record of the last rewrite.
  long rewriteStartPosition;
  long rewriteEndPosition;

  private long lastRewrittenSeqNo = -1;

  /**
   * The time bound of a replayed summary, until the next entry, truncation or restart. It describes
   * the released operations if the log restarts after them.
   */
  private RequestTable.@Nullable TimeBound replayedBound;

  LogIndex(int requestTableSize) {
    requests = new RequestTable(requestTableSize);
  }

  long getLastSeqNo() {
    return positions.getEnd() - 1;
  }

  void addEntries(List<LogEntry> entries, long position, long nowNanos) {
    replayedBound = null;
    for (LogEntry entry : entries) {
      long seqNo = entry.operation().seqNo();
      if (seqNo <= getLastSeqNo()) {
        positions.setValue(seqNo, position);
      } else {
        discardedEntries.clear();
        positions.addValue(position);
        terms = terms.extendHistory(entry.operation().primaryTerm(), seqNo);
        requests.addEntry(entry, nowNanos);
      }
    }
    requests.evictExpired(nowNanos);
  }

  void replayTimeBound(WalRecord.Summary summary) {
    replayedBound =
        Objects.requireNonNullElse(
            summary.timeBound(), new RequestTable.TimeBound(0, summary.lastSeqNo(), 0));
    requests.addTimeBound(replayedBound);
  }

  /** A corrupt range can have truncated and replaced the operations of an earlier summary. */
  void recordCorruption() {
    damaged = true;
    replayedBound = null;
  }

  /**
   * Returns the bound of the operations before the first entry. A bound of the whole log would make
   * a restarted copy refuse the retry of every request that began before the checkpoint.
   */
  RequestTable.TimeBound computeTimeBound() {
    return replayedBound != null && replayedBound.lastSeqNo() >= positions.getStart()
        ? replayedBound
        : requests.computeTimeBound(positions.getStart() - 1);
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
    discardedEntries.clear();
    positions.removeFrom(lastSeqNo + 1);
    requests.truncateAfter(getLastSeqNo());
    if (replayedBound != null && replayedBound.lastSeqNo() > lastSeqNo) {
      replayedBound = null;
    }
    terms = terms.truncateAfter(lastSeqNo);
    commitPoint = Math.min(commitPoint, lastSeqNo);
    recordedLastSeqNo = Math.min(recordedLastSeqNo, lastSeqNo);
  }

  /** Forgets all entries; the next one has {@code seqNo}. */
  void restartAt(long seqNo) {
    positions.restartAt(seqNo);
    requests.restartAt(seqNo);
    if (replayedBound != null) {
      requests.addTimeBound(replayedBound);
      replayedBound = null;
    }
    terms = TermHistory.EMPTY;
    commitPoint = -1;
    recordedLastSeqNo = -1;
    lastRewrittenSeqNo = -1;
  }

  /** Saves the entries of a damaged log, before it restarts with those after the corrupt range. */
  void saveFragment() {
    if (damaged && getLastSeqNo() >= positions.getStart()) {
      fragments.add(new Fragment(positions.getStart(), positions.copyValues(), terms, commitPoint));
    }
  }

  /** Replaces the entries by the latest fragment that {@code filter} accepts, if there is one. */
  void restoreFragment(Predicate<Fragment> filter) {
    for (Fragment fragment : fragments.reversed()) {
      if (filter.test(fragment)) {
        restartAt(fragment.firstSeqNo + fragment.positions.length);
        positions.restartAt(fragment.firstSeqNo);
        Arrays.stream(fragment.positions).forEach(positions::addValue);
        terms = fragment.terms;
        commitPoint = fragment.commitPoint;
        return;
      }
    }
  }

  /** Records the last entry as detached. The caller then forgets the entries after a gap. */
  void detachLastEntry() {
    if (lastDetachedEntry == null && getLastSeqNo() >= positions.getStart()) {
      lastDetachedEntry =
          new EntryLocation(
              terms.getTerm(getLastSeqNo()), getLastSeqNo(), positions.getLastValue());
    }
  }

  /** Returns whether an operation is neither in the log nor in a commit at {@code commitSeqNo}. */
  boolean lacksEntriesAfter(long commitSeqNo) {
    return positions.getStart() > commitSeqNo + 1
        || Math.max(commitSeqNo, getLastSeqNo()) < Math.max(flushedSeqNo, recordedLastSeqNo);
  }

  /** Returns the term of {@code seqNo}, or 0 if it is unknown. */
  long findTerm(long seqNo) {
    if (replayedSummary != null && replayedSummary.flushedSeqNo() == seqNo) {
      return replayedSummary.flushedTerm();
    }
    return seqNo <= getLastSeqNo() ? terms.getTerm(seqNo) : 0;
  }

  /** Returns whether a commit has another operation than the log at some sequence number. */
  boolean divergesFrom(long commitSeqNo, TermHistory commitTerms) {
    return LongStream.of(flushedSeqNo, getLastSeqNo())
        .map(seqNo -> Math.min(seqNo, commitSeqNo))
        .anyMatch(seqNo -> findTerm(seqNo) != 0 && findTerm(seqNo) != commitTerms.getTerm(seqNo));
  }

  /**
   * Joins the entries to the commit of the store. A gap between the two is damage, and the log then
   * has the entries between the commit and the gap.
   */
  void attachCommit(long commitSeqNo, TermHistory commitTerms) {
    damaged |= lacksEntriesAfter(commitSeqNo);
    recordedLastSeqNo = -1;
    replayedSummary = null;
    if (positions.getStart() > commitSeqNo + 1) {
      detachLastEntry();
      restoreFragment(fragment -> fragment.continuesCommit(commitSeqNo, commitTerms));
    }
    fragments.clear();
    if (positions.getStart() > commitSeqNo + 1 || getLastSeqNo() < commitSeqNo) {
      restartAt(commitSeqNo + 1);
    }
    replayedBound = null;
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
