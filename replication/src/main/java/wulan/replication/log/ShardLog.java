package wulan.replication.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import wulan.runtime.Callback;
import wulan.runtime.Invariants;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.runtime.disk.CorruptDataException;
import wulan.runtime.task.BlockingExecutor;

/**
 * One copy's operations in the node's WAL. The latest entries are also cached in memory, always
 * including those that are not yet durable. Data loop only.
 */
public final class ShardLog {
  /** The size at which a WAL record, a replication message or a batch for the store is cut. */
  public static final int BATCH_BYTES = 1 << 20;

  /** The failure type of a read of entries whose WAL record is corrupt. */
  public static final String CORRUPT_LOG = "translog_corrupted_exception";

  private static final int MAX_READ_ENTRY_COUNT = 4096;

  private final ShardId shardId;
  private final NodeLog nodeLog;
  private final LogIndex index;

  /** Whether this process has opened, replaced or deleted a store of the shard. */
  private boolean hasHadStore;

  private final List<LogEntry> cachedEntries = new ArrayList<>();
  private long cachedBytes;
  private long appendedBytes;
  private long durableSeqNo;

  /** Incremented when entries are discarded, which voids the fsync callbacks in flight. */
  private long generation;

  private boolean rewriting;

  /** The positions in the batches of an unfinished rewrite, from which the next attempt resumes. */
  private LongWindow rewrittenPositions = new LongWindow();

  /** The generation of {@link #rewrittenPositions}. */
  private long rewrittenGeneration;

  /** The generation in which a rewrite has found a corrupt record, or -1. */
  private long corruptGeneration = -1;

  /** The first entry of the last record that a read has found corrupt. Written in a pool. */
  private volatile long corruptSeqNo;

  /** The flushed sequence number at which a rewrite last exceeded its limit. */
  private long oversizedAfterSeqNo = Long.MIN_VALUE;

  ShardLog(ShardId shardId, NodeLog nodeLog, LogIndex index) {
    this.shardId = shardId;
    this.nodeLog = nodeLog;
    this.index = index;
    this.durableSeqNo = index.getLastSeqNo();
  }

  /**
   * Joins the log to the commit at which its store has opened. Call it before any append. A commit
   * of which the WAL knows nothing, as after a recovery or a restore, gets a record, so that a
   * later process detects a missing store or an earlier image of the disk. A commit of another
   * history discards the entries, and leaves the log damaged.
   */
  public void attachCommit(long commitSeqNo, TermHistory commitTerms) {
    hasHadStore = true;
    boolean diverged = index.divergesFrom(commitSeqNo, commitTerms);
    if (diverged) {
      nodeLog.appendRecord(new WalRecord.Reset(shardId));
      index.restartAt(0);
      index.fragments.clear();
      index.damaged = true;
      discardCache();
    }
    long previousLastSeqNo = getLastSeqNo();
    boolean unrecorded = commitSeqNo > Math.max(previousLastSeqNo, index.flushedSeqNo);
    index.attachCommit(commitSeqNo, commitTerms);
    if (getLastSeqNo() != previousLastSeqNo) {
      discardCache();
    }
    if (diverged || (unrecorded && !index.damaged)) {
      appendSummary();
    }
  }

  /**
   * Returns whether the log continues a commit, which is then neither too old nor of another
   * history.
   */
  public boolean continuesCommit(long commitSeqNo, TermHistory commitTerms) {
    boolean outdated = commitSeqNo < index.flushedSeqNo && index.lacksEntriesAfter(commitSeqNo);
    return !outdated && !index.divergesFrom(commitSeqNo, commitTerms);
  }

  /** Returns the first sequence number that can be read. */
  public long getFirstSeqNo() {
    return index.positions.getStart();
  }

  public long getLastSeqNo() {
    return index.getLastSeqNo();
  }

  /** Returns the term of the last entry, or 0 if there is none. */
  public long getLastTerm() {
    return index.terms.getTerm(getLastSeqNo());
  }

  /** Returns whether the WAL has intact entries that a gap separates from this damaged log. */
  public boolean hasDetachedEntries() {
    return index.lastDetachedEntry != null;
  }

  /** Like {@link #getLastSeqNo}, but includes the detached entries. */
  public long getLastStoredSeqNo() {
    return index.lastDetachedEntry == null ? getLastSeqNo() : index.lastDetachedEntry.seqNo();
  }

  /** Like {@link #getLastTerm}, but includes the detached entries. */
  public long getLastStoredTerm() {
    return index.lastDetachedEntry == null ? getLastTerm() : index.lastDetachedEntry.term();
  }

  /** Returns the highest position of an entry, detached or not, that the store lacks, or -1. */
  public long findLastUnflushedPosition() {
    return Math.max(
        index.lastDetachedEntry == null ? -1 : index.lastDetachedEntry.position(),
        index.flushedSeqNo < getLastSeqNo() ? index.positions.getLastValue() : -1);
  }

  /** Returns the approximate size of all entries that this process has appended. */
  public long getAppendedBytes() {
    return appendedBytes;
  }

  public long getDurableSeqNo() {
    return durableSeqNo;
  }

  /** Returns the highest sequence number known to be committed. It is durable here. */
  public long getCommitPoint() {
    return index.commitPoint;
  }

  /** Returns the sequence number of the store's last commit. */
  public long getFlushedSeqNo() {
    return index.flushedSeqNo;
  }

  public TermHistory getTerms() {
    return index.terms;
  }

  public RequestTable getRequests() {
    return index.requests;
  }

  public long getCachedBytes() {
    return cachedBytes;
  }

  /** Returns whether the copy may have lost durable entries. */
  public boolean isDamaged() {
    return index.damaged;
  }

  /** Raises the commit point, up to the durable end; returns whether it rose. */
  public boolean advanceCommitPoint(long seqNo) {
    long previous = index.commitPoint;
    index.commitPoint = Math.max(previous, Math.min(seqNo, durableSeqNo));
    return index.commitPoint > previous;
  }

  public void recordFlush(long seqNo) {
    index.flushedSeqNo = Math.max(index.flushedSeqNo, seqNo);
  }

  /** Appends the next entries, and runs {@code onDurable} after their fsync. */
  public void appendEntries(List<LogEntry> entries, Runnable onDurable) {
    long firstSeqNo = entries.getFirst().operation().seqNo();
    Invariants.checkInvariant(
        firstSeqNo == getLastSeqNo() + 1 && !index.damaged,
        "shard %s cannot append seqNo %s to a log that ends at %s (damaged: %s)",
        shardId,
        firstSeqNo,
        getLastSeqNo(),
        index.damaged);
    for (int start = 0; start < entries.size(); ) {
      List<LogEntry> batch = takeBatch(entries.subList(start, entries.size()), BATCH_BYTES);
      long position = nodeLog.appendRecord(new WalRecord.Entries(shardId, getCommitPoint(), batch));
      index.addEntries(batch, position, nodeLog.getNanos());
      start += batch.size();
    }
    cachedEntries.addAll(entries);
    long bytes = sumBytes(entries);
    appendedBytes += bytes;
    addCachedBytes(bytes);
    awaitDurable(onDurable);
  }

  /**
   * Appends the entries that an earlier process discarded as a torn tail, if they still continue
   * the log, and returns their number. They can have been acknowledged.
   */
  public int restoreDiscardedEntries() {
    List<LogEntry> entries = List.copyOf(index.discardedEntries);
    if (entries.isEmpty() || entries.getFirst().operation().seqNo() != getLastSeqNo() + 1) {
      return 0;
    }
    appendEntries(entries, () -> {});
    return entries.size();
  }

  /** Runs {@code action} once all changes of this log so far are durable. */
  public void awaitDurable(Runnable action) {
    long seqNo = getLastSeqNo();
    long expectedGeneration = generation;
    nodeLog
        .getWal()
        .awaitDurable(
            () -> {
              if (generation == expectedGeneration) {
                durableSeqNo = Math.max(durableSeqNo, seqNo);
              }
              action.run();
            });
  }

  /** Discards the uncommitted entries after {@code seqNo}; follow it with {@link #awaitDurable}. */
  public void truncateAfter(long seqNo) {
    Invariants.checkInvariant(
        seqNo >= getCommitPoint(),
        "shard %s cannot truncate to seqNo %s, below its commit point %s",
        shardId,
        seqNo,
        getCommitPoint());
    if (seqNo >= getLastSeqNo()) {
      return;
    }
    removeCached(toCacheIndex(seqNo + 1), cachedEntries.size());
    nodeLog.appendRecord(new WalRecord.Truncation(shardId, seqNo));
    index.truncateAfter(seqNo);
    durableSeqNo = Math.min(durableSeqNo, seqNo);
    generation++;
  }

  /** Ends the log before the entry that was found corrupt. Follow it with {@link #attachCommit}. */
  public void markDamaged() {
    index.detachLastEntry();
    index.truncateAfter(corruptSeqNo - 1);
    index.damaged = true;
    discardCache();
  }

  /**
   * Accepts a damaged log as it is, and discards for good what follows its end: the detached
   * entries, and those of a segment that returns. The caller has the evidence for that.
   */
  public void repairLog() {
    nodeLog.appendRecord(new WalRecord.Repair(shardId, getLastSeqNo(), getLastTerm()));
    index.discardedEntries.clear();
    index.lastDetachedEntry = null;
    index.damaged = false;
    appendSummary();
  }

  /** Discards the whole log. The store can be deleted or replaced once {@code onDurable} runs. */
  public void resetLog(Runnable onDurable) {
    hasHadStore = true;
    nodeLog.appendRecord(new WalRecord.Reset(shardId));
    index.restartAt(0);
    index.flushedSeqNo = -1;
    index.replayedSummary = null;
    index.fragments.clear();
    index.lastDetachedEntry = null;
    index.discardedEntries.clear();
    index.damaged = false;
    discardCache();
    awaitDurable(onDurable);
  }

  /** Drops the durable entries up to {@code seqNo} from memory. */
  public void evictThrough(long seqNo) {
    removeCached(0, toCacheIndex(Math.min(seqNo, durableSeqNo) + 1));
  }

  public boolean isCached(long seqNo) {
    return seqNo > getLastSeqNo() - cachedEntries.size();
  }

  /** Returns one batch of cached entries that starts at {@code firstSeqNo}. */
  public List<LogEntry> readCached(long firstSeqNo, long lastSeqNo) {
    return List.copyOf(
        takeBatch(
            cachedEntries.subList(toCacheIndex(firstSeqNo), toCacheIndex(lastSeqNo + 1)),
            BATCH_BYTES));
  }

  /** Returns a blocking task that reads one batch, from memory or from the WAL. */
  public BlockingExecutor.Task<List<LogEntry>> prepareRead(long firstSeqNo, long lastSeqNo) {
    if (isCached(firstSeqNo)) {
      List<LogEntry> entries = readCached(firstSeqNo, lastSeqNo);
      return () -> entries;
    }
    long endSeqNo = Math.min(lastSeqNo, getLastSeqNo() - cachedEntries.size()) + 1;
    long[] positions = new long[(int) Math.min(MAX_READ_ENTRY_COUNT, endSeqNo - firstSeqNo)];
    Arrays.setAll(positions, offset -> index.positions.getValue(firstSeqNo + offset));
    return () -> {
      try {
        return readFromWal(firstSeqNo, positions);
      } catch (CorruptDataException exception) {
        corruptSeqNo = firstSeqNo;
        throw new WulanException(500, CORRUPT_LOG, exception.toString());
      }
    };
  }

  /** Returns whether an entry that the store has not flushed lies before {@code position}. */
  public boolean isUnflushedBefore(long position) {
    return findUnflushedPosition() < position;
  }

  /** Returns the position of the first entry that the store has not flushed, or the maximum. */
  public long findUnflushedPosition() {
    long seqNo = Math.max(getFirstSeqNo(), index.flushedSeqNo + 1);
    return seqNo <= getLastSeqNo() ? index.positions.getValue(seqNo) : Long.MAX_VALUE;
  }

  /** Returns whether the entry {@code seqNo} is in the WAL, and lies before {@code position}. */
  public boolean hasEntryBefore(long seqNo, long position) {
    return seqNo >= getFirstSeqNo()
        && seqNo <= getLastSeqNo()
        && index.positions.getValue(seqNo) < position;
  }

  /** Returns false if the log is damaged, or the last rewrite has found a corrupt record. */
  public boolean isRewritable() {
    return !index.damaged && corruptGeneration != generation;
  }

  /**
   * Writes the unflushed entries again at the head of the WAL, so that a shard which cannot commit
   * does not pin a segment. Does nothing if they exceed {@code maxBytes}.
   */
  public void rewriteUnflushed(long maxBytes, BlockingExecutor executor) {
    boolean oversized = maxBytes < Long.MAX_VALUE && oversizedAfterSeqNo == index.flushedSeqNo;
    if (rewriting || oversized || index.damaged || index.flushedSeqNo >= getLastSeqNo()) {
      return;
    }
    rewriting = true;
    long firstSeqNo = Math.max(getFirstSeqNo(), index.flushedSeqNo + 1);
    if (maxBytes < Long.MAX_VALUE
        || isRewriteObsolete()
        || rewrittenPositions.getEnd() <= firstSeqNo) {
      rewrittenPositions.restartAt(firstSeqNo);
      rewrittenGeneration = generation;
    }
    readRewriteBatch(new ArrayList<>(), maxBytes, executor);
  }

  private boolean isRewriteObsolete() {
    return generation != rewrittenGeneration
        || index.damaged
        || rewrittenPositions.getStart() < getFirstSeqNo();
  }

  /** Adds a batch to {@code entries}, which follow {@link #rewrittenPositions}. */
  private void readRewriteBatch(List<LogEntry> entries, long maxBytes, BlockingExecutor executor) {
    executor.submitTask(
        prepareRead(rewrittenPositions.getEnd() + entries.size(), getLastSeqNo()),
        Callback.createCallback(
            batch -> {
              entries.addAll(batch);
              continueRewrite(entries, maxBytes, executor);
            },
            this::failRewrite));
  }

  /**
   * The entries move together once the last record is durable, so that positions stay ascending.
   */
  private void continueRewrite(List<LogEntry> entries, long maxBytes, BlockingExecutor executor) {
    long nextSeqNo = rewrittenPositions.getEnd() + entries.size();
    long byteCount = sumBytes(entries);
    List<LogEntry> batch = takeBatch(entries, nodeLog.getRewriteBatchBytes());
    if (isRewriteObsolete()) {
      rewriting = false;
    } else if (byteCount > maxBytes) {
      oversizedAfterSeqNo = rewrittenPositions.getStart() - 1;
      rewriting = false;
    } else if (byteCount > nodeLog.getRewriteBatchBytes()
        && (batch.size() < entries.size() || !isCached(nextSeqNo))) {
      appendRewritten(batch, false);
      awaitDurable(() -> continueRewrite(new ArrayList<>(), maxBytes, executor));
    } else if (isCached(nextSeqNo)) {
      entries.addAll(cachedEntries.subList(toCacheIndex(nextSeqNo), cachedEntries.size()));
      appendRewritten(entries, true);
      awaitDurable(this::finishRewrite);
    } else {
      readRewriteBatch(entries, maxBytes, executor);
    }
  }

  private void appendRewritten(List<LogEntry> entries, boolean last) {
    long previousPosition = rewrittenPositions.getLastValue();
    long position =
        nodeLog.appendRecord(
            last && previousPosition < 0
                ? new WalRecord.Entries(shardId, getCommitPoint(), entries)
                : new WalRecord.RewriteBatch(
                    shardId, getCommitPoint(), previousPosition, last, entries));
    entries.forEach(_ -> rewrittenPositions.addValue(position));
  }

  private void finishRewrite() {
    rewriting = false;
    if (!isRewriteObsolete()) {
      index.moveEntries(rewrittenPositions);
    }
    rewrittenPositions = new LongWindow();
  }

  private void failRewrite(WulanException failure) {
    rewriting = false;
    if (failure.hasType(CORRUPT_LOG)) {
      corruptGeneration = rewrittenGeneration;
    }
  }

  void forgetBefore(long position) {
    long seqNo = getFirstSeqNo();
    while (seqNo <= getLastSeqNo() && index.positions.getValue(seqNo) < position) {
      seqNo++;
    }
    index.positions.removeBefore(seqNo);
    evictThrough(seqNo - 1);
    // The entries before seqNo survive only if the store has them.
    index.flushedSeqNo = Math.max(index.flushedSeqNo, seqNo - 1);
  }

  /**
   * Returns false for a shard of which no process has stored anything. A summary would count as a
   * record, and the next process would then refuse to create the store.
   */
  boolean needsSummary() {
    return hasHadStore || index.damaged || nodeLog.hasReplayedRecords(shardId);
  }

  WalRecord.Summary summarizeLog() {
    return new WalRecord.Summary(
        shardId,
        index.flushedSeqNo,
        Math.max(getLastSeqNo(), index.recordedLastSeqNo),
        index.damaged,
        index.findTerm(index.flushedSeqNo),
        index.computeTimeBound());
  }

  private void appendSummary() {
    nodeLog.appendRecord(
        new WalRecord.Checkpoint(List.of(summarizeLog()), WalRecord.Checkpoint.NO_RELEASE));
  }

  private List<LogEntry> readFromWal(long firstSeqNo, long[] positions) throws IOException {
    List<LogEntry> entries = new ArrayList<>();
    long bytes = 0;
    while (entries.size() < positions.length && bytes < BATCH_BYTES) {
      int previousSize = entries.size();
      long position = positions[previousSize];
      List<LogEntry> recordEntries;
      try {
        recordEntries = readRecordEntries(position);
      } catch (CorruptDataException exception) {
        if (entries.isEmpty()) {
          throw exception;
        }
        break; // The next read starts at the corrupt record, and so identifies it.
      }
      for (LogEntry entry : recordEntries) {
        // A record can end with entries that were truncated later, and have another position.
        if (entries.size() < positions.length
            && positions[entries.size()] == position
            && entry.operation().seqNo() == firstSeqNo + entries.size()) {
          entries.add(entry);
          bytes += entry.estimateBytes();
        }
      }
      if (entries.size() == previousSize) {
        throw new CorruptDataException(
            "WAL position %d lacks seqNo %d of shard %s"
                .formatted(position, firstSeqNo + previousSize, shardId));
      }
    }
    return entries;
  }

  private List<LogEntry> readRecordEntries(long position) throws IOException {
    return switch (NodeLog.decodeRecord(nodeLog.getWal().readRecord(position))) {
      case WalRecord.Entries record when record.shardId().equals(shardId) -> record.entries();
      case WalRecord.RewriteBatch batch when batch.shardId().equals(shardId) -> batch.entries();
      default -> List.of();
    };
  }

  private int toCacheIndex(long seqNo) {
    return Math.clamp(seqNo - (getLastSeqNo() + 1 - cachedEntries.size()), 0, cachedEntries.size());
  }

  private void discardCache() {
    removeCached(0, cachedEntries.size());
    durableSeqNo = getLastSeqNo();
    generation++;
  }

  private void removeCached(int fromIndex, int toIndex) {
    List<LogEntry> removed = cachedEntries.subList(fromIndex, toIndex);
    addCachedBytes(-sumBytes(removed));
    removed.clear();
  }

  private void addCachedBytes(long bytes) {
    cachedBytes += bytes;
    nodeLog.addCachedBytes(bytes);
  }

  private static List<LogEntry> takeBatch(List<LogEntry> entries, int batchBytes) {
    int count = 0;
    for (long bytes = 0; count < entries.size() && bytes < batchBytes; count++) {
      bytes += entries.get(count).estimateBytes();
    }
    return entries.subList(0, count);
  }

  /** Returns the approximate heap size of {@code entries}. */
  public static long sumBytes(List<LogEntry> entries) {
    long bytes = 0;
    for (LogEntry entry : entries) {
      bytes += entry.estimateBytes();
    }
    return bytes;
  }
}
