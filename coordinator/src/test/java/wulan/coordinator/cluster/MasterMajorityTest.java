package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import wulan.coordinator.cluster.ControlPlaneCluster.Node;
import wulan.simulation.SimulatedDisk;
import wulan.state.MasterClient.Completion;

/** The histories in which a connected majority of masters would lose a change unless it waited. */
class MasterMajorityTest {
  @Test
  void restartedMasterWaitsForTheOnlyHolderOfItsLatestMark() {
    ControlPlaneCluster cluster = new ControlPlaneCluster(1, 3, 0, true);
    cluster.nodes.forEach(Node::startNode);
    cluster.awaitConvergence();
    cluster.runSeconds(1);
    Node restored = cluster.masters.getFirst();
    Node holder = cluster.masters.get(1);
    SimulatedDisk backup = restored.machine.getDisk().copyDisk();
    cluster.isolateNode(cluster.masters.getLast());
    restored.addIndex("listings");

    holder.machine.killProcess();
    restored.machine.killProcess();
    cluster.runSeconds(20);
    cluster.network.healPartitions();
    restored.restartWithDisk(backup);
    cluster.runSeconds(60);

    assertThat(cluster.masters).noneMatch(Node::isLeader);
    assertThat(restored.master.findVoterWaitReason()).contains("the voters [master-1:9700]");
    holder.startNode();
    cluster.awaitConvergence();
  }

  /** The nodes that are absent from the commit later elect a master together with an old disk. */
  @Test
  void commitWaitsForAWriteQuorumOfWitnessesAndNamesThem() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(2, 3, 3);
    Node leader = cluster.awaitLeader();
    Node absent = cluster.listFollowers().getFirst();
    Node restored = cluster.listFollowers().getLast();
    Node client = cluster.dataNodes.getLast();
    SimulatedDisk backup = restored.machine.getDisk().copyDisk();
    absent.machine.killProcess();
    cluster.dataNodes.subList(0, 2).forEach(node -> node.machine.killProcess());

    client.addIndexAsync("listings", Completion.APPLIED_LOCALLY);
    cluster.runSeconds(40);
    assertThat(leader.master.findVoterWaitReason())
        .contains(
            "1 of the witnesses", "data-0:9700", "data-1:9700", absent.getAddress().toString());

    leader.machine.killProcess();
    client.machine.killProcess();
    restored.restartWithDisk(backup);
    absent.startNode();
    cluster.dataNodes.subList(0, 2).forEach(Node::startNode);
    cluster.awaitConvergence();
  }
}
