package wulan.replication.shard;

import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.replication.ReplicationContext;
import wulan.replication.backup.BackupAccess;
import wulan.replication.log.ShardLog;
import wulan.replication.store.FileRetention;
import wulan.replication.store.StoreFailureState;
import wulan.replication.store.StoreLifecycle;
import wulan.replication.store.StoreLifecycle.Closed;
import wulan.runtime.Cancellable;
import wulan.runtime.ShardId;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * Decides whether the closed store of one {@link LocalCopy} is opened, inspected, deleted or kept.
 * Data loop only.
 */
final class ClosedStoreReconciler {
  private static final Logger LOG = LoggerFactory.getLogger(ClosedStoreReconciler.class);

  /** Every release starts a restored shard above this primary term. */
  private static final long MIN_RESTORED_TERM = 1_000_000;

  private final ReplicationContext context;
  private final ShardId shardId;
  private final ShardLog log;
  private final StoreFailureState failures;
  private final StoreLifecycle lifecycle;
  private final FileRetention retention;
  private final BooleanSupplier hasActivePeer;
  private final Runnable onDeleted;

  /** {@code hasActivePeer} tells whether another node has an active copy of the shard. */
  ClosedStoreReconciler(
      ReplicationContext context,
      ShardId shardId,
      StoreFailureState failures,
      StoreLifecycle lifecycle,
      FileRetention retention,
      BooleanSupplier hasActivePeer,
      Runnable onDeleted) {
    this.context = context;
    this.shardId = shardId;
    this.log = context.nodeLog.getLog(shardId);
    this.failures = failures;
    this.lifecycle = lifecycle;
    this.retention = retention;
    this.hasActivePeer = hasActivePeer;
    this.onDeleted = onDeleted;
  }

  /** See {@link BackupAccess#holdClosedStore}. */
  @Nullable Cancellable holdFiles() {
    return lifecycle.getState() instanceof Closed(var files) && !needsInspection(files)
        ? lifecycle.holdFiles()
        : null;
  }

  /** See {@link BackupAccess#findRestoredTerm}. */
  OptionalLong findRestoredTerm() {
    return lifecycle.getState() instanceof Closed(var files)
            && files != null
            && mayHaveLostChanges()
            && log.getLastSeqNo() >= 0
        ? OptionalLong.of(log.getLastTerm())
        : OptionalLong.empty();
  }

  boolean hasCorruptCommit() {
    return lifecycle.getState() instanceof Closed(var files)
        && files != null
        && !files.commitReadable();
  }

  /** Opens a closed store, deletes it on evidence, or keeps it. */
  void reconcileFiles(
      ClusterState state,
      @Nullable IndexMetadata index,
      ShardRouting routing,
      StoreLifecycle.@Nullable Files files) {
    ShardCopy copy = routing.findCopy(context.identity.id());
    if (copy != null
        && index != null
        && state.backups().findAwaitedRestore(shardId, routing) != null) {
      // The restore supplies the first store, here or on the node that becomes the primary.
      if (needsInspection(files)) {
        lifecycle.inspectStore(false);
      }
    } else if (index == null && state.isIndexDeleted(shardId.index())) {
      lifecycle.deleteStore(true, onDeleted);
    } else if (index != null
        && copy != null
        && !failures.needsReplacement(copy)
        && !mustPreserveLog(routing, copy, files)) {
      if (failures.isAbandonedByOperator(routing, copy, hasCorruptCommit())) {
        deleteStore("they are corrupt, and an operator has accepted their loss");
      } else if (!failures.mustStayClosed(state, routing, copy)) {
        // No request waits for a copy that is still recovering, so it opens at low priority.
        lifecycle.openStore(
            index,
            requiresStore(copy) && !isUnwrittenBeforeUpgrade(state, index, routing, copy),
            copy.isInSync()
                && !copy.isVerifiedIn(context.identity.bootId())
                && !hasActivePeer.getAsBoolean(),
            copy.isInSync() ? context.backgroundExecutor : context.copyExecutor);
      }
    } else if (files == null) {
      lifecycle.inspectStore(true);
    } else if (index == null) {
      retention.reportUnknownIndex();
    } else if (files.mismatched()) {
      // Joining discards the log's entries, so it needs the same evidence as a deletion.
      if (retention.mayDiscardFiles(false)) {
        lifecycle.inspectStore(false);
      }
    } else if (retention.mayDiscardFiles(files.commitReadable())) {
      if (copy != null) {
        deleteStore("they are corrupt, and are rebuilt from the primary");
      } else if (routing.listActiveCopies(state).size() > index.replicaCount()) {
        deleteStore("other nodes hold all copies of the shard");
      }
    }
  }

  /**
   * Returns whether an earlier process can have stored operations of {@code copy}, so that a
   * missing store is a failure and not an empty shard.
   */
  private boolean requiresStore(ShardCopy copy) {
    return copy.isInSync()
        && !copy.isInSyncSince(context.identity.bootId())
        && !copy.unconfirmed()
        && !context.nodeLog.isUnwrittenSince(shardId, copy.getInSyncBootId());
  }

  /**
   * Returns whether {@code copy} is empty, although its process can be one of release 0.3.0, which
   * {@code wal/boots} does not list. That release has logged a record for each store with data,
   * except for a restored one. Release 0.2.0 has not, so its indices do not qualify.
   */
  private boolean isUnwrittenBeforeUpgrade(
      ClusterState state, IndexMetadata index, ShardRouting routing, ShardCopy copy) {
    return (state.formatVersion() == 3 || context.nodeLog.getPreviousFormatVersion() == 3)
        && index.analysisVersion() == 3
        && routing.primaryTerm() < MIN_RESTORED_TERM
        && !copy.isOnOldDisk(state)
        && context.nodeLog.isAbsentFromIntactWal(shardId);
  }

  /**
   * Returns whether opening the store for a recovery could discard unflushed entries of an earlier
   * history, which the primary can lack. Only a successful inspection or opening rules that out.
   */
  private boolean mustPreserveLog(
      ShardRouting routing, ShardCopy copy, StoreLifecycle.@Nullable Files files) {
    return !copy.isInSync()
        && (files == null
            ? !lifecycle.hasOpenedStore()
            : files.mismatched() || !files.commitReadable())
        && log.getLastSeqNo() > log.getFlushedSeqNo()
        && !routing.isInOneHistory(log.getLastTerm(), routing.primaryTerm());
  }

  private void deleteStore(String reason) {
    LOG.info("shard {}: deleting its files on this node, because {}", shardId, reason);
    lifecycle.deleteStore(false, onDeleted);
  }

  /** Returns whether a restore must wait until the log has been joined to the store's commit. */
  private boolean needsInspection(StoreLifecycle.@Nullable Files files) {
    return (files == null || files.mismatched()) && mayHaveLostChanges();
  }

  private boolean mayHaveLostChanges() {
    return context.clusterView.getState().mayHaveLostChanges(shardId.index());
  }
}
