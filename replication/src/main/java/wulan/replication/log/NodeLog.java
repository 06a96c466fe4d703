package wulan.replication.log;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import wulan.engineapi.store.ShardStoreProvider;
import wulan.runtime.NodeRuntime;
import wulan.runtime.ShardId;
import wulan.runtime.codec.BinaryWriter;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.Feature;
import wulan.runtime.codec.RecordCodec;
import wulan.runtime.disk.NodeFormat;
import wulan.runtime.network.Lane;
import wulan.runtime.task.Scheduler;
import wulan.wal.WriteAheadLog;

/** The logs of all shards of a node, multiplexed into one {@link WriteAheadLog}. Data loop only. */
public final class NodeLog {
  private static final Codec<WalRecord> RECORD_CODEC = RecordCodec.getCodec(WalRecord.class);
  private static final int MAX_RETAINED_WRITER_BYTES = 1 << 20;

  private final Scheduler scheduler;
  private final NodeFormat format;
  private final LogReplay replay;
  private final WriteAheadLog wal;
  private final Map<ShardId, ShardLog> logs = new TreeMap<>();
  private BinaryWriter writer = new BinaryWriter();
  private final Set<ShardId> replayedShards;
  private final List<Long> intactBootIds;
  private final int segmentBytes;
  private long cachedBytes;
  private boolean releasing;

  /** Replays the WAL, before any of {@code stores} is open. Blocks. */
  public NodeLog(
      NodeRuntime runtime, ShardStoreProvider stores, int segmentBytes, int requestTableSize)
      throws IOException {
    scheduler = runtime.getLane(Lane.Kind.DATA).scheduler();
    format = runtime.getFormat();
    this.segmentBytes = segmentBytes;
    replay = new LogReplay(scheduler.getNanos(), requestTableSize);
    wal = new WriteAheadLog(runtime, segmentBytes, replay);
    replay.checkStartPosition(wal.getStartPosition());
    replay.logCorruption();
    replay.checkReadFailure(stores);
    wal.recordReplayedEnd();
    replayedShards = new TreeSet<>(replay.getIndexes().keySet());
    intactBootIds = BootListFile.recordBoot(runtime, replay.getCorruptRanges());
  }

  /**
   * Returns whether a copy that entered the in-sync set in the earlier process {@code bootId} has
   * never written.
   */
  public boolean isUnwrittenSince(ShardId shardId, long bootId) {
    return !hasReplayedRecords(shardId) && intactBootIds.contains(bootId);
  }

  /** Returns whether the replay has found neither corruption nor a record of {@code shardId}. */
  public boolean isAbsentFromIntactWal(ShardId shardId) {
    return !hasReplayedRecords(shardId) && replay.getCorruptRanges().isEmpty();
  }

  /** Returns whether the groups that the WAL writes from now on have parity. */
  public boolean writesParity() {
    return Feature.LOG_REDUNDANCY.isEnabled(format.getVersion());
  }

  /** Returns whether this process can have read or written a group without parity. */
  public boolean mayHaveGroupsWithoutParity() {
    int previousVersion = format.getPreviousVersion();
    return !writesParity()
        || (previousVersion != 0 && !Feature.LOG_REDUNDANCY.isEnabled(previousVersion));
  }

  /** See {@link NodeFormat#getPreviousVersion}. */
  public int getPreviousFormatVersion() {
    return format.getPreviousVersion();
  }

  /** Returns whether an earlier process has left a record of {@code shardId}. */
  public boolean hasReplayedRecords(ShardId shardId) {
    return replayedShards.contains(shardId);
  }

  public WriteAheadLog getWal() {
    return wal;
  }

  /** Returns the shards that have records in the WAL or an open log. */
  public List<ShardId> listShards() {
    return List.copyOf(replay.getIndexes().keySet());
  }

  public ShardLog getLog(ShardId shardId) {
    return logs.computeIfAbsent(
        shardId, _ -> new ShardLog(shardId, this, replay.getIndex(shardId)));
  }

  /** Forgets a log that has been reset. */
  public void removeLog(ShardId shardId) {
    logs.remove(shardId);
    replay.getIndexes().remove(shardId);
  }

  /** Returns the heap bytes of the entries that all logs keep in memory. */
  public long getCachedBytes() {
    return cachedBytes;
  }

  /** Returns the size at which the record of a rewrite is cut. */
  public int getRewriteBatchBytes() {
    return segmentBytes / 16;
  }

  /** Returns the number of segments that were filled during rewrites of unflushed entries. */
  public int countRewriteSegments() {
    BitSet segments = new BitSet();
    for (LogIndex index : replay.getIndexes().values()) {
      if (index.hasUnflushedRewrite()) {
        segments.set(
            wal.countSegmentsBefore(index.rewriteStartPosition),
            wal.countSegmentsBefore(index.rewriteEndPosition));
      }
    }
    return segments.cardinality();
  }

  /**
   * Releases the oldest segment at or after {@code start}, which no copy may need for its own
   * restart. A log with unflushed entries before that segment must have all of them before {@code
   * start}.
   */
  public void releaseOldestSegment(long start, Runnable onReleased) {
    if (releasing) {
      return;
    }
    releasing = true;
    long position = wal.findOldestSegmentEnd(start);
    logs.values().stream()
        .filter(log -> !log.isUnflushedBefore(position))
        .forEach(log -> log.forgetBefore(position));
    appendRecord(
        new WalRecord.Checkpoint(
            logs.values().stream()
                .filter(ShardLog::needsSummary)
                .map(ShardLog::summarizeLog)
                .toList(),
            position));
    wal.awaitDurable(
        () -> {
          releasing = false;
          wal.releaseRange(start, position);
          onReleased.run();
        });
  }

  long appendRecord(WalRecord record) {
    writer.truncateBuffer(0);
    writer.setFormatVersion(format.getVersion());
    writer.writeLong(writer.getFormatVersion());
    RECORD_CODEC.writeValue(writer, record);
    long position = wal.appendRecord(writer.asByteBuffer());
    if (writer.getSize() > MAX_RETAINED_WRITER_BYTES) {
      writer = new BinaryWriter();
    }
    return position;
  }

  void addCachedBytes(long bytes) {
    cachedBytes += bytes;
  }

  long getNanos() {
    return scheduler.getNanos();
  }

  static WalRecord decodeRecord(byte[] bytes) throws IOException {
    return RECORD_CODEC.decodeVersioned(bytes, "a WAL record");
  }
}
