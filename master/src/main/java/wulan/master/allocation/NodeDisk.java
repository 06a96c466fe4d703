package wulan.master.allocation;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.disk.Disk;
import wulan.state.node.DiskWatermark;

/** The space on one node's disk, with the copies that are on their way to it. */
final class NodeDisk {
  /** How long the usage in a node's heartbeats can lack a copy that it has received. */
  private static final long REPORT_DELAY_NANOS = Nanos.ofSeconds(3);

  private record Arrival(long nanos, long bytes) {}

  private final Deque<Arrival> recentArrivals = new ArrayDeque<>();

  /** The size of the files that the node has of shards without a copy there. */
  Map<ShardId, Long> unassignedBytesByShard = Map.of();

  private long totalBytes;
  private boolean floodStage;
  private long lowHeadroomBytes = Long.MAX_VALUE;
  private long highHeadroomBytes = Long.MAX_VALUE;

  /** The whole size of the recovering and the recently arrived copies. */
  private long incomingBytes;

  /** The least space that the disk has had since {@link #updateUsage} last returned true. */
  private long minHeadroomBytes = Long.MAX_VALUE;

  /** Returns the size of the disk, or 0 if it is unknown. */
  long getTotalBytes() {
    return totalBytes;
  }

  boolean isAtFloodStage() {
    return floodStage;
  }

  void setFloodStage(boolean newFloodStage) {
    floodStage = newFloodStage;
  }

  boolean isAboveLowWatermark() {
    return lowHeadroomBytes < 0;
  }

  boolean isAboveHighWatermark() {
    return highHeadroomBytes < 0;
  }

  /**
   * Returns whether a missing copy can come here without making the node give copies away. It
   * reuses or replaces the files that the node has of its shard.
   */
  boolean hasSpaceForRebuild(ShardId shardId, long bytes) {
    long addedBytes = incomingBytes - unassignedBytesByShard.getOrDefault(shardId, 0L);
    return addedBytes <= lowHeadroomBytes && addedBytes + bytes <= highHeadroomBytes;
  }

  /** Returns whether {@code bytes} fit below the high watermark. Their shard has no other copy. */
  boolean hasSpaceForRestore(long bytes) {
    return incomingBytes + bytes <= highHeadroomBytes;
  }

  /** Returns how many more bytes fit below the low watermark. */
  long computeFreeBytes() {
    return Math.max(0, lowHeadroomBytes - incomingBytes);
  }

  /** Returns whether {@code bytes} fit below the low watermark, as a voluntary move requires. */
  boolean hasSpaceForMove(long bytes) {
    return incomingBytes + bytes <= lowHeadroomBytes;
  }

  void addIncomingBytes(long bytes) {
    incomingBytes += bytes;
  }

  /** Keeps counting a copy that has finished its recovery, until the usage includes it. */
  void recordArrival(long bytes, long nowNanos) {
    recentArrivals.add(new Arrival(nowNanos, bytes));
    incomingBytes += bytes;
  }

  /**
   * Takes the latest usage, which is null if it is unknown or the watermarks are disabled. Returns
   * whether a copy that did not fit might fit now.
   */
  boolean updateUsage(
      Disk.@Nullable Usage usage, DiskWatermark low, DiskWatermark high, long nowNanos) {
    while (!recentArrivals.isEmpty()
        && nowNanos - recentArrivals.getFirst().nanos >= REPORT_DELAY_NANOS) {
      incomingBytes -= recentArrivals.removeFirst().bytes;
    }
    totalBytes = usage == null ? 0 : usage.totalBytes();
    highHeadroomBytes = usage == null ? Long.MAX_VALUE : high.computeHeadroomBytes(usage);
    lowHeadroomBytes =
        Math.min(
            highHeadroomBytes, usage == null ? Long.MAX_VALUE : low.computeHeadroomBytes(usage));
    long headroomBytes = lowHeadroomBytes - incomingBytes;
    boolean spaceFreed =
        headroomBytes - totalBytes / 100 > minHeadroomBytes
            || (minHeadroomBytes < 0 && headroomBytes >= 0);
    minHeadroomBytes = spaceFreed ? headroomBytes : Math.min(minHeadroomBytes, headroomBytes);
    return spaceFreed;
  }

  /**
   * Notes that a copy was refused, so that {@link #updateUsage} reports when there is more space.
   */
  void recordRefusal() {
    minHeadroomBytes = Math.min(minHeadroomBytes, lowHeadroomBytes - incomingBytes);
  }
}
