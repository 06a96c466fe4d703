package wulan.replication.protocol;

import org.jspecify.annotations.Nullable;
import wulan.replication.ShardStore;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;

/**
 * The status of one shard copy. Sequence numbers are -1 before the first operation.
 *
 * @param store all zero while the store is not open
 * @param recovery the running or latest file copy into this copy, or null
 */
public record CopyStats(
    ShardId shardId,
    long allocationId,
    Phase phase,
    long lastSeqNo,
    long commitPoint,
    long refreshedSeqNo,
    ShardStore.Stats store,
    @Nullable Recovery recovery) {
  /** What the copy is doing. */
  public enum Phase {
    OPENING,
    COPYING_FILES,
    CATCHING_UP,
    REPLICA,
    PRIMARY,
    FAILED
  }

  /** The progress of a file copy; {@code copiedBytes} includes reused files. */
  public record Recovery(NodeId source, long totalBytes, long copiedBytes, long elapsedNanos) {}
}
