package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.coordinator.cluster.ControlPlaneCluster.Node;
import wulan.runtime.Nanos;
import wulan.state.ClusterState;
import wulan.state.MasterClient;

/** The † acknowledgement rule. The cluster checks after every event that no stale lease is held. */
class StateLeaseTest {
  /** The † rule for when a metadata change is acknowledged. */
  @Test
  void minorityIslandStopsServingBeforeAChangeIsAcknowledged() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(1, 3, 5);
    Node isolated = cluster.dataNodes.getLast();
    cluster.isolateNode(cluster.awaitLeader(), cluster.dataNodes.get(3), isolated);
    cluster.dataNodes.getFirst().addIndex("listings");
    assertThatThrownBy(
            () ->
                cluster.simulation.<ClusterState>awaitResult(
                    callback ->
                        isolated.service.getClusterView().awaitLease(Nanos.ofSeconds(1), callback),
                    Nanos.ofSeconds(2)))
        .hasMessageContaining("cluster_block_exception");
    cluster.network.healPartitions();
    cluster.awaitConvergence();
  }

  @Test
  void deposedMasterThatWakesUpGrantsNoFreshLease() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(8, 3, 3);
    Node leader = cluster.awaitLeader();
    Node isolated = cluster.dataNodes.getLast();
    cluster.isolateNode(leader, isolated);
    leader.machine.setPaused(true);
    cluster.dataNodes.getFirst().addIndex("listings");
    leader.machine.setPaused(false);
    cluster.runSeconds(3);
    assertThat(isolated.hasLease()).isFalse();
  }

  @Test
  void changeIsNotAcknowledgedWhileAMajorityIslandServesWithoutIt() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(2, 3, 5);
    List<Node> island = cluster.dataNodes.subList(2, 5);
    cluster.openWitnesses();
    cluster.isolateNode(island.toArray(Node[]::new));
    assertThatThrownBy(
            () ->
                cluster
                    .dataNodes
                    .getFirst()
                    .submitRequest(
                        cluster.createAddIndex("listings"), MasterClient.Completion.ACKNOWLEDGED))
        .hasMessageContaining(MasterClient.NOT_ACKNOWLEDGED);
    assertThat(island).allMatch(node -> node.hasLease() && !node.hasIndex("listings"));
  }

  @Test
  void closedWitnessesAcknowledgeAChangeOnlyAfterTheLeasesOfAMajorityIsland() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(2, 3, 5);
    cluster.runSeconds(2);
    List<Node> island = cluster.dataNodes.subList(2, 5);
    cluster.isolateNode(island.toArray(Node[]::new));

    List<ClusterState> results =
        cluster
            .dataNodes
            .getFirst()
            .addIndexAsync("listings", MasterClient.Completion.ACKNOWLEDGED);
    cluster.runUntil(() -> !results.isEmpty());

    assertThat(island).noneMatch(Node::hasLease);
    cluster.runSeconds(10);
    assertThat(island).noneMatch(Node::hasLease);
  }

  @Test
  void newDataNodesDoNotOutvoteAnIslandThatPollsTheOldSet() {
    ControlPlaneCluster cluster = new ControlPlaneCluster(3, 3, 7, false);
    cluster.nodes.subList(0, 6).forEach(Node::startNode);
    cluster.awaitConvergence();
    cluster.runSeconds(1);
    List<Node> island = cluster.dataNodes.subList(0, 2);
    cluster.openWitnesses();
    cluster.isolateNode(island.toArray(Node[]::new));
    cluster.dataNodes.subList(3, 7).forEach(Node::startNode);
    cluster.runSeconds(3);
    List<ClusterState> results =
        cluster.dataNodes.getLast().addIndexAsync("listings", MasterClient.Completion.ACKNOWLEDGED);
    cluster.runSeconds(10);
    cluster.awaitLeader().restartNode();
    cluster.runSeconds(10);
    assertThat(results).isEmpty();
    assertThat(island).allMatch(Node::hasLease);
    cluster.network.healPartitions();
    cluster.runUntil(() -> !results.isEmpty());
  }

  @Test
  void acknowledgedOfflineMarkEndsTheWaitEvenForTheNextMaster() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(4, 3, 3);
    Node client = cluster.dataNodes.getFirst();
    cluster.dataNodes.getLast().machine.killProcess();
    client.addIndex("first");
    cluster.runSeconds(2);
    cluster.awaitLeader().master.transferMastership(() -> {});
    cluster.runSeconds(1);
    List<ClusterState> results =
        client.addIndexAsync("second", MasterClient.Completion.ACKNOWLEDGED);
    assertThat(cluster.runUntil(() -> !results.isEmpty())).isLessThan(100);
  }

  @Test
  void nodeMarkedOfflineCannotRenewThroughWitnesses() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(5, 3, 3);
    Node node = cluster.dataNodes.getLast();
    cluster.network.partitionNetwork(
        List.of(node.getAddress()), cluster.masters.stream().map(Node::getAddress).toList());
    cluster.dataNodes.getFirst().addIndex("listings");
    cluster.runSeconds(10);
    assertThat(node.hasLease()).isFalse();
  }

  @Test
  void witnessSuppliesTheDeltasThatALostMasterDidNotDeliver() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(6, 3, 3);
    Node node = cluster.dataNodes.getLast();
    cluster.network.blockOneWay(cluster.awaitLeader().getAddress(), node.getAddress());
    cluster.dataNodes.getFirst().addIndex("listings", MasterClient.Completion.APPLIED_LOCALLY);
    cluster.masters.forEach(master -> master.machine.killProcess());
    // A round finds the newer version within 100 ms, and the deltas are fetched 25 ms later.
    cluster.simulation.runFor(Nanos.ofMillis(200));
    cluster.simulation.addInvariant(() -> assertThat(node.hasLease()).isTrue());
    cluster.runSeconds(10);
    assertThat(node.hasIndex("listings")).isTrue();
  }

  @Test
  void restartedNodeIsNoWitnessUntilAMasterHasUpdatedIt() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(7, 3, 3);
    cluster.masters.forEach(master -> master.machine.killProcess());
    cluster.dataNodes.subList(1, 3).forEach(Node::restartNode);
    cluster.runSeconds(10);
    assertThat(cluster.dataNodes).noneMatch(Node::hasLease);
  }
}
