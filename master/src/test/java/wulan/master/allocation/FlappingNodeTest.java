package wulan.master.allocation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.node.NodeInfo;
import wulan.state.settings.ClusterSettings;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/** The start of a rebuild, for a node that is never offline for the whole delay of 60 s. */
class FlappingNodeTest {
  @ParameterizedTest
  @CsvSource({
    "5,false,false",
    "35,false,false",
    "5,true,false",
    "35,true,false",
    "35,false,true",
    "35,true,true"
  })
  void onlyACatchUpRestartsTheDelay(int onlineSeconds, boolean restartsProcess, boolean catchesUp) {
    ModelMaster master = new ModelMaster(1);
    master.putClusterSetting(ClusterSettings.REBALANCE_ENABLE.key(), "none");
    NodeInfo node = master.addNodes(4, 1).getFirst();
    master.createIndex("listings", 4, 1);

    master.commitBatch(builder -> removeReplicas(builder, node));

    for (int failure = 0; failure < 4; failure++) {
      List<NodeInfo> flapping =
          List.of(restartsProcess && failure > 0 ? master.createProcess(node, node.getId()) : node);
      master.setOnline(flapping, true);
      master.advanceClock(Nanos.ofSeconds(onlineSeconds));
      if (catchesUp) {
        master.runSeconds(2);
      }
      master.setOnline(flapping, false);
      master.commitBatch(builder -> removeReplicas(builder, node));
      master.advanceClock(Nanos.ofSeconds(20));
    }

    assertThat(master.recoveryCount > 0).isEqualTo(!catchesUp);
  }

  /** A primary sends nothing to such a copy, so it would never catch up. */
  @ParameterizedTest
  @CsvSource({"92,false", "96,true"})
  void staleCopiesAreRebuiltOnlyIfTheirNodeIsAtTheFloodStage(int usedPercent, boolean rebuilt) {
    ModelMaster master = new ModelMaster(1);
    master.putClusterSetting(ClusterSettings.REBALANCE_ENABLE.key(), "none");
    NodeInfo node = master.addNodes(4, 1).getFirst();
    master.createIndex("listings", 8, 1);
    master.restartNode(node);

    master.setDiskUsage(node, usedPercent);
    for (int second = 0; second < 3; second++) {
      master.advanceClock(Nanos.ofSeconds(1));
    }

    assertThat(Placements.countCopies(master.getState(), node)).isEqualTo(rebuilt ? 0 : 4);
    assertThat(master.recoveryCount).isEqualTo(rebuilt ? 4 : 0);
  }

  /** Takes the replicas on {@code node} out of their in-sync sets, as a write does. */
  private static void removeReplicas(StateBuilder builder, NodeInfo node) {
    for (ShardId shardId : builder.getState().listShardIds()) {
      ShardRouting routing = requireNonNull(builder.getState().getShard(shardId));
      List<ShardCopy> copies =
          routing.copies().stream()
              .map(
                  copy ->
                      copy.nodeId().equals(node.getId())
                              && copy.allocationId() != routing.primaryAllocationId()
                          ? copy.markOutOfSync()
                          : copy)
              .toList();
      builder.applyChange(new StateChange.PutShard(shardId, routing.withCopies(copies)));
    }
  }
}
