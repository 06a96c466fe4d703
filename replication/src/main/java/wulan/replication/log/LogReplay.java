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
import wulan.replication.Operation;
import wulan.replication.ShardStoreProvider;
import wulan.runtime.ShardId;
import wulan.wal.WriteAheadLog;

/** Rebuilds the index of each shard's log from the records of the WAL at startup. */
final class LogReplay implements WriteAheadLog.Visitor {
  private static final Logger LOG = LoggerFactory.getLogger(LogReplay.class);

  private final SortedMap<ShardId, LogIndex> indexes = new TreeMap<>();
  private final long nowNanos;
  private final int requestTableSize;
  private final List<CorruptRangeFile.Range> corruptRanges = new ArrayList<>();

  /** The entries of each rewrite whose last batch has not been replayed. */
  private final Map<ShardId, LogIndex> partialRewrites = new TreeMap<>();

  private @Nullable IOException readFailure;

  LogReplay(long nowNanos, int requestTableSize) {
    this.requestTableSize = requestTableSize;
    this.nowNanos = nowNanos;
  }

  List<CorruptRangeFile.Range> getCorruptRanges() {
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
          getIndex(shardId).truncateAfter(lastSeqNo);
      case WalRecord.Repair(ShardId shardId, long lastSeqNo) -> {
        LogIndex index = getIndex(shardId);
        index.truncateAfter(lastSeqNo);
        index.flushedSeqNo = -1;
        index.damaged = false;
      }
      case WalRecord.Reset(ShardId shardId) -> indexes.put(shardId, new LogIndex(requestTableSize));
      case WalRecord.Checkpoint(List<WalRecord.Summary> logs) -> logs.forEach(this::replaySummary);
    }
  }

  @Override
  public void onCorruption(long start, long end) {
    LOG.error("the WAL is corrupt from position {} to {}", start, end);
    corruptRanges.add(new CorruptRangeFile.Range(start, end));
    indexes.values().forEach(index -> index.damaged = true);
  }

  @Override
  public void onReadFailure(IOException failure) {
    readFailure = failure;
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
          : index.damaged || index.positions.getStart() > commitSeqNo + 1) {
        throw new IOException(
            "%s; shard %s can have operations there".formatted(readFailure.getMessage(), shardId),
            readFailure);
      }
    }
    LOG.error("{}; no shard needs that part", readFailure.getMessage());
  }

  /**
   * A damaged log accepts no entries, so entries after a corrupt range prove the tail complete. The
   * part before the range is kept only if it connects; otherwise the store must cover the gap.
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
      index.restartAt(first.seqNo(), nowNanos);
    }
    index.damaged = false;
    index.addEntries(record.entries(), position, nowNanos);
    index.commitPoint = Math.max(index.commitPoint, record.commitPoint());
  }

  /** If earlier batches are released or corrupt, the store must cover their entries. */
  private void replayRewriteBatch(WalRecord.RewriteBatch batch, long position) {
    LogIndex index = getIndex(batch.shardId());
    LogIndex rewritten = partialRewrites.remove(batch.shardId());
    if (rewritten == null || rewritten.positions.getLastValue() != batch.previousPosition()) {
      rewritten = new LogIndex(requestTableSize);
      rewritten.restartAt(batch.entries().getFirst().operation().seqNo(), nowNanos);
    }
    rewritten.addEntries(batch.entries(), position, nowNanos);
    if (!batch.last()) {
      partialRewrites.put(batch.shardId(), rewritten);
    } else if (!index.damaged
        && rewritten.positions.getStart() >= index.positions.getStart()
        && rewritten.getLastSeqNo() <= index.getLastSeqNo()) {
      index.moveEntries(rewritten.positions);
      index.commitPoint = Math.max(index.commitPoint, batch.commitPoint());
    } else {
      rewritten.recordRewrite(rewritten.positions);
      rewritten.flushedSeqNo = index.flushedSeqNo;
      rewritten.commitPoint = batch.commitPoint();
      indexes.put(batch.shardId(), rewritten);
    }
  }

  private void replaySummary(WalRecord.Summary summary) {
    LogIndex index = getIndex(summary.shardId());
    index.flushedSeqNo = summary.flushedSeqNo();
    if (summary.damaged()) {
      index.damaged = true;
    } else if (index.damaged && summary.flushedSeqNo() == summary.lastSeqNo()) {
      index.restartAt(summary.lastSeqNo() + 1, nowNanos);
      index.damaged = false;
    }
  }
}
