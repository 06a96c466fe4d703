package wulan.master.allocation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.state.index.IndexMetadata;

/**
 * Chooses the nodes of a new grid on a large cluster so that no two nodes share more than one
 * shard. Then each copy of a lost node is rebuilt from another source. Used once.
 */
final class DistinctGridPlanner {
  private final IndexMetadata index;
  private final int zoneLimit;
  private final List<TrackedNode> candidates;
  private final List<List<TrackedNode>> targetsByShard;
  private final ToDoubleFunction<TrackedNode> fill;
  private final BiPredicate<TrackedNode, TrackedNode> arePartners;

  /** {@code nodes} are in ascending order of their {@code fill}. */
  DistinctGridPlanner(
      IndexMetadata index,
      int zoneLimit,
      List<TrackedNode> nodes,
      ToDoubleFunction<TrackedNode> fill,
      BiPredicate<TrackedNode, TrackedNode> arePartners) {
    this.fill = fill;
    this.arePartners = arePartners;
    this.index = index;
    this.zoneLimit = zoneLimit;
    this.candidates = new ArrayList<>(nodes);
    this.targetsByShard =
        Stream.<List<TrackedNode>>generate(ArrayList::new).limit(index.shardCount()).toList();
  }

  /**
   * Returns the nodes of each shard, or null if the zones allow no grid. Rows and columns are
   * chosen in turn, so that neither rules out all nodes for the other.
   */
  @Nullable List<List<TrackedNode>> planGrid(int groupsPerCopySet) {
    int shardCount = index.shardCount();
    for (int group = 0; group < groupsPerCopySet; group++) {
      for (int copySet = 0; copySet <= index.replicaCount(); copySet++) {
        List<Integer> shardNumbers =
            Layout.GRID
                .orderShards(shardCount, copySet)
                .subList(
                    group * shardCount / groupsPerCopySet,
                    (group + 1) * shardCount / groupsPerCopySet);
        TrackedNode node = selectNode(shardNumbers);
        if (node == null) {
          return null;
        }
        candidates.remove(node);
        shardNumbers.forEach(number -> targetsByShard.get(number).add(node));
      }
    }
    return targetsByShard;
  }

  /** Accepts a node that is up to one group fuller than the emptiest, if it repeats fewer pairs. */
  private @Nullable TrackedNode selectNode(List<Integer> shardNumbers) {
    Set<TrackedNode> partners = new LinkedHashSet<>();
    shardNumbers.forEach(number -> partners.addAll(targetsByShard.get(number)));
    Map<String, Boolean> allowedZones = new HashMap<>();
    TrackedNode bestNode = null;
    long bestCount = Long.MAX_VALUE;
    double maxFill = Double.MAX_VALUE;
    for (TrackedNode node : candidates) {
      if (bestCount == 0 || fill.applyAsDouble(node) > maxFill) {
        break;
      }
      if (allowedZones.computeIfAbsent(node.info.zone(), _ -> isZoneAllowed(shardNumbers, node))) {
        maxFill = Math.min(maxFill, fill.applyAsDouble(node) + shardNumbers.size());
        long repeatedCount =
            partners.stream().filter(partner -> arePartners.test(node, partner)).count();
        if (repeatedCount < bestCount) {
          bestCount = repeatedCount;
          bestNode = node;
        }
      }
    }
    return bestNode;
  }

  private boolean isZoneAllowed(List<Integer> shardNumbers, TrackedNode node) {
    return shardNumbers.stream()
        .allMatch(number -> GroupPlanner.countInZone(targetsByShard.get(number), node) < zoneLimit);
  }
}
