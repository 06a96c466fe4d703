package wulan.state.admin;

import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.state.MasterRequest;

/** Starts relocating the copy {@code allocationId} to {@code target}. */
public record MoveCopyRequest(ShardId shardId, long allocationId, NodeId target)
    implements MasterRequest {}
