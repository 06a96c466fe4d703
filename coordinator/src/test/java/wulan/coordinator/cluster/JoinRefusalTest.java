package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.consensus.UnsafeRecovery;
import wulan.coordinator.cluster.ControlPlaneCluster.Node;
import wulan.master.service.RollbackConsent;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.runtime.disk.Disk;
import wulan.simulation.SimulatedDisk;
import wulan.state.MasterClient;

class JoinRefusalTest {
  private final ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(1, 3, 3);
  private final Node observer = cluster.dataNodes.getFirst();
  private final Node target = cluster.dataNodes.getLast();

  @Test
  void nodeOfAnotherClusterNameNeitherJoinsNorBindsItsDisk() throws IOException {
    Node staging = cluster.addDataNode("staging");
    staging.clusterName = "staging";
    staging.startNode();
    assertRefused(staging, "of cluster [wulan]: this node's --cluster-name is [staging]");
    assertThat(new MembershipFile(staging.runtime).getClusterUuid()).isZero();

    staging.clusterName = "wulan";
    staging.restartNode();
    cluster.awaitConvergence();
  }

  @Test
  void nodeWithAnOnlineNameJoinsOnceThatNodeIsOffline() {
    Node namesake = cluster.addDataNode("other-host");
    namesake.name = target.name;
    namesake.startNode();
    assertRefused(namesake, "node name [data-2] is in use at data-2:9700");

    target.machine.killProcess();
    cluster.runUntil(() -> observer.seesOnline(namesake));

    // A registered node holds data, so it is never locked out.
    target.startNode();
    cluster.awaitConvergence();
  }

  @Test
  void cloneThatRanBesideItsOriginalNeverTakesOver() {
    Node clone = createClone();
    clone.startNode();
    assertRefused(clone, "a copy of that of the running node [data-2]");

    assertOriginalSurvivesAPause(clone);
  }

  @Test
  void outdatedCloneNeverTakesOverAnOfflineNode() {
    Node clone = createClone();
    target.walPosition = 4096;
    cluster.runSeconds(2);
    target.machine.setPaused(true);
    cluster.runUntil(() -> !observer.seesOnline(target));
    clone.startNode();
    assertRefused(clone, "wulan admin forget " + target.getId());

    assertOriginalSurvivesAPause(clone);
  }

  @Test
  void masterWhoseListLacksTheLeaderJoins() {
    List<Node> followers = cluster.listFollowers();
    Node restarted = followers.getFirst();
    long term = cluster.getTerm();
    restarted.listedMasters = followers.stream().map(Node::getAddress).toList();
    restarted.machine.killProcess();
    cluster.runSeconds(3);

    restarted.startNode();

    cluster.runUntil(() -> observer.seesOnline(restarted));
    assertThat(cluster.getTerm()).isEqualTo(term);
  }

  @Test
  void currentDiskMovesToAnotherAddress() {
    target.machine.setPaused(true);
    Node moved = createClone();
    moved.startNode();

    cluster.runUntil(() -> observer.seesOnline(moved));
  }

  @Test
  void cloneWaitsWhileMostDataNodesCanRenewTheLeaseOfItsOriginal() {
    Node clone = createClone();
    cluster.isolateNode(target, cluster.dataNodes.get(1));
    clone.startNode();

    assertRefused(clone, "wulan admin forget");
    assertThat(target.hasLease()).isTrue();

    cluster.network.healPartitions();
    cluster.network.partitionNetwork(
        List.of(target.getAddress()), cluster.masters.stream().map(Node::getAddress).toList());
    cluster.runUntil(() -> observer.seesOnline(clone));
    assertThat(target.hasLease()).isFalse();
  }

  @Test
  void allDataNodesMoveAfterACrash() {
    for (Node node : List.copyOf(cluster.dataNodes)) {
      node.machine.losePower();
      cluster.addDataNode("moved-" + node.name).restartWithDisk(node.machine.getDisk().copyDisk());
    }

    cluster.awaitConvergence();
  }

  @Test
  void mastersThatLostVersionsAreRefusedUntilTheirCurrentDisksReturn() {
    List<SimulatedDisk> currentDisks = restoreMasterBackups();
    // The restored masters pass the lost version, so that only its content tells them apart.
    for (int i = 0; i < 20; i++) {
      cluster
          .masters
          .getFirst()
          .submitRequest(
              cluster.createAddIndex("other-" + i), MasterClient.Completion.APPLIED_LOCALLY);
    }

    assertRefused(target, "which the masters have lost");
    assertRefused(observer, "wulan admin force-master");
    assertThat(observer.hasIndex("newer") && observer.hasLease()).isTrue();
    assertThat(cluster.dataNodes).allMatch(node -> node.machine.isRunning());

    restartMasters(currentDisks);
    cluster.awaitConvergence();
    assertThat(cluster.nodes).allMatch(node -> node.hasIndex("newer"));
  }

  @Test
  void runningNodesIgnoreADataNodeThatFollowsRestoredMasters() {
    Node late = cluster.addDataNode("late");
    late.startNode();
    cluster.awaitConvergence();
    late.machine.killProcess();
    cluster.runSeconds(5);
    List<SimulatedDisk> backups = copyMasterDisks();
    observer.addIndex("newer");
    restartMasters(backups);
    late.startNode();
    for (int i = 0; i < 20; i++) {
      late.submitRequest(
          cluster.createAddIndex("other-" + i), MasterClient.Completion.APPLIED_LOCALLY);
    }
    cluster.runSeconds(20);

    assertThat(cluster.dataNodes).allMatch(node -> node.hasLease() && node.hasIndex("newer"));
  }

  @Test
  void operatorAcceptsTheLossOfVersions() throws IOException {
    restoreMasterBackups();
    assertRefused(target, "which the masters have lost");
    IndexUuid lostIndex = observer.getState().getIndex("newer").metadata().uuid();
    Node forced = cluster.masters.getFirst();
    cluster.nodes.forEach(node -> node.machine.killProcess());
    Disk disk = forced.machine.getDisk().getRoot();

    new RollbackConsent(1).writeConsent(disk);
    UnsafeRecovery.forceSoleVoter(disk, forced.getId());
    cluster.allowRollback();
    restartMasters(List.of(forced.machine.getDisk(), new SimulatedDisk(), new SimulatedDisk()));
    cluster.dataNodes.forEach(Node::startNode);

    cluster.awaitConvergence();
    assertThat(target.hasIndex("newer")).isFalse();
    assertThat(target.getState().isIndexDeleted(lostIndex)).isFalse();
  }

  @Test
  void nodeStaysReplacedAfterItsSuccessorGoesOffline() {
    NodeId predecessor = target.getId();

    target.restartWithDisk(new SimulatedDisk());
    cluster.runUntil(() -> observer.seesOnline(target));
    target.machine.killProcess();
    cluster.runUntil(() -> !observer.seesOnline(target));
    assertThat(observer.getState().getNode(predecessor)).isNotNull();

    cluster.runUntil(() -> observer.getState().getNode(predecessor) == null);
  }

  /**
   * Restores all masters to before the index "newer", restarts one node, and returns their disks.
   */
  private List<SimulatedDisk> restoreMasterBackups() {
    List<SimulatedDisk> backups = copyMasterDisks();
    observer.addIndex("newer");
    cluster.runSeconds(1);
    List<SimulatedDisk> currentDisks = copyMasterDisks();
    restartMasters(backups);
    target.restartNode();
    return currentDisks;
  }

  private List<SimulatedDisk> copyMasterDisks() {
    return cluster.masters.stream().map(node -> node.machine.getDisk().copyDisk()).toList();
  }

  private void restartMasters(List<SimulatedDisk> disks) {
    cluster.masters.forEach(node -> node.machine.killProcess());
    cluster.allowRollback();
    for (int i = 0; i < disks.size(); i++) {
      cluster.masters.get(i).restartWithDisk(disks.get(i));
    }
  }

  private Node createClone() {
    Node clone = cluster.addDataNode("clone");
    clone.name = target.name;
    clone.machine.replaceDisk(target.machine.getDisk().copyDisk());
    return clone;
  }

  private void assertOriginalSurvivesAPause(Node clone) {
    target.machine.setPaused(true);
    cluster.runSeconds(30);
    assertThat(observer.seesOnline(clone)).isFalse();
    target.machine.setPaused(false);
    cluster.runUntil(() -> observer.seesOnline(target));
  }

  private void assertRefused(Node node, String reason) {
    cluster.runSeconds(20);
    assertThat(cluster.awaitLeader().seesOnline(node)).isFalse();
    assertThat(node.service.getStats().refusal()).contains(reason);
  }
}
