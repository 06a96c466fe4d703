package wulan.master.allocation;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.state.NodeInfo;

/** What the allocator knows about one data node. {@link PlacementTracker} keeps it current. */
final class TrackedNode {
  NodeInfo info;

  /** When this master first saw the node offline; meaningless while it is online. */
  long offlineSinceNanos;

  boolean excluded;
  boolean aboveLowWatermark;
  boolean aboveHighWatermark;

  /** Every shard that has a copy here. */
  final Set<ShardId> shards = new LinkedHashSet<>();

  /** The shard numbers of each index whose copies are here and not being replaced. */
  final Map<IndexUuid, BitSet> groups = new LinkedHashMap<>();

  /** The total size of {@link #groups}. */
  int copyCount;

  int primaryCount;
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
    return info.online() && info.dataNode() && !info.shuttingDown() && !excluded;
  }

  int getGroupSize(IndexUuid index) {
    BitSet group = groups.get(index);
    return group == null ? 0 : group.cardinality();
  }
}
