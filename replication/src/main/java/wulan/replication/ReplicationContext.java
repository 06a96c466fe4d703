package wulan.replication;

import java.io.IOException;
import wulan.replication.log.NodeLog;
import wulan.runtime.BlockingExecutor;
import wulan.runtime.Disk;
import wulan.runtime.Lane;
import wulan.runtime.Nanos;
import wulan.runtime.Network;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.Scheduler;
import wulan.state.ClusterView;
import wulan.state.MasterClient;

/** What all shard copies of a node share. Data loop only. */
final class ReplicationContext {
  /** The period of the one timer that drives retransmissions and timeouts of all copies. */
  static final long TICK_NANOS = Nanos.ofMillis(100);

  final NodeIdentity identity;
  final int processorCount;
  final Scheduler scheduler;
  final Network network;
  final Lane dataLane;
  final Lane recoveryLane;
  final ClusterView clusterView;
  final MasterClient masterClient;
  final Disk disk;
  final ShardStoreProvider stores;
  final DocumentProcessor documents;
  final FilterCompiler filters;
  final ReplicationOptions options;
  final NodeLog nodeLog;
  final BlockingExecutor writeExecutor;
  final BlockingExecutor backgroundExecutor;
  final BlockingExecutor copyExecutor;

  /** Runs the short tasks of all shards together in the write pool. */
  final BlockingExecutor batchingExecutor;

  /** Like {@link #batchingExecutor}, in the refresh pool. */
  final BlockingExecutor refreshExecutor;

  final BlockingExecutor importExecutor;
  final ImportWindow importWindow;

  final AttemptTable attempts;
  final WritePacer pacer;
  final RemovalAcknowledgements removalAcknowledgements;
  final AlignedTimer refreshTimer;
  final RecoveryThrottle throttle;
  final FileCopyAdmission fileCopies;
  final DiskMonitor diskMonitor;
  final PeerProber peerProber;
  final WalMarkWriter walMarks;

  long inFlightWriteBytes;
  long inFlightImportBytes;
  long writtenOperationCount;
  long rejectedWriteCount;

  ReplicationContext(
      NodeRuntime runtime,
      ClusterView clusterView,
      MasterClient masterClient,
      ShardStoreProvider stores,
      DocumentProcessor documents,
      FilterCompiler filters,
      ReplicationOptions options)
      throws IOException {
    this.identity = runtime.getIdentity();
    this.processorCount = runtime.getProcessorCount();
    this.scheduler = runtime.getLane(Lane.Kind.DATA).scheduler();
    this.network = runtime.getLane(Lane.Kind.DATA).network();
    this.dataLane = runtime.getLane(Lane.Kind.DATA);
    this.recoveryLane = runtime.getLane(Lane.Kind.RECOVERY);
    this.clusterView = clusterView;
    this.masterClient = masterClient;
    this.disk = runtime.getDisk();
    this.stores = stores;
    this.documents = documents;
    this.filters = filters;
    this.options = options;
    this.nodeLog = new NodeLog(runtime, stores, options.segmentBytes(), options.requestTableSize());
    this.writeExecutor = runtime.getExecutor(NodeRuntime.Pool.WRITE, scheduler);
    this.backgroundExecutor = runtime.getExecutor(NodeRuntime.Pool.BACKGROUND, scheduler);
    this.copyExecutor = runtime.getExecutor(NodeRuntime.Pool.COPY, scheduler);
    this.batchingExecutor = new BatchingExecutor(scheduler, writeExecutor);
    this.refreshExecutor =
        new BatchingExecutor(scheduler, runtime.getExecutor(NodeRuntime.Pool.REFRESH, scheduler));
    this.importExecutor = runtime.getExecutor(NodeRuntime.Pool.IMPORT, scheduler);
    this.importWindow = new ImportWindow(scheduler);
    this.attempts = new AttemptTable(options.requestTableSize());
    this.pacer = new WritePacer(scheduler);
    this.peerProber = new PeerProber(runtime);
    this.removalAcknowledgements = new RemovalAcknowledgements(scheduler, masterClient);
    this.walMarks =
        new WalMarkWriter(identity, dataLane, clusterView, masterClient, nodeLog.getWal());
    this.refreshTimer = new AlignedTimer(scheduler);
    this.throttle = new RecoveryThrottle(scheduler);
    this.fileCopies = new FileCopyAdmission(clusterView);
    // The other pools have long tasks, behind which a filling disk would be noticed too late.
    this.diskMonitor =
        new DiskMonitor(
            disk,
            nodeLog.getWal(),
            clusterView,
            runtime.getExecutor(NodeRuntime.Pool.SYNC, scheduler),
            options.segmentBytes());
  }

  boolean isBacklogFull() {
    return nodeLog.getCachedBytes() > options.maxBacklogBytes();
  }
}
