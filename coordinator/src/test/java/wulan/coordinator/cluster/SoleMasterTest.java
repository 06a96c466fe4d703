package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.coordinator.cluster.ControlPlaneCluster.Node;
import wulan.simulation.SimulatedDisk;
import wulan.state.ClusterState;
import wulan.state.ForgetNodeRequest;
import wulan.state.MasterClient.Completion;

/** The witnesses of a cluster's only master, which detect that its disk is old. */
class SoleMasterTest {
  private final ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(4, 1, 2);
  private final Node master = cluster.masters.getFirst();
  private final Node first = cluster.dataNodes.getFirst();
  private final Node second = cluster.dataNodes.getLast();

  @Test
  void acknowledgesOnlyAfterAWitnessHasStoredTheMark() {
    SimulatedDisk backup = master.machine.getDisk().copyDisk();
    cluster.dataNodes.forEach(node -> node.machine.setDiskStalled(true));
    List<ClusterState> results = first.addIndexAsync("listings", Completion.ACKNOWLEDGED);
    cluster.runSeconds(20);
    assertThat(results).isEmpty();

    second.machine.setDiskStalled(false);
    cluster.runUntil(() -> !results.isEmpty());
    cluster.nodes.forEach(node -> node.machine.losePower());
    first.machine.setDiskStalled(false);
    master.restartWithDisk(backup);
    cluster.dataNodes.forEach(Node::startNode);

    assertOldDiskIsDetected();
  }

  @Test
  void oldDiskWaitsForTheOnlyWitnessWithTheMark() {
    SimulatedDisk backup = master.machine.getDisk().copyDisk();
    second.machine.losePower();
    first.addIndex("listings");
    first.machine.losePower();

    master.restartWithDisk(backup);
    second.startNode();
    cluster.runSeconds(60);
    assertThat(master.master.findVoterWaitReason()).contains("witnesses [data-0:9700]");

    first.startNode();
    assertOldDiskIsDetected();
  }

  @Test
  void oldDiskIsNotElectedWithALongerListOfMasters() {
    SimulatedDisk backup = master.machine.getDisk().copyDisk();
    first.addIndex("listings");

    master.listedMasters = List.of(master.getAddress(), cluster.addDataNode("added").getAddress());
    master.restartWithDisk(backup);
    cluster.runSeconds(30);

    assertThat(master.master.findVoterWaitReason()).contains("older than a witness mark");
  }

  @Test
  void restartsWithAMovedWitnessAndAWipedOne() {
    first.addIndex("listings");
    cluster.nodes.forEach(node -> node.machine.killProcess());
    Node moved = cluster.addDataNode("moved");
    moved.machine.replaceDisk(first.machine.getDisk().copyDisk());

    master.startNode();
    moved.startNode();
    second.restartWithDisk(new SimulatedDisk());

    cluster.awaitConvergence();
  }

  @Test
  void commitsWithoutReachableWitnessesAndRestartsOnceTheyAreForgotten() {
    cluster.dataNodes.forEach(node -> node.machine.losePower());
    cluster.runUntil(() -> cluster.dataNodes.stream().noneMatch(master::seesOnline));
    master.submitRequest(
        new ForgetNodeRequest(List.of(first.getId(), second.getId()), false),
        Completion.APPLIED_LOCALLY);
    cluster.runSeconds(1);

    master.restartNode();

    cluster.awaitConvergence();
  }

  private void assertOldDiskIsDetected() {
    cluster.runSeconds(30);
    assertThat(master.machine.getHaltReason()).contains("older than a witness mark");
    assertThat(cluster.nodes).noneMatch(node -> node.hasLease() && !node.hasIndex("listings"));
  }
}
