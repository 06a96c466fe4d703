package wulan.replication.backup;

import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.StoreExport;
import wulan.engineapi.store.StoreImport;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.budget.WorkClass;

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
   * Returns the last term of a closed copy that a restore must not replace: it has operations, and
   * the masters can have lost the end of that restore. Call it before {@link #holdClosedStore}.
   */
  OptionalLong findRestoredTerm(ShardId shardId);

  /**
   * Keeps the copy's store closed and its files untouched until the result is cancelled, which
   * discards its log. Returns null if the store is not closed now, or {@link #findRestoredTerm}
   * awaits its inspection.
   */
  @Nullable Cancellable holdClosedStore(ShardId shardId);

  /**
   * Runs {@code action} once the release of each held store is durable in the WAL. A later process
   * then knows that the shard has a store.
   */
  void awaitDurableLog(Runnable action);

  /**
   * Reserves {@code bytes} below the flood-stage watermark against other downloads and file copies,
   * or fails if they are not available.
   */
  void reserveSpace(long bytes, Callback<Unit> callback);

  /** Releases reserved {@code bytes} that have been written or given up. */
  void releaseSpace(long bytes);

  /** Starts to replace a held store. Blocks, so it runs in a pool. */
  StoreImport openImport(ShardId shardId) throws IOException;

  /** Runs {@code action} once the budget and the ceiling of transfers allow {@code bytes}. */
  void awaitPermit(WorkClass workClass, int bytes, Runnable action);
}
