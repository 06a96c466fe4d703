package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.coordinator.cluster.ControlPlaneCluster.Node;
import wulan.simulation.SimulatedDisk;
import wulan.state.MasterClient;

/**
 * The conflicts between availability and the detection of old disks. See
 * journal/limits-of-old-disk-detection.md.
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

  @Test
  @ExpectedToFail(
      value =
          "A copy that lacks only writes which no master has heard of is taken for a node that has moved.",
      withExceptions = AssertionError.class)
  void outdatedCopyAtANewAddressIsRefused() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(3, 3, 3);
    Node original = cluster.dataNodes.getLast();
    Node copy = cluster.addDataNode("copy");
    copy.name = original.name;
    copy.machine.replaceDisk(original.machine.getDisk().copyDisk());
    original.walPosition = 1000;
    original.machine.killProcess();

    copy.startNode();
    cluster.runSeconds(20);

    assertThat(cluster.dataNodes.getFirst().seesOnline(copy)).as("the copy has joined").isFalse();
  }

  @Test
  @ExpectedToFail(
      value =
          "A sole master on an old disk goes unnoticed if no other node had stored the lost change's mark or version.",
      withExceptions = AssertionError.class)
  void soleMasterOnAnOldDiskDoesNotLoseAnAcknowledgedIndex() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(4, 1, 2);
    Node master = cluster.masters.getFirst();
    Node client = cluster.dataNodes.getFirst();
    SimulatedDisk backup = master.machine.getDisk().copyDisk();
    cluster.dataNodes.forEach(node -> node.machine.setDiskStalled(true));
    client.addIndex("listings");
    cluster.nodes.forEach(node -> node.machine.losePower());
    cluster.dataNodes.forEach(node -> node.machine.setDiskStalled(false));
    cluster.allowRollback();

    master.restartWithDisk(backup);
    cluster.dataNodes.forEach(Node::startNode);
    cluster.runSeconds(30);

    assertThat(client.hasLease() && !client.hasIndex("listings"))
        .as("a node serves without the index")
        .isFalse();
  }
}
