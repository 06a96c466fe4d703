package wulan.replication.backup;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.StoreExport;
import wulan.engineapi.store.StoreImport;
import wulan.replication.ReplicationContext;
import wulan.replication.shard.LocalCopies;
import wulan.replication.shard.LocalCopy;
import wulan.replication.shard.SearchGate;
import wulan.replication.store.StoreDriver;
import wulan.replication.store.StoreFailures;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.budget.WorkClass;

/** Gives snapshots and restores the stores of this node's copies. Data loop only, unless noted. */
public record LocalBackupAccess(ReplicationContext context, LocalCopies copies)
    implements BackupAccess {
  private static final long PRIMARY_TIMEOUT_NANOS = Nanos.ofSeconds(30);

  @Override
  public List<ShardId> listShards() {
    return copies.listCopies().stream().map(copy -> copy.shardId).toList();
  }

  /** Only a primary that has committed its inherited log knows every acknowledged write as such. */
  @Override
  public void exportPrimary(ShardId shardId, Callback<StoreExport> callback) {
    LocalCopy copy = copies.findCopy(shardId);
    if (copy == null) {
      callback.onFailure(SearchGate.createNoCopyFailure(shardId));
      return;
    }
    long deadlineNanos = context.scheduler.getNanos() + PRIMARY_TIMEOUT_NANOS;
    copy.awaitPrimary(
        deadlineNanos,
        callback.onResult(
            primary -> {
              StoreDriver store = requireNonNull(copy.getStore());
              Callback<Unit> flushed =
                  callback.onResult(
                      _ ->
                          store.runTask(
                              context.backgroundExecutor, ShardStore::exportLastCommit, callback));
              primary.group.awaitCondition(
                  primary.group::isActive,
                  deadlineNanos,
                  callback.onResult(_ -> store.awaitFlush(flushed)));
            }));
  }

  @Override
  public OptionalLong findRestoredTerm(ShardId shardId) {
    LocalCopy copy = copies.findCopy(shardId);
    return copy == null ? OptionalLong.empty() : copy.findRestoredTerm();
  }

  @Override
  public @Nullable Cancellable holdClosedStore(ShardId shardId) {
    LocalCopy copy = copies.findCopy(shardId);
    return copy == null ? null : copy.holdClosedStore();
  }

  @Override
  public void awaitDurableLog(Runnable action) {
    context.nodeLog.getWal().awaitDurable(action);
  }

  @Override
  public void reserveSpace(long bytes, Callback<Unit> callback) {
    context.backgroundExecutor.submitTask(
        context.disk::getUsage,
        callback.onResult(
            usage -> {
              long availableBytes = context.fileCopies.computeAvailableBytes(usage);
              if (availableBytes < bytes) {
                callback.onFailure(
                    StoreFailures.createRefusal(
                        "the shard needs %d bytes, but %d are available below the flood-stage watermark"
                            .formatted(bytes, Math.max(0, availableBytes))));
                return;
              }
              context.fileCopies.addReservedBytes(bytes);
              callback.onSuccess(Unit.INSTANCE);
            }));
  }

  @Override
  public void releaseSpace(long bytes) {
    context.fileCopies.addReservedBytes(-bytes);
  }

  @Override
  public StoreImport openImport(ShardId shardId) throws IOException {
    return context.stores.openImport(shardId);
  }

  @Override
  public void awaitPermit(WorkClass workClass, int bytes, Runnable action) {
    context.throttle.awaitPermit(workClass, bytes, action);
  }
}
