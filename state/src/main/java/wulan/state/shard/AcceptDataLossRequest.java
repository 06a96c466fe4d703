package wulan.state.shard;

import wulan.runtime.NodeId;
import wulan.runtime.ShardId;

/**
 * An operator's override for a shard without a primary: promotes whatever {@code nodeId} has on
 * disk, which can be nothing, under a new history ID. The other copies are rebuilt from it.
 */
public record AcceptDataLossRequest(ShardId shardId, NodeId nodeId) implements ShardRequest {}
