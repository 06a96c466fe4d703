package wulan.state.admin;

import wulan.runtime.ShardId;
import wulan.runtime.codec.TypeId;
import wulan.state.MasterRequest;

/** Removes the copy {@code allocationId}, unless its recovery has finished. */
@TypeId(6485)
public record CancelCopyRequest(ShardId shardId, long allocationId) implements MasterRequest {}
