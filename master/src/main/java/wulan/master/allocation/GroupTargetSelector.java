package wulan.master.allocation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.runtime.IndexUuid;
import wulan.runtime.task.Scheduler;

/** Chooses nodes for copies of one index that are to form groups. */
final class GroupTargetSelector {
  /**
   * A copy that needs a node.
   *
   * @param reservedNodes the targets of the shard's other copies that have yet to start
   */
  record Member(
      TrackedShard shard,
      TrackedShard.@Nullable Copy replacedCopy,
      List<TrackedNode> reservedNodes) {
    boolean isOnNode(TrackedNode node) {
      return replacedCopy != null && replacedCopy.node() == node;
    }
  }

  // The costs of a target, whose unit is one node's share of the copies.
  private static final double MISSING_MEMBERS_COST = 8;
  private static final double SQUARED_EXCESS_LOAD_COST = 8;
  private static final double COLD_NODE_COST = 1;
  private static final double REPEATED_PAIR_COST = 0.5;

  private final PlacementTracker tracker;
  private final PlacementRules rules;
  private final LoadModel model;
  private final Scheduler scheduler;

  GroupTargetSelector(
      PlacementTracker tracker, PlacementRules rules, LoadModel model, Scheduler scheduler) {
    this.tracker = tracker;
    this.rules = rules;
    this.model = model;
    this.scheduler = scheduler;
  }

  /**
   * Divides {@code members}, in their order, into groups of at most {@code maxSize}, and returns
   * their targets. A target has no copy of the index other than those that are replaced. Members
   * that no such node can take are left out.
   */
  Map<Member, TrackedNode> selectTargets(IndexUuid index, List<Member> members, int maxSize) {
    int size = Math.min(maxSize, rules.getNodeLimit(index));
    Map<TrackedNode, Long> replacedCounts =
        members.stream()
            .map(Member::replacedCopy)
            .filter(copy -> copy != null)
            .collect(Collectors.groupingBy(TrackedShard.Copy::node, Collectors.counting()));
    List<TrackedNode> candidates = new ArrayList<>();
    for (TrackedNode node : rules.getAvailableNodes()) {
      if (node.getGroupSize(index) == replacedCounts.getOrDefault(node, 0L)
          && !node.reservedCounts.containsKey(index)
          && !node.disk.isAboveLowWatermark()) {
        candidates.add(node);
      }
    }
    Map<Member, TrackedNode> targets = new LinkedHashMap<>();
    List<Member> remaining = new ArrayList<>(members);
    while (!remaining.isEmpty()) {
      Choice choice = selectGroup(index, remaining, size, candidates);
      if (choice == null) {
        break;
      }
      choice.members.forEach(member -> targets.put(member, choice.target));
      remaining.removeAll(Set.copyOf(choice.members));
      candidates.remove(choice.target);
    }
    return targets;
  }

  private record Choice(TrackedNode target, List<Member> members, long byteCount) {}

  private @Nullable Choice selectGroup(
      IndexUuid index, List<Member> members, int maxSize, List<TrackedNode> candidates) {
    boolean distinctPartners = rules.keepsPartnersDistinct();
    int fullSize = Math.min(maxSize, members.size());
    long nowNanos = scheduler.getNanos();
    Map<String, Choice> groupsByZone = new HashMap<>();
    HostTotals hostLoads =
        new HostTotals(rules.getAvailableNodes(), node -> node.load, node -> node.loadWeight);
    Choice bestChoice = null;
    double bestCost = Double.MAX_VALUE;
    for (TrackedNode node : candidates) {
      Choice group =
          groupsByZone.computeIfAbsent(
              node.info.zone(), _ -> collectGroup(index, members, maxSize, node));
      int size = group.members.size();
      if (size == 0) {
        continue;
      }
      double cost =
          MISSING_MEMBERS_COST * (fullSize - size) / fullSize
              + computeNodeCost(node, index, size, hostLoads, nowNanos);
      if (cost >= bestCost || !node.disk.hasSpaceForMove(group.byteCount)) {
        continue;
      }
      cost += distinctPartners && repeatsPair(group.members, node) ? REPEATED_PAIR_COST : 0;
      if (cost < bestCost) {
        bestCost = cost;
        bestChoice = new Choice(node, group.members, group.byteCount);
      }
    }
    return bestChoice;
  }

  /**
   * Returns the first {@code maxSize} of {@code members} that the zone of {@code node} can take.
   */
  private Choice collectGroup(
      IndexUuid index, List<Member> members, int maxSize, TrackedNode node) {
    int zoneLimit = rules.getZoneLimit(index);
    List<Member> group =
        members.stream()
            .filter(
                member ->
                    PlacementRules.countZoneCopies(member.shard, node, member.replacedCopy)
                            + GroupPlanner.countInZone(member.reservedNodes, node)
                        < zoneLimit)
            .limit(maxSize)
            .toList();
    return new Choice(
        node, group, group.stream().mapToLong(member -> member.shard.sizeBytes).sum());
  }

  /** Returns the cost of growing the node's group of {@code index} to {@code newSize}. */
  private double computeNodeCost(
      TrackedNode node, IndexUuid index, int newSize, HostTotals hostLoads, long nowNanos) {
    GroupSizing sizing = model.getSizing(index);
    boolean compact = tracker.isCompact(index);
    int oldSize = node.getGroupSize(index);
    double cost =
        (node.getCopyCount(compact) + node.getReservedCount(compact) + newSize - oldSize)
            / Math.max(newSize, model.getMeanCopyCount(compact) * node.copyWeight);
    if (compact) {
      double otherLoad = node.load - sizing.computeLoad(oldSize);
      return cost
          + CompactPlanner.computeLoadCost(
              node, otherLoad, sizing.computeLoad(newSize), hostLoads, model, nowNanos);
    }
    double loadShare = model.getMeanLoad() * node.loadWeight;
    if (loadShare > 0) {
      double oldLoad = (node.load - sizing.computeLoad(oldSize)) / loadShare;
      double newLoad = oldLoad + sizing.computeLoad(newSize) / loadShare;
      cost += SQUARED_EXCESS_LOAD_COST * (squareExcess(newLoad) - squareExcess(oldLoad));
      if (node.isCold(nowNanos) && newLoad > MovePlan.MAX_RELATIVE_COLD_LOAD) {
        cost += COLD_NODE_COST;
      }
    }
    return cost;
  }

  private static double squareExcess(double relativeLoad) {
    double excess = Math.max(0, relativeLoad - LoadModel.MAX_RELATIVE_TARGET_LOAD);
    return excess * excess;
  }

  private static boolean repeatsPair(List<Member> members, TrackedNode target) {
    return members.stream()
        .anyMatch(
            member ->
                !member.isOnNode(target)
                    && member.shard.findCopy(
                            copy -> copy != member.replacedCopy && target.hasPartner(copy.node()))
                        != null);
  }
}
