package wulan.master.service;

import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeId;

/**
 * The figures of one master-eligible node. Counters start at 0 with the process.
 *
 * @param status the role in Raft, or what this node waits for before it can vote
 * @param acknowledgedVersion the highest version that every node with a state lease has applied
 * @param appliedVersions each node's applied version; empty unless this node is the master
 * @param publishedBytes the encoded deltas sent, summed over all receivers
 * @param snapshotBytes the snapshot chunks sent
 * @param recentPublicationNanos for the latest versions, the time from the commit until the last
 *     online node reported it as applied
 * @param componentFailureCount unexpected exceptions thrown by master components, each a defect
 */
public record MasterStats(
    long term,
    @Nullable NodeId masterId,
    String status,
    List<NodeId> voters,
    long committedVersion,
    long acknowledgedVersion,
    SortedMap<NodeId, Long> appliedVersions,
    int queuedRequestCount,
    long publishedBytes,
    long snapshotBytes,
    List<Long> recentPublicationNanos,
    long componentFailureCount) {}
