package wulan.master.allocation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import wulan.master.allocation.GroupTargetSelector.Member;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;

/** Plans to move the copies of a group that a rebuild has scattered onto one node. */
final class GroupGatherer {
  private final PlacementTracker tracker;
  private final GroupTargetSelector selector;
  private final MovePlan plan;

  GroupGatherer(PlacementTracker tracker, GroupTargetSelector selector, MovePlan plan) {
    this.tracker = tracker;
    this.selector = selector;
    this.plan = plan;
  }

  /**
   * Returns false if the group's shards are not settled yet, so that the caller has to try again.
   *
   * @param partnersByShard for each shard of the former group, the nodes that had its other copies
   */
  boolean gatherGroup(IndexUuid index, Map<ShardId, Set<TrackedNode>> partnersByShard) {
    if (plan.hasMoves(index)) {
      return false;
    }
    BitSet shardNumbers = new BitSet();
    partnersByShard.keySet().forEach(shardId -> shardNumbers.set(shardId.number()));
    List<Member> members = new ArrayList<>();
    for (Map.Entry<ShardId, Set<TrackedNode>> entry : partnersByShard.entrySet()) {
      TrackedShard shard = requireNonNull(tracker.findShard(entry.getKey()));
      if (!shard.isSettled()) {
        return false;
      }
      // A copy on a node that has other shards of the index adds no request to a search.
      TrackedShard.Copy substitute =
          shard.findCopy(
              copy ->
                  !entry.getValue().contains(copy.node())
                      && requireNonNull(copy.node().groups.get(index)).stream()
                          .allMatch(shardNumbers::get));
      if (substitute != null) {
        members.add(new Member(shard, substitute, List.of()));
      }
    }
    long sourceCount =
        members.stream()
            .map(member -> requireNonNull(member.replacedCopy()).node())
            .distinct()
            .count();
    if (sourceCount > 1) {
      Map<Member, TrackedNode> targets =
          selector.selectTargets(index, members, plan.getSizing(index).splitAbove());
      if (targets.size() == members.size() && Set.copyOf(targets.values()).size() < sourceCount) {
        targets.forEach(this::moveMember);
      }
    }
    return true;
  }

  private void moveMember(Member member, TrackedNode target) {
    TrackedNode source = requireNonNull(member.replacedCopy()).node();
    if (plan.mayMove(member.shard(), source, target)) {
      plan.moveShards(List.of(member.shard()), source, target);
    }
  }
}
