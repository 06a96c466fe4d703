package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.consensus.UnsafeRecovery;
import wulan.coordinator.cluster.ControlPlaneCluster.Node;
import wulan.master.service.RollbackConsent;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.disk.Disk;
import wulan.simulation.SimulatedDisk;
import wulan.state.MasterClient;
import wulan.state.node.ConfirmStoppedRequest;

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
    cluster.openWitnesses();
    cluster.isolateNode(target, cluster.dataNodes.get(1));
    clone.startNode();

    assertRefused(clone, "wulan admin confirm-stopped");
    assertThat(target.hasLease()).isTrue();

    cluster.network.healPartitions();
    cluster.network.partitionNetwork(
        List.of(target.getAddress()), cluster.masters.stream().map(Node::getAddress).toList());
    cluster.runUntil(() -> observer.seesOnline(clone));
    assertThat(target.hasLease()).isFalse();
  }

  @Test
  void cloneJoinsOnlyAfterTheLeaseOfItsOriginalIfTheOtherWitnessIsClosed() {
    Node clone = createClone();
    cluster.runSeconds(2);
    cluster.isolateNode(target, cluster.dataNodes.get(1));
    clone.startNode();

    cluster.runUntil(() -> observer.seesOnline(clone));

    assertThat(target.hasLease()).isFalse();
    assertThat(cluster.simulation.tryRunUntil(target::hasLease, Nanos.ofSeconds(10))).isFalse();
  }

  /** Until the confirmation, the masters have the same inputs as in the next test. */
  @Test
  void allDataNodesMoveAfterACrashOnceAnOperatorConfirmsIt() {
    cluster.dataNodes.forEach(node -> node.machine.losePower());
    List<Node> moved = cluster.dataNodes.stream().map(cluster::startCopy).toList();
    cluster.runSeconds(15);
    moved.forEach(node -> assertRefused(node, "wulan admin confirm-stopped " + node.name));

    moved.getFirst().confirmStopped("data-*");

    cluster.awaitConvergence();
    moved.getFirst().addIndex("listings");
  }

  @Test
  void copiesOfMostDataNodesDoNotJoinBesideOriginalsThatAreCutOff() {
    cluster.isolateNode(cluster.dataNodes.toArray(Node[]::new));
    List<Node> copies = cluster.dataNodes.stream().map(cluster::startCopy).toList();
    cluster.runSeconds(15);

    cluster.masters.getFirst().addIndexAsync("listings", MasterClient.Completion.ACKNOWLEDGED);

    copies.forEach(copy -> assertRefused(copy, "wulan admin confirm-stopped"));
    assertThat(cluster.dataNodes).allMatch(Node::hasLease);
    // Once two originals have acknowledged the marks, the copy of the third could join first.
    copies.forEach(copy -> copy.machine.killProcess());
    cluster.network.healPartitions();
    cluster.runUntil(() -> cluster.dataNodes.stream().allMatch(cluster.awaitLeader()::seesOnline));
  }

  @Test
  void copyOfTheOnlyDataNodeDoesNotJoinBesideAnOriginalThatIsCutOff() {
    ControlPlaneCluster small = ControlPlaneCluster.startCluster(1, 3, 1);
    Node original = small.dataNodes.getFirst();
    small.isolateNode(original);
    Node copy = small.startCopy(original);

    small.masters.getFirst().addIndexAsync("listings", MasterClient.Completion.ACKNOWLEDGED);
    small.runSeconds(60);

    assertThat(original.hasLease()).isTrue();
    assertThat(small.awaitLeader().seesOnline(copy)).isFalse();
  }

  @Test
  void wholeClusterMovesAfterACrashWithAForcedMasterAndOneConfirmation() throws IOException {
    List<Node> originals = List.copyOf(cluster.nodes);
    observer.addIndex("listings");
    cluster.runSeconds(1);
    originals.forEach(node -> node.machine.losePower());
    List<Node> moved = originals.stream().map(cluster::createCopy).toList();
    cluster.masters.clear();
    cluster.masters.addAll(moved.subList(0, 3));
    UnsafeRecovery.forceSoleVoter(
        moved.getFirst().machine.getDisk().getRoot(), originals.getFirst().getId());
    moved.subList(1, 3).forEach(node -> node.machine.replaceDisk(new SimulatedDisk()));
    for (Node node : moved) {
      node.listedMasters = cluster.masters.stream().map(Node::getAddress).toList();
      node.startNode();
    }
    cluster.runSeconds(15);
    assertRefused(moved.getLast(), "wulan admin confirm-stopped");

    moved.getLast().confirmStopped("*");

    cluster.awaitConvergence();
    moved.getLast().addIndex("cars");
  }

  /** Neither a confirmation nor a move proves that the disk has every acknowledged write. */
  @Test
  void confirmationIsNoCleanShutdownAndAnOutdatedCopyStaysRefused() {
    Node clone = createClone();
    target.walPosition = 4096;
    cluster.runSeconds(2);
    target.machine.killProcess();
    cluster.runUntil(() -> !observer.seesOnline(target));

    observer.confirmStopped(target.name);
    clone.startNode();

    assertRefused(clone, "an outdated copy");
    assertThat(observer.getState().getNode(target.getId()).hasStoppedCleanly()).isFalse();
    target.startNode();
    cluster.runUntil(() -> observer.seesOnline(target));
  }

  @Test
  void confirmationAppliesOnlyToProcessesThatWereOfflineWhenItWasSent() {
    long sentVersion = observer.getState().version();
    assertThatThrownBy(() -> observer.confirmStopped(target.name))
        .hasMessageContaining("is online");
    assertThatThrownBy(() -> observer.confirmStopped("absent-*"))
        .hasMessageContaining("matches no registered node");
    cluster.isolateNode(target);
    cluster.runUntil(() -> !observer.seesOnline(target));

    assertThatThrownBy(
            () ->
                observer.submitRequest(
                    new ConfirmStoppedRequest(List.of(target.name), sentVersion),
                    MasterClient.Completion.COMMITTED))
        .hasMessageContaining("has only just gone offline");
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

  /** The witness restarts before the others have learned that it is open. */
  @Test
  void restoredMastersAreRefusedIfAWitnessRestartsWithThem() {
    List<SimulatedDisk> backups = copyMasterDisks();
    observer.addIndex("newer");
    cluster.runSeconds(1);
    List<SimulatedDisk> currentDisks = copyMasterDisks();
    restartMasters(backups);
    target.restartNode();

    assertRefused(target, "which the masters have lost");
    assertRefused(observer, "wulan admin force-master");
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
  void electedMasterThatCannotJoinHandsOver() {
    Node leader = cluster.awaitLeader();
    Node refused = cluster.listFollowers().getFirst();
    Node follower = cluster.listFollowers().getLast();
    refused.machine.killProcess();
    refused.clusterName = "mistyped";
    refused.startNode();
    cluster.runSeconds(5);
    follower.machine.setPaused(true);
    leader.master.transferMastership(() -> {});
    cluster.runUntil(refused::isLeader);
    follower.machine.setPaused(false);
    leader.machine.killProcess();

    cluster.runSeconds(15);

    assertThat(cluster.awaitLeader()).isNotSameAs(refused);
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
    cluster.runSeconds(1); // The other witnesses learn that this one is open.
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
    return cluster.createCopy(target);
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
