package wulan.master.allocation;

import static java.util.Objects.requireNonNull;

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
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardCover;
import wulan.state.shard.ShardRouting;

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

  static long countCopies(ClusterState state, NodeInfo node, IndexUuid index) {
    return requireNonNull(state.getIndex(index)).shards().stream()
        .filter(routing -> routing.findCopy(node.getId()) != null)
        .count();
  }

  static LongSummaryStatistics summarizePrimaryCounts(ClusterState state) {
    return summarizeByNode(
        state, streamShards(state).map(routing -> routing.findActivePrimary(state)));
  }

  /** Returns the standard deviation of the number of primaries over the online nodes. */
  static double computePrimarySpread(ClusterState state) {
    Map<NodeId, Long> counts =
        streamShards(state)
            .map(routing -> requireNonNull(routing.findActivePrimary(state)).nodeId())
            .collect(Collectors.groupingBy(nodeId -> nodeId, Collectors.counting()));
    double mean = summarizePrimaryCounts(state).getAverage();
    return Math.sqrt(
        state.nodes().values().stream()
            .filter(NodeInfo::online)
            .mapToDouble(node -> Math.pow(counts.getOrDefault(node.getId(), 0L) - mean, 2))
            .average()
            .orElseThrow());
  }

  /** Returns the number of pairs of nodes that share several shards of two copies. */
  static long countRepeatedPairs(ClusterState state) {
    return streamShards(state)
        .map(routing -> routing.copies().stream().map(ShardCopy::nodeId).sorted().toList())
        .collect(Collectors.groupingBy(pair -> pair, Collectors.counting()))
        .values()
        .stream()
        .filter(count -> count > 1)
        .count();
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

  /** Returns the most copies that one node has of one index. */
  static long findMaxGroupSize(ClusterState state) {
    return state.indices().values().stream()
        .mapToLong(
            index ->
                summarizeByNode(
                        state,
                        index.shards().stream().flatMap(routing -> routing.copies().stream()))
                    .getMax())
        .max()
        .orElseThrow();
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
    List<List<NodeId>> candidates =
        requireNonNull(state.getIndex(uuid)).shards().stream()
            .map(
                routing -> routing.listActiveCopies(state).stream().map(ShardCopy::nodeId).toList())
            .toList();
    Map<NodeId, Integer> cover = new TreeMap<>();
    ShardCover.selectNodes(
            candidates, random.nextInt(candidates.size()), _ -> random.nextDouble(1, 1.01))
        .forEach((node, shards) -> cover.put(node, shards.cardinality()));
    return cover;
  }
}
