package wulan.state;

import wulan.runtime.Disk;

/**
 * What a data node tells the master in each heartbeat. It is not part of the cluster state.
 *
 * @param walPosition the durable end of the WAL, which only grows on a sound disk
 * @param oldestPendingSyncNanos how long the oldest unfinished fsync has waited, or 0
 */
public record NodeReport(long walPosition, long oldestPendingSyncNanos, Disk.Usage diskUsage) {}
