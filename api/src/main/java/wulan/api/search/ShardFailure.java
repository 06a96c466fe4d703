package wulan.api.search;

import org.jspecify.annotations.Nullable;
import wulan.runtime.Failure;
import wulan.runtime.NodeId;

/** Why a shard is missing from a result; {@code nodeId} is the last node that was tried. */
public record ShardFailure(String index, int shard, @Nullable NodeId nodeId, Failure reason) {}
