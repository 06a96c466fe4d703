package wulan.state.shard;

import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.runtime.codec.TypeId;

/**
 * An operator's choice of the files on {@code nodeId}, which can be none, as the shard's content.
 * They become the primary of a new history, if the shard has no primary or they are retained. If
 * they are an active copy already, the retained files of other nodes are discarded.
 *
 * @param primaryTerm the term in which the operator saw the shard, so that a retry has no effect
 */
@TypeId(216)
public record AcceptDataLossRequest(ShardId shardId, NodeId nodeId, long primaryTerm)
    implements ShardRequest {}
