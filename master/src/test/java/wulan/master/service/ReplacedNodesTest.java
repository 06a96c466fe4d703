package wulan.master.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.node.NodeInfo;

class ReplacedNodesTest {
  private static final NodeAddress ADDRESS = new NodeAddress("data-0", 9700);

  private static StateChange putOfflineNode(long id, long registeredVersion, long offlineVersion) {
    return new StateChange.PutNode(
        new NodeInfo(
                new NodeIdentity(new NodeId(id), id, ADDRESS),
                "data-0",
                ADDRESS,
                "",
                false,
                true,
                true,
                false)
            .withRegistration(false, registeredVersion, List.of())
            .withStatus(false, offlineVersion));
  }

  /** The successor has a new disk, or the disk that the machine had before node 1. */
  @ParameterizedTest
  @ValueSource(longs = {20, 5})
  void countsANodeAsReplacedAfterItsSuccessorGoesOffline(long successorRegisteredVersion) {
    StateBuilder builder = new StateBuilder(ClusterState.EMPTY);
    builder.applyChange(putOfflineNode(1, 10, 20));
    builder.applyChange(putOfflineNode(2, successorRegisteredVersion, 30));
    assertThat(NodeMembership.findReplacedNodes(builder.getState())).containsExactly(new NodeId(1));
  }
}
