package wulan.master.allocation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.NodeInfo;
import wulan.state.ShardCopy;
import wulan.state.ShardRouting;

/** Measurements of a routing table. */
final class Placements {
  private Placements() {}

  static Stream<ShardRouting> streamShards(ClusterState state) {
    return state.indices().values().stream().flatMap(index -> index.shards().stream());
  }

  static Stream<ShardCopy> streamCopies(ClusterState state) {
    return streamShards(state).flatMap(routing -> routing.copies().stream());
  }

  static long countCopies(ClusterState state, NodeInfo node) {
    return streamCopies(state).filter(copy -> copy.nodeId().equals(node.getId())).count();
  }

  /** Returns the range of the number of {@code copies} over the online nodes. */
  static LongSummaryStatistics summarizeByNode(ClusterState state, Stream<ShardCopy> copies) {
    Map<NodeId, Long> counts =
        copies.collect(Collectors.groupingBy(ShardCopy::nodeId, Collectors.counting()));
    return state.nodes().values().stream()
        .filter(NodeInfo::online)
        .mapToLong(node -> counts.getOrDefault(node.getId(), 0L))
        .summaryStatistics();
  }

  static LongSummaryStatistics summarizeCopyCounts(ClusterState state) {
    return summarizeByNode(state, streamCopies(state));
  }

  /** Returns whether every shard has exactly its configured copies, all of them active. */
  static boolean isComplete(ClusterState state) {
    return state.indices().values().stream()
        .allMatch(
            index ->
                index.shards().stream()
                    .allMatch(
                        routing ->
                            routing.copies().size() == 1 + index.metadata().replicaCount()
                                && routing.copies().stream()
                                    .allMatch(copy -> copy.isActive(state))));
  }

  static long countZones(ClusterState state, ShardRouting routing) {
    return routing.copies().stream()
        .map(copy -> requireNonNull(state.getNode(copy.nodeId())).zone())
        .distinct()
        .count();
  }

  /**
   * Covers an index as a search coordinator does while no node is busy, and returns each chosen
   * node's shard count.
   */
  static Map<NodeId, Integer> coverIndex(
      ClusterState state, IndexUuid uuid, RandomGenerator random) {
    List<ShardRouting> shards = requireNonNull(state.getIndex(uuid)).shards();
    Map<NodeId, BitSet> groups = new TreeMap<>();
    for (int number = 0; number < shards.size(); number++) {
      for (ShardCopy copy : shards.get(number).listActiveCopies(state)) {
        groups.computeIfAbsent(copy.nodeId(), _ -> new BitSet()).set(number);
      }
    }
    Map<NodeId, Integer> cover = new TreeMap<>();
    BitSet covered = new BitSet();
    int firstNumber = random.nextInt(shards.size());
    for (int offset = 0; offset < shards.size(); offset++) {
      int number = (firstNumber + offset) % shards.size();
      List<NodeId> candidates = new ArrayList<>();
      if (!covered.get(number)) {
        shards.get(number).listActiveCopies(state).forEach(copy -> candidates.add(copy.nodeId()));
      }
      Collections.shuffle(candidates, random);
      candidates.forEach(node -> groups.get(node).andNot(covered));
      candidates.stream()
          .max(Comparator.comparingInt(node -> groups.get(node).cardinality()))
          .ifPresent(
              node -> {
                cover.put(node, groups.get(node).cardinality());
                covered.or(groups.get(node));
              });
    }
    return cover;
  }
}
