package wulan.master.shard;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ChangeInSyncRequest;
import wulan.state.shard.HandOverRequest;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;
import wulan.state.shard.TermStart;

/** Checks and executes the requests by which a primary changes a shard's routing. */
final class RoutingRequests {
  private static final Logger LOG = LoggerFactory.getLogger(RoutingRequests.class);

  private RoutingRequests() {}

  static void changeInSync(StateBuilder builder, NodeIdentity sender, ChangeInSyncRequest request) {
    ClusterState state = builder.getState();
    ShardRouting routing = requirePrimary(state, sender, request.shardId(), request.primaryTerm());
    if (routing.epoch() != request.expectedEpoch()) {
      return;
    }
    ShardRouting updated =
        RoutingChanges.replaceCopies(
            routing, routing.copies().stream().map(copy -> copy.withUnconfirmed(false)).toList());
    for (long allocationId : request.removedAllocationIds()) {
      ShardCopy copy = routing.findAllocation(allocationId);
      if (copy != null && copy.retiring()) {
        updated = RoutingChanges.dropCopy(updated, allocationId);
      } else if (copy != null
          && copy.isInSync()
          && copy.allocationId() != routing.primaryAllocationId()) {
        LOG.info(
            "shard {}: the copy on node {} leaves the in-sync set, because it holds up requests",
            ShardDescriptions.describeShard(state, request.shardId()),
            ShardDescriptions.describeNode(state, copy.nodeId()));
        updated = RoutingChanges.updateCopy(updated, copy.markOutOfSync());
      }
    }
    for (ChangeInSyncRequest.Addition addition : request.additions()) {
      ShardCopy copy = routing.findAllocation(addition.allocationId());
      if (copy != null && isOnline(state, copy.nodeId(), addition.bootId())) {
        updated = RoutingChanges.updateCopy(updated, copy.markInSync(addition.bootId()));
      }
    }
    TermStart start = request.emptyTermStart();
    if (start != null && updated.findSoleInSyncCopy() != null) {
      updated = updated.withEmptyTermStart(start);
    }
    builder.applyChange(new StateChange.PutShard(request.shardId(), updated));
  }

  static void transferPrimary(StateBuilder builder, NodeIdentity sender, HandOverRequest request) {
    ClusterState state = builder.getState();
    ShardRouting routing = requirePrimary(state, sender, request.shardId(), request.primaryTerm());
    ShardCopy target = routing.findAllocation(request.targetAllocationId());
    if (target != null && target.isActive(state)) {
      LOG.info(
          "shard {}: node {} hands over the primary to node {}",
          ShardDescriptions.describeShard(state, request.shardId()),
          ShardDescriptions.describeNode(state, sender.id()),
          ShardDescriptions.describeNode(state, target.nodeId()));
      builder.applyChange(
          new StateChange.PutShard(
              request.shardId(), RoutingChanges.promoteCopy(routing, target.allocationId())));
    }
  }

  private static ShardRouting requirePrimary(
      ClusterState state, NodeIdentity sender, ShardId shardId, long primaryTerm) {
    ShardRouting routing = state.getShard(shardId);
    ShardCopy primary = routing == null ? null : routing.findActivePrimary(state);
    if (routing == null
        || primary == null
        || routing.primaryTerm() != primaryTerm
        || !primary.isVerifiedIn(sender.bootId())) {
      throw new WulanException(
          409,
          "no_longer_primary_shard_exception",
          "node ["
              + sender.id()
              + "] is not the active primary of ["
              + shardId
              + "] in term "
              + primaryTerm);
    }
    return routing;
  }

  static boolean isOnline(ClusterState state, NodeId nodeId, long bootId) {
    NodeInfo node = state.getNode(nodeId);
    return node != null && node.online() && node.identity().bootId() == bootId;
  }
}
