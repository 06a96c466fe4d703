package wulan.engine.store;

import org.jspecify.annotations.Nullable;
import wulan.runtime.ShardId;

/** The searchable view of this node's shard copies. Thread-safe. */
public interface ShardSnapshots {
  /**
   * Returns the copy as of its last refresh, or null if it is not open on this node. Never blocks.
   * The caller closes the snapshot, which stays usable after the copy is closed or deleted.
   */
  @Nullable ShardSnapshot acquireSnapshot(ShardId shardId);
}
