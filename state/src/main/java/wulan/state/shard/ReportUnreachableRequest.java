package wulan.state.shard;

import java.util.List;
import wulan.runtime.NodeId;

/** A primary's report that the nodes of some of its copies do not answer it. Changes no state. */
public record ReportUnreachableRequest(List<NodeId> nodeIds) implements ShardRequest {}
