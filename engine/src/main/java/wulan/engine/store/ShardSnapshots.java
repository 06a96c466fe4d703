package wulan.engine.store;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.format.FilterStatistics;
import wulan.engine.store.shared.SharedIndex;
import wulan.engine.vector.VectorClusters;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;

/** The searchable view of this node's shard copies. Thread-safe. */
public interface ShardSnapshots {
  /**
   * Returns the copy as of its last refresh, or null if it is not open on this node. Never blocks.
   * The caller closes the snapshot, which stays usable after the copy is closed or deleted.
   */
  @Nullable ShardSnapshot acquireSnapshot(ShardId shardId);

  /**
   * Like {@link #acquireSnapshot}, for a scroll or point in time. A snapshot keeps its tail segment
   * on the heap, so when old snapshots keep too much, this blocks to copy the tail into a file.
   */
  @Nullable ShardSnapshot acquireLongLivedSnapshot(ShardId shardId) throws IOException;

  /** Throws if the copy is closed or has failed, as it has if a search read a corrupt block. */
  void verifyAfterSearchFailure(ShardId shardId) throws IOException;

  /** Returns what orders the copy's segments, or null if it is not open. Never blocks. */
  @Nullable FilterStatistics findFilterStatistics(ShardId shardId);

  /** Returns null if no copy of {@code index} is open. Never blocks. */
  @Nullable SharedIndex findSharedIndex(IndexUuid index);

  /** Returns whether an open store waits for its import into a shared index. Never blocks. */
  boolean isImportingCopies();

  VectorClusters getVectorClusters();
}
