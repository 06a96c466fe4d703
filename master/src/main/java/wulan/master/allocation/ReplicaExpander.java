package wulan.master.allocation;

import static java.util.Objects.requireNonNull;

import java.util.Set;
import java.util.TreeSet;
import wulan.master.ChangeCursor;
import wulan.master.CopyLimit;
import wulan.runtime.IndexUuid;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.index.IndexState;
import wulan.state.index.ReplicaRange;

/** Sets the replica counts of the indices that have {@link IndexSettings#AUTO_EXPAND_REPLICAS}. */
final class ReplicaExpander {
  private final PlacementTracker tracker;
  private final PlacementRules rules;
  private final ChangeCursor cursor = new ChangeCursor();
  private final Set<IndexUuid> expandedIndices = new TreeSet<>();
  private boolean initialized;

  ReplicaExpander(PlacementTracker tracker, PlacementRules rules) {
    this.tracker = tracker;
    this.rules = rules;
  }

  void postponeChanges(StateBuilder builder) {
    cursor.postponeChanges(builder);
  }

  /** Updates the indices that have changed, or with {@code checkAll} every expanded index. */
  void updateReplicaCounts(StateBuilder builder, boolean checkAll, long nowNanos) {
    ClusterState state = builder.getState();
    Set<IndexUuid> indices = new TreeSet<>(initialized ? Set.of() : state.indices().keySet());
    initialized = true;
    for (StateChange change : cursor.readChanges(builder)) {
      if (change instanceof StateChange.PutIndex(IndexMetadata metadata)) {
        indices.add(metadata.uuid());
      }
    }
    if (checkAll) {
      indices.addAll(expandedIndices);
    }
    for (IndexUuid uuid : indices) {
      IndexState index = state.getIndex(uuid);
      ReplicaRange range =
          index == null
              ? null
              : IndexSettings.AUTO_EXPAND_REPLICAS
                  .getValue(index.metadata().settings())
                  .orElse(null);
      if (range == null) {
        expandedIndices.remove(uuid);
        continue;
      }
      expandedIndices.add(uuid);
      IndexMetadata metadata = requireNonNull(index).metadata();
      int replicaCount = computeReplicaCount(metadata, range, nowNanos);
      if (replicaCount > Math.max(metadata.replicaCount(), range.minCount())) {
        long freeCount = CopyLimit.countFreeCopies(builder.getState()) / metadata.shardCount();
        int currentCount = Math.max(metadata.replicaCount(), range.minCount());
        replicaCount = Math.clamp(currentCount + freeCount, currentCount, replicaCount);
      }
      if (replicaCount != metadata.replicaCount()) {
        builder.applyChange(new StateChange.PutIndex(metadata.withReplicaCount(replicaCount)));
      }
    }
  }

  /**
   * A node that has failed or is shutting down counts until its copies of {@code index} would be
   * rebuilt, so that a restart discards no copy. The result leaves enough copies for a write.
   */
  private int computeReplicaCount(IndexMetadata index, ReplicaRange range, long nowNanos) {
    int nodeCount = 0;
    for (TrackedNode node : tracker.getNodes()) {
      boolean awaited =
          node.groups.containsKey(index.uuid())
              && (!node.hasFailed() || nowNanos < rules.computeRebuildNanos(node, index));
      if (node.isAvailable() || (awaited && node.info.dataNode() && !node.excluded)) {
        nodeCount++;
      }
    }
    int requiredCopyCount = IndexSettings.REQUIRED_COPY_COUNT.getValue(index.settings()).orElse(1);
    return Math.max(
        requiredCopyCount - 1, Math.clamp(nodeCount - 1, range.minCount(), range.maxCount()));
  }
}
