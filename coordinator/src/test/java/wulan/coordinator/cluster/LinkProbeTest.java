package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import wulan.runtime.Nanos;
import wulan.state.node.NodeInfo;

class LinkProbeTest {
  @Test
  void lateMasterThatHoldsDataDoesNotMakeItsOnlyPeerSlow() {
    ControlPlaneCluster cluster = new ControlPlaneCluster(1, 1, 1, true);
    cluster.nodes.forEach(ControlPlaneCluster.Node::startNode);
    cluster.awaitConvergence();
    ControlPlaneCluster.Node master = cluster.masters.getFirst();

    cluster.network.addDelayRule(
        (source, destination, _) ->
            source.equals(master.getAddress()) && !source.equals(destination)
                ? Nanos.ofMillis(300)
                : 0);
    cluster.runSeconds(30);

    assertThat(master.getState().nodes().values()).noneMatch(NodeInfo::slow);
  }
}
