package wulan.rest.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.node.NodeInfo;
import wulan.state.node.NodeProblems;

class RestartRulesTest {
  /** Each letter is a master: voting, catching up, offline or stopping. The first one stops. */
  @ParameterizedTest
  @CsvSource({
    "VVV,false",
    "VVC,true",
    "VVO,false",
    "VSC,false",
    "CVV,false",
    "VVVVC,false",
    "VVVOC,true",
    "V,false"
  })
  void masterWaitsOnlyIfACatchUpPreservesTheQuorum(String masters, boolean expected) {
    StateBuilder builder = new StateBuilder(ClusterState.EMPTY);
    for (int index = 0; index < masters.length(); index++) {
      char status = masters.charAt(index);
      NodeAddress address = new NodeAddress("node-" + index, 9700);
      NodeIdentity identity = new NodeIdentity(new NodeId(index + 1), 1, address);
      NodeInfo node =
          new NodeInfo(identity, "node-" + index, address, "", true, false, status != 'O', false)
              .withProblems(new NodeProblems(status == 'C', List.of()));
      builder.applyChange(new StateChange.PutNode(status == 'S' ? node.withShuttingDown() : node));
    }

    assertThat(RestartRules.findStopBlocker(builder.getState(), new NodeId(1)) != null)
        .isEqualTo(expected);
  }
}
