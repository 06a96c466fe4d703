package wulan.state.shard;

import wulan.runtime.ShardId;
import wulan.runtime.codec.TypeId;

/** Asks to promote an active copy in place of the sender, the primary of {@code primaryTerm}. */
@TypeId(218)
public record HandOverRequest(ShardId shardId, long primaryTerm, long targetAllocationId)
    implements ShardRequest {}
