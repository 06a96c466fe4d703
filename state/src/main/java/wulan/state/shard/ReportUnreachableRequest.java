package wulan.state.shard;

import java.util.List;
import wulan.runtime.NodeId;
import wulan.runtime.codec.TypeId;

/** A primary's report that the nodes of some of its copies do not answer it. Changes no state. */
@TypeId(220)
public record ReportUnreachableRequest(List<NodeId> nodeIds) implements ShardRequest {}
