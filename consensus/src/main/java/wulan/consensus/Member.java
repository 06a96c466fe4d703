package wulan.consensus;

import wulan.runtime.NodeAddress;
import wulan.runtime.NodeId;

/** A data directory and the address at which it was last seen: a voter or a witness. */
public record Member(NodeId id, NodeAddress address) {}
