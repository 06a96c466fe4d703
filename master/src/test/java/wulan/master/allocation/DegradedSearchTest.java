package wulan.master.allocation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardCover;

/** The share of the shard searches that the busiest of four nodes serves during a rebuild. */
class DegradedSearchTest {
  private static final int SEARCH_COUNT = 200;

  @Test
  void noSurvivorServesAllOfItsShardsInEverySearch() {
    double worstShare = 0;
    for (int lostIndex = 0; lostIndex < 5; lostIndex++) {
      ModelMaster master = new ModelMaster(1);
      List<NodeInfo> nodes = master.addNodes(5, 1);
      IndexUuid index = master.createIndex("listings", 100, 1);
      master.setShardBytes(1 << 30);
      master.runSeconds(5);
      master.setOnline(List.of(nodes.get(lostIndex)), false);
      master.runSeconds(59);
      while (!Placements.isComplete(master.getState())) {
        worstShare = Math.max(worstShare, measureBusiestShare(master.getState(), index));
        master.runSeconds(1);
      }
    }
    assertThat(worstShare).as("all of its shards would be 0.4 to 0.5").isLessThan(0.37);
  }

  /** Like a coordinator, starts each cover at the first shard that has one copy. */
  private static double measureBusiestShare(ClusterState state, IndexUuid index) {
    List<List<NodeId>> candidates =
        requireNonNull(state.getIndex(index)).shards().stream()
            .map(
                routing -> routing.listActiveCopies(state).stream().map(ShardCopy::nodeId).toList())
            .toList();
    int firstIndex =
        IntStream.range(0, candidates.size())
            .filter(number -> candidates.get(number).size() == 1)
            .findFirst()
            .orElseThrow();
    RandomGenerator random = new SplittableRandom(1);
    Map<NodeId, Integer> shardCounts = new TreeMap<>();
    Map<NodeId, Set<BitSet>> subsetsByNode = new TreeMap<>();
    for (int search = 0; search < SEARCH_COUNT; search++) {
      Map<NodeId, Double> weights = new TreeMap<>();
      state.nodes().keySet().forEach(node -> weights.put(node, random.nextDouble(1, 1.5)));
      ShardCover.selectNodes(candidates, firstIndex, weights::get)
          .forEach(
              (node, shards) -> {
                shardCounts.merge(node, shards.cardinality(), Integer::sum);
                subsetsByNode.computeIfAbsent(node, _ -> new HashSet<>()).add(shards);
              });
    }
    assertThat(subsetsByNode.values())
        .as("a shared index remembers 7 subsets")
        .allMatch(subsets -> subsets.size() <= 7);
    return (double) Collections.max(shardCounts.values()) / SEARCH_COUNT / candidates.size();
  }
}
