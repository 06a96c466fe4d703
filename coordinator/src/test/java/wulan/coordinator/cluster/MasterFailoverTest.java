package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.coordinator.cluster.ControlPlaneCluster.Node;
import wulan.runtime.Nanos;
import wulan.state.ClusterState;
import wulan.state.MasterClient;

/** Times are virtual, so the bounds are exact properties of the timers. */
class MasterFailoverTest {
  private static long runUntilReplaced(ControlPlaneCluster cluster, Node leader) {
    return cluster.runUntil(
        () ->
            cluster.dataNodes.stream()
                .noneMatch(node -> leader.getId().equals(node.getState().masterId())));
  }

  @Test
  void killedMasterIsReplacedWithinOneSecond() {
    for (int seed = 0; seed < 50; seed++) {
      ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(seed, 3, 3);
      Node leader = cluster.awaitLeader();
      leader.machine.killProcess();
      assertThat(runUntilReplaced(cluster, leader)).isLessThan(1000);
    }
  }

  @Test
  void frozenMasterIsReplacedWithinThreeSecondsAndNoLeaseLapses() {
    for (int seed = 0; seed < 50; seed++) {
      ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(seed, 3, 3);
      cluster.simulation.addInvariant(
          () -> assertThat(cluster.dataNodes.stream().allMatch(Node::hasLease)).isTrue());
      Node leader = cluster.awaitLeader();
      leader.machine.setPaused(true);
      List<ClusterState> results =
          cluster
              .dataNodes
              .getFirst()
              .addIndexAsync("listings", MasterClient.Completion.ACKNOWLEDGED);
      long electionMillis = runUntilReplaced(cluster, leader);
      assertThat(electionMillis).isLessThan(3000);
      assertThat(electionMillis + cluster.runUntil(() -> !results.isEmpty())).isLessThan(3000);
      leader.machine.setPaused(false);
      cluster.awaitConvergence();
    }
  }

  @Test
  void handoverElectsASuccessorBeforeTheCallback() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(1, 3, 2);
    Node leader = cluster.awaitLeader();
    AtomicBoolean done = new AtomicBoolean();
    leader.master.transferMastership(() -> done.set(true));
    assertThat(cluster.runUntil(done::get) + runUntilReplaced(cluster, leader)).isLessThan(200);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void leasesLastWhileAllMastersAreDown(int dataNodeCount) {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(2, 3, dataNodeCount);
    cluster.simulation.addInvariant(
        () -> assertThat(cluster.dataNodes.stream().allMatch(Node::hasLease)).isTrue());
    cluster.masters.forEach(node -> node.machine.killProcess());
    cluster.runSeconds(60);
    cluster.masters.forEach(Node::startNode);
    cluster.awaitConvergence();
  }

  @Test
  void twoMastersElectOneWithoutTheDataNodeThatStoppedLast() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(3, 3, 5);
    for (Node node : cluster.dataNodes) {
      cluster.simulation.<ClusterState>awaitResult(
          done -> node.service.recordCleanShutdown(0, Nanos.ofSeconds(2), done),
          Nanos.ofSeconds(3));
      node.machine.killProcess();
      cluster.runSeconds(1);
    }
    cluster.masters.forEach(node -> node.machine.killProcess());

    cluster.masters.subList(0, 2).forEach(Node::startNode);
    cluster.dataNodes.subList(0, 4).forEach(Node::startNode);

    cluster.awaitConvergence();
  }
}
