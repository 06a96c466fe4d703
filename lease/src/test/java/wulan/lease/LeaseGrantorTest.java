package wulan.lease;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.state.ClusterState;
import wulan.state.StateChange;
import wulan.state.backup.BackupChange;
import wulan.state.node.NodeInfo;

class LeaseGrantorTest {
  private final NodeInfo node = TestStates.createNode(0, "", "host");
  private ClusterState state = TestStates.putNodes(ClusterState.EMPTY, List.of(node));
  private LeaseGrantor grantor = new LeaseGrantor(node.identity()).applyState(state, null);

  @Test
  void endOfABackupRunIsRequiredButNoOutcomeOfAShard() {
    long version = state.version();
    ShardId shardId = new ShardId(new IndexUuid(1), 0);

    assertThat(applyChange(new BackupChange.PutOutcome(1, shardId, null))).isEqualTo(version);
    assertThat(applyChange(new BackupChange.EndRun(1, null))).isEqualTo(version + 2);
  }

  /** Returns the required version after {@code change}. */
  private long applyChange(BackupChange change) {
    state = TestStates.applyChanges(state, List.of());
    grantor = grantor.applyState(state, List.of(new StateChange.ChangeBackups(change)));
    LeaseRequest request = new LeaseRequest(state.clusterUuid(), 1, state.lineage().position());
    return grantor
        .handleRequest(node.identity(), request, 0, new LeaseHolder(node.identity()))
        .requiredVersion();
  }
}
