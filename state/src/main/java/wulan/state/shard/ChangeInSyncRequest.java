package wulan.state.shard;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.ShardId;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;

/**
 * A primary's compare-and-set of the in-sync set. Refused unless the sender is the primary of
 * {@code primaryTerm}. Does nothing unless the epoch is {@code expectedEpoch}; otherwise increments
 * the epoch, and makes those of the changes that are still valid.
 *
 * @param walPosition the durable end of the sender's WAL
 * @param emptyTermStart null if the sender's log has a durable operation of {@code primaryTerm}
 */
@TypeId(217)
public record ChangeInSyncRequest(
    ShardId shardId,
    long primaryTerm,
    long expectedEpoch,
    List<Addition> additions,
    List<Long> removedAllocationIds,
    @Since(value = 3, droppable = true) long walPosition,
    @Since(value = 3, droppable = true) @Nullable TermStart emptyTermStart)
    implements ShardRequest {
  /** A copy that holds every committed operation, in the process with {@code bootId}. */
  public record Addition(long allocationId, long bootId) {}
}
