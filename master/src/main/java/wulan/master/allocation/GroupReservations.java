package wulan.master.allocation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.master.allocation.GroupTargetSelector.Member;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.state.index.IndexMetadata;

/**
 * The targets of queued recoveries that keep or form groups: those of a drain, of an added replica,
 * and of a rebuild that many targets would hardly shorten. A reservation is a preference; the rules
 * are checked when its recovery starts.
 */
final class GroupReservations {
  /** One target receives a group of this size in about 5 s. */
  private static final long MAX_UNSCATTERED_BYTES = 512 << 20;

  /** The copies of {@code index} on {@code node}, or its missing ones if that is null. */
  private record Group(IndexUuid index, @Nullable TrackedNode node) {}

  private record Reservation(TrackedNode target, @Nullable TrackedNode replacedNode) {}

  private final PlacementTracker tracker;
  private final PlacementRules rules;
  private final LoadModel model;
  private final GroupTargetSelector selector;
  private final Vacancies vacancies;
  private final Map<ShardId, List<Reservation>> reservations = new LinkedHashMap<>();

  /** The groups for which this pass has reserved nothing. */
  private final Set<Group> rejectedGroups = new HashSet<>();

  private boolean modelCurrent;

  GroupReservations(
      PlacementTracker tracker,
      PlacementRules rules,
      LoadModel model,
      GroupTargetSelector selector,
      Vacancies vacancies) {
    this.vacancies = vacancies;
    this.tracker = tracker;
    this.rules = rules;
    this.model = model;
    this.selector = selector;
  }

  /** Reserves targets for the group of the copy that {@code shard} needs, unless it has one. */
  void reserveGroup(TrackedShard shard, TrackedShard.@Nullable Copy replacedCopy) {
    Group group = new Group(shard.id.index(), replacedCopy == null ? null : replacedCopy.node());
    if (findReservation(shard.id, group.node) != null || rejectedGroups.contains(group)) {
      return;
    }
    if (!modelCurrent && !model.getSizings().containsKey(group.index)) {
      updateModel();
    }
    boolean addsCopySet = group.node == null && !tracker.isCompact(group.index);
    List<Member> members =
        group.node != null
            ? listLeavingCopies(group.index, group.node)
            : addsCopySet ? listMissingCopies(shard) : listMissingMirror(shard);
    if (members.size() > 1) {
      if (!modelCurrent) {
        updateModel();
      }
      int maxSize =
          addsCopySet
              ? selectNewGroupSize(group.index)
              : selectKeptGroupSize(group.index, members.size());
      selector
          .selectTargets(group.index, members, maxSize)
          .forEach(
              (member, target) -> {
                reservations
                    .computeIfAbsent(member.shard().id, _ -> new ArrayList<>(1))
                    .add(new Reservation(target, group.node));
                model.reserveCopy(target, group.index);
              });
    }
    if (findReservation(shard.id, group.node) == null) {
      rejectedGroups.add(group);
    }
  }

  /** Returns whether {@code shard} has reservations, and each target has {@code recoveryLimit}. */
  boolean isThrottled(ShardId shardId, int recoveryLimit) {
    List<Reservation> shardReservations = reservations.get(shardId);
    return shardReservations != null
        && shardReservations.stream()
            .allMatch(
                reservation ->
                    reservation.target.incomingRecoveryCount >= recoveryLimit
                        && reservation.target.isAvailable());
  }

  @Nullable TrackedNode findTarget(TrackedShard shard, TrackedShard.@Nullable Copy replacedCopy) {
    Reservation reservation =
        findReservation(shard.id, replacedCopy == null ? null : replacedCopy.node());
    return reservation == null ? null : reservation.target;
  }

  void releaseTarget(TrackedShard shard, TrackedShard.@Nullable Copy replacedCopy) {
    Reservation reservation =
        findReservation(shard.id, replacedCopy == null ? null : replacedCopy.node());
    reservations.computeIfPresent(
        shard.id,
        (_, shardReservations) -> {
          shardReservations.remove(reservation);
          return shardReservations.isEmpty() ? null : shardReservations;
        });
  }

  /** Begins a pass over the changed shards. */
  void startPass() {
    rejectedGroups.clear();
    modelCurrent = false;
  }

  /** Updates the model, and adds the reservations to it. */
  void updateModel() {
    modelCurrent = true;
    model.updateModel(vacancies.getCount());
    reservations.keySet().removeIf(shardId -> tracker.findShard(shardId) == null);
    reservations.forEach(
        (shardId, shardReservations) ->
            shardReservations.forEach(
                reservation -> model.reserveCopy(reservation.target, shardId.index())));
  }

  void clearReservations() {
    reservations.clear();
  }

  private @Nullable Reservation findReservation(
      ShardId shardId, @Nullable TrackedNode replacedNode) {
    for (Reservation reservation : reservations.getOrDefault(shardId, List.of())) {
      if (reservation.replacedNode == replacedNode) {
        return reservation;
      }
    }
    return null;
  }

  /** Returns the group of {@code node} if it should move whole, and otherwise nothing. */
  private List<Member> listLeavingCopies(IndexUuid index, TrackedNode node) {
    BitSet shardNumbers = node.groups.get(index);
    if (shardNumbers == null || node.isAvailable()) {
      return List.of();
    }
    List<Member> members =
        shardNumbers.stream()
            .mapToObj(tracker.getShards(index)::get)
            .filter(shard -> findReservation(shard.id, node) == null)
            .map(shard -> createMember(shard, shard.findCopy(copy -> copy.node() == node)))
            .toList();
    return !node.hasFailed() || isRebuiltWhole(members) ? members : List.of();
  }

  /**
   * Scattering saves no time if the group is small, has only one source, or every node gets a
   * group's worth anyway.
   */
  private boolean isRebuiltWhole(List<Member> members) {
    long nodeCount =
        members.stream()
            .flatMap(member -> member.shard().listStayingCopies().stream())
            .map(TrackedShard.Copy::node)
            .distinct()
            .count();
    if (!members.isEmpty()
        && tracker.isCompact(members.getFirst().shard().id.index())
        && nodeCount <= members.getFirst().shard().copies.size()) {
      return true;
    }
    if (members.stream().allMatch(member -> member.shard().sizeBytes > 0)
        && members.stream().mapToLong(member -> member.shard().sizeBytes).sum()
            <= MAX_UNSCATTERED_BYTES) {
      return true;
    }
    long lostCopyCount = 0;
    for (TrackedNode node : tracker.getNodes()) {
      lostCopyCount += node.hasFailed() ? node.shards.size() : 0;
    }
    return lostCopyCount >= 2L * members.size() * rules.getAvailableNodes().size();
  }

  /** Returns the shards of a group of {@code shard} that lack a copy, if that shard does. */
  private List<Member> listMissingMirror(TrackedShard shard) {
    IndexUuid index = shard.id.index();
    int replicaCount = tracker.getMetadata(index).replicaCount();
    return shard.listStayingCopies().stream()
        .map(copy -> requireNonNull(copy.node().groups.get(index)))
        .map(
            group ->
                group.stream()
                    .mapToObj(tracker.getShards(index)::get)
                    .filter(other -> !other.isNew() && countCopies(other) <= replicaCount)
                    .map(other -> createMember(other, null))
                    .toList())
        .max(Comparator.comparingInt(List::size))
        .orElse(List.of());
  }

  /** Returns the next copy set if every shard of the index lacks one, and otherwise nothing. */
  private List<Member> listMissingCopies(TrackedShard shard) {
    IndexMetadata index = tracker.getMetadata(shard.id.index());
    List<TrackedShard> shards = tracker.getShards(index.uuid());
    if (shards.stream()
        .anyMatch(other -> other.isNew() || countCopies(other) > index.replicaCount())) {
      return List.of();
    }
    int[] blocks = labelBlocks(shards);
    return Layout.readLayout(tracker.getState())
        .orderShards(index.shardCount(), countCopies(shard))
        .stream()
        .sorted(Comparator.comparingInt(number -> blocks[number]))
        .map(number -> createMember(shards.get(number), null))
        .toList();
  }

  /**
   * Labels the blocks of {@code shards} that overlapping groups connect, such as the quarters of a
   * split grid. A new group within one block lets a search choose a copy set for each block. With
   * one copy set, all shards are one block, so that the new groups cross the current ones.
   */
  private static int[] labelBlocks(List<TrackedShard> shards) {
    int[] blocks = new int[shards.size()];
    if (shards.stream().anyMatch(shard -> shard.copies.size() < 2)) {
      return blocks;
    }
    Set<TrackedNode> visitedNodes = new HashSet<>();
    for (TrackedShard firstShard : shards) {
      Deque<TrackedShard> queue = new ArrayDeque<>(List.of(firstShard));
      while (!queue.isEmpty()) {
        for (TrackedShard.Copy copy : queue.remove().listStayingCopies()) {
          if (visitedNodes.add(copy.node())) {
            for (int number :
                requireNonNull(copy.node().groups.get(firstShard.id.index())).stream().toArray()) {
              blocks[number] = firstShard.id.number();
              queue.add(shards.get(number));
            }
          }
        }
      }
    }
    return blocks;
  }

  /** New groups match the current ones, because a search prefers the larger of unequal groups. */
  private int selectNewGroupSize(IndexUuid index) {
    int[] sizes =
        tracker.getShards(index).stream()
            .flatMap(shard -> shard.listStayingCopies().stream().limit(1))
            .mapToInt(copy -> copy.node().getGroupSize(index))
            .sorted()
            .toArray();
    GroupSizing sizing = model.getSizing(index);
    int medianSize = sizes.length == 0 ? 1 : sizes[sizes.length / 2];
    if (sizing.needsSplit(medianSize)) {
      return sizing.computePieceSize(medianSize);
    }
    int size = Math.max(medianSize, sizing.mergeUpTo());
    return sizing.copyLoad() > 0 ? size : Math.min(size, sizing.getTargetSize());
  }

  /** A compact group that has overloaded its node would overload the next one too. */
  private int selectKeptGroupSize(IndexUuid index, int size) {
    GroupSizing sizing = model.getSizing(index);
    return sizing.isOversizedCompactGroup(size) ? sizing.getTargetSize() : size;
  }

  /** Returns the copies that {@code shard} will have once its reserved recoveries have finished. */
  private int countCopies(TrackedShard shard) {
    return shard.listStayingCopies().size()
        + (int)
            reservations.getOrDefault(shard.id, List.of()).stream()
                .filter(reservation -> reservation.replacedNode == null)
                .count();
  }

  private Member createMember(TrackedShard shard, TrackedShard.@Nullable Copy replacedCopy) {
    return new Member(
        shard,
        replacedCopy,
        reservations.getOrDefault(shard.id, List.of()).stream().map(Reservation::target).toList());
  }
}
