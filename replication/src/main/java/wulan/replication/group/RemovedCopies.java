package wulan.replication.group;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import wulan.state.ClusterState;
import wulan.state.lease.RemovalFence;
import wulan.state.lease.RollbackBarrier;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardRouting;

/**
 * The copies that have left the in-sync set of one shard, and that may still answer searches from
 * an earlier cluster state. Data loop only.
 */
public final class RemovedCopies {
  private final RemovalAcknowledgements acknowledgements;

  /** The fences of the latest routing that were unacknowledged at the last check. */
  private final List<RemovalFence> fences = new ArrayList<>(0);

  public RemovedCopies(RemovalAcknowledgements acknowledgements) {
    this.acknowledgements = acknowledgements;
  }

  /** Takes the latest routing, and asks the master to confirm its fences. */
  public void applyRouting(ShardRouting routing) {
    fences.clear();
    fences.addAll(routing.fences());

    fences.forEach(fence -> acknowledgements.requestVersion(fence.nodeId(), fence.version()));
  }

  /** Returns whether no copy that has left the in-sync set can still answer a search. */
  boolean areFenced() {
    if (!fences.isEmpty()) {
      fences.removeIf(fence -> acknowledgements.isAcknowledged(fence.nodeId(), fence.version()));
    }
    return fences.isEmpty();
  }

  /** Describes, for an error message, what must happen before {@link #areFenced} is true. */
  String describeWait(ClusterState state) {
    List<String> awaitedNames = RollbackBarrier.listOfflineNames(state, 0);
    if (!awaitedNames.isEmpty()) {
      return "the nodes "
          + awaitedNames
          + " may still answer searches from a state that force-master has discarded. "
          + RemovalFence.REMEDY;
    }
    Set<String> nodeNames = new TreeSet<>();
    for (RemovalFence fence : fences) {
      NodeInfo node = state.getNode(fence.nodeId());
      nodeNames.add(node == null ? fence.nodeId().toString() : node.name());
    }
    return "a removed copy on "
        + (nodeNames.isEmpty() ? "an unreachable node" : "node " + List.copyOf(nodeNames))
        + " may still answer searches without the latest writes. The elected master must confirm"
        + " that the node has applied the removal, has restarted, or has lost its state lease,"
        + " which can take half of the data nodes that are lease witnesses. "
        + RemovalFence.REMEDY;
  }
}
