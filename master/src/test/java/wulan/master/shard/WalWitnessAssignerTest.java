package wulan.master.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import wulan.master.allocation.ModelMaster;
import wulan.runtime.ShardId;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.shard.ShardCopy;

final class WalWitnessAssignerTest {
  @Test
  void existingSoleCopyGetsWitnessesAfterTheFinalization() {
    ModelMaster master = new ModelMaster(1);
    master.addNodes(2, 1);
    ShardId shardId = new ShardId(master.createIndex("cars", 1, 0), 0);
    assertThat(master.getState().formatVersion()).isLessThan(3);
    WalWitnessAssigner assigner = new WalWitnessAssigner();
    StateBuilder finalization = StateBuilder.createProposal(master.getState());
    finalization.applyChange(new StateChange.SetFormatVersion(3));

    assigner.reconcileState(finalization);
    StateBuilder next = StateBuilder.createProposal(finalization.getState());
    assigner.reconcileState(next);

    ShardCopy copy = next.getState().getShard(shardId).findSoleInSyncCopy();
    assertThat(next.getState().getNode(copy.nodeId()).findWalWitnesses(copy.getInSyncBootId()))
        .isNotNull();
  }
}
