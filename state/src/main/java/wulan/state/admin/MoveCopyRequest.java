package wulan.state.admin;

import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.runtime.codec.TypeId;
import wulan.state.MasterRequest;

/** Starts relocating the copy {@code allocationId} to {@code target}. */
@TypeId(214)
public record MoveCopyRequest(ShardId shardId, long allocationId, NodeId target)
    implements MasterRequest {}
