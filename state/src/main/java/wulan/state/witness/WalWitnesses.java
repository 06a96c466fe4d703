package wulan.state.witness;

import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/**
 * The nodes that store the WAL position of the process {@code bootId}, which holds or has held the
 * only in-sync copy of a shard. Such a copy commits an operation only after a majority of them has
 * stored a position that covers it, so a later process can find out whether its disk is old.
 *
 * @param version the state version that set {@code nodeIds}
 * @param walPosition covers the operations that were committed without these witnesses
 */
public record WalWitnesses(long bootId, long version, long walPosition, List<NodeId> nodeIds) {

  private static final int MAX_NODE_COUNT = 3;

  public WalWitnesses {
    nodeIds = List.copyOf(nodeIds);
  }

  /** Returns how many of {@code nodeIds} must store a position. */
  public static int getWriteQuorum(List<NodeId> nodeIds) {
    return nodeIds.isEmpty() ? 0 : nodeIds.size() / 2 + 1;
  }

  /**
   * Selects the witnesses of {@code owner} among the online nodes: those that are {@code usable}
   * and not avoided, or else all. If there is a data node that is not master-eligible, a write
   * quorum needs no master.
   */
  public static List<NodeId> selectNodes(
      ClusterState state, NodeInfo owner, Predicate<NodeInfo> usable) {
    List<NodeInfo> onlineNodes =
        state.nodes().values().stream()
            .filter(node -> node.online() && !node.getId().equals(owner.getId()))
            .sorted(
                Comparator.comparing((NodeInfo node) -> !node.dataNode())
                    .thenComparing(node -> node.zone().equals(owner.zone()))
                    .thenComparing(
                        node -> node.getAddress().host().equals(owner.getAddress().host()))
                    .thenComparingLong(node -> computeRank(owner, node)))
            .toList();
    List<NodeInfo> usableNodes =
        onlineNodes.stream().filter(node -> !node.isAvoided() && usable.test(node)).toList();
    List<NodeInfo> candidates = usableNodes.isEmpty() ? onlineNodes : usableNodes;
    List<NodeInfo> dataNodes = candidates.stream().filter(node -> !node.masterEligible()).toList();
    Stream<NodeInfo> masters = candidates.stream().filter(NodeInfo::masterEligible);
    return Stream.concat(dataNodes.stream(), masters)
        .limit(dataNodes.size() == 1 ? 1 : MAX_NODE_COUNT)
        .map(NodeInfo::getId)
        .sorted()
        .toList();
  }

  /** Returns how many answers include one of every write quorum. */
  public int getReadQuorum() {
    return nodeIds.isEmpty() ? 0 : nodeIds.size() - getWriteQuorum(nodeIds) + 1;
  }

  /** Lists the witnesses that have neither been forgotten nor come back with an empty disk. */
  public List<NodeInfo> listRemainingNodes(ClusterState state) {
    return nodeIds.stream()
        .flatMap(nodeId -> Stream.ofNullable(state.getNode(nodeId)))
        .filter(node -> node.online() || !node.hasEmptyDisk(state))
        .toList();
  }

  /** Returns whether forgetting {@code forgottenIds} takes a witness from the last read quorum. */
  public boolean needsAnyNode(ClusterState state, List<NodeId> forgottenIds) {
    List<NodeInfo> nodes = listRemainingNodes(state);
    long keptCount = nodes.stream().filter(node -> !forgottenIds.contains(node.getId())).count();
    return keptCount < Math.min(nodes.size(), getReadQuorum());
  }

  /** Rendezvous hashing, which spreads the owners evenly and changes little when a node leaves. */
  private static long computeRank(NodeInfo owner, NodeInfo node) {
    return new SplittableRandom(31 * owner.getId().value() + node.getId().value()).nextLong();
  }
}
