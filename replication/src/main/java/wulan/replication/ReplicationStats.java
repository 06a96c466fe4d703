package wulan.replication;

/**
 * A node's replication metrics. Counts of events are totals since the node started.
 *
 * @param inSyncCopyCount the local copies that are in sync, primaries included
 * @param maxRefreshLagOperations the most committed operations that any local copy has not
 *     refreshed
 * @param recoveryBytesPerSecondLimit the throttle's current rate, or 0 if there is no limit
 */
public record ReplicationStats(
    int copyCount,
    int primaryCount,
    int inSyncCopyCount,
    long lostDocumentCount,
    long maxRefreshLagOperations,
    long writtenOperationCount,
    long rejectedWriteCount,
    long inFlightWriteBytes,
    long backlogBytes,
    long walSyncCount,
    long walSyncNanos,
    long replicaReplyCount,
    long replicaReplyNanos,
    int walSegmentCount,
    long recoveryBytesSent,
    long recoveryBytesReceived,
    long recoveryBytesPerSecondLimit) {}
