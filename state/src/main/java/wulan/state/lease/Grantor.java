package wulan.state.lease;

import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/**
 * A member of a {@link GrantorGroup}: one node ID at one address. A process with that ID at another
 * address can run on a copy of the data directory, so neither its replies nor its reports count.
 */
public record Grantor(NodeId id, NodeAddress address) {
  public static Grantor createGrantor(NodeIdentity process) {
    return new Grantor(process.id(), process.address());
  }

  /** Returns the node that {@code state} registers with this ID at this address, or null. */
  public @Nullable NodeInfo findNode(ClusterState state) {
    NodeInfo node = state.getNode(id);
    return node != null && node.getAddress().equals(address) ? node : null;
  }
}
