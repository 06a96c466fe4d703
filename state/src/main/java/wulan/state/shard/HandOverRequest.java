package wulan.state.shard;

import wulan.runtime.ShardId;

/** Asks to promote an active copy in place of the sender, the primary of {@code primaryTerm}. */
public record HandOverRequest(ShardId shardId, long primaryTerm, long targetAllocationId)
    implements ShardRequest {}
