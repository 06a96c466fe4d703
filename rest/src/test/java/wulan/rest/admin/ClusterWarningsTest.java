package wulan.rest.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.lease.Grantor;
import wulan.state.lease.GrantorGroup;
import wulan.state.lease.GrantorTable;
import wulan.state.node.NodeInfo;

/** Four registered masters, of which the last is offline. */
class ClusterWarningsTest {
  private final StateBuilder builder = new StateBuilder(ClusterState.EMPTY);
  private final List<NodeInfo> masters =
      IntStream.range(0, 4).mapToObj(ClusterWarningsTest::createMaster).toList();

  @BeforeEach
  void registerMasters() {
    masters.forEach(master -> builder.applyChange(new StateChange.PutNode(master)));
  }

  @Test
  void offlineMasterIsMissingUnlessTheStateShowsThatItIsNoVoter() {
    assertThat(ClusterWarnings.listMissingVoters(builder.getState())).containsExactly("master-3");

    setVoters(masters.subList(0, 3));

    assertThat(ClusterWarnings.listMissingVoters(builder.getState())).isEmpty();
    assertThat(ClusterWarnings.listAvailableVoters(builder.getState())).hasSize(3);
  }

  @Test
  void voterStaysMissingAfterItIsForgotten() {
    setVoters(masters.subList(1, 4));

    builder.applyChange(new StateChange.RemoveNode(masters.getLast().getId()));

    assertThat(ClusterWarnings.listMissingVoters(builder.getState())).containsExactly("m3:9700");
    assertThat(ClusterWarnings.listAvailableVoters(builder.getState())).hasSize(2);
  }

  private void setVoters(List<NodeInfo> voters) {
    List<Grantor> members =
        voters.stream().map(node -> Grantor.createGrantor(node.identity())).toList();
    GrantorGroup group = new GrantorGroup(GrantorGroup.Kind.VOTERS, members, 1, 0);
    builder.applyChange(new StateChange.PutGrantors(new GrantorTable(List.of(group), 0)));
  }

  private static NodeInfo createMaster(int index) {
    NodeAddress address = new NodeAddress("m" + index, 9700);
    NodeIdentity identity = new NodeIdentity(new NodeId(index + 1), 1, address);
    return new NodeInfo(identity, "master-" + index, address, "", true, false, index < 3, false);
  }
}
