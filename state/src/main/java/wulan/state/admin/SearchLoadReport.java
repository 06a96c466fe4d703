package wulan.state.admin;

import java.util.Map;
import wulan.runtime.IndexUuid;
import wulan.runtime.Request;
import wulan.runtime.Unit;

/** The shard searches that one data node ran for each index since its previous report. */
public record SearchLoadReport(Map<IndexUuid, Long> shardSearchCounts) implements Request<Unit> {}
