package wulan.master.allocation;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;

/**
 * Remembers which copies each lost or drained node had. A rebuild scatters them, because many
 * targets are fast, so each group is gathered afterwards. Moving exactly those copies to the node's
 * replacement restores the former groups, partners and loads, so no other copy has to move.
 */
final class Vacancies {
  /** After this time without a replacement, the remaining nodes are rebalanced among themselves. */
  static final long LIFETIME_NANOS = Nanos.ofSeconds(3600);

  private static final class Vacancy {
    final TrackedNode formerNode;
    final long openedNanos;
    final long openedVersion;

    /** For each shard that has yet to return, the nodes that had its other copies. */
    final NavigableMap<ShardId, Set<TrackedNode>> partnersByShard = new TreeMap<>();

    /** The indices whose group has yet to be gathered. */
    final Set<IndexUuid> scatteredIndices = new TreeSet<>();

    @Nullable TrackedNode replacement;

    Vacancy(TrackedNode formerNode, long openedNanos, long openedVersion) {
      this.openedVersion = openedVersion;
      this.formerNode = formerNode;
      this.openedNanos = openedNanos;
    }
  }

  private final PlacementTracker tracker;
  private final Map<TrackedNode, Vacancy> vacancies = new LinkedHashMap<>();
  private final Set<TrackedNode> unavailableNodes = new HashSet<>();

  Vacancies(PlacementTracker tracker) {
    this.tracker = tracker;
  }

  int getCount() {
    return vacancies.size();
  }

  /** Opens a vacancy for each node that has become unavailable, before its copies are replaced. */
  void recordNodeChanges(long nowNanos) {
    unavailableNodes.removeIf(node -> tracker.findNode(node.getId()) != node);
    for (TrackedNode node : tracker.getNodes()) {
      if (node.isAvailable()) {
        unavailableNodes.remove(node);
      } else if (unavailableNodes.add(node) && !node.shards.isEmpty()) {
        Vacancy vacancy = new Vacancy(node, nowNanos, tracker.getState().version());
        for (ShardId shardId : node.shards) {
          vacancy.partnersByShard.put(
              shardId,
              requireNonNull(tracker.findShard(shardId)).listStayingCopies().stream()
                  .map(TrackedShard.Copy::node)
                  .filter(other -> other != node)
                  .collect(Collectors.toSet()));
        }
        Vacancy earlier = vacancies.put(node, vacancy);
        if (earlier != null) {
          earlier.partnersByShard.forEach(vacancy.partnersByShard::putIfAbsent);
        }
        vacancy.partnersByShard.keySet().forEach(id -> vacancy.scatteredIndices.add(id.index()));
      }
    }
  }

  /** Plans the moves to the replacements, and closes the vacancies that need no more. */
  void planRefills(MovePlan plan, long nowNanos) {
    vacancies.values().removeIf(vacancy -> nowNanos - vacancy.openedNanos >= LIFETIME_NANOS);
    for (Vacancy vacancy : vacancies.values()) {
      vacancy.partnersByShard.keySet().removeIf(shardId -> tracker.findShard(shardId) == null);
      if (vacancy.replacement == null || !vacancy.replacement.isAvailable()) {
        vacancy.replacement = selectReplacement(vacancy, plan);
      }
      if (vacancy.replacement != null && plan.isIdle(vacancy.replacement)) {
        refillNode(vacancy, vacancy.replacement, plan);
      }
    }
    vacancies
        .values()
        .removeIf(
            vacancy ->
                vacancy.partnersByShard.isEmpty()
                    && (vacancy.replacement == null || plan.isIdle(vacancy.replacement)));
  }

  /** Plans to gather the groups of the vacancies that have no replacement. */
  void planGathering(GroupGatherer gatherer) {
    for (Vacancy vacancy : vacancies.values()) {
      if (vacancy.replacement == null) {
        vacancy.scatteredIndices.removeIf(
            index ->
                vacancy.formerNode.getGroupSize(index) == 0
                    && gatherer.gatherGroup(
                        index,
                        vacancy.partnersByShard.subMap(
                            new ShardId(index, 0),
                            true,
                            new ShardId(index, Integer.MAX_VALUE),
                            true)));
      }
    }
  }

  /** Returns the indices with copies that have yet to be gathered, or moved to a replacement. */
  Set<IndexUuid> listUnsettledIndices() {
    Set<IndexUuid> indices = new HashSet<>();
    for (Vacancy vacancy : vacancies.values()) {
      if (vacancy.replacement == null) {
        indices.addAll(vacancy.scatteredIndices);
      } else {
        vacancy.partnersByShard.keySet().forEach(shardId -> indices.add(shardId.index()));
      }
    }
    return indices;
  }

  /** Keeps a refill from restoring a group of the former layout of {@code index}. */
  void forgetIndex(IndexUuid index) {
    for (Vacancy vacancy : vacancies.values()) {
      vacancy.partnersByShard.keySet().removeIf(shardId -> shardId.index().equals(index));
      vacancy.scatteredIndices.remove(index);
    }
  }

  /** Returns the shards that have yet to move to a replacement. */
  Set<ShardId> listRefilledShards() {
    return vacancies.values().stream()
        .filter(vacancy -> vacancy.replacement != null)
        .flatMap(vacancy -> vacancy.partnersByShard.keySet().stream())
        .collect(Collectors.toSet());
  }

  /** Returns the nodes that had a copy of {@code shardId}, and are available again. */
  List<TrackedNode> listReturnedNodes(ShardId shardId) {
    return vacancies.values().stream()
        .filter(
            vacancy ->
                vacancy.formerNode.isAvailable() && vacancy.partnersByShard.containsKey(shardId))
        .map(vacancy -> vacancy.formerNode)
        .toList();
  }

  /**
   * Returns the node itself if it is back, or else a node that is new or not yet filled, or null.
   * The latter only replaces a node that mostly had grids, because compact indices leave nodes
   * empty.
   */
  private @Nullable TrackedNode selectReplacement(Vacancy vacancy, MovePlan plan) {
    TrackedNode former = vacancy.formerNode;
    if (former.isAvailable()) {
      return former;
    }
    if (former.copyCount > 0 && tracker.findNode(former.getId()) == former) {
      return null; // Its copies have not all been replaced, and it may still return.
    }
    Set<ShardId> shardIds = vacancy.partnersByShard.keySet();
    boolean mostlyGrids =
        2 * shardIds.stream().filter(id -> tracker.isCompact(id.index())).count() < shardIds.size();
    return plan
        .listIdleNodes(
            Comparator.<TrackedNode, Boolean>comparing(
                    node -> !node.info.getAddress().equals(former.info.getAddress()))
                .thenComparing(node -> !node.info.zone().equals(former.info.zone()))
                .thenComparingDouble(TrackedNode::getFill))
        .stream()
        .filter(
            node -> node.firstSeenVersion >= vacancy.openedVersion || (mostlyGrids && !node.filled))
        .filter(node -> !vacancies.containsKey(node))
        .filter(node -> vacancies.values().stream().noneMatch(other -> other.replacement == node))
        .findFirst()
        .orElse(null);
  }

  /** Takes the least busy copies first, because a cold node accepts only part of its load. */
  private void refillNode(Vacancy vacancy, TrackedNode target, MovePlan plan) {
    Map<IndexUuid, Integer> addedCounts = new TreeMap<>();
    Map<Boolean, Integer> addedCountsByKind = new TreeMap<>();
    long addedBytes = 0;
    double addedLoad = 0;
    for (ShardId shardId :
        vacancy.partnersByShard.keySet().stream()
            .sorted(Comparator.comparingDouble(id -> plan.getSizing(id.index()).copyLoad()))
            .toList()) {
      TrackedShard shard = requireNonNull(tracker.findShard(shardId));
      if ((!shard.isSettled() || plan.hasMoves(shardId)) && !target.shards.contains(shardId)) {
        continue;
      }
      Set<TrackedNode> partners = requireNonNull(vacancy.partnersByShard.get(shardId));
      TrackedShard.Copy substitute =
          shard.findCopy(
              copy -> !partners.contains(copy.node()) && plan.mayMove(shard, copy.node(), target));
      boolean compact = tracker.isCompact(shardId.index());
      int addedCount = addedCountsByKind.getOrDefault(compact, 0) + 1;
      if (substitute != null
          && plan.hasCapacityForCopies(target, shardId.index(), addedCount)
          && target.disk.hasSpaceForMove(addedBytes + shard.sizeBytes)) {
        GroupSizing sizing = plan.getSizing(shardId.index());
        int groupSize =
            target.getGroupSize(shardId.index())
                + addedCounts.merge(shardId.index(), 1, Integer::sum);
        addedLoad += sizing.computeLoad(groupSize) - sizing.computeLoad(groupSize - 1);
        if (plan.isTooColdForLoad(target, addedLoad)) {
          return;
        }
        addedCountsByKind.put(compact, addedCount);
        addedBytes += shard.sizeBytes;
        plan.moveShards(List.of(shard), substitute.node(), target);
      }
      vacancy.partnersByShard.remove(shardId);
    }
  }
}
