package wulan.master.allocation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;

/**
 * One round of voluntary moves, over the routing as it was when the round began. Each node takes
 * part in one operation a round, so the counts and loads of the remaining nodes stay exact.
 *
 * <p>Nodes with the same host share its cores, so the load of each includes the host's excess. A
 * node's load is lowered by as much as its share exceeds the mean, so all loads compare directly.
 */
final class MovePlan {
  /** Relocates one copy. */
  record Move(ShardId shardId, TrackedNode source, TrackedNode target, Priority priority) {}

  /**
   * What a move waits for, in the order in which moves start. Only a split starts on a red cluster.
   */
  enum Priority {
    /**
     * Relieves a node, whose overload can cause rebuilds and lower the pace, so it waits for
     * neither.
     */
    SPLIT,

    /** Becomes larger while it waits, so it waits only for the queued recoveries. */
    SPREAD,

    /** Can also wait for a cold or overloaded cluster. */
    NORMAL
  }

  /**
   * No move takes a node above this multiple of its share of the copies, or a compact group more.
   */
  private static final double MAX_RELATIVE_COPY_COUNT = 1.25;

  /** Copy counts that differ by at most this share of the mean, or by 1, count as even. */
  private static final double COPY_COUNT_TOLERANCE = 0.1;

  /** So do the counts of compact copies that differ by this multiple of their largest groups. */
  private static final double COMPACT_TOLERANCE_FACTOR = 1.5;

  /** A node that is still warming up takes at most this much of the mean load. */
  static final double MAX_RELATIVE_COLD_LOAD = 0.5;

  private final PlacementTracker tracker;
  private final PlacementRules rules;
  private final LoadModel model;
  private final Map<NodeId, Double> loads = new HashMap<>();

  /** For each host with several nodes, how far the sum of their loads is above their share. */
  private final Map<String, Double> excessByHost = new HashMap<>();

  private final Map<String, Integer> nodeCountsByHost = new HashMap<>();
  private final Set<TrackedNode> idleNodes = new LinkedHashSet<>();
  private final Map<ShardId, List<Move>> movesByShard = new HashMap<>();

  /** The pairs of nodes that will share a shard once the planned moves have started. */
  private final Set<Set<TrackedNode>> plannedPairs = new HashSet<>();

  private final Set<IndexUuid> movingIndices = new HashSet<>();
  private final Set<IndexUuid> mergeableIndices = new HashSet<>();

  private final int maxCompactSize;

  private final List<Move> moves = new ArrayList<>();
  private final double meanLoad;
  private final double maxLoad;
  private final boolean distinctPartners;
  private final long nowNanos;
  private int compactMoveCount;

  /** {@code model} has just been updated. */
  MovePlan(
      PlacementTracker tracker,
      PlacementRules rules,
      LoadModel model,
      List<Move> pendingMoves,
      long nowNanos) {
    this.nowNanos = nowNanos;
    this.distinctPartners = rules.keepsPartnersDistinct();
    this.tracker = tracker;
    this.rules = rules;
    this.model = model;
    meanLoad = model.getMeanLoad();
    maxCompactSize =
        model.getSizings().values().stream()
            .filter(sizing -> sizing.compact() != null)
            .mapToInt(GroupSizing::getTargetSize)
            .max()
            .orElse(0);
    List<TrackedNode> nodes = rules.getAvailableNodes();
    for (TrackedNode node : nodes) {
      loads.put(node.getId(), node.load);
      if (node.incomingRecoveryCount == 0) {
        idleNodes.add(node);
      }
      node.groups.forEach(
          (index, group) -> {
            if (2 * group.cardinality() <= getSizing(index).mergeUpTo()) {
              mergeableIndices.add(index);
            }
          });
      node.filled |=
          node.getCopyCount(false) > 0 && node.getFill(false) >= getMeanCopyCount(false) / 2;
    }
    maxLoad = nodes.stream().mapToDouble(this::getLoad).max().orElse(0);
    nodes.stream()
        .collect(Collectors.groupingBy(TrackedNode::getHost))
        .forEach(
            (host, hostNodes) -> {
              if (hostNodes.size() > 1) {
                nodeCountsByHost.put(host, hostNodes.size());
                excessByHost.put(
                    host, hostNodes.stream().mapToDouble(node -> getLoad(node) - meanLoad).sum());
              }
            });
    pendingMoves.forEach(this::addMove);
  }

  /** Returns the pending moves and the new ones. */
  List<Move> getMoves() {
    return moves;
  }

  Map<IndexUuid, GroupSizing> getSizings() {
    return model.getSizings();
  }

  GroupSizing getSizing(IndexUuid index) {
    return model.getSizing(index);
  }

  boolean isCompact(IndexUuid index) {
    return tracker.isCompact(index);
  }

  boolean isCompactIfSmall(IndexUuid index) {
    return model.isCompactIfSmall(index);
  }

  double getMeanCopyCount(boolean compact) {
    return model.getMeanCopyCount(compact);
  }

  double getOverloadFactor() {
    return model.getOverloadFactor();
  }

  double getMeanLoad() {
    return meanLoad;
  }

  double getLoad(TrackedNode node) {
    return getOwnLoad(node)
        + meanLoad * (1 - node.loadWeight)
        + excessByHost.getOrDefault(node.getHost(), 0.0);
  }

  /**
   * Returns whether the nodes of a shared host exceed {@code factor} times their share together.
   */
  boolean isHostOverloaded(TrackedNode node, double factor) {
    return excessByHost.getOrDefault(node.getHost(), 0.0)
        > (factor - 1) * meanLoad * nodeCountsByHost.getOrDefault(node.getHost(), 1);
  }

  /** Returns by how many copies {@code node} is above its share, which is negative below it. */
  double getCopySurplus(TrackedNode node, boolean compact) {
    return node.getCopyCount(compact) - getMeanCopyCount(compact) * node.copyWeight;
  }

  /**
   * Returns the load whose move would only swap the two nodes' positions. Any less evens them out.
   */
  double computeLoadGap(TrackedNode source, TrackedNode target) {
    long sharedHostCount =
        source.getHost().equals(target.getHost())
            ? 0
            : Stream.of(source, target)
                .filter(node -> excessByHost.containsKey(node.getHost()))
                .count();
    return (getLoad(source) - getLoad(target)) * 2 / (2 + sharedHostCount);
  }

  double getGroupLoad(TrackedNode node, IndexUuid index) {
    return getSizing(index).computeLoad(node.getGroupSize(index));
  }

  int getNodeLimit(IndexUuid index) {
    return rules.getNodeLimit(index);
  }

  /**
   * Returns whether {@code index} has a group of at most half of the size up to which they merge.
   */
  boolean hasMergeableGroups(IndexUuid index) {
    return mergeableIndices.contains(index);
  }

  /** Returns by how many copies two nodes of one size may differ. */
  double getCopyCountTolerance(boolean compact) {
    return Math.max(
        compact ? COMPACT_TOLERANCE_FACTOR * maxCompactSize : 1,
        COPY_COUNT_TOLERANCE * getMeanCopyCount(compact));
  }

  boolean hasMoves(IndexUuid index) {
    return movingIndices.contains(index);
  }

  /**
   * Returns whether balancing may move a group of {@code index}. The moves of a compact index
   * depend on the nodes of its other groups. Few compact groups move at a time, because the next
   * measurement can show that a split relieves their host.
   */
  boolean mayBalanceIndex(IndexUuid index) {
    return !isCompact(index)
        || (!hasMoves(index) && compactMoveCount < rules.getAvailableNodes().size());
  }

  boolean hasMoves(ShardId shardId) {
    return movesByShard.containsKey(shardId);
  }

  boolean isIdle(TrackedNode node) {
    return idleNodes.contains(node);
  }

  /** Ties are broken the same way by every master, so that an election moves nothing. */
  List<TrackedNode> listIdleNodes(Comparator<TrackedNode> order) {
    return idleNodes.stream().sorted(order.thenComparing(TrackedNode::getId)).toList();
  }

  boolean hasCapacityForCopies(TrackedNode target, IndexUuid index, int copyCount) {
    boolean compact = isCompact(index);
    double share = getMeanCopyCount(compact) * target.copyWeight;
    return target.getCopyCount(compact) + copyCount
        <= Math.max(share + (compact ? maxCompactSize : 1), MAX_RELATIVE_COPY_COUNT * share);
  }

  boolean isTooColdForLoad(TrackedNode target, double load) {
    return load > 0
        && target.isCold(nowNanos)
        && getOwnLoad(target) + load > MAX_RELATIVE_COLD_LOAD * meanLoad * target.loadWeight;
  }

  /** Returns whether two nodes would share a second shard, on a cluster that can avoid it. */
  boolean repeatsPair(List<TrackedShard> shards, TrackedNode source, TrackedNode target) {
    return distinctPartners
        && shards.stream()
            .flatMap(shard -> listFuturePartners(shard, source).stream())
            .anyMatch(partner -> arePartners(partner, target));
  }

  /** Returns whether two nodes share a shard, or will once the planned moves have started. */
  boolean arePartners(TrackedNode first, TrackedNode second) {
    return first != second
        && (first.hasPartner(second) || plannedPairs.contains(Set.of(first, second)));
  }

  boolean mayMove(TrackedShard shard, TrackedNode source, TrackedNode target) {
    List<Move> shardMoves = movesByShard.getOrDefault(shard.id, List.of());
    // Two copies of a shard that both change zones could choose the same one.
    return (shardMoves.isEmpty() || source.info.zone().equals(target.info.zone()))
        && shardMoves.stream().noneMatch(move -> move.source == source || move.target == target)
        && rules.findMovableCopy(shard, source, target) != null;
  }

  boolean hasCapacityForLoad(TrackedNode target, double load) {
    return load == 0
        || getLimitingLoad(target) + load <= LoadModel.MAX_RELATIVE_TARGET_LOAD * meanLoad;
  }

  /** Returns a number that is lowest for the nodes with the least load and the fewest copies. */
  double computeMergeRank(TrackedNode node) {
    return node.getFill(false) / getMeanCopyCount(false)
        + (meanLoad == 0 ? 0 : getLimitingLoad(node) / meanLoad);
  }

  /**
   * A merge lowers the total load, so it may also make a node almost as busy as the busiest one.
   */
  boolean hasCapacityForMerge(TrackedNode target, double load) {
    return hasCapacityForLoad(target, load)
        || getLimitingLoad(target) + load <= maxLoad * LoadModel.MAX_SHARE_OF_BUSIEST_GROUP;
  }

  /** Returns the shards of {@code index} that can move from {@code source} to {@code target}. */
  List<TrackedShard> listMovableShards(IndexUuid index, TrackedNode source, TrackedNode target) {
    List<TrackedShard> shards = new ArrayList<>();
    long bytes = 0;
    int maxCount = rules.getNodeLimit(index) - target.getGroupSize(index);
    for (TrackedShard shard : listGroup(index, source)) {
      if (shards.size() < maxCount
          && mayMove(shard, source, target)
          && target.disk.hasSpaceForMove(bytes + shard.sizeBytes)
          && !isTooColdForLoad(target, getSizing(index).computeLoad(shards.size() + 1))) {
        shards.add(shard);
        bytes += shard.sizeBytes;
      }
    }
    return shards;
  }

  List<TrackedShard> listGroup(IndexUuid index, TrackedNode node) {
    return requireNonNull(node.groups.get(index)).stream()
        .mapToObj(tracker.getShards(index)::get)
        .toList();
  }

  /** Plans to move all of a group, if every copy of it can move, and returns whether it did. */
  boolean moveGroup(IndexUuid index, TrackedNode source, TrackedNode target) {
    List<TrackedShard> shards = listMovableShards(index, source, target);
    boolean movable = shards.size() == source.getGroupSize(index);
    if (movable) {
      moveShards(shards, source, target);
    }
    return movable;
  }

  void moveShards(List<TrackedShard> shards, TrackedNode source, TrackedNode target) {
    shards.forEach(shard -> addMove(new Move(shard.id, source, target, Priority.NORMAL)));
  }

  /** An idle host adds nothing to the load that one of its nodes can take. */
  private double getLimitingLoad(TrackedNode node) {
    return getLoad(node) - Math.min(0, excessByHost.getOrDefault(node.getHost(), 0.0));
  }

  double getOwnLoad(TrackedNode node) {
    return loads.getOrDefault(node.getId(), 0.0);
  }

  /** Returns where the copies of {@code shard} that are not on {@code source} will be. */
  private List<TrackedNode> listFuturePartners(TrackedShard shard, TrackedNode source) {
    List<TrackedNode> partners = new ArrayList<>();
    shard.listStayingCopies().forEach(copy -> partners.add(copy.node()));
    partners.remove(source);
    for (Move move : movesByShard.getOrDefault(shard.id, List.of())) {
      Collections.replaceAll(partners, move.source, move.target);
    }
    return partners;
  }

  void addMove(Move move) {
    moves.add(move);
    IndexUuid index = move.shardId().index();
    int groupSize = move.source().getGroupSize(index);
    double load = groupSize == 0 ? 0 : getGroupLoad(move.source(), index) / groupSize;
    excessByHost.computeIfPresent(move.source().getHost(), (_, excess) -> excess - load);
    excessByHost.computeIfPresent(move.target().getHost(), (_, excess) -> excess + load);
    TrackedShard shard = tracker.findShard(move.shardId());
    if (distinctPartners && shard != null) {
      listFuturePartners(shard, move.source()).stream()
          .filter(partner -> partner != move.target())
          .forEach(partner -> plannedPairs.add(Set.of(partner, move.target())));
    }
    movesByShard.computeIfAbsent(move.shardId(), _ -> new ArrayList<>()).add(move);
    model.reserveCopy(move.target(), index);
    movingIndices.add(index);
    compactMoveCount += isCompact(index) ? 1 : 0;
    idleNodes.remove(move.source());
    idleNodes.remove(move.target());
  }
}
