package wulan.coordinator.cluster;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.NodeIdentity;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.lease.Grantor;
import wulan.state.lease.GrantorGroup;
import wulan.state.node.NodeInfo;

/**
 * Tells this node's masters from processes on copies of their data directories, which know the
 * address of every node. Control loop only.
 */
final class MasterAddresses {
  private static final Logger LOGGER = LoggerFactory.getLogger(MasterAddresses.class);

  private final List<NodeAddress> listedAddresses;
  private final Supplier<ClusterState> appliedState;
  private final Map<NodeAddress, NodeIdentity> refusedProcesses = new HashMap<>();

  MasterAddresses(List<NodeAddress> listedAddresses, Supplier<ClusterState> appliedState) {
    this.listedAddresses = listedAddresses;
    this.appliedState = appliedState;
  }

  List<NodeAddress> getListedAddresses() {
    return listedAddresses;
  }

  /** Adds the voters of the applied state, because masters are added before the lists grow. */
  List<NodeAddress> listKnownAddresses() {
    return Stream.concat(
            listedAddresses.stream(),
            appliedState.get().grantors().listCurrentMembers(GrantorGroup.Kind.VOTERS).stream()
                .map(Grantor::address))
        .distinct()
        .toList();
  }

  /**
   * Returns whether {@code process} has an unlisted address, and the ID of a node at another one.
   * The elected master may move after a clean shutdown, since no other master may exist to register
   * it. That excludes a process that was refused before, because it has run beside that master.
   *
   * @param defaultAddress the address of that node if the applied state lacks it, as after a
   *     restart
   */
  boolean refusesProcess(NodeIdentity process, NodeAddress defaultAddress) {
    ClusterState state = appliedState.get();
    NodeInfo registered = state.getNode(process.id());
    NodeAddress knownAddress = registered == null ? defaultAddress : registered.getAddress();
    if (listedAddresses.contains(process.address())
        || knownAddress.equals(process.address())
        || (registered != null
            && registered.cleanShutdown() != null
            && process.id().equals(state.masterId())
            && !refusedProcesses.containsValue(process))) {
      return false;
    }
    if (!process.equals(refusedProcesses.put(process.address(), process))) {
      LOGGER.warn(
          "refusing the master at {}, which has the node ID of the master at {}; if it has moved, restart this node with the new address in --masters",
          process.address(),
          knownAddress);
    }
    return true;
  }
}
