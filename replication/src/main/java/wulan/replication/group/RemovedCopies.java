package wulan.replication.group;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * The copies that have left the in-sync set of one shard, and that may still answer searches from
 * an earlier cluster state. Every copy tracks them in any role, so a new primary knows the removals
 * of earlier terms. Data loop only.
 */
public final class RemovedCopies {
  private final RemovalAcknowledgements acknowledgements;

  /** For each node with an unacknowledged removal, a state version that contains the removal. */
  private final Map<NodeId, Long> removalVersions = new TreeMap<>();

  /** The last state version that may contain a removal that this process did not observe, or 0. */
  private long unobservedVersion;

  private ShardRouting routing = ShardRouting.UNASSIGNED;

  public RemovedCopies(RemovalAcknowledgements acknowledgements) {
    this.acknowledgements = acknowledgements;
  }

  /** Records the removals in {@code newRouting}, which directly follows the previous routing. */
  public void applyChange(ShardRouting newRouting, long stateVersion) {
    for (ShardCopy copy : routing.copies()) {
      ShardCopy successor = newRouting.findCopy(copy.nodeId());
      if (copy.isInSync() && (successor == null || !successor.isInSync())) {
        removalVersions.put(copy.nodeId(), stateVersion);
        acknowledgements.requestVersion(copy.nodeId(), stateVersion);
      }
    }
    routing = newRouting;
  }

  /** Continues from {@code newRouting}, although the routings before it may have been skipped. */
  public void applySnapshot(ShardRouting newRouting, long stateVersion) {
    if (newRouting.primaryTerm() != 0 && !newRouting.equals(routing)) {
      unobservedVersion = stateVersion;
      acknowledgements.requestClusterVersion(stateVersion);
    }
    routing = newRouting;
  }

  /** Returns whether no copy that has left the in-sync set can still answer a search. */
  boolean areFenced() {
    if (!removalVersions.isEmpty()) {
      removalVersions
          .entrySet()
          .removeIf(entry -> acknowledgements.isAcknowledged(entry.getKey(), entry.getValue()));
    }
    return removalVersions.isEmpty() && acknowledgements.isClusterAcknowledged(unobservedVersion);
  }

  /** Describes, for an error message, what must happen before {@link #areFenced} is true. */
  String describeWait(ClusterState state) {
    Set<String> nodeNames = new TreeSet<>();
    for (NodeId nodeId : removalVersions.keySet()) {
      NodeInfo node = state.getNode(nodeId);
      nodeNames.add(node == null ? nodeId.toString() : node.name());
    }
    return "a removed copy on "
        + (nodeNames.isEmpty() ? "an unreachable node" : "node " + List.copyOf(nodeNames))
        + " may still answer searches without the latest writes. The elected master must confirm"
        + " that the node has applied the removal, has restarted, or has lost its state lease,"
        + " which takes at least half of the data nodes online. Reconnect or restart the offline"
        + " nodes, or run `wulan admin forget` for those that are stopped";
  }
}
