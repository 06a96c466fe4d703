package wulan.state.witness;

import java.util.ArrayList;
import java.util.Collections;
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

  private record Candidate(NodeId nodeId, String host, int penalty, long rank) {}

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
   * quorum needs no master. The elected master counts also after it has recorded its shutdown, so
   * only that master itself can be without witnesses.
   */
  public static List<NodeId> selectNodes(
      ClusterState state, NodeInfo owner, Predicate<NodeInfo> usable) {
    List<NodeInfo> onlineNodes = new ArrayList<>();
    for (NodeInfo node : state.nodes().values()) {
      if ((node.online() || node.getId().equals(state.masterId()))
          && !node.getId().equals(owner.getId())) {
        onlineNodes.add(node);
      }
    }
    List<NodeInfo> usableNodes =
        onlineNodes.stream().filter(node -> !node.isAvoided() && usable.test(node)).toList();
    List<NodeInfo> candidates = usableNodes.isEmpty() ? onlineNodes : usableNodes;
    List<NodeId> nodeIds = selectBest(owner, candidates, false, MAX_NODE_COUNT);
    if (nodeIds.size() != 1) {
      nodeIds.addAll(selectBest(owner, candidates, true, MAX_NODE_COUNT - nodeIds.size()));
    }
    return nodeIds.stream().sorted().toList();
  }

  /**
   * Returns up to {@code count} of the {@code candidates} whose role matches {@code
   * masterEligible}, on different hosts if that costs no penalty. It avoids a sort, since the loss
   * of a zone makes every other node an owner.
   */
  private static List<NodeId> selectBest(
      NodeInfo owner, List<NodeInfo> candidates, boolean masterEligible, int count) {
    List<Candidate> remaining = new ArrayList<>();
    for (NodeInfo node : candidates) {
      if (node.masterEligible() == masterEligible) {
        remaining.add(
            new Candidate(
                node.getId(),
                node.getAddress().host(),
                computePenalty(owner, node),
                computeRank(owner, node)));
      }
    }
    List<NodeId> nodeIds = new ArrayList<>();
    List<String> hosts = new ArrayList<>();
    Comparator<Candidate> order =
        Comparator.comparingInt(Candidate::penalty)
            .thenComparing(candidate -> hosts.contains(candidate.host()))
            .thenComparingLong(Candidate::rank);
    while (nodeIds.size() < count && !remaining.isEmpty()) {
      Candidate best = Collections.min(remaining, order);
      remaining.remove(best);
      nodeIds.add(best.nodeId());
      hosts.add(best.host());
    }
    return nodeIds;
  }

  /** Prefers data nodes, then other zones than the owner's, then other hosts. */
  private static int computePenalty(NodeInfo owner, NodeInfo node) {
    return (node.dataNode() ? 0 : 4)
        + (node.zone().equals(owner.zone()) ? 2 : 0)
        + (node.getAddress().host().equals(owner.getAddress().host()) ? 1 : 0);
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
