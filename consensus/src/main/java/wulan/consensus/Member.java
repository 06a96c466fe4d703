package wulan.consensus;

import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.network.NodeAddress;

/** A data directory and the address at which it was last seen: a voter or a witness. */
public record Member(NodeId id, NodeAddress address) {
  static Member createMember(NodeIdentity process) {
    return new Member(process.id(), process.address());
  }
}
