package wulan.master.allocation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;

/**
 * One round of voluntary moves, over the routing as it was when the round began. Each node takes
 * part in one operation a round, so the counts and loads of the remaining nodes stay exact.
 *
 * <p>Nodes with the same host share its cores, so the load of each includes the host's excess.
 */
final class MovePlan {
  /** Relocates one copy. */
  record Move(ShardId shardId, TrackedNode source, TrackedNode target) {}

  /** No move takes a node above this multiple of the mean copy count. */
  private static final double MAX_RELATIVE_COPY_COUNT = 1.25;

  /** A move that is not made for the sake of load keeps its target below this relative load. */
  private static final double MAX_RELATIVE_TARGET_LOAD = 1.1;

  private final PlacementTracker tracker;
  private final PlacementRules rules;
  private final Map<IndexUuid, GroupSizing> sizings = new TreeMap<>();
  private final Map<NodeId, Double> loads = new HashMap<>();

  /** For each host with several nodes, how far the sum of their loads is above their share. */
  private final Map<String, Double> excessByHost = new HashMap<>();

  private final Set<TrackedNode> idleNodes = new LinkedHashSet<>();
  private final Set<ShardId> movingShards = new HashSet<>();
  private final Set<IndexUuid> movingIndices = new HashSet<>();
  private final List<Move> moves = new ArrayList<>();
  private final double meanCopyCount;
  private final double meanLoad;
  private final double maxLoad;

  MovePlan(
      PlacementTracker tracker,
      PlacementRules rules,
      SearchLoads searchLoads,
      List<Move> pendingMoves) {
    this.tracker = tracker;
    this.rules = rules;
    List<TrackedNode> nodes = rules.getAvailableNodes();
    Layout layout = Layout.readLayout(tracker.getState());
    tracker
        .getState()
        .indices()
        .forEach(
            (uuid, index) ->
                sizings.put(
                    uuid,
                    GroupSizing.computeSizing(
                        index.metadata(), layout, nodes.size(), searchLoads.findLoad(uuid))));
    for (TrackedNode node : nodes) {
      loads.put(
          node.getId(),
          node.groups.keySet().stream().mapToDouble(index -> getGroupLoad(node, index)).sum());
      if (node.incomingRecoveryCount == 0) {
        idleNodes.add(node);
      }
    }

    meanCopyCount = nodes.stream().mapToInt(node -> node.copyCount).average().orElse(0);
    meanLoad = nodes.stream().mapToDouble(this::getLoad).average().orElse(0);
    maxLoad = nodes.stream().mapToDouble(this::getLoad).max().orElse(0);
    nodes.stream()
        .collect(Collectors.groupingBy(TrackedNode::getHost))
        .forEach(
            (host, hostNodes) -> {
              if (hostNodes.size() > 1) {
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
    return sizings;
  }

  GroupSizing getSizing(IndexUuid index) {
    return requireNonNull(sizings.get(index));
  }

  double getMeanCopyCount() {
    return meanCopyCount;
  }

  double getMeanLoad() {
    return meanLoad;
  }

  double getLoad(TrackedNode node) {
    return loads.getOrDefault(node.getId(), 0.0) + excessByHost.getOrDefault(node.getHost(), 0.0);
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

  boolean hasMoves(IndexUuid index) {
    return movingIndices.contains(index);
  }

  boolean isIdle(TrackedNode node) {
    return idleNodes.contains(node);
  }

  List<TrackedNode> listIdleNodes(Comparator<TrackedNode> order) {
    return idleNodes.stream().sorted(order).toList();
  }

  boolean hasCapacityForCopies(TrackedNode target, int copyCount) {
    return target.copyCount + copyCount
        <= Math.max(meanCopyCount + 1, MAX_RELATIVE_COPY_COUNT * meanCopyCount);
  }

  boolean hasCapacityForLoad(TrackedNode target, double load) {
    return load == 0 || getLoad(target) + load <= MAX_RELATIVE_TARGET_LOAD * meanLoad;
  }

  /** A merge lowers the total load, so it may also make a node half as busy as the busiest one. */
  boolean hasCapacityForMerge(TrackedNode target, double load) {
    return hasCapacityForLoad(target, load) || getLoad(target) + load <= maxLoad / 2;
  }

  /** Returns the shards of {@code index} that can move from {@code source} to {@code target}. */
  List<TrackedShard> listMovableShards(IndexUuid index, TrackedNode source, TrackedNode target) {
    // Two copies of a shard that both change zones could choose the same one.
    boolean sameZone = source.info.zone().equals(target.info.zone());
    return requireNonNull(source.groups.get(index)).stream()
        .mapToObj(tracker.getShards(index)::get)
        .filter(shard -> sameZone || !movingShards.contains(shard.id))
        .filter(shard -> rules.findMovableCopy(shard, source, target) != null)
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
    shards.forEach(shard -> addMove(new Move(shard.id, source, target)));
  }

  private void addMove(Move move) {
    moves.add(move);
    IndexUuid index = move.shardId().index();
    int groupSize = move.source().getGroupSize(index);
    double load = groupSize == 0 ? 0 : getGroupLoad(move.source(), index) / groupSize;
    excessByHost.computeIfPresent(move.source().getHost(), (_, excess) -> excess - load);
    excessByHost.computeIfPresent(move.target().getHost(), (_, excess) -> excess + load);
    movingShards.add(move.shardId());
    movingIndices.add(index);
    idleNodes.remove(move.source());
    idleNodes.remove(move.target());
  }
}
