package wulan.state.shard;

import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.runtime.codec.TypeId;

/**
 * An operator's override for a shard without a primary: promotes whatever {@code nodeId} has on
 * disk, which can be nothing, under a new history ID. The other copies are rebuilt from it.
 */
@TypeId(216)
public record AcceptDataLossRequest(ShardId shardId, NodeId nodeId) implements ShardRequest {}
