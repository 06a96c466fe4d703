package wulan.replication.backup;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.ShardId;

/** What snapshots and restores use of a node's shard copies. Data loop only, unless noted. */
public interface BackupAccess {
  /** Returns the shards that are assigned to this node, or that have files on it. */
  List<ShardId> listShards();

  /**
   * Exports the local primary with every write that has been acknowledged before this call, unless
   * the primary had been deposed by then. The caller closes the result.
   */
  void exportPrimary(ShardId shardId, Callback<StoreExport> callback);

  /**
   * Keeps the copy's store closed and its files untouched until the result is cancelled. Returns
   * null if the store is not closed now.
   */
  @Nullable Cancellable holdClosedStore(ShardId shardId);

  /** Starts to replace a held store by one of {@code sizeBytes}. Blocks, so it runs in a pool. */
  StoreImport openImport(ShardId shardId, long sizeBytes) throws IOException;

  /** Counts {@code bytes} against the recovery throttle, and runs {@code action} when it allows. */
  void awaitPermit(int bytes, Runnable action);
}
