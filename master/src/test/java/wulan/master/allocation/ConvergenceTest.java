package wulan.master.allocation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.ShardId;
import wulan.state.index.IndexSettings;
import wulan.state.node.NodeInfo;
import wulan.state.settings.ClusterSettings;
import wulan.state.settings.Settings;

/** The allocator repairs what it can, and then stops. */
class ConvergenceTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaWithoutATargetDoesNotBlockTheReplacementOfAnother(boolean drained) {
    ModelMaster master = new ModelMaster(1);
    List<NodeInfo> nodes = master.addNodes(2, 2);
    master.addNodes(2, 1);
    ShardId shardId = new ShardId(master.createIndex("cars", 1, 3), 0);
    master.runSeconds(5);
    NodeInfo leaving =
        master.getState().getShard(shardId).copies().stream()
            .map(copy -> master.getState().getNode(copy.nodeId()))
            .filter(node -> node.zone().equals(nodes.getFirst().zone()))
            .findFirst()
            .orElseThrow();
    assertThat(master.getState().getShard(shardId).copies()).hasSize(3);

    if (drained) {
      master.putClusterSetting(ClusterSettings.EXCLUDED_NAMES.key(), leaving.name());
    } else {
      master.setOnline(List.of(leaving), false);
    }
    master.runSeconds(70);

    assertThat(master.getState().getShard(shardId).listActiveCopies(master.getState()))
        .hasSize(3)
        .noneMatch(copy -> copy.nodeId().equals(leaving.getId()));
  }

  @Test
  void rebalancingEndsOnUnequalMachines() {
    List<Integer> unsettledSeeds = new ArrayList<>();
    for (int seed = 0; seed < Integer.getInteger("wulan.seeds", 200); seed++) {
      ModelMaster master = new ModelMaster(seed);
      RandomGenerator random = master.getRandom();
      master
          .addNodes(random.nextInt(3, 8), 1)
          .forEach(node -> master.setMachine(node, 1 << random.nextInt(3), 1L << 40));
      for (int number = random.nextInt(1, 5); number > 0; number--) {
        master.createIndex(
            "index-" + number,
            Settings.EMPTY
                .withSetting(IndexSettings.SHARD_COUNT.key(), random.nextInt(1, 13))
                .withSetting(IndexSettings.REPLICA_COUNT.key(), random.nextInt(3))
                .withSetting(IndexSettings.GROUP_SIZE.key(), random.nextInt(7)),
            "{}");
      }
      master.runSeconds(300);
      long version = master.getState().version();
      master.runSeconds(60);
      if (master.getState().version() != version) {
        unsettledSeeds.add(seed);
      }
    }
    assertThat(unsettledSeeds).isEmpty();
  }
}
