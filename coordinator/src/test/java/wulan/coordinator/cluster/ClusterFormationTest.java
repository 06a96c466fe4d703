package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.coordinator.cluster.ControlPlaneCluster.Node;
import wulan.runtime.Nanos;
import wulan.simulation.SimulatedDisk;
import wulan.state.MasterClient;
import wulan.state.node.ForgetNodeRequest;
import wulan.state.node.MarkShuttingDownRequest;
import wulan.state.node.NodeInfo;

class ClusterFormationTest {
  @Test
  void singleMasterFormsAClusterAndRestarts() {
    ControlPlaneCluster cluster = new ControlPlaneCluster(1, 1, 0, true);
    Node node = cluster.masters.getFirst();
    node.startNode();
    node.addIndex("listings");
    node.machine.losePower();
    node.startNode();
    assertThat(cluster.runUntil(node::hasLease)).isLessThan(1000);
    assertThat(node.hasIndex("listings")).isTrue();
  }

  @Test
  void bootstrapWaitsForAllListedMasters() {
    ControlPlaneCluster cluster = new ControlPlaneCluster(2, 3, 1, false);
    Node late = cluster.masters.getLast();
    cluster.nodes.stream().filter(node -> node != late).forEach(Node::startNode);
    cluster.runSeconds(20);
    assertThat(cluster.masters.getFirst().master.getStats().status())
        .contains("bootstrap waits for [master-2:9700]");
    late.startNode();
    cluster.awaitConvergence();
  }

  @Test
  void acknowledgedChangeIsOnEveryNodeAndSurvivesPowerLossOfAll() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(3, 3, 3);
    cluster.dataNodes.getFirst().addIndex("listings");
    assertThat(cluster.nodes).allMatch(node -> node.hasIndex("listings"));
    cluster.nodes.forEach(node -> node.machine.losePower());
    cluster.nodes.forEach(Node::startNode);
    cluster.awaitConvergence();
    assertThat(cluster.awaitLeader().getState().nodes().values())
        .hasSize(6)
        .noneMatch(NodeInfo::oldDisk);
  }

  @Test
  void idleClusterAddsNoVersionsWhileWalPositionsGrow() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(4, 3, 3);
    long version = cluster.awaitLeader().getState().version();
    for (int second = 0; second < 60; second++) {
      cluster.dataNodes.forEach(node -> node.walPosition += 4096);
      cluster.runSeconds(1);
    }
    assertThat(cluster.nodes)
        .allMatch(node -> node.getState().version() == version && node.hasLease());
  }

  @Test
  void componentDefectFailsOnlyItsRequest() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(5, 3, 1);
    Node node = cluster.dataNodes.getFirst();
    long term = cluster.getTerm();
    assertThatThrownBy(
            () ->
                node.submitRequest(
                    cluster.createAddIndex("defect"), MasterClient.Completion.APPLIED_LOCALLY))
        .hasMessageContaining("internal_error");
    node.addIndex("listings");
    cluster.runSeconds(1);
    assertThat(cluster.getTerm()).isEqualTo(term);
    assertThat(cluster.awaitLeader().master.getStats().componentFailureCount()).isEqualTo(1);
  }

  @Test
  void refusalsAndQueriesReachTheCaller() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(6, 3, 1);
    Node node = cluster.dataNodes.getFirst();
    node.addIndex("listings");
    assertThatThrownBy(
            () ->
                node.submitRequest(
                    cluster.createAddIndex("listings"), MasterClient.Completion.ACKNOWLEDGED))
        .hasMessageContaining("index listings exists");
    cluster.awaitLeader().machine.killProcess();
    ControlPlaneCluster.IndexCount result =
        cluster.simulation.awaitResult(
            callback ->
                node.service
                    .getMasterClient()
                    .queryMaster(
                        new ControlPlaneCluster.CountIndices(), Nanos.ofSeconds(5), callback),
            Nanos.ofSeconds(6));
    assertThat(result.count()).isEqualTo(1);
  }

  /** Scenario 35. */
  @Test
  void dataNodesRefuseTheClusterOfWipedMasters() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(7, 3, 2);
    Node running = cluster.dataNodes.getFirst();
    Node restarted = cluster.dataNodes.getLast();
    running.addIndex("listings", MasterClient.Completion.APPLIED_LOCALLY);
    cluster.masters.forEach(node -> node.machine.killProcess());
    cluster.masters.forEach(node -> node.restartWithDisk(new SimulatedDisk()));
    restarted.restartNode();
    cluster.runSeconds(20);
    assertThat(cluster.awaitLeader().getState().nodes()).hasSize(3);
    assertThat(running.hasIndex("listings")).isTrue();
    assertThat(restarted.getState().version()).isZero();
    assertThat(restarted.hasLease()).isFalse();
  }

  @Test
  void forgetsOnlyAnOfflineNode() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(8, 3, 3);
    Node client = cluster.dataNodes.getFirst();
    Node target = cluster.dataNodes.getLast();
    ForgetNodeRequest request = new ForgetNodeRequest(List.of(target.getId()), false);
    assertThatThrownBy(() -> client.submitRequest(request, MasterClient.Completion.ACKNOWLEDGED))
        .hasMessageContaining("is online");
    target.machine.killProcess();
    cluster.runUntil(() -> !client.seesOnline(target));
    assertThat(
            client
                .submitRequest(request, MasterClient.Completion.ACKNOWLEDGED)
                .getNode(target.getId()))
        .isNull();
  }

  @Test
  void shuttingDownLastsUntilTheNextBoot() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(9, 3, 2);
    Node node = cluster.dataNodes.getFirst();
    assertThat(
            node.submitRequest(
                    new MarkShuttingDownRequest(), MasterClient.Completion.APPLIED_LOCALLY)
                .getNode(node.getId())
                .shuttingDown())
        .isTrue();
    node.restartNode();
    cluster.awaitConvergence();
    assertThat(node.getState().getNode(node.getId()).shuttingDown()).isFalse();
  }
}
