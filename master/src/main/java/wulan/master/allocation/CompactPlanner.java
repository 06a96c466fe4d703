package wulan.master.allocation;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.state.index.IndexMetadata;

/**
 * Chooses the nodes of a compact index. Its groups are ranges of shard numbers, and all copy sets
 * have the same ones. So doubling or halving their count moves half of the copies, and a search
 * avoids or hedges one node with one request. Used once.
 */
final class CompactPlanner {
  // The costs of a node, whose unit is one node's share of the compact copies.
  private static final double MOVED_GROUP_COST = 1;
  private static final double COLD_NODE_COST = 1;
  private static final double SHARED_HOST_COST = 0.3;
  private static final double HOST_LOAD_COST = 2;
  private static final double HOST_FILL_COST = 0.1;

  /** A group of unknown or little load is placed as if it had this share of the mean load. */
  private static final double MIN_RELATIVE_GROUP_LOAD = 0.5;

  private record Group(BitSet shardNumbers, List<TrackedNode> nodes) {}

  private final IndexMetadata index;
  private final List<TrackedShard> shards;
  private final LoadModel model;
  private final GroupSizing sizing;
  private final int zoneLimit;
  private final long nowNanos;
  private final List<TrackedNode> candidates;
  private final HostTotals hostLoads;
  private final HostTotals hostFills;
  private final Map<String, Integer> groupCountsByHost = new HashMap<>();
  private final double copyShare;

  /** Of {@code nodes} with equal costs, the first is chosen. */
  CompactPlanner(
      IndexMetadata index,
      List<TrackedShard> shards,
      LoadModel model,
      int zoneLimit,
      List<TrackedNode> nodes,
      long nowNanos) {
    this.index = index;
    this.shards = shards;
    this.model = model;
    this.sizing = model.getSizing(index.uuid());
    this.zoneLimit = zoneLimit;
    this.nowNanos = nowNanos;
    candidates = new ArrayList<>(nodes);
    hostLoads = new HostTotals(nodes, this::getOtherLoad, node -> node.loadWeight);
    hostFills = new HostTotals(nodes, this::countOtherCopies, node -> node.copyWeight);
    copyShare = nodes.stream().mapToInt(this::countOtherCopies).average().orElse(0);
  }

  /** Returns the nodes of each shard, or null if the zones or disks do not allow these groups. */
  @Nullable List<List<TrackedNode>> planGroups(int groupCount) {
    List<Group> groups = new ArrayList<>();
    for (int number = 0; number < groupCount; number++) {
      BitSet shardNumbers = new BitSet();
      shardNumbers.set(
          number * shards.size() / groupCount, (number + 1) * shards.size() / groupCount);
      groups.add(new Group(shardNumbers, new ArrayList<>()));
    }
    List<TrackedNode> holders =
        candidates.stream().filter(node -> node.groups.containsKey(index.uuid())).toList();
    groups.forEach(group -> keepHolders(group, holders));
    List<List<TrackedNode>> targetsByShard = new ArrayList<>();
    for (Group group : groups) {
      while (group.nodes.size() <= index.replicaCount()) {
        TrackedNode node = selectNode(group);
        if (node == null) {
          return null;
        }
        addNode(group, node);
      }
      targetsByShard.addAll(Collections.nCopies(group.shardNumbers.cardinality(), group.nodes));
    }
    return targetsByShard;
  }

  /** Gives {@code group} to the nodes that already have more than half of it. */
  private void keepHolders(Group group, List<TrackedNode> holders) {
    for (TrackedNode node :
        holders.stream()
            .filter(holder -> 2 * countMissing(group, holder) < group.shardNumbers.cardinality())
            .sorted(Comparator.comparingInt(holder -> countMissing(group, holder)))
            .toList()) {
      if (group.nodes.size() <= index.replicaCount()
          && candidates.contains(node)
          && isAllowed(group, node)) {
        addNode(group, node);
      }
    }
  }

  private @Nullable TrackedNode selectNode(Group group) {
    TrackedNode bestNode = null;
    double bestCost = Double.MAX_VALUE;
    for (TrackedNode node : candidates) {
      double cost = computeCost(group, node);
      if (cost < bestCost && isAllowed(group, node)) {
        bestCost = cost;
        bestNode = node;
      }
    }
    return bestNode;
  }

  private double computeCost(Group group, TrackedNode node) {
    int size = group.shardNumbers.cardinality();
    double fill =
        (countOtherCopies(node) + size) / node.copyWeight
            + HOST_FILL_COST * hostFills.getMean(node);
    double cost =
        fill / Math.max(size, copyShare)
            + MOVED_GROUP_COST * countMissing(group, node) / size
            + SHARED_HOST_COST * groupCountsByHost.getOrDefault(node.getHost(), 0);
    return cost
        + computeLoadCost(
            node, getOtherLoad(node), sizing.computeLoad(size), hostLoads, model, nowNanos);
  }

  /** Returns the cost of adding a compact group of {@code load} to {@code otherLoad}. */
  static double computeLoadCost(
      TrackedNode node,
      double otherLoad,
      double load,
      HostTotals hostLoads,
      LoadModel model,
      long nowNanos) {
    double meanLoad = model.getMeanLoad();
    if (meanLoad == 0) {
      return 0;
    }
    double relativeLoad = Math.max(load / meanLoad, MIN_RELATIVE_GROUP_LOAD);
    double nodeLoad = (otherLoad / meanLoad + relativeLoad) / node.loadWeight;
    return relativeLoad
        * (nodeLoad
            + HOST_LOAD_COST * hostLoads.getMean(node) / meanLoad
            + (node.isCold(nowNanos) ? COLD_NODE_COST : 0));
  }

  private boolean isAllowed(Group group, TrackedNode node) {
    if (GroupPlanner.countInZone(group.nodes, node) >= zoneLimit) {
      return false;
    }
    List<TrackedShard> missingShards =
        streamMissing(group, node).filter(shard -> !shard.isNew() || shard.isRestoring()).toList();
    return missingShards.isEmpty()
        || (node.disk.hasSpaceForMove(
                missingShards.stream().mapToLong(shard -> shard.sizeBytes).sum())
            && missingShards.stream()
                .allMatch(shard -> shard.routing.findRetainedFiles(node.getId()) == null));
  }

  private void addNode(Group group, TrackedNode node) {
    group.nodes.add(node);
    candidates.remove(node);
    hostLoads.addQuantity(node, sizing.computeLoad(group.shardNumbers.cardinality()));
    groupCountsByHost.merge(node.getHost(), 1, Integer::sum);
  }

  private int countMissing(Group group, TrackedNode node) {
    return node.groups.containsKey(index.uuid())
        ? (int) streamMissing(group, node).count()
        : group.shardNumbers.cardinality();
  }

  private Stream<TrackedShard> streamMissing(Group group, TrackedNode node) {
    return group.shardNumbers.stream()
        .mapToObj(shards::get)
        .filter(shard -> !node.shards.contains(shard.id));
  }

  private double getOtherLoad(TrackedNode node) {
    return node.load - sizing.computeLoad(node.getGroupSize(index.uuid()));
  }

  private int countOtherCopies(TrackedNode node) {
    return node.compactCopyCount + node.reservedCompactCount - node.getGroupSize(index.uuid());
  }
}
