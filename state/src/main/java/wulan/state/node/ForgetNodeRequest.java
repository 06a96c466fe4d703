package wulan.state.node;

import java.util.List;
import wulan.runtime.NodeId;
import wulan.runtime.codec.TypeId;
import wulan.state.MasterRequest;

/**
 * Asks the master to remove offline nodes from the state, all or none. The operator thereby asserts
 * that their processes have stopped. An online node gives a 400; an unknown node succeeds, as a
 * retry must.
 *
 * @param acceptDataLoss whether to proceed although a shard then has no copy that is known to be
 *     current
 */
@TypeId(202)
public record ForgetNodeRequest(List<NodeId> nodeIds, boolean acceptDataLoss)
    implements MasterRequest {}
