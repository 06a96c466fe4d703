package wulan.master.allocation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.state.node.NodeInfo;
import wulan.state.settings.ClusterSettings;
import wulan.state.shard.ShardCopy;

/** A node returns while the copies that it held are being rebuilt on other nodes. */
class RebuildCancellationTest {
  private final ModelMaster master = new ModelMaster(1);
  private final NodeInfo absentNode = master.addNodes(3, 1).getFirst();

  @BeforeEach
  void startRebuilds() {
    master.createIndex("listings", 3, 1);
    master.setOnline(List.of(absentNode), false);
    master.runSeconds(60);
    assertThat(streamCopies().filter(copy -> copy.replacedAllocationId() != 0)).hasSize(2);
  }

  @Test
  void returningNodeKeepsItsCopies() {
    master.electMaster();

    master.setOnline(List.of(absentNode), true);

    assertThat(streamCopies()).hasSize(6).allMatch(copy -> copy.replacedAllocationId() == 0);
    assertThat(streamCopies().filter(copy -> copy.nodeId().equals(absentNode.getId()))).hasSize(2);
  }

  @Test
  void rebuildsContinueIfTheReturningNodeIsExcluded() {
    master.putClusterSetting(ClusterSettings.EXCLUDED_NAMES.key(), absentNode.name());

    master.setOnline(List.of(absentNode), true);
    master.runSeconds(2);

    assertThat(streamCopies()).noneMatch(copy -> copy.nodeId().equals(absentNode.getId()));
    assertThat(master.recoveryCount).isEqualTo(2);
  }

  private Stream<ShardCopy> streamCopies() {
    return Placements.streamShards(master.getState()).flatMap(routing -> routing.copies().stream());
  }
}
