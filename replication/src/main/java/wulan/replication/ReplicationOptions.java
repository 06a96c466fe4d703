package wulan.replication;

import wulan.replication.write.AttemptTable;
import wulan.runtime.memory.NodeMemory;
import wulan.wal.WriteAheadLog;

/**
 * The size limits of replication on one node.
 *
 * @param retainedSegmentCount the WAL segments kept, from which a returning copy catches up
 * @param maxInFlightBytes the size of unanswered writes above which new ones get a 429
 * @param maxBacklogBytes the size of operations not yet in a store above which writes wait
 * @param maxUncommittedBytes the size of a store's applied operations above which it is committed
 * @param requestTableSize the most operations of a shard whose request IDs a copy remembers. The
 *     limits of the {@link AttemptTable} are fractions of it
 */
public record ReplicationOptions(
    int segmentBytes,
    int retainedSegmentCount,
    long maxInFlightBytes,
    long maxBacklogBytes,
    long maxUncommittedBytes,
    int requestTableSize) {
  public static final ReplicationOptions DEFAULT =
      new ReplicationOptions(
          WriteAheadLog.DEFAULT_SEGMENT_BYTES, 16, 128 << 20, 48 << 20, 128 << 20, 16_384);

  /** The heap of one catch-up: the copies that reading and sending make of its largest document. */
  private static final long CATCH_UP_BYTES = 96 << 20;

  /** Returns how many catch-ups the node serves at a time, and how many it receives. */
  public long getMaxCatchUpCount() {
    return Math.max(1, maxInFlightBytes / CATCH_UP_BYTES);
  }

  /** Returns the defaults with the limits of {@code memory}, and WAL segments of that size. */
  public static ReplicationOptions createForMemory(NodeMemory memory, int segmentBytes) {
    return new ReplicationOptions(
        segmentBytes,
        DEFAULT.retainedSegmentCount,
        memory.getInFlightWriteBytes(),
        memory.getBacklogBytes(),
        DEFAULT.maxUncommittedBytes,
        DEFAULT.requestTableSize);
  }
}
