package wulan.master.shard;

import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import wulan.master.ChangeCursor;
import wulan.master.MasterComponent;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.ShardId;
import wulan.state.ClusterState;
import wulan.state.MasterRequest;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;
import wulan.state.witness.WalWitnesses;

/**
 * Gives a process {@link WalWitnesses} in the state version in which it gets the only in-sync copy
 * of a shard, or the only active one, which saves its writes a request before the removal of the
 * others. It must follow every component that changes a routing.
 */
public final class WalWitnessAssigner implements MasterComponent {
  private final ChangeCursor changeCursor = new ChangeCursor();
  private boolean scanned;

  @Override
  public boolean executeRequest(StateBuilder builder, NodeIdentity sender, MasterRequest request) {
    return false;
  }

  @Override
  public void reconcileState(StateBuilder builder) {
    ClusterState state = builder.getState();
    Set<ShardId> shardIds = new TreeSet<>(scanned ? Set.of() : state.listShardIds());
    scanned = true;
    Set<NodeId> changedNodeIds = new HashSet<>();
    for (StateChange change : changeCursor.readChanges(builder)) {
      if (change instanceof StateChange.PutShard putShard) {
        shardIds.add(putShard.shardId());
      } else if (change instanceof StateChange.PutNode(NodeInfo node)
          && (!node.online() || node.findWalWitnesses(node.identity().bootId()) == null)) {
        changedNodeIds.add(node.getId());
      }
    }
    shardIds.addAll(ShardLocations.listShards(state, changedNodeIds));
    for (ShardId shardId : shardIds) {
      ShardRouting routing = state.getShard(shardId);
      if (routing == null) {
        continue;
      }
      ShardCopy copy = findSoleCopy(state, routing);
      NodeInfo node = copy == null ? null : builder.getState().getNode(copy.nodeId());
      if (copy != null && node != null && copy.isInSyncSince(node.identity().bootId())) {
        assignWitnesses(builder, node, 0, _ -> true);
      }
    }
  }

  private static @Nullable ShardCopy findSoleCopy(ClusterState state, ShardRouting routing) {
    ShardCopy copy = routing.findSoleInSyncCopy();
    return copy == null && routing.listActiveCopies(state).size() == 1
        ? routing.findActivePrimary(state)
        : copy;
  }

  /**
   * Ensures that the registered process of {@code node} has witnesses, selected among the {@code
   * usable} nodes, and that the state has at least {@code walPosition} of it.
   */
  static void assignWitnesses(
      StateBuilder builder, NodeInfo node, long walPosition, Predicate<NodeInfo> usable) {
    long bootId = node.identity().bootId();
    WalWitnesses known = node.findWalWitnesses(bootId);
    if (known != null && known.walPosition() >= walPosition) {
      return;
    }
    WalWitnesses witnesses =
        known != null
            ? new WalWitnesses(bootId, known.version(), walPosition, known.nodeIds())
            : new WalWitnesses(
                bootId,
                builder.getBaseState().version() + 1,
                walPosition,
                WalWitnesses.selectNodes(builder.getState(), node, usable));
    builder.applyChange(new StateChange.PutNode(node.withWalWitnesses(bootId, witnesses)));
  }
}
