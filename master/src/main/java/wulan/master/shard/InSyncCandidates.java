package wulan.master.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * The in-sync copies of a shard, by what the cluster state says of their disks.
 *
 * @param present those whose node is online, with a disk that is not known to be old
 * @param absent those whose node is offline
 * @param oldDisks those whose node is online with an old disk
 * @param emptyDisks those whose node has come back with an empty disk, under a new node ID
 */
record InSyncCandidates(
    List<ShardCopy> present,
    List<ShardCopy> absent,
    List<ShardCopy> oldDisks,
    List<ShardCopy> emptyDisks) {
  static InSyncCandidates classifyCopies(
      ClusterState state, ShardRouting routing, Predicate<NodeInfo> hasEmptyDisk) {
    InSyncCandidates candidates =
        new InSyncCandidates(
            new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (ShardCopy copy : routing.copies()) {
      NodeInfo node = state.getNode(copy.nodeId());
      if (node == null || !copy.isInSync()) {
        continue;
      }
      if (!node.online()) {
        (hasEmptyDisk.test(node) ? candidates.emptyDisks : candidates.absent).add(copy);
      } else {
        (copy.isOnOldDisk(state) ? candidates.oldDisks : candidates.present).add(copy);
      }
    }
    return candidates;
  }

  /** Returns whether the shard's one tolerated bad disk is known, so that the others are sound. */
  boolean hasBadDisk() {
    return !oldDisks.isEmpty() || !emptyDisks.isEmpty();
  }
}
