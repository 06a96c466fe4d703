package wulan.master.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import wulan.master.allocation.ModelMaster;
import wulan.runtime.ShardId;
import wulan.state.StateBuilder;
import wulan.state.shard.ShardCopy;

final class WalWitnessAssignerTest {
  @Test
  void existingSoleCopyGetsWitnessesInTheFirstBatchOfATerm() {
    ModelMaster master = new ModelMaster(1);
    master.addNodes(2, 1);
    ShardId shardId = new ShardId(master.createIndex("cars", 1, 0), 0);
    StateBuilder next = StateBuilder.createProposal(master.getState(), 0);

    new WalWitnessAssigner().reconcileState(next);

    ShardCopy copy = next.getState().getShard(shardId).findSoleInSyncCopy();
    assertThat(next.getState().getNode(copy.nodeId()).findWalWitnesses(copy.getInSyncBootId()))
        .isNotNull();
  }
}
