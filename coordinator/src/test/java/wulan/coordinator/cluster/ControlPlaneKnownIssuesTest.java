package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.coordinator.cluster.ControlPlaneCluster.Node;
import wulan.state.MasterClient;

/**
 * The conflicts between availability and the detection of old disks. See
 * journal/bugs/replication/limits-of-old-disk-detection.md.
 */
class ControlPlaneKnownIssuesTest {
  @Test
  @ExpectedToFail(
      value =
          "After two of three masters that are each other's only witnesses fail together, an election needs both.",
      withExceptions = AssertionError.class)
  void twoOfThreeMastersElectALeaderAfterASimultaneousFailure() {
    ControlPlaneCluster cluster = new ControlPlaneCluster(1, 3, 0, true);
    cluster.nodes.forEach(Node::startNode);
    cluster.awaitConvergence();
    cluster.runSeconds(1);
    cluster.masters.subList(0, 2).forEach(node -> node.machine.killProcess());
    cluster.runSeconds(5);

    cluster.masters.getFirst().startNode();
    cluster.runSeconds(60);

    assertThat(cluster.masters).as("a leader").anyMatch(Node::isLeader);
  }

  @Test
  @ExpectedToFail(
      value = "Until the witness returns, the master has the same inputs as on an old disk.",
      withExceptions = AssertionError.class)
  void soleMasterRestartsWhileAWitnessIsDown() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(1, 1, 2);
    cluster.dataNodes.getFirst().addIndex("listings");
    cluster.dataNodes.getFirst().machine.losePower();

    cluster.masters.getFirst().restartNode();
    cluster.runSeconds(60);

    assertThat(cluster.masters).as("a leader").anyMatch(Node::isLeader);
  }

  @Test
  @ExpectedToFail(
      value = "With one master down and no write quorum of witnesses, nothing commits.",
      withExceptions = AssertionError.class)
  void majorityOfMastersCommitsWithoutAQuorumOfWitnesses() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(2, 3, 3);
    Node survivor = cluster.dataNodes.getLast();
    cluster.listFollowers().getFirst().machine.killProcess();
    cluster.dataNodes.subList(0, 2).forEach(node -> node.machine.killProcess());

    survivor.addIndexAsync("listings", MasterClient.Completion.APPLIED_LOCALLY);
    cluster.runSeconds(60);

    assertThat(survivor.hasIndex("listings")).as("the change is committed").isTrue();
  }
}
