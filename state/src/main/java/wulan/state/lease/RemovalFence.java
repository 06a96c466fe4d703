package wulan.state.lease;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeId;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardRouting;

/**
 * Records that the copy on {@code nodeId} has left the in-sync set of a shard. That copy can answer
 * searches until its node no longer serves from a state before {@code version}, so the shard's
 * writes and refreshes are answered only after that.
 */
public record RemovalFence(NodeId nodeId, long version) {
  /** How an operator ends a wait for fences. Errors, health and the status page all name it. */
  public static final String REMEDY =
      "Reconnect or restart the offline nodes, or run `wulan admin confirm-stopped` for those whose"
          + " processes have stopped";

  /**
   * Returns the fences of the routing that follows {@code previous} in state version {@code
   * version}. A fence ends only when its version is acknowledged.
   *
   * @param findNode returns the registration of a node at the time of the change, or null
   */
  public static List<RemovalFence> computeFences(
      ShardRouting previous,
      ShardRouting next,
      Function<NodeId, @Nullable NodeInfo> findNode,
      long version,
      long acknowledgedVersion) {
    Map<NodeId, Long> versions = new TreeMap<>();
    previous.fences().forEach(fence -> versions.put(fence.nodeId, fence.version));
    for (NodeId nodeId : previous.listRemovedNodes(next)) {
      NodeInfo node = findNode.apply(nodeId);
      // A node that has applied its offline mark serves again only after a join, which is later
      // than this removal.
      versions.merge(
          nodeId, node != null && !node.online() ? node.statusVersion() : version, Math::max);
    }
    List<RemovalFence> fences = new ArrayList<>();
    versions.forEach(
        (nodeId, fenceVersion) -> {
          if (fenceVersion > acknowledgedVersion) {
            fences.add(new RemovalFence(nodeId, fenceVersion));
          }
        });
    return fences;
  }
}
