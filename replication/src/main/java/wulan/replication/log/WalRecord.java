package wulan.replication.log;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.ShardId;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;

/** The content of one record of the node's WAL. */
sealed interface WalRecord {
  /** Contiguous entries. Entries that the log already has are only moved to this position. */
  @TypeId(7280)
  record Entries(ShardId shardId, long commitPoint, List<LogEntry> entries) implements WalRecord {}

  /**
   * One batch of a rewrite. The batches take effect together with the {@code last} one, as one
   * {@link Entries} record would, and other records can lie between them.
   *
   * @param previousPosition the position of the preceding batch, or -1 for the first
   */
  @TypeId(20731)
  @Since(3)
  record RewriteBatch(
      ShardId shardId,
      long commitPoint,
      long previousPosition,
      boolean last,
      List<LogEntry> entries)
      implements WalRecord {}

  /** Discards the entries after {@code lastSeqNo}. */
  @TypeId(34025)
  record Truncation(ShardId shardId, long lastSeqNo) implements WalRecord {}

  /**
   * Declares that a damaged log continues from {@code lastSeqNo}, which has {@code lastTerm}, or 0
   * if that is unknown.
   */
  @TypeId(2989)
  record Repair(ShardId shardId, long lastSeqNo, @Since(value = 3, droppable = true) long lastTerm)
      implements WalRecord {}

  /** Discards the whole log, before the store is deleted or replaced. */
  @TypeId(11567)
  record Reset(ShardId shardId) implements WalRecord {}

  /**
   * Preserves what must be known of each log after older segments are released.
   *
   * @param releasedPosition the position before which the WAL is released, so that a lost segment
   *     differs from a released one
   */
  @TypeId(12712)
  record Checkpoint(List<Summary> logs, @Since(value = 3, droppable = true) long releasedPosition)
      implements WalRecord {
    static final long UNKNOWN_POSITION = 0;
    static final long NO_RELEASE = -1;
  }

  /**
   * A store has lost data unless it has the operation {@code flushedSeqNo} of {@code flushedTerm},
   * which is 0 if unknown.
   *
   * @param timeBound of the operations that the WAL has released; null in format version 3, in
   *     which no operation has a request time
   */
  record Summary(
      ShardId shardId,
      long flushedSeqNo,
      long lastSeqNo,
      boolean damaged,
      @Since(value = 3, droppable = true) long flushedTerm,
      @Since(value = 4, droppable = true) RequestTable.@Nullable TimeBound timeBound) {}
}
