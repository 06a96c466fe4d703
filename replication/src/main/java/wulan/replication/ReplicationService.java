package wulan.replication;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import wulan.engineapi.document.DocumentProcessor;
import wulan.engineapi.document.FilterCompiler;
import wulan.engineapi.store.ShardStoreProvider;
import wulan.replication.backup.BackupAccess;
import wulan.replication.backup.LocalBackupAccess;
import wulan.replication.protocol.ConversionLeaseRequest;
import wulan.replication.protocol.CopyStats;
import wulan.replication.shard.LocalCopies;
import wulan.replication.shard.LocalCopy;
import wulan.replication.shard.ReplayReporter;
import wulan.replication.shard.ShardRequestHandlers;
import wulan.replication.store.StoreConversions;
import wulan.replication.store.StoreDriver;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.ShardId;
import wulan.runtime.network.Lane;
import wulan.state.ClusterView;
import wulan.state.MasterClient;
import wulan.state.node.DiskWatermark;
import wulan.state.node.NodeReport;
import wulan.state.settings.Setting;
import wulan.state.shard.ShardCopy;
import wulan.wal.WriteAheadLog;

/** Keeps the shard copies of a data node: their logs, stores, roles and recoveries (P1, P2, P4). */
public final class ReplicationService {
  private static final long STATUS_INTERVAL_NANOS = Nanos.ofSeconds(1);

  private final ReplicationContext context;
  private final LocalCopies copies;
  private final WriteAheadLog wal;
  private volatile ReplicationStats stats;

  /** Replays the WAL and registers the handlers. Blocks. */
  public ReplicationService(
      NodeRuntime runtime,
      ClusterView clusterView,
      MasterClient masterClient,
      ShardStoreProvider stores,
      DocumentProcessor documents,
      FilterCompiler filters,
      ReplicationOptions options)
      throws IOException {
    context =
        new ReplicationContext(
            runtime, clusterView, masterClient, stores, documents, filters, options);
    copies = new LocalCopies(context);
    wal = context.nodeLog.getWal();
    stats = collectStats();
    new ShardRequestHandlers(context, copies)
        .registerHandlers(runtime.getLane(Lane.Kind.DATA).rpc());
    StoreConversions conversions = new StoreConversions(context, copies);
    context
        .dataLane
        .rpc()
        .registerHandler(ConversionLeaseRequest.class, conversions::handleRequest);
    clusterView.addListener(copies::applyState);
    context.scheduler.executeTask(
        () -> {
          ReplayReporter replayReporter = new ReplayReporter(context, copies);
          context.scheduler.scheduleRepeating(
              ReplicationContext.TICK_NANOS,
              () -> {
                copies.handleTick();
                context.walMarks.handleTick();
                replayReporter.handleTick();
                conversions.handleTick();
              });
          context.scheduler.scheduleRepeating(STATUS_INTERVAL_NANOS, () -> stats = collectStats());
        });
  }

  /**
   * Returns the last sequence number that is durable in the local copy's log, or -1. Data loop
   * only.
   */
  public long getDurableSeqNo(ShardId shardId) {
    LocalCopy copy = copies.findCopy(shardId);
    return copy == null ? -1 : copy.log.getDurableSeqNo();
  }

  /** Returns the shards whose open store has a lost or corrupt document. Data loop only. */
  public List<ShardId> listDamagedShards() {
    List<ShardId> shardIds = new ArrayList<>();
    for (LocalCopy copy : copies.listCopies()) {
      StoreDriver store = copy.getStore();
      if (store != null && store.losses.wasDamagedAtLastTick()) {
        shardIds.add(copy.shardId);
      }
    }
    shardIds.sort(null);
    return shardIds;
  }

  /** Returns whether an assigned copy waits for its store to open. Data loop only. */
  public boolean hasOpeningCopy() {
    return copies.listCopies().stream()
        .anyMatch(copy -> copy.getPhase() == CopyStats.Phase.OPENING);
  }

  public BackupAccess getBackupAccess() {
    return new LocalBackupAccess(context, copies);
  }

  public ReadableCopies getReadableCopies() {
    return copies;
  }

  /** See {@link WriteAheadLog#getLogId}. */
  public long getLogId() {
    return wal.getLogId();
  }

  /**
   * Returns the heartbeat report; before any write, with the WAL end found on disk. Data loop only,
   * once that runs.
   */
  public NodeReport createNodeReport() {
    // A full disk is not a stalled one. Taking the node offline would only end its searches.
    long pendingSyncNanos =
        context.diskMonitor.isWalOutOfSpace() ? 0 : wal.getOldestPendingSyncNanos();
    return new NodeReport(
        wal.getDurablePosition(),
        pendingSyncNanos,
        context.diskMonitor.getUsage(),
        0,
        0,
        context.peerProber.listUnreachablePeers());
  }

  /** Returns the free bytes at which the stores' disk reaches {@code watermark}. Thread-safe. */
  public long computeReservedDiskBytes(Setting<DiskWatermark> watermark) {
    return context.diskMonitor.computeReservedBytes(watermark);
  }

  /** Records that this node has sent a search. Thread-safe. */
  public void recordSentSearch() {
    context.trafficMonitor.recordSentSearch();
  }

  /** Records how long a search took that this node served. Thread-safe. */
  public void recordSearchLatency(long nanos) {
    context.trafficMonitor.recordSearchLatency(nanos);
  }

  /**
   * Stops acknowledging new operations, before a clean shutdown, and returns the WAL position
   * before which all acknowledged ones lie. Data loop only.
   */
  public long sealLog() {
    return wal.freezeLog();
  }

  /** Returns metrics that are at most a second old. Thread-safe. */
  public ReplicationStats getStats() {
    return stats;
  }

  /** Closes the stores and the WAL, after the loops and the pools have stopped. Blocks. */
  public void close() throws IOException {
    for (LocalCopy copy : copies.listCopies()) {
      StoreDriver store = copy.getStore();
      if (store != null) {
        store.closeNow();
      }
    }
    wal.close();
  }

  private ReplicationStats collectStats() {
    int copyCount = 0;
    int primaryCount = 0;
    int inSyncCount = 0;
    long lostDocumentCount = 0;
    long maxRefreshLag = 0;
    for (LocalCopy copy : copies.listCopies()) {
      ShardCopy assignment = copy.getAssignment();
      StoreDriver store = copy.getStore();
      copyCount += assignment != null ? 1 : 0;
      primaryCount += copy.getPrimary() != null ? 1 : 0;
      inSyncCount +=
          assignment != null && assignment.isVerifiedIn(context.identity.bootId()) ? 1 : 0;
      if (store != null) {
        lostDocumentCount += store.losses.getLostDocumentCount();
        maxRefreshLag =
            Math.max(maxRefreshLag, copy.log.getCommitPoint() - store.applier.getRefreshedSeqNo());
      }
    }
    return new ReplicationStats(
        copyCount,
        primaryCount,
        inSyncCount,
        lostDocumentCount,
        maxRefreshLag,
        context.writtenOperationCount,
        context.rejectedWriteCount,
        context.inFlightWrites.getUsedBytes(),
        context.nodeLog.getCachedBytes(),
        wal.getSyncCount(),
        wal.getTotalSyncNanos(),
        context.replicaReplyCount,
        context.replicaReplyNanos,
        wal.getSegmentCount(),
        context.throttle.getSentBytes(),
        context.throttle.getReceivedBytes(),
        context.throttle.getBytesPerSecond());
  }
}
