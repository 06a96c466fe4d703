package wulan.master.shard;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.master.MasterComponent;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.state.MasterRequest;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.node.BootSummary;
import wulan.state.node.EarlierBoot;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ChangeInSyncRequest;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;
import wulan.state.witness.WalWitnessRequest;
import wulan.state.witness.WalWitnesses;

/**
 * Executes the requests that change the {@link WalWitnesses} of their sender. It must precede the
 * {@link ShardSupervisor}, because it also reads the changes of in-sync sets.
 */
public final class WalWitnessComponent implements MasterComponent {
  private static final Logger LOG = LoggerFactory.getLogger(WalWitnessComponent.class);

  @Override
  public boolean executeRequest(StateBuilder builder, NodeIdentity sender, MasterRequest request) {
    NodeInfo node = builder.getState().findProcess(sender);
    if (node != null) {
      switch (request) {
        case WalWitnessRequest.Assign(List<NodeId> avoidedIds) ->
            WalWitnessAssigner.assignWitnesses(
                builder, node, 0, other -> !avoidedIds.contains(other.getId()));
        case WalWitnessRequest.Replace replace -> replaceWitnesses(builder, node, replace);
        case WalWitnessRequest.Verify verify -> verifyDisk(builder, node, verify);
        case ChangeInSyncRequest change -> recordRemoval(builder, node, change);
        default -> {}
      }
    }
    return request instanceof WalWitnessRequest;
  }

  @Override
  public void reconcileState(StateBuilder builder) {}

  /** The position takes the place of the removed copies for the operations that they hold. */
  private static void recordRemoval(
      StateBuilder builder, NodeInfo node, ChangeInSyncRequest change) {
    ShardRouting routing = builder.getState().getShard(change.shardId());
    if (routing == null || routing.epoch() != change.expectedEpoch()) {
      return;
    }
    Map<Boolean, List<NodeId>> nodeIdsByRemoval =
        routing.copies().stream()
            .filter(ShardCopy::isInSync)
            .collect(
                Collectors.partitioningBy(
                    copy -> change.removedAllocationIds().contains(copy.allocationId()),
                    Collectors.mapping(ShardCopy::nodeId, Collectors.toList())));
    List<NodeId> removedNodeIds = nodeIdsByRemoval.getOrDefault(true, List.of());
    if (!removedNodeIds.isEmpty() && List.of(node.getId()).equals(nodeIdsByRemoval.get(false))) {
      WalWitnessAssigner.assignWitnesses(
          builder, node, change.walPosition(), other -> !removedNodeIds.contains(other.getId()));
    }
  }

  private static void replaceWitnesses(
      StateBuilder builder, NodeInfo node, WalWitnessRequest.Replace request) {
    long bootId = node.identity().bootId();
    WalWitnesses known = node.findWalWitnesses(bootId);
    if (known != null && known.version() == request.expectedVersion()) {
      WalWitnesses witnesses =
          new WalWitnesses(
              bootId,
              builder.getBaseState().version() + 1,
              Math.max(known.walPosition(), request.walPosition()),
              request.nodeIds());
      builder.applyChange(new StateChange.PutNode(node.withWalWitnesses(bootId, witnesses)));
    }
  }

  /** Moves the position into the {@link EarlierBoot}, by which later disks are assessed too. */
  private static void verifyDisk(
      StateBuilder builder, NodeInfo node, WalWitnessRequest.Verify request) {
    WalWitnesses known = node.findWalWitnesses(request.bootId());
    EarlierBoot boot = node.findEarlierBoot(request.bootId());
    if (known == null || boot == null || known.version() != request.expectedVersion()) {
      return;
    }
    NodeInfo updated = node.withWalWitnesses(request.bootId(), null);
    long position = Math.max(known.walPosition(), request.walPosition());
    if (position > boot.summary().walPosition()) {
      LOG.warn("node {} has an old disk: its WAL had reached position {}", node.name(), position);
      EarlierBoot oldBoot =
          new EarlierBoot(
              new BootSummary(request.bootId(), position, boot.summary().shutdownToken()),
              EarlierBoot.DiskStatus.OLD);
      updated =
          updated.withRegistration(
              true,
              node.registeredVersion(),
              node.earlierBoots().stream()
                  .map(other -> other.equals(boot) ? oldBoot : other)
                  .toList());
    }
    builder.applyChange(new StateChange.PutNode(updated));
  }
}
