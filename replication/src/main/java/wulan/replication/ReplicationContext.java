package wulan.replication;

import java.io.IOException;
import wulan.engineapi.document.DocumentProcessor;
import wulan.engineapi.document.FilterCompiler;
import wulan.engineapi.store.ShardStoreProvider;
import wulan.replication.group.PeerProber;
import wulan.replication.group.RemovalAcknowledgements;
import wulan.replication.group.StreamMessage;
import wulan.replication.group.WalMarkWriter;
import wulan.replication.log.NodeLog;
import wulan.replication.recovery.FileCopyAdmission;
import wulan.replication.recovery.RecoveryThrottle;
import wulan.replication.recovery.TrafficMonitor;
import wulan.replication.shard.AlignedTimer;
import wulan.replication.shard.BatchingExecutor;
import wulan.replication.shard.DiskMonitor;
import wulan.replication.write.AttemptTable;
import wulan.replication.write.ImportWindow;
import wulan.replication.write.SlowScriptQueue;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.disk.Disk;
import wulan.runtime.memory.MemoryBudget;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.network.Lane;
import wulan.runtime.network.RelayedChannel;
import wulan.runtime.task.BlockingExecutor;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterView;
import wulan.state.MasterClient;

/** What all shard copies of a node share. Data loop only. */
public final class ReplicationContext {
  /** The period of the one timer that drives retransmissions and timeouts of all copies. */
  public static final long TICK_NANOS = Nanos.ofMillis(100);

  public final NodeIdentity identity;
  public final int processorCount;
  public final Scheduler scheduler;
  public final RelayedChannel<StreamMessage> streamChannel;
  public final Lane dataLane;
  public final Lane recoveryLane;
  public final ClusterView clusterView;
  public final MasterClient masterClient;
  public final Disk disk;
  public final ShardStoreProvider stores;
  public final DocumentProcessor documents;
  public final FilterCompiler filters;
  public final ReplicationOptions options;
  public final MemoryBudgets memory;

  /** The unanswered writes of the node's primaries. */
  public final MemoryBudget inFlightWrites;

  /**
   * The imports among {@link #inFlightWrites}, with the limit up to which they delay small writes.
   */
  public final MemoryBudget inFlightImports;

  public final NodeLog nodeLog;
  public final BlockingExecutor writeExecutor;
  public final BlockingExecutor backgroundExecutor;
  public final BlockingExecutor copyExecutor;
  public final SlowScriptQueue slowScripts;

  /** Runs the short tasks of all shards together in the write pool. */
  public final BlockingExecutor batchingExecutor;

  /** Like {@link #batchingExecutor}, in the refresh pool. */
  public final BlockingExecutor refreshExecutor;

  public final BlockingExecutor importExecutor;
  public final ImportWindow importWindow;

  public final AttemptTable attempts;
  public final RemovalAcknowledgements removalAcknowledgements;
  public final AlignedTimer refreshTimer;
  public final RecoveryThrottle throttle;
  public final TrafficMonitor trafficMonitor = new TrafficMonitor();
  public final FileCopyAdmission fileCopies;
  public final DiskMonitor diskMonitor;
  public final PeerProber peerProber;
  public final WalMarkWriter walMarks;

  public long writtenOperationCount;
  public long rejectedWriteCount;

  /**
   * The confirmations that this node's primaries have received, and the sum of their round trips.
   */
  public long replicaReplyCount;

  public long replicaReplyNanos;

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
    this.dataLane = runtime.getLane(Lane.Kind.DATA);
    this.streamChannel =
        dataLane
            .rpc()
            .createChannel(
                StreamMessage.class,
                StreamMessage.ToPrimary.class,
                message -> message.header().shardId());
    this.recoveryLane = runtime.getLane(Lane.Kind.RECOVERY);
    this.clusterView = clusterView;
    this.masterClient = masterClient;
    this.disk = runtime.getDisk();
    this.stores = stores;
    this.documents = documents;
    this.filters = filters;
    this.options = options;
    this.memory = runtime.getMemory();
    this.inFlightWrites = MemoryBudget.createRoot("unanswered writes", options.maxInFlightBytes());
    this.inFlightImports =
        MemoryBudget.createRoot("unanswered imports", options.maxInFlightBytes() / 4 * 3);
    this.nodeLog = new NodeLog(runtime, stores, options.segmentBytes(), options.requestTableSize());
    this.writeExecutor = runtime.getExecutor(NodeRuntime.Pool.WRITE, scheduler);
    this.backgroundExecutor = runtime.getExecutor(NodeRuntime.Pool.BACKGROUND, scheduler);
    this.copyExecutor = runtime.getExecutor(NodeRuntime.Pool.COPY, scheduler);
    this.slowScripts = new SlowScriptQueue(runtime.getExecutor(NodeRuntime.Pool.SCRIPT, scheduler));
    this.batchingExecutor =
        new BatchingExecutor(
            scheduler, runtime.getShortTaskExecutor(NodeRuntime.Pool.WRITE, scheduler));
    this.refreshExecutor =
        new BatchingExecutor(
            scheduler, runtime.getShortTaskExecutor(NodeRuntime.Pool.REFRESH, scheduler));
    this.importExecutor = runtime.getExecutor(NodeRuntime.Pool.IMPORT, scheduler);
    this.importWindow = new ImportWindow(scheduler);
    this.attempts = new AttemptTable(options.requestTableSize());
    this.peerProber = new PeerProber(runtime);
    this.removalAcknowledgements = new RemovalAcknowledgements(scheduler, masterClient);
    this.walMarks =
        new WalMarkWriter(identity, dataLane, clusterView, masterClient, nodeLog.getWal());
    this.refreshTimer = new AlignedTimer(scheduler);
    this.throttle =
        new RecoveryThrottle(
            scheduler, runtime.getBackgroundBudget(), processorCount, clusterView.getState());
    this.fileCopies = new FileCopyAdmission(clusterView, options);
    // The other pools have long tasks, behind which a filling disk would be noticed too late.
    this.diskMonitor =
        new DiskMonitor(
            disk,
            nodeLog.getWal(),
            clusterView,
            runtime.getExecutor(NodeRuntime.Pool.SYNC, scheduler),
            options.segmentBytes());
  }

  public boolean isBacklogFull() {
    return nodeLog.getCachedBytes() > options.maxBacklogBytes();
  }
}
