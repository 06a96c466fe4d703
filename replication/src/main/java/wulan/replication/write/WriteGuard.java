package wulan.replication.write;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.replication.group.ReplicationGroup;
import wulan.replication.job.JobBatchResolver;
import wulan.replication.protocol.ResolvedAliases;
import wulan.replication.shard.DiskMonitor;
import wulan.replication.store.StoreDriver;
import wulan.runtime.Failure;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;
import wulan.state.job.IndexSwap;
import wulan.state.node.NodeInfo;

/**
 * Decides, from this node's current cluster state, whether a primary may give a write a sequence
 * number. A pipeline asks before it resolves a batch, and again before it appends the batch, so no
 * operation follows a drain in a state that forbids it. Data loop only.
 */
record WriteGuard(ClusterView clusterView, ReplicationGroup group, StoreDriver store) {
  /** Returns whether the swap of a live reindex makes all writes of the index wait. */
  boolean holdsWrites() {
    return IndexSwap.holdsWrites(getLatestIndex());
  }

  /** Returns whether a live reindex copies the writes of this index, and does not hold them yet. */
  boolean isFollowedBySwap() {
    return IndexSwap.hasPhase(getLatestIndex(), IndexSwap.Phase.FOLLOWED);
  }

  /** Returns the failure of the remaining items of {@code write}, or null if they may run. */
  @Nullable Failure findRefusal(PendingWrite write) {
    ResolvedAliases aliases = write.request.aliases();
    Failure refusal =
        aliases == null
            ? null
            : aliases.findChange(
                clusterView.getState(),
                group.shardId.index(),
                !JobBatchResolver.isWriteByQuery(write.request.items()));
    if (refusal == null) {
      refusal = IndexSwap.findWriteRefusal(getLatestIndex(), write.jobId);
    }
    if (refusal == null && write.jobId != 0) {
      refusal = JobBatchResolver.findReplacedOwner(clusterView.getState(), write.request.items());
    }
    return refusal != null ? refusal : findWriteBlock();
  }

  boolean permitsBatch(List<PendingWrite> batch) {
    for (PendingWrite write : batch) {
      if (findRefusal(write) != null) {
        return false;
      }
    }
    return !holdsWrites();
  }

  private IndexMetadata getLatestIndex() {
    IndexState index = clusterView.getState().getIndex(group.shardId.index());
    return index == null ? store.getIndex() : index.metadata();
  }

  /** Returns the failure for a block of the index, or for a required copy on a full disk. */
  private @Nullable Failure findWriteBlock() {
    ClusterState state = clusterView.getState();
    IndexState index = state.getIndex(group.shardId.index());
    if (index == null) {
      return null;
    }
    Failure block = IndexBlock.findWriteBlock(index.metadata());
    NodeId fullNodeId = block == null ? group.findFullNode() : null;
    NodeInfo fullNode = fullNodeId == null ? null : state.getNode(fullNodeId);
    return fullNode == null
        ? block
        : DiskMonitor.createWriteRefusal(index.metadata().name(), fullNode.name());
  }
}
