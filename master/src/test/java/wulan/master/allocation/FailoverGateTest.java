package wulan.master.allocation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.state.admin.ExplainAllocationRequest;
import wulan.state.node.NodeInfo;

/** The allocator lets a mass failover go first, and then misses none of the changes. */
class FailoverGateTest {
  private final ModelMaster master = new ModelMaster(1);
  private final List<NodeInfo> nodes = master.addNodes(30, 3);
  private final List<IndexUuid> indices =
      IntStream.range(0, 18)
          .mapToObj(index -> master.createIndex("listings-" + index, 100, 1))
          .toList();
  private final ShardId shardId = new ShardId(indices.getFirst(), 0);

  @BeforeEach
  void enableAutoExpansion() {
    master.setFormatVersion(4);
  }

  @Test
  void newMasterPromotesBeforeItAllocates() {
    master.electMaster();
    master.setOnline(nodes.subList(0, 1), false);
    master.putIndexSetting(shardId.index(), "index.number_of_replicas", 2);

    assertEveryShardHasAPrimary();
    assertThat(countCopies()).isEqualTo(2);
    assertThatThrownBy(() -> master.queryMaster(new ExplainAllocationRequest(shardId, null)))
        .isInstanceOf(WulanException.class);

    master.advanceClock(FailoverGate.DELAY_NANOS);
    master.runSeconds(30);
    assertThat(countCopies()).isEqualTo(3);
  }

  @Test
  void changesDuringTheFailoverOfAZoneAreAppliedAfterIt() {
    master.setOnline(nodes.stream().filter(node -> node.zone().equals("zone-0")).toList(), false);
    master.putIndexSetting(shardId.index(), "index.auto_expand_replicas", "0-3");

    assertEveryShardHasAPrimary();
    assertThat(getReplicaCount()).isEqualTo(1);

    master.advanceClock(FailoverGate.DELAY_NANOS);
    assertThat(getReplicaCount()).isEqualTo(3);
    master.runSeconds(200);
    assertThat(Placements.isComplete(master.getState())).isTrue();
  }

  @Test
  void lossOfOneNodeDoesNotPostponeTheAllocator() {
    master.setOnline(nodes.subList(0, 1), false);
    master.putIndexSetting(shardId.index(), "index.auto_expand_replicas", "0-3");

    assertThat(getReplicaCount()).isEqualTo(3);
  }

  @Test
  void newIndexIsAllocatedAtOnce() {
    master.electMaster();

    master.createIndex("cars", 5, 1);

    assertEveryShardHasAPrimary();
  }

  private void assertEveryShardHasAPrimary() {
    assertThat(Placements.streamShards(master.getState()))
        .allMatch(routing -> routing.findActivePrimary(master.getState()) != null);
  }

  private int countCopies() {
    return requireNonNull(master.getState().getShard(shardId)).copies().size();
  }

  private int getReplicaCount() {
    return requireNonNull(master.getState().getIndex(shardId.index())).metadata().replicaCount();
  }
}
