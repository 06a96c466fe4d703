package wulan.state;

import wulan.runtime.NodeId;
import wulan.runtime.codec.TypeId;

/**
 * Asks the master to remove an offline node from the state. The operator thereby asserts that its
 * process has stopped. An online node gives a 400; an unknown node succeeds, as a retry must.
 */
@TypeId(202)
public record ForgetNodeRequest(NodeId nodeId) implements MasterRequest {}
