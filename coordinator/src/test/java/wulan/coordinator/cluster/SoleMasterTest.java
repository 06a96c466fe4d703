package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.consensus.MoveConsent;
import wulan.coordinator.cluster.ControlPlaneCluster.Node;
import wulan.runtime.Nanos;
import wulan.simulation.SimulatedDisk;
import wulan.state.ClusterState;
import wulan.state.MasterClient.Completion;
import wulan.state.node.BootSummary;
import wulan.state.node.ForgetNodeRequest;
import wulan.state.node.RecordShutdownRequest;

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

  /** Until the witness returns, the master has the same inputs as on an old disk. */
  @Test
  void currentDiskWaitsForAnAbsentWitness() {
    first.addIndex("listings");
    first.machine.losePower();

    master.restartNode();
    cluster.runSeconds(60);
    assertThat(master.master.findVoterWaitReason()).contains("witnesses [data-0:9700]");

    first.startNode();
    cluster.awaitConvergence();
    assertThat(cluster.nodes).allMatch(node -> node.hasIndex("listings"));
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

  /**
   * The log's last record names the wiped witness as a previous one, and its successor as the new
   * one.
   */
  @Test
  void restartsWhileItReplacesAWipedWitness() {
    second.machine.killProcess();
    cluster.runSeconds(2);
    master.machine.killProcess();
    first.restartWithDisk(new SimulatedDisk());
    master.startNode();
    cluster.runUntil(() -> master.seesOnline(first));
    cluster.simulation.runFor(Nanos.ofMillis(50));

    master.restartNode();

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

  /** A restart on an earlier disk would undo the change, and no node could detect that. */
  @Test
  void changeWithoutAMarkIsAcknowledgedOnceAWitnessReturns() {
    cluster.dataNodes.forEach(this::stopCleanly);

    List<ClusterState> results = master.addIndexAsync("listings", Completion.ACKNOWLEDGED);
    cluster.runSeconds(15);

    assertThat(master.hasIndex("listings")).isTrue();
    assertThat(results).isEmpty();
    first.startNode();
    cluster.runUntil(() -> !results.isEmpty());
  }

  /** The confirmation is false here, and the data nodes' lists still protect the original. */
  @Test
  void copyAtAnUnlistedAddressDoesNotReplaceThePausedOriginal() throws IOException {
    master.machine.setPaused(true);
    Node copy = startAtNewAddress(true);
    cluster.runSeconds(5);
    second.restartNode();
    cluster.runSeconds(5);

    assertThat(copy.isLeader()).isFalse();
    copy.machine.killProcess();
    master.machine.setPaused(false);
    first.addIndex("listings");
    master.restartNode();
    cluster.awaitConvergence();
  }

  @Test
  void refusedCopyStaysRefusedAfterACleanShutdownOfTheOriginal() throws IOException {
    master.machine.setPaused(true);
    Node copy = startAtNewAddress(true);
    cluster.runSeconds(5);
    master.machine.setPaused(false);
    cluster.runSeconds(5);

    stopCleanly(master);

    assertThat(copy.isLeader()).isFalse();
    copy.machine.killProcess();
    master.startNode();
    cluster.awaitConvergence();
  }

  @Test
  void unconfirmedCopyDoesNotReplaceAnOriginalThatHasStoppedCleanly() throws IOException {
    stopCleanly(master);
    Node copy = startAtNewAddress(false);
    cluster.runSeconds(30);

    assertThat(copy.master.findVoterWaitReason()).contains("confirm-stopped --data-dir");
    copy.machine.killProcess();
    master.startNode();
    cluster.awaitConvergence();
  }

  @Test
  void unconfirmedCopyIsNotElectedByNodesThatListItsAddress() throws IOException {
    master.machine.setPaused(true);
    Node copy = startAtNewAddress(false);
    second.listedMasters = copy.listedMasters;
    second.restartNode();
    cluster.runSeconds(30);

    assertThat(copy.isLeader()).isFalse();
    copy.machine.killProcess();
    second.listedMasters = master.listedMasters;
    second.restartNode();
    master.machine.setPaused(false);
    master.restartNode();
    cluster.awaitConvergence();
  }

  @Test
  void confirmationDoesNotCoverACopyThatIsMadeAfterTheNextStart() throws IOException {
    master.machine.killProcess();
    MoveConsent.confirmMove(master.machine.getDisk().getRoot(), master.getId());
    master.startNode();
    cluster.awaitConvergence();
    stopCleanly(master);

    Node copy = startAtNewAddress(false);
    cluster.runSeconds(30);

    assertThat(copy.isLeader()).isFalse();
  }

  @Test
  void runningNodesFollowAMasterThatMovesAfterACleanShutdown() throws IOException {
    stopCleanly(master);
    Node moved = startAtNewAddress(true);

    cluster.runUntil(() -> first.seesOnline(moved) && second.seesOnline(moved));
  }

  @Test
  void nodesThatListItsNewAddressFollowAMasterThatMovesAfterACrash() throws IOException {
    master.machine.killProcess();
    Node moved = startAtNewAddress(true);
    for (Node node : List.of(first, second)) {
      node.listedMasters = moved.listedMasters;
      node.restartNode();
    }

    cluster.runUntil(() -> first.seesOnline(moved) && second.seesOnline(moved));
  }

  @Test
  void onlyNodeOfAClusterMovesAfterACrashWithoutAConfirmation() {
    ControlPlaneCluster single = new ControlPlaneCluster(1, 1, 0, true);
    Node node = single.masters.getFirst();
    node.startNode();
    node.addIndex("listings");
    node.machine.losePower();

    Node moved = single.createCopy(node);
    moved.listedMasters = List.of(moved.getAddress());
    moved.startNode();

    single.awaitConvergence();
    moved.addIndex("cars");
  }

  /** This rollback breaks an assumption, and no machine has evidence of it. */
  @Test
  void rollbackThatNoOtherMachineHasSeenEqualsACrashAtTheTimeOfTheBackup() {
    first.addIndex("earlier");
    SimulatedDisk backup = forgetWitnessesAfterABackup();
    master.addIndex("later");
    cluster.runSeconds(1); // A mark that is still in flight would reach a restarted witness.
    cluster.allowRollback();

    master.restartWithDisk(backup);
    cluster.dataNodes.forEach(Node::startNode);

    cluster.awaitConvergence();
    assertThat(cluster.nodes).allMatch(node -> node.hasIndex("earlier") && !node.hasIndex("later"));
  }

  @Test
  void nodeThatHasSeenALostVersionRefusesTheRolledBackMaster() {
    SimulatedDisk backup = forgetWitnessesAfterABackup();
    Node added = cluster.addDataNode("added");
    added.startNode();
    cluster.awaitConvergence();
    added.addIndex("later");
    cluster.runSeconds(1);
    cluster.allowRollback();

    master.restartWithDisk(backup);
    cluster.dataNodes.forEach(Node::startNode);
    cluster.runSeconds(30);

    assertThat(added.service.getStats().refusal()).contains("which the masters have lost");
    assertThat(added.hasIndex("later")).isTrue();
  }

  /** Returns a disk of the master whose witnesses have not run since it was copied. */
  private SimulatedDisk forgetWitnessesAfterABackup() {
    cluster.dataNodes.forEach(this::stopCleanly);
    cluster.runSeconds(15);
    SimulatedDisk backup = master.machine.getDisk().copyDisk();
    master.submitRequest(
        new ForgetNodeRequest(cluster.dataNodes.stream().map(Node::getId).toList(), true),
        Completion.APPLIED_LOCALLY);
    return backup;
  }

  private Node startAtNewAddress(boolean confirmed) throws IOException {
    Node node = cluster.createCopy(master);
    node.listedMasters = List.of(node.getAddress());
    if (confirmed) {
      MoveConsent.confirmMove(node.machine.getDisk().getRoot(), master.getId());
    }
    node.startNode();
    return node;
  }

  private void stopCleanly(Node node) {
    node.submitRequest(
        new RecordShutdownRequest(new BootSummary(node.runtime.getIdentity().bootId(), 0, 1)),
        Completion.APPLIED_LOCALLY);
    cluster.runSeconds(1);
    node.machine.killProcess();
  }

  private void assertOldDiskIsDetected() {
    cluster.runSeconds(30);
    assertThat(master.machine.getHaltReason()).contains("older than a witness mark");
    assertThat(cluster.nodes).noneMatch(node -> node.hasLease() && !node.hasIndex("listings"));
  }
}
