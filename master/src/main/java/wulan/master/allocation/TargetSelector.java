package wulan.master.allocation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses the node for one copy. */
final class TargetSelector {
  private final PlacementTracker tracker;
  private final PlacementRules rules;
  private final RandomGenerator random;

  TargetSelector(PlacementTracker tracker, PlacementRules rules, RandomGenerator random) {
    this.tracker = tracker;
    this.rules = rules;
    this.random = random;
  }

  /** Returns the nodes that the rules allow for a copy that replaces {@code replacedCopy}. */
  List<TrackedNode> listAllowedNodes(TrackedShard shard, TrackedShard.@Nullable Copy replacedCopy) {
    var targetTest = rules.createTargetTest(shard, replacedCopy);
    List<TrackedNode> allowedNodes = new ArrayList<>(rules.getAvailableNodes().size());
    for (TrackedNode node : rules.getAvailableNodes()) {
      if (targetTest.apply(node) == null) {
        allowedNodes.add(node);
      }
    }
    return allowedNodes;
  }

  /**
   * Returns the best of {@code allowedNodes} with fewer than {@code recoveryLimit} incoming
   * recoveries, or null. Idle nodes come first, so that a lost node is rebuilt on many at once.
   */
  @Nullable TrackedNode selectTarget(
      TrackedShard shard, List<TrackedNode> allowedNodes, int recoveryLimit) {
    boolean compact = tracker.isCompact(shard.id.index());
    List<TrackedNode> candidates =
        narrowNodes(allowedNodes, node -> !node.getId().equals(shard.lastFailedNode), 1);
    candidates = narrowNodes(candidates, node -> !node.disk.isAboveLowWatermark(), 1);
    if (shard.isRestoring()) {
      candidates = narrowNodes(candidates, node -> node.disk.hasSpaceForMove(shard.sizeBytes), 1);
    } else if (!shard.isNew()) {
      // When many of the nodes are underfull, waiting for them costs less than moving copies twice.
      double meanFill =
          candidates.stream().mapToDouble(node -> node.getFill(compact)).average().orElse(0);
      candidates =
          narrowNodes(
              candidates,
              node -> node.getFill(compact) < meanFill && !node.busy,
              Math.ceilDiv(candidates.size(), 4));
    }
    boolean distinctPartners = rules.keepsPartnersDistinct();
    TrackedNode bestNode = null;
    long bestCost = Long.MAX_VALUE;
    int offset = random.nextInt(Math.max(1, candidates.size()));
    for (int i = 0; i < candidates.size(); i++) {
      TrackedNode node = candidates.get((offset + i) % candidates.size());
      long recoveryCount = shard.isNew() ? 0 : node.incomingRecoveryCount;
      long cost =
          (recoveryCount << 48)
              + (distinctPartners && isSourceOrPartner(node, shard) ? 1L << 47 : 0)
              + ((long) node.getGroupSize(shard.id.index()) << 32)
              + (!shard.isNew() && node.busy ? 1L << 31 : 0)
              + (!shard.isNew() && isSourceOrPartner(node, shard) ? 1L << 30 : 0)
              + Math.round(node.getFill(compact));
      if (recoveryCount < recoveryLimit && cost < bestCost) {
        bestNode = node;
        bestCost = cost;
      }
    }
    return bestNode;
  }

  /**
   * Returns whether {@code node} is a source, or shares a shard with a holder of {@code shard}. It
   * would then repeat a pair or, if that holder is lost, soon become a source.
   */
  private static boolean isSourceOrPartner(TrackedNode node, TrackedShard shard) {
    return (node.outgoingRecoveryCount > 0 && !shard.isNew())
        || shard.findCopy(copy -> node.hasPartner(copy.node())) != null;
  }

  /** Returns the {@code preferred} nodes if there are {@code minCount} of them, or else all. */
  private static List<TrackedNode> narrowNodes(
      List<TrackedNode> nodes, Predicate<TrackedNode> preferred, int minCount) {
    List<TrackedNode> preferredNodes = nodes.stream().filter(preferred).toList();
    return preferredNodes.size() >= minCount ? preferredNodes : nodes;
  }
}
