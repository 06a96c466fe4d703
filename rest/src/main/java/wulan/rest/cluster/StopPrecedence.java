package wulan.rest.cluster;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.StateChange;
import wulan.state.node.NodeInfo;

/**
 * Orders the stops of nodes by the version of their announcement, and then by ID, so that no two
 * nodes wait for each other. It must listen before the node {@code localId} announces its stop.
 */
public final class StopPrecedence implements ClusterView.Listener {
  /** A follower replaces a witness some time after that node's shutdown has been committed. */
  private static final long WITNESS_CHANGE_NANOS = Nanos.ofSeconds(1);

  private final NodeId localId;
  private volatile boolean followsWitness;

  /** The nodes whose announcements precede this node's, or null until that one is applied. */
  private volatile @Nullable Set<NodeId> earlierIds;

  public StopPrecedence(NodeId localId) {
    this.localId = localId;
  }

  /** Returns whether the stopping node {@code nodeId} precedes this one. Thread-safe. */
  public boolean stopsEarlier(NodeId nodeId) {
    Set<NodeId> ids = earlierIds;
    return ids == null || ids.contains(nodeId);
  }

  /** Returns how long this node must stay after the earlier ones have left. Thread-safe. */
  public long getFinalDelayNanos() {
    return followsWitness ? WITNESS_CHANGE_NANOS : 0;
  }

  @Override
  public void onStateApplied(
      ClusterState previous, ClusterState current, @Nullable List<StateChange> changes) {
    if (earlierIds == null && isStopping(current, localId)) {
      earlierIds =
          current.nodes().keySet().stream()
              .filter(id -> isStopping(id.compareTo(localId) < 0 ? current : previous, id))
              .collect(Collectors.toSet());
    }
    if (RestartRules.awaitsWitnessChange(previous, localId, this::stopsEarlier)) {
      followsWitness = true;
    }
  }

  private static boolean isStopping(ClusterState state, NodeId nodeId) {
    NodeInfo node = state.getNode(nodeId);
    return node != null && node.online() && node.shuttingDown();
  }
}
