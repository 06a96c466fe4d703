package wulan.replication.protocol;

import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.ShardStore;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.runtime.codec.TypeId;

/**
 * The status of one shard copy. Sequence numbers are -1 before the first operation.
 *
 * @param allocationId 0 for files that are not assigned
 * @param lastTerm the primary term of the operation {@code lastSeqNo}, or 0
 * @param store without document counts while the store is not open
 * @param recovery the transfers of the running or latest recovery of this copy, or null
 */
public record CopyStats(
    ShardId shardId,
    long allocationId,
    Phase phase,
    long lastTerm,
    long lastSeqNo,
    long commitPoint,
    long refreshedSeqNo,
    ShardStore.Stats store,
    @Nullable Recovery recovery) {
  /** What the copy is doing. */
  public enum Phase {
    @TypeId(0)
    OPENING,
    @TypeId(1)
    COPYING_FILES,
    @TypeId(2)
    CATCHING_UP,
    @TypeId(3)
    REPLICA,
    @TypeId(4)
    PRIMARY,
    @TypeId(5)
    FAILED,
    /** The files are kept, but are not assigned or hold operations that the primary lacks. */
    @TypeId(6)
    RETAINED,
    /** The files are kept, but are too corrupt to be opened. */
    @TypeId(7)
    CORRUPT
  }

  /**
   * The progress of a transfer. For a file copy, {@code copiedBytes} includes reused files. For
   * operations, {@code totalBytes} grows with each received batch.
   */
  public record Recovery(NodeId source, long totalBytes, long copiedBytes, long elapsedNanos) {
    /** Returns the sum of this transfer and {@code earlier}, if that is not null. */
    public Recovery addEarlier(@Nullable Recovery earlier) {
      return earlier == null
          ? this
          : new Recovery(
              source,
              totalBytes + earlier.totalBytes,
              copiedBytes + earlier.copiedBytes,
              elapsedNanos + earlier.elapsedNanos);
    }
  }
}
