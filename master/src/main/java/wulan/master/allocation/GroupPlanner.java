package wulan.master.allocation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.task.Scheduler;
import wulan.state.index.IndexMetadata;

/** Places a whole index in groups of shards, so that few nodes cover it. */
final class GroupPlanner {
  private final PlacementTracker tracker;
  private final PlacementRules rules;
  private final LoadModel model;
  private final Scheduler scheduler;

  GroupPlanner(
      PlacementTracker tracker, PlacementRules rules, LoadModel model, Scheduler scheduler) {
    this.tracker = tracker;
    this.rules = rules;
    this.model = model;
    this.scheduler = scheduler;
  }

  /**
   * Gives copies to the shards of {@code index}, which have none. With unequal zones or full disks
   * some can still be missing afterwards.
   */
  void allocateIndex(IndexMetadata index, Layout layout) {
    List<List<TrackedNode>> targetsByShard = null;
    if (model.classifyNewIndex(index)) {
      targetsByShard =
          planCompact(index, CompactSizing.computeInitialGroupCount(index), listCandidates(index));
    }
    if (targetsByShard == null) {
      boolean compact = tracker.isCompact(index.uuid());
      targetsByShard =
          planGrid(index, layout, node -> node.getFill(compact), TrackedNode::hasPartner);
    }
    for (TrackedShard shard : tracker.getShards(index.uuid())) {
      List<TrackedNode> targets =
          targetsByShard.get(shard.id.number()).stream()
              .filter(node -> !shard.isRestoring() || node.disk.hasSpaceForMove(shard.sizeBytes))
              .toList();
      if (!targets.isEmpty()) {
        tracker.addCopies(shard, targets, null);
      }
    }
  }

  /** See {@link CompactPlanner#planGroups}. */
  @Nullable List<List<TrackedNode>> planCompact(
      IndexMetadata index, int groupCount, List<TrackedNode> candidates) {
    return new CompactPlanner(
            index,
            tracker.getShards(index.uuid()),
            model,
            rules.getZoneLimit(index.uuid()),
            candidates,
            scheduler.getNanos())
        .planGroups(groupCount);
  }

  /** Returns the nodes of each shard, which are those with the lowest {@code fill}. */
  List<List<TrackedNode>> planGrid(
      IndexMetadata index,
      Layout layout,
      ToDoubleFunction<TrackedNode> fill,
      BiPredicate<TrackedNode, TrackedNode> arePartners) {
    List<TrackedNode> candidates = listCandidates(index);
    candidates.sort(Comparator.comparingDouble(fill));
    int nodeCount = layout.countInitialNodes(index, candidates.size());
    List<List<TrackedNode>> targetsByShard = null;
    if (rules.keepsPartnersDistinct() && 2 * nodeCount <= candidates.size()) {
      targetsByShard =
          new DistinctGridPlanner(
                  index, rules.getZoneLimit(index.uuid()), candidates, fill, arePartners)
              .planGrid(nodeCount / (1 + index.replicaCount()));
    }
    return targetsByShard != null
        ? targetsByShard
        : fillNodes(index, layout, selectNodes(index, candidates, nodeCount));
  }

  /** Returns the nodes of each shard. It is even for any number of nodes and zones. */
  private List<List<TrackedNode>> fillNodes(
      IndexMetadata index, Layout layout, List<TrackedNode> nodes) {
    int shardCount = index.shardCount();
    int copySetCount = Math.min(1 + index.replicaCount(), nodes.size());
    int zoneLimit = rules.getZoneLimit(index.uuid());
    List<List<TrackedNode>> targetsByShard =
        Stream.<List<TrackedNode>>generate(ArrayList::new).limit(shardCount).toList();
    List<List<Integer>> shardOrders =
        IntStream.range(0, copySetCount)
            .mapToObj(set -> layout.orderShards(shardCount, set))
            .toList();
    int slotCount = shardCount * copySetCount;
    List<TrackedNode> nodesByZone = new ArrayList<>(nodes);
    nodesByZone.sort(Comparator.comparing(node -> node.info.zone()));
    for (TrackedNode node : nodesByZone) {
      // The emptiest nodes take the remainder. Filling the shards with the fewest copies first
      // leaves every later node enough shards that it does not hold yet.
      int quota =
          Math.min(
              rules.getNodeLimit(index.uuid()),
              slotCount / nodes.size() + (nodes.indexOf(node) < slotCount % nodes.size() ? 1 : 0));
      for (int copySet = 0; copySet < copySetCount; copySet++) {
        for (int number : shardOrders.get(copySet)) {
          List<TrackedNode> targets = targetsByShard.get(number);
          if (quota > 0
              && targets.size() == copySet
              && !targets.contains(node)
              && countInZone(targets, node) < zoneLimit) {
            targets.add(node);
            quota--;
          }
        }
      }
    }
    return targetsByShard;
  }

  /** Returns the nodes with disk space, in a random order that keeps pairs from repeating. */
  private List<TrackedNode> listCandidates(IndexMetadata index) {
    List<TrackedNode> candidates = new ArrayList<>(rules.getAvailableNodes());
    int copySetCount = 1 + index.replicaCount();
    if (candidates.stream().filter(node -> !node.disk.isAboveLowWatermark()).count()
        >= copySetCount) {
      candidates.removeIf(node -> node.disk.isAboveLowWatermark());
    }
    Collections.shuffle(candidates, scheduler.getRandom());
    return candidates;
  }

  private List<TrackedNode> selectNodes(
      IndexMetadata index, List<TrackedNode> candidates, int nodeCount) {
    int copySetCount = 1 + index.replicaCount();
    int nodesPerZone = Math.ceilDiv(nodeCount * rules.getZoneLimit(index.uuid()), copySetCount);
    List<TrackedNode> selected = new ArrayList<>();
    for (TrackedNode node : candidates) {
      if (selected.size() < nodeCount && countInZone(selected, node) < nodesPerZone) {
        selected.add(node);
      }
    }
    return selected;
  }

  static long countInZone(List<TrackedNode> nodes, TrackedNode member) {
    return nodes.stream().filter(node -> node.info.zone().equals(member.info.zone())).count();
  }
}
