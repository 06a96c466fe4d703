package wulan.replication.protocol;

import wulan.runtime.Request;
import wulan.runtime.ShardId;
import wulan.runtime.codec.TypeId;

/**
 * Reads a batch of committed documents and tombstones from a primary, for a copy into another
 * index. The primary's store has every write that was acknowledged before the request. Sent over
 * the data lane, and safe to repeat.
 *
 * @param maxCount the most operations in the response
 */
@TypeId(7341)
public record ScanRequest(
    long stateVersion, long timeoutNanos, ShardId shardId, Selection selection, int maxCount)
    implements Request<ScanResponse> {
  /** What to read. */
  public sealed interface Selection {}

  /** The unexpired tombstones above {@code afterSeqNo}, in the order of their sequence numbers. */
  @TypeId(1)
  public record Tombstones(long afterSeqNo) implements Selection {}
}
