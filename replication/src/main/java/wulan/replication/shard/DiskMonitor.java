package wulan.replication.shard;

import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.disk.Disk;
import wulan.runtime.task.BlockingExecutor;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.node.DiskWatermark;
import wulan.state.settings.ClusterSettings;
import wulan.state.settings.Setting;
import wulan.wal.WriteAheadLog;

/**
 * Follows the free space of the file systems of the node's stores and of its WAL, and tells when
 * one is at the flood stage, in which the node takes no new operations. Data loop only, unless
 * noted.
 */
public final class DiskMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(DiskMonitor.class);
  private static final int IDLE_POLL_TICKS = 10;

  /** The WAL's progress after which the next tick reads the usage again. */
  private static final long POLL_BYTES = 256 << 10;

  private record Usages(Disk.Usage stores, Disk.Usage wal) {}

  private final Disk disk;
  private final Disk walDirectory;
  private final WriteAheadLog wal;
  private final ClusterView clusterView;
  private final BlockingExecutor executor;
  private final int segmentBytes;
  private volatile Usages usages;

  /** Whether the WAL's file system is at the flood stage. */
  private volatile boolean walFull;

  private boolean floodStage;
  private boolean polling;
  private int ticksSincePoll;
  private long polledWalPosition;
  private volatile long uncommittedBytes;

  /** Reads the usage. Blocks. */
  public DiskMonitor(
      Disk disk,
      WriteAheadLog wal,
      ClusterView clusterView,
      BlockingExecutor executor,
      int segmentBytes)
      throws IOException {
    this.disk = disk;
    this.wal = wal;
    this.clusterView = clusterView;
    this.executor = executor;
    this.segmentBytes = segmentBytes;
    this.walDirectory = disk.openDirectory("wal");
    this.usages = readUsages();
  }

  /** Returns the refusal of a write to {@code indexName}, of which a full node has a copy. */
  public static Failure createWriteRefusal(String indexName, String nodeName) {
    return new Failure(
        429,
        "cluster_block_exception",
        ("index [%s] blocked by: [TOO_MANY_REQUESTS/12/disk usage exceeded flood-stage watermark];"
                + " free space on node [%s], or raise [%s]")
            .formatted(indexName, nodeName, ClusterSettings.FLOOD_STAGE_WATERMARK.key()));
  }

  /**
   * Returns the usage of at most a second ago: that of the WAL's file system at its flood stage,
   * and otherwise that of the stores'. Thread-safe.
   */
  public Disk.Usage getUsage() {
    return walFull ? usages.wal : usages.stores;
  }

  /**
   * Returns the free bytes of the stores' file system at which it reaches {@code watermark}, once
   * the stores have written their uncommitted bytes. Thread-safe.
   */
  public long computeReservedBytes(Setting<DiskWatermark> watermark) {
    Disk.Usage usage = usages.stores;
    return usage.freeBytes()
        - ClusterSettings.computeHeadroomBytes(clusterView.getState(), watermark, usage)
        + uncommittedBytes;
  }

  public boolean isAtFloodStage() {
    return floodStage;
  }

  /** Returns whether the WAL waits for free space, rather than for a broken disk. Thread-safe. */
  public boolean isWalOutOfSpace() {
    return wal.isWriteFailing() && usages.wal.freeBytes() < segmentBytes;
  }

  /** {@code storeBytes} is what the stores still have to write, which counts as used space. */
  void handleTick(long storeBytes) {
    uncommittedBytes = storeBytes;
    long walPosition = wal.getDurablePosition();
    boolean due =
        ++ticksSincePoll >= IDLE_POLL_TICKS
            || walPosition - polledWalPosition > POLL_BYTES
            || wal.isWriteFailing()
            || floodStage;
    if (!due || polling) {
      return;
    }
    polling = true;
    ticksSincePoll = 0;
    polledWalPosition = walPosition;
    executor.submitTask(
        this::readUsages,
        Callback.createCallback(
            polled -> {
              polling = false;
              usages = polled;
              updateFloodStage();
            },
            _ -> polling = false));
  }

  /** Compares the last usage with the current settings. */
  void updateFloodStage() {
    ClusterState state = clusterView.getState();
    walFull = ClusterSettings.computeWritableBytes(state, usages.wal) <= 0 || isWalOutOfSpace();
    boolean reached =
        walFull || ClusterSettings.computeWritableBytes(state, usages.stores) <= uncommittedBytes;
    Disk.Usage usage = getUsage();
    if (reached && !floodStage) {
      LOG.warn(
          "the disk has {} of {} bytes free and {} bytes to commit, which is past [{}]; shards with a"
              + " copy on this node refuse writes until space is free",
          usage.freeBytes(),
          usage.totalBytes(),
          uncommittedBytes,
          ClusterSettings.FLOOD_STAGE_WATERMARK.key());
    } else if (floodStage && !reached) {
      LOG.info("the disk has {} bytes free, so writes are accepted again", usage.freeBytes());
    }
    floodStage = reached;
  }

  private Usages readUsages() throws IOException {
    return new Usages(disk.getUsage(), walDirectory.getUsage());
  }
}
