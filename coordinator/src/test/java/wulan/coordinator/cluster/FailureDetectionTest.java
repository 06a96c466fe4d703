package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.coordinator.cluster.ControlPlaneCluster.Node;
import wulan.master.protocol.Heartbeat;
import wulan.master.protocol.JoinRequest;
import wulan.master.protocol.Publication;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.simulation.SimulatedDisk;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.node.NodeInfo;

class FailureDetectionTest {
  private final ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(1, 3, 6);
  private final Node observer = cluster.dataNodes.getFirst();
  private final Node target = cluster.dataNodes.getLast();

  private long runUntilOffline() {
    return cluster.runUntil(() -> !observer.seesOnline(target));
  }

  private void assertNoNewVersion(Runnable faults) {
    long version = observer.getState().version();
    faults.run();
    cluster.runSeconds(5);
    assertThat(observer.getState().version()).isEqualTo(version);
  }

  /**
   * Lets the lease witnesses follow the latest join or offline mark, and expects no further one.
   */
  private void awaitWitnessChange() {
    ClusterState before = observer.getState();
    cluster.runSeconds(1);
    assertThat(observer.getState().nodes()).isEqualTo(before.nodes());
    assertThat(observer.getState().term()).isEqualTo(before.term());
  }

  private void pauseNodes(List<Node> nodes, long millis) {
    nodes.forEach(node -> node.machine.setPaused(true));
    cluster.simulation.runFor(Nanos.ofMillis(millis));
    nodes.forEach(node -> node.machine.setPaused(false));
  }

  private boolean hasOldDisk(Node node) {
    cluster.awaitConvergence();
    return observer.getState().getNode(node.getId()).oldDisk();
  }

  @Test
  void killedNodeIsMarkedOfflineAtOnce() {
    target.machine.killProcess();
    assertThat(runUntilOffline()).isLessThan(100);
  }

  @Test
  void frozenNodeIsMarkedOfflineAfterTheSilenceTimeoutAndRejoins() {
    target.machine.setPaused(true);
    assertThat(runUntilOffline()).isBetween(1100L, 1700L);
    target.machine.setPaused(false);
    assertThat(cluster.runUntil(() -> observer.seesOnline(target))).isLessThan(1000);
  }

  @Test
  void nodeThatCannotHearAnyMasterIsMarkedOffline() {
    cluster.masters.forEach(
        master -> cluster.network.blockOneWay(master.getAddress(), target.getAddress()));
    assertThat(runUntilOffline()).isLessThan(3500);
  }

  @Test
  void growingReplyDelaysExtendTheTimeout() {
    assertNoNewVersion(
        () -> {
          for (long millis = 900; millis < 2900; millis += 400) {
            blockReplies(millis);
          }
          blockReplies(3800);
        });
  }

  private void blockReplies(long millis) {
    Cancellable filter =
        cluster.network.addFilter(
            (_, destination, message) ->
                !(destination.equals(target.getAddress()) && message instanceof Heartbeat.Reply));
    cluster.simulation.runFor(Nanos.ofMillis(millis));
    filter.cancelTask();
    cluster.runSeconds(1);
  }

  @Test
  void pauseOfTheWholeClusterEvictsNobody() {
    assertNoNewVersion(() -> pauseNodes(cluster.nodes, 20_000));
  }

  @Test
  void massSilenceExtendsTheTimeout() {
    assertNoNewVersion(() -> pauseNodes(cluster.dataNodes, 5000));
  }

  @Test
  void growingHeartbeatDelaysExtendTheTimeout() {
    assertNoNewVersion(
        () -> {
          for (long millis = 900; millis < 4000; millis += 300) {
            pauseNodes(List.of(target), millis);
            cluster.runSeconds(1);
          }
        });
  }

  @Test
  void flappingNodeGetsALongerTimeout() {
    for (int i = 0; i < 3; i++) {
      pauseNodes(List.of(target), 2200);
      assertThat(observer.seesOnline(target)).isFalse();
      cluster.awaitConvergence();
      cluster.runSeconds(1);
    }
    assertNoNewVersion(() -> pauseNodes(List.of(target), 2200));
  }

  @Test
  void nodeWithAStalledDiskIsOfflineUntilTheFsyncEnds() {
    target.pendingSyncNanos = Nanos.ofSeconds(6);
    runUntilOffline();
    awaitWitnessChange();
    assertNoNewVersion(() -> {});
    target.pendingSyncNanos = 0;
    cluster.awaitConvergence();
  }

  @Test
  void nodeInSeveralFailedPairsIsOfflineUntilTheyReachEachOther() {
    reportUnreachable(target, cluster.dataNodes.subList(0, 3));
    runUntilOffline();
    assertThat(cluster.dataNodes.subList(0, 5)).allMatch(observer::seesOnline);
    awaitWitnessChange();
    assertNoNewVersion(() -> cluster.runSeconds(20));

    reportUnreachable(target, List.of());
    assertThat(cluster.runUntil(() -> observer.seesOnline(target))).isLessThan(1500);
  }

  @Test
  void nodeWhosePeersHaveFailedIsNotSuspected() {
    List<Node> peers = cluster.dataNodes.subList(1, 4);
    cluster.simulation.addInvariant(() -> assertThat(observer.seesOnline(target)).isTrue());
    peers.forEach(peer -> peer.machine.setPaused(true));
    // The earliest report: a peer is unreachable once its pings have been unanswered for this long.
    cluster.simulation.runFor(Nanos.ofMillis(800));
    reportUnreachable(target, peers);
    cluster.runSeconds(5);
  }

  @Test
  void newMasterEvictsNoNodeForPeersThatFailedWithItsPredecessor() {
    List<Node> peers = cluster.dataNodes.subList(1, 4);
    cluster.simulation.addInvariant(() -> assertThat(observer.seesOnline(target)).isTrue());
    cluster.awaitLeader().machine.setPaused(true);
    peers.forEach(peer -> peer.machine.setPaused(true));
    reportUnreachable(target, peers);

    cluster.runUntil(() -> peers.stream().noneMatch(observer::seesOnline));
  }

  @Test
  void pausedNodeIsNotQuarantinedForTheReportsThatItsPauseCaused() {
    pauseNodes(List.of(target), 1100);
    assertNoNewVersion(
        () -> {
          List<Node> peers = cluster.dataNodes.subList(0, 3);
          peers.forEach(peer -> reportUnreachable(peer, List.of(target)));
          cluster.runSeconds(3);
          peers.forEach(peer -> reportUnreachable(peer, List.of()));
        });
  }

  /**
   * Connections between data nodes can stay down for seconds after those to the master are back.
   */
  @Test
  void nodeThatHasJustReturnedFromAPartitionIsNotEvictedAgain() {
    cluster.network.partitionNetwork(
        List.of(target.getAddress()),
        cluster.nodes.stream().filter(node -> node != target).map(Node::getAddress).toList());
    runUntilOffline();
    reportUnreachable(target, cluster.dataNodes.subList(0, 3));
    cluster.runSeconds(10);
    cluster.network.healPartitions();
    cluster.awaitConvergence();

    awaitWitnessChange();
    assertNoNewVersion(() -> cluster.runSeconds(5));
  }

  private void reportUnreachable(Node reporter, List<Node> peers) {
    reporter.unreachablePeers =
        peers.stream().map(peer -> observer.getState().getNode(peer.getId()).identity()).toList();
  }

  /** Scenario 10. */
  @Test
  void nodeThatRejoinsDuringItsRemovalStaysOnline() {
    for (int delayMillis = 0; delayMillis < 30; delayMillis++) {
      target.machine.killProcess();
      cluster.simulation.runFor(Nanos.ofMillis(delayMillis));
      target.startNode();
      cluster.awaitConvergence();
      awaitWitnessChange();
      assertNoNewVersion(() -> {});
    }
  }

  @Test
  void delayedJoinOfAnEarlierProcessIsRefused() {
    NodeInfo earlier = observer.getState().getNode(target.getId());
    target.restartNode();
    cluster.awaitConvergence();
    JoinRequest join =
        new JoinRequest(
            earlier, observer.getState().clusterUuid(), earlier.identity().bootId(), List.of());
    assertThatThrownBy(() -> observer.submitRequest(join, MasterClient.Completion.APPLIED_LOCALLY))
        .hasMessageContaining("another process");
  }

  @Test
  void diskFromBeforeTheRegisteredBootIsOld() {
    SimulatedDisk backup = target.machine.getDisk().copyDisk();
    target.restartNode();
    assertThat(hasOldDisk(target)).isFalse();
    // Restarts without a master raise the boot count past the one on record.
    target.restartWithDisk(backup);
    target.restartNode();
    target.restartNode();
    assertThat(hasOldDisk(target)).isTrue();
  }

  @Test
  void diskBehindTheReportedWalPositionIsOldEvenAfterAllMastersRestart() {
    target.walPosition = 8192;
    observer.walPosition = 8192;
    cluster.runSeconds(2);
    cluster.nodes.forEach(node -> node.machine.losePower());
    target.walPosition = 4096;
    cluster.nodes.forEach(Node::startNode);
    assertThat(hasOldDisk(target)).isTrue();
    assertThat(hasOldDisk(observer)).isFalse();
  }

  @Test
  void wipedNodeReplacesItsPredecessorWithoutAWaitForItsLease() {
    NodeId predecessor = target.getId();
    target.restartWithDisk(new SimulatedDisk());
    cluster.awaitConvergence();
    List<ClusterState> results =
        observer.addIndexAsync("listings", MasterClient.Completion.ACKNOWLEDGED);
    assertThat(cluster.runUntil(() -> !results.isEmpty())).isLessThan(100);
    cluster.runUntil(() -> observer.getState().getNode(predecessor) == null);
  }

  /** The master's second connection succeeds, because it reaches the next process. */
  @Test
  void restartedNodeIsMarkedOfflineBeforeItsNextProcessJoins() {
    cluster.network.addFilter(
        (_, destination, message) ->
            !(destination.equals(target.getAddress()) && message instanceof Publication));
    NodeId nodeId = target.getId();
    target.machine.killProcess();
    target.startNode();
    assertThat(cluster.runUntil(() -> !observer.getState().getNode(nodeId).online()))
        .isLessThan(500);
  }
}
