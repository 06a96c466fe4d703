package wulan.master.allocation;

import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.state.node.NodeInfo;

/** What the allocator knows about one data node. {@link PlacementTracker} keeps it current. */
final class TrackedNode {
  /** How long after its start a process is still compiling and filling its caches. */
  static final long WARM_UP_NANOS = Nanos.ofSeconds(90);

  final NodeDisk disk = new NodeDisk();
  NodeInfo info;

  /** The state version after which this master saw the node join for the first time, or -1. */
  long firstSeenVersion = -1;

  /** When this master first saw the node offline or slow; meaningless while it is neither. */
  long failedSinceNanos;

  /** The allocation IDs of the copies that were out of sync when the node last returned. */
  private Set<Long> laggingAllocationIds = Set.of();

  long coldUntilNanos = Long.MIN_VALUE;
  long overloadedUntilNanos = Long.MIN_VALUE;

  /** The median latency of its searches in its last report. */
  long latestSearchNanos;

  /** The lower one of the last two such medians. */
  long sustainedSearchNanos;

  boolean excluded;

  /** 0 until the node has reported it. */
  int processorCount;

  // See NodeWeights.
  double copyWeight = 1;
  double loadWeight = 1;

  // As of the last update of the LoadModel, plus the reservations since then.
  double load;
  boolean busy;
  final Map<IndexUuid, Integer> reservedCounts = new HashMap<>();
  int reservedCopyCount;
  int reservedCompactCount;

  /** Whether a round of rebalancing has seen it with half of its share of the grids' copies. */
  boolean filled;

  /** How many shards this node shares with each other node, once their relocations finish. */
  final Map<TrackedNode, Integer> sharedShardCounts = new HashMap<>();

  /** Every shard that has a copy here. */
  final Set<ShardId> shards = new LinkedHashSet<>();

  /** The shard numbers of each index whose copies are here and not being replaced. */
  final Map<IndexUuid, BitSet> groups = new TreeMap<>();

  /** The total size of {@link #groups}. */
  int copyCount;

  /**
   * The part of {@link #copyCount} that belongs to compact indices. Their copies are far smaller
   * than the others can be, so the two kinds are evened out separately.
   */
  int compactCopyCount;

  int primaryCount;

  /** The primaries that it would have if each shard's copies took turns. */
  double expectedPrimaryCount;

  // In units of TrackedShard.getRecoveryWeight.
  int incomingRecoveryCount;
  int outgoingRecoveryCount;

  TrackedNode(NodeInfo info) {
    this.info = info;
  }

  NodeId getId() {
    return info.getId();
  }

  String getHost() {
    return info.getAddress().host();
  }

  /** Returns whether the node can be given copies, disk space aside. */
  boolean isAvailable() {
    return !hasFailed() && info.dataNode() && !info.shuttingDown() && !excluded;
  }

  /** Returns whether its copies are rebuilt elsewhere, unless it recovers in time. */
  boolean hasFailed() {
    return !info.online() || info.slow();
  }

  /**
   * Records a change of {@link #hasFailed}. If a node fails again soon after its return and has not
   * caught up, its first failure still determines the start of its rebuild. That also holds for a
   * new process, so that a node in a crash loop is rebuilt.
   *
   * @param outOfSyncIds the allocation IDs of the node's copies that are out of sync
   */
  void recordHealthChange(Set<Long> outOfSyncIds, long nowNanos) {
    if (!hasFailed()) {
      laggingAllocationIds = outOfSyncIds;
    } else if (Collections.disjoint(laggingAllocationIds, outOfSyncIds)) {
      failedSinceNanos = nowNanos;
    }
  }

  /** Extends the warm-up of a process that has joined under an earlier master. */
  void recordUptime(long uptimeNanos, long nowNanos) {
    if (uptimeNanos < WARM_UP_NANOS) {
      coldUntilNanos = Math.max(coldUntilNanos, nowNanos + WARM_UP_NANOS - uptimeNanos);
    }
  }

  boolean isCold(long nowNanos) {
    return nowNanos < coldUntilNanos || info.replaying();
  }

  int getCopyCount(boolean compact) {
    return compact ? compactCopyCount : copyCount - compactCopyCount;
  }

  int getReservedCount(boolean compact) {
    return compact ? reservedCompactCount : reservedCopyCount - reservedCompactCount;
  }

  /** Returns the copy count of a node of mean size that is as full as this one. */
  double getFill() {
    return copyCount / copyWeight;
  }

  /** As {@link #getFill()}, for the copies of either the compact indices or the others. */
  double getFill(boolean compact) {
    return getCopyCount(compact) / copyWeight;
  }

  double getPrimarySurplus() {
    return primaryCount - expectedPrimaryCount;
  }

  boolean hasPartner(TrackedNode other) {
    return sharedShardCounts.containsKey(other);
  }

  int getGroupSize(IndexUuid index) {
    BitSet group = groups.get(index);
    return group == null ? 0 : group.cardinality();
  }
}
