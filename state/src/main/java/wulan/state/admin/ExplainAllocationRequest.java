package wulan.state.admin;

import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Request;

/** Asks the master about the copy of a shard on {@code currentNode}, or about a missing copy. */
@TypeId(207)
public record ExplainAllocationRequest(ShardId shardId, @Nullable NodeId currentNode)
    implements Request<AllocationExplanation> {}
