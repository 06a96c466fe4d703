package wulan.replication.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStoreProvider;
import wulan.runtime.ShardId;
import wulan.wal.Positions;
import wulan.wal.WriteAheadLog;

/** Rebuilds the index of each shard's log from the records of the WAL at startup. */
final class LogReplay implements WriteAheadLog.Visitor {
  private static final Logger LOG = LoggerFactory.getLogger(LogReplay.class);

  private final SortedMap<ShardId, LogIndex> indexes = new TreeMap<>();
  private final long nowNanos;
  private final int requestTableSize;
  private final List<BootListFile.Range> corruptRanges = new ArrayList<>();

  /** The entries of each rewrite whose last batch has not been replayed. */
  private final Map<ShardId, LogIndex> partialRewrites = new TreeMap<>();

  private @Nullable IOException readFailure;

  /** The position of the last replayed release, which can be unknown. */
  private long releasedPosition = Positions.encodePosition(1, 0);

  LogReplay(long nowNanos, int requestTableSize) {
    this.requestTableSize = requestTableSize;
    this.nowNanos = nowNanos;
  }

  List<BootListFile.Range> getCorruptRanges() {
    return corruptRanges;
  }

  SortedMap<ShardId, LogIndex> getIndexes() {
    return indexes;
  }

  /** Returns a shard's index. After corruption, a shard without records may have lost them all. */
  LogIndex getIndex(ShardId shardId) {
    return indexes.computeIfAbsent(
        shardId,
        _ -> {
          LogIndex index = new LogIndex(requestTableSize);
          index.damaged = !corruptRanges.isEmpty();
          return index;
        });
  }

  @Override
  public void onRecord(long position, byte[] record) throws IOException {
    switch (NodeLog.decodeRecord(record)) {
      case WalRecord.Entries entries -> replayEntries(entries, position);
      case WalRecord.RewriteBatch batch -> replayRewriteBatch(batch, position);
      case WalRecord.Truncation(ShardId shardId, long lastSeqNo) ->
          replayTruncation(getIndex(shardId), lastSeqNo);
      case WalRecord.Repair repair -> replayRepair(repair);
      case WalRecord.Reset(ShardId shardId) -> indexes.put(shardId, new LogIndex(requestTableSize));
      case WalRecord.Checkpoint checkpoint -> {
        checkpoint.logs().forEach(this::replaySummary);
        if (checkpoint.releasedPosition() != WalRecord.Checkpoint.NO_RELEASE) {
          replayRelease(checkpoint);
        }
      }
    }
  }

  @Override
  public void onDiscardedRecord(byte[] record) throws IOException {
    if (NodeLog.decodeRecord(record) instanceof WalRecord.Entries batch) {
      List<LogEntry> discarded = getIndex(batch.shardId()).discardedEntries;
      long firstSeqNo = batch.entries().getFirst().operation().seqNo();
      if (!discarded.isEmpty() && discarded.getLast().operation().seqNo() != firstSeqNo - 1) {
        discarded.clear();
      }
      discarded.addAll(batch.entries());
    }
  }

  @Override
  public void onCorruption(long start, long end) {
    corruptRanges.add(new BootListFile.Range(start, end));
    indexes.values().forEach(LogIndex::recordCorruption);
  }

  @Override
  public void onReadFailure(IOException failure) {
    readFailure = failure;
  }

  /**
   * Counts the segments before {@code startPosition} that were never released as corrupt. A shard
   * that has a later record is checked against its commit instead.
   */
  void checkStartPosition(long startPosition) {
    if (releasedPosition != WalRecord.Checkpoint.UNKNOWN_POSITION
        && releasedPosition < startPosition) {
      LOG.error(
          "the WAL starts at segment {}, and has no record of a release of the preceding one",
          Positions.getSegment(startPosition));
      corruptRanges.add(new BootListFile.Range(releasedPosition, startPosition));
    }
  }

  void logCorruption() {
    corruptRanges.forEach(
        range ->
            LOG.error("the WAL is corrupt from position {} to {}", range.start(), range.end()));
  }

  /**
   * Throws if a read has failed, unless each shard's commit and the readable records are complete
   * without that part. Otherwise a copy would lose operations that a later read can still return.
   */
  void checkReadFailure(ShardStoreProvider stores) throws IOException {
    if (readFailure == null) {
      return;
    }
    Set<ShardId> shardIds = new TreeSet<>(indexes.keySet());
    shardIds.addAll(stores.listShards());
    for (ShardId shardId : shardIds) {
      LogIndex index = indexes.get(shardId);
      ShardStoreProvider.StoreSummary store = stores.describeStore(shardId);
      long commitSeqNo = store == null ? -1 : store.commit().seqNo();
      if (index == null
          ? !corruptRanges.isEmpty()
          : index.damaged || index.lacksEntriesAfter(commitSeqNo)) {
        throw new IOException(
            "%s; shard %s can have operations there".formatted(readFailure.getMessage(), shardId),
            readFailure);
      }
    }
    LOG.error("{}; no shard needs that part", readFailure.getMessage());
  }

  /**
   * A damaged log accepts no entries, so entries after a corrupt range prove the tail complete. The
   * part before the range becomes a fragment unless it connects, and the store must cover the gap.
   */
  private void replayEntries(WalRecord.Entries record, long position) {
    LogIndex index = getIndex(record.shardId());
    Operation first = record.entries().getFirst().operation();
    long nextSeqNo = index.getLastSeqNo() + 1;
    boolean connected =
        index.damaged
            ? first.seqNo() == nextSeqNo && index.terms.getTerm(nextSeqNo) == first.primaryTerm()
            : first.seqNo() >= index.positions.getStart() && first.seqNo() <= nextSeqNo;
    if (!connected) {
      index.saveFragment();
      index.restartAt(first.seqNo());
    }
    index.damaged = false;
    index.recordedLastSeqNo = -1;
    index.addEntries(record.entries(), position, nowNanos);
    index.commitPoint = Math.max(index.commitPoint, record.commitPoint());
  }

  /** If earlier batches are released or corrupt, the store must cover their entries. */
  private void replayRewriteBatch(WalRecord.RewriteBatch batch, long position) {
    LogIndex rewritten = partialRewrites.remove(batch.shardId());
    if (rewritten == null || rewritten.positions.getLastValue() != batch.previousPosition()) {
      rewritten = new LogIndex(requestTableSize);
      rewritten.restartAt(batch.entries().getFirst().operation().seqNo());
    }
    rewritten.addEntries(batch.entries(), position, nowNanos);
    if (!batch.last()) {
      partialRewrites.put(batch.shardId(), rewritten);
      return;
    }
    LogIndex index = getIndex(batch.shardId());
    if (!index.damaged
        && rewritten.positions.getStart() >= index.positions.getStart()
        && rewritten.getLastSeqNo() <= index.getLastSeqNo()) {
      index.moveEntries(rewritten.positions);
      index.commitPoint = Math.max(index.commitPoint, batch.commitPoint());
    } else {
      index.saveFragment();
      rewritten.fragments.addAll(index.fragments);
      rewritten.recordRewrite(rewritten.positions);
      rewritten.flushedSeqNo = index.flushedSeqNo;
      rewritten.replayedSummary = index.replayedSummary;
      rewritten.commitPoint = batch.commitPoint();
      indexes.put(batch.shardId(), rewritten);
    }
  }

  private static void replayTruncation(LogIndex index, long lastSeqNo) {
    index.truncateAfter(lastSeqNo);
    index.recordedLastSeqNo = lastSeqNo;
  }

  /**
   * Earlier records can have become corrupt since the repair, so the log must still end where it
   * did then.
   */
  private void replayRepair(WalRecord.Repair repair) {
    LogIndex index = getIndex(repair.shardId());
    if (index.positions.getStart() > repair.lastSeqNo()) {
      index.restoreFragment(fragment -> fragment.hasEntry(repair.lastSeqNo(), repair.lastTerm()));
    }
    index.fragments.clear();
    replayTruncation(index, repair.lastSeqNo());
    index.flushedSeqNo = -1;
    index.damaged &=
        repair.lastTerm() != 0
            && index.getLastSeqNo() == repair.lastSeqNo()
            && index.terms.getTerm(repair.lastSeqNo()) != repair.lastTerm();
  }

  /**
   * A release summarizes every log that exists, so a gap in the released part hides no other one.
   * Such a gap follows the segments that are held for a damaged log.
   */
  private void replayRelease(WalRecord.Checkpoint checkpoint) {
    releasedPosition = checkpoint.releasedPosition();
    if (corruptRanges.removeIf(range -> range.end() <= releasedPosition)) {
      Set<ShardId> shardIds = new TreeSet<>();
      checkpoint.logs().forEach(summary -> shardIds.add(summary.shardId()));
      indexes.keySet().retainAll(shardIds);
    }
  }

  private void replaySummary(WalRecord.Summary summary) {
    LogIndex index = getIndex(summary.shardId());
    index.replayedSummary = summary;
    index.replayTimeBound(summary);
    index.recordedLastSeqNo = summary.lastSeqNo();
    index.flushedSeqNo = summary.flushedSeqNo();
    if (summary.damaged()) {
      index.damaged = true;
    } else if (index.damaged && summary.flushedSeqNo() == summary.lastSeqNo()) {
      index.restartAt(summary.lastSeqNo() + 1);
      index.damaged = false;
    }
  }
}
