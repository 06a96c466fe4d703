package wulan.replication.protocol;

import java.util.List;
import wulan.runtime.Message;
import wulan.runtime.codec.TypeId;

/** The copies on one node, in shard order. */
@TypeId(613)
public record CopyStatsResponse(List<CopyStats> copies) implements Message {}
