package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import wulan.runtime.Nanos;
import wulan.runtime.network.NodeAddress;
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

  /** A mark takes 15 s of lateness. */
  @Test
  void linkThatLosesATwentiethOfItsPacketsIsMarked() {
    long totalMillis = 0;
    int seedCount = 10;
    for (int seed = 1; seed <= seedCount; seed++) {
      ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(seed, 1, 4);
      ControlPlaneCluster.Node lossy = cluster.dataNodes.getLast();
      cluster.runSeconds(10);
      cluster.network.addDelayRule(
          (source, destination, _) ->
              source.equals(lossy.getAddress()) != destination.equals(lossy.getAddress())
                      && cluster.simulation.getRandom().nextInt(20) == 0
                  ? Nanos.ofMillis(210)
                  : 0);
      long startNanos = cluster.simulation.getNanos();
      cluster.simulation.runUntil(
          () -> lossy.getState().getNode(lossy.getId()).slow(), Nanos.ofSeconds(600));
      totalMillis += Nanos.toMillis(cluster.simulation.getNanos() - startNanos);
    }

    assertThat(totalMillis / seedCount).as("mean virtual time to the mark").isLessThan(75_000);
  }

  @Test
  void lateLinkStaysLateWhileOneOfItsThreePathsIsOnTime() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(1, 1, 4);
    NodeAddress masterAddress = cluster.masters.getFirst().getAddress();
    ControlPlaneCluster.Node lossy = cluster.dataNodes.getLast();
    long masterPathEndNanos = cluster.simulation.getNanos() + Nanos.ofSeconds(2);

    cluster.network.addDelayRule(
        (source, destination, _) ->
            source.equals(lossy.getAddress())
                    && (!destination.equals(masterAddress)
                        || cluster.simulation.getNanos() < masterPathEndNanos)
                ? Nanos.ofMillis(210)
                : 0);
    cluster.runSeconds(20);

    assertThat(lossy.getState().nodes().values())
        .filteredOn(NodeInfo::slow)
        .extracting(NodeInfo::name)
        .containsExactly(lossy.name);
  }
}
