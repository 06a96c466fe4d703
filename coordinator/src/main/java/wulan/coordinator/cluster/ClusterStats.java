package wulan.coordinator.cluster;

import org.jspecify.annotations.Nullable;
import wulan.runtime.network.NodeAddress;

/**
 * One node's figures about the cluster state. Counters start at 0 with the process.
 *
 * @param clusterName the name of the joined cluster, or else the one that the node is to join
 * @param refusal why the node and the latest master that answered refuse each other, or null
 * @param masterAddress the master that answers this node's heartbeats, or null
 * @param versionLag how far the applied version is behind the master's latest heartbeat reply
 * @param stalledVersion the version from which on the master can acknowledge none, or 0
 * @param delayNanos the recent delay of the data loop or the disk, which heartbeats report
 * @param stopping whether the process has begun a graceful stop
 * @param voterWaitReason why this master-eligible node cannot vote, or null
 * @param applyNanos the total time spent decoding and applying {@code appliedDeltaCount} deltas
 * @param listenerNanos the total time spent in state listeners on the data loop
 */
public record ClusterStats(
    String clusterName,
    @Nullable String refusal,
    long term,
    @Nullable NodeAddress masterAddress,
    long appliedVersion,
    long versionLag,
    long stalledVersion,
    boolean leaseValid,
    long delayNanos,
    boolean stopping,
    @Nullable String voterWaitReason,
    long appliedDeltaCount,
    long applyNanos,
    long listenerNanos,
    long snapshotCount) {}
