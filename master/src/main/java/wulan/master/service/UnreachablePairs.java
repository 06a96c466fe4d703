package wulan.master.service;

import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeId;

/** The pairs of running data nodes of which one cannot reach the other, at one instant. */
final class UnreachablePairs {
  private static final int FAULTY_NODE_PAIR_COUNT = 3;

  private final Map<NodeId, Set<NodeId>> peersByNode = new TreeMap<>();

  void addPair(NodeId first, NodeId second) {
    peersByNode.computeIfAbsent(first, _ -> new HashSet<>()).add(second);
    peersByNode.computeIfAbsent(second, _ -> new HashSet<>()).add(first);
  }

  /**
   * Returns the serving node that is cut off from the most others, if that is several.
   *
   * @param servingNodes the online data nodes that are not suspected
   */
  @Nullable NodeId findFaultyNode(Set<NodeId> servingNodes) {
    return peersByNode.keySet().stream()
        .filter(nodeId -> servingNodes.contains(nodeId) && isFaulty(nodeId, servingNodes))
        .max(Comparator.comparingLong(nodeId -> countPeers(nodeId, servingNodes)))
        .orElse(null);
  }

  /** Returns whether {@code nodeId} is cut off from several of {@code servingNodes}. */
  boolean isFaulty(NodeId nodeId, Set<NodeId> servingNodes) {
    int otherCount = servingNodes.size() - (servingNodes.contains(nodeId) ? 1 : 0);
    return countPeers(nodeId, servingNodes) >= Math.clamp(otherCount, 2, FAULTY_NODE_PAIR_COUNT);
  }

  private long countPeers(NodeId nodeId, Set<NodeId> servingNodes) {
    return peersByNode.getOrDefault(nodeId, Set.of()).stream()
        .filter(servingNodes::contains)
        .count();
  }
}
