package wulan.replication.protocol;

import java.util.List;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;

/** The copies on one node, in shard order. */
@TypeId(613)
public record CopyStatsResponse(List<CopyStats> copies) implements Message {}
