package wulan.replication.protocol;

import java.util.List;
import wulan.runtime.Message;

/** The copies on one node, in shard order. */
public record CopyStatsResponse(List<CopyStats> copies) implements Message {}
