package wulan.state;

import wulan.runtime.NodeAddress;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;

/**
 * A registered node. It stays registered while offline, until an operator forgets it.
 *
 * @param identity the process that joined last
 * @param zone the failure domain, or an empty string
 * @param oldDisk whether this process started behind the boot count or WAL position on record
 */
public record NodeInfo(
    NodeIdentity identity,
    String name,
    NodeAddress httpAddress,
    String zone,
    boolean masterEligible,
    boolean dataNode,
    boolean online,
    boolean oldDisk) {
  public NodeId id() {
    return identity.id();
  }

  public NodeAddress address() {
    return identity.address();
  }
}
