package wulan.state.node;

import java.util.List;
import wulan.runtime.NodeIdentity;
import wulan.runtime.codec.Since;
import wulan.runtime.disk.Disk;

/**
 * What a data node tells the master in each heartbeat. It is not part of the cluster state.
 *
 * @param walPosition the durable end of the WAL, which only grows on a sound disk
 * @param oldestPendingSyncNanos how long the oldest unfinished fsync has waited, or 0
 * @param delayNanos the longest recent wait of a timer for the data loop, of an fsync for the disk,
 *     or of a message for the node's link
 * @param stalledNanos how long the data or the state loop has started no task while the control
 *     loop was running
 * @param unreachablePeers the processes that do not answer this node's pings
 * @param uptimeNanos how long the process has run, or the maximum if that is unknown
 */
public record NodeReport(
    long walPosition,
    long oldestPendingSyncNanos,
    Disk.Usage diskUsage,
    long delayNanos,
    long stalledNanos,
    List<NodeIdentity> unreachablePeers,
    @Since(value = 5, defaultValue = "9223372036854775807", droppable = true) long uptimeNanos) {
  /** Describes a node without delays. */
  public NodeReport(long walPosition, long oldestPendingSyncNanos, Disk.Usage diskUsage) {
    this(walPosition, oldestPendingSyncNanos, diskUsage, 0, 0, List.of());
  }

  /** Describes a process whose uptime is unknown. */
  public NodeReport(
      long walPosition,
      long oldestPendingSyncNanos,
      Disk.Usage diskUsage,
      long delayNanos,
      long stalledNanos,
      List<NodeIdentity> unreachablePeers) {
    this(
        walPosition,
        oldestPendingSyncNanos,
        diskUsage,
        delayNanos,
        stalledNanos,
        unreachablePeers,
        Long.MAX_VALUE);
  }
}
