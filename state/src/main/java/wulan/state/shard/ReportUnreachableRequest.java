package wulan.state.shard;

import java.util.List;
import wulan.runtime.NodeId;
import wulan.runtime.codec.TypeId;

/**
 * A primary's report that some of its copies do not answer it. Changes no state.
 *
 * @param nodeIds those of their nodes that do not answer a {@code Ping} either
 */
@TypeId(220)
public record ReportUnreachableRequest(List<NodeId> nodeIds) implements ShardRequest {}
