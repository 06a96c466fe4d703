package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.document.WriteOptions;
import wulan.api.write.RefreshPolicy;
import wulan.lease.LeaseReply;
import wulan.lease.LeaseRequest;
import wulan.runtime.Failure;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.simulation.SimulatedNetwork;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.history.WriteCall;
import wulan.state.index.IndexSettings;
import wulan.state.node.ForgetNodeRequest;
import wulan.state.shard.ShardCopy;

/**
 * When a copy answers searches, with one shard of two copies on five data nodes. Each test ends
 * with all checks of a random run.
 */
class StateLeaseScenarioTest {
  private final LeaseFixture fixture = new LeaseFixture(Long.getLong("wulan.seed", 1), 5);
  private final CheckedCluster checked = fixture.checked;
  private final SimulatedCluster cluster = fixture.cluster;
  private final Simulation simulation = fixture.simulation;
  private final SimulatedNetwork network = fixture.network;
  private SimulatedNode primary;
  private SimulatedNode replica;
  private List<SimulatedNode> otherNodes;

  @BeforeEach
  void startCluster() {
    fixture.startCluster(5);
    primary = fixture.primary;
    replica = fixture.replica;
    otherNodes = fixture.otherNodes;
  }

  @AfterEach
  void verifyGuarantees() {
    fixture.verifyGuarantees();
  }

  @Test
  void survivingCopyAnswersWithoutAMasterAndWithoutItsPrimary() {
    cluster.listMasters().forEach(fixture::stopNode);
    fixture.stopNode(primary);

    for (int second = 0; second < 30; second++) {
      long startNanos = simulation.getNanos();
      long startDelayNanos = replica.getMachine().getSearchPoolDelayNanos();
      assertThat(fixture.searchCopy(replica, replica)).containsExactly(0L);
      long durationNanos = simulation.getNanos() - startNanos;
      long injectedNanos = replica.getMachine().getSearchPoolDelayNanos() - startDelayNanos;
      assertThat(durationNanos - injectedNanos)
          .as("nanoseconds of a search without the injected pool delays")
          .isLessThan(Nanos.ofMillis(1));
      simulation.runFor(Nanos.ofSeconds(1));
    }
  }

  @Test
  void survivingPrimaryAnswersWithoutAMasterAndWithoutItsReplica() {
    cluster.listMasters().forEach(fixture::stopNode);
    fixture.stopNode(replica);
    simulation.runFor(Nanos.ofSeconds(30));

    assertThat(fixture.searchCopy(otherNodes.getFirst(), primary)).containsExactly(0L);
  }

  @Test
  void writeWithATimeoutOfZeroWaitsForTheEndOfALapse() {
    fixture.repairs.add(checked.delayLeaseReplies(Nanos.ofMillis(400))::cancelTask);
    simulation.runFor(Nanos.ofSeconds(1));
    assertThat(fixture.hasLease(primary)).isFalse();
    WriteOptions options = new WriteOptions(0, RefreshPolicy.NONE, WriteOptions.INDEX_DEFAULT);

    WriteCall write =
        checked
            .documents
            .indexDocuments(primary.getProcess(), fixture.index, List.of("a"), options)
            .getFirst();

    assertThat(fixture.awaitSeqNo(write, Nanos.ofMillis(500))).isOne();
  }

  /** A timer on the primary would complete the refresh while the replica still answers. */
  @Test
  void refreshWaitsWhileTheRemovedCopyRenewsItsLeaseFromNodesThatLackTheRemoval() {
    setRefreshInterval();
    fixture.openWitnesses();
    fixture.isolateNodes(List.of(replica, otherNodes.get(0), otherNodes.get(1)));
    assertThat(fixture.writeDocument(primary)).isOne();
    AtomicBoolean refreshed = fixture.startRefresh();

    simulation.runFor(Nanos.ofSeconds(10));
    assertThat(fixture.searchCopy(replica, replica)).containsExactly(0L);
    assertThat(refreshed).isFalse();

    network.healPartitions();
    simulation.runUntil(refreshed::get, Nanos.ofSeconds(4));
  }

  @Test
  void refreshCompletesOnlyAfterTheLeaseOfAnIslandWhoseOtherWitnessesAreClosed() {
    setRefreshInterval();
    fixture.isolateNodes(fixture.listIsland());
    assertThat(fixture.writeDocument(primary)).isOne();
    AtomicBoolean refreshed = fixture.startRefresh();

    simulation.runUntil(refreshed::get, Nanos.ofSeconds(15));

    assertThat(fixture.hasLease(replica)).isFalse();
    fixture.assertReplicaGetsNoLease();
  }

  /** A firewall refuses connections as a killed process does, while the node answers on. */
  @Test
  void refreshAfterARefusedConnectionWaitsForTheLeaseOfTheRemovedCopy() {
    setRefreshInterval();
    replica.getMachine().resetConnections();
    // The replica renews its lease until the grantors have applied its removal.
    fixture.addFilter(
        (source, destination, message) ->
            source.equals(replica.getAddress()) == destination.equals(replica.getAddress())
                || message instanceof LeaseRequest
                || message instanceof LeaseReply);
    assertThat(fixture.writeDocument(primary)).isOne();
    AtomicBoolean refreshed = fixture.startRefresh();

    assertThat(fixture.searchCopy(replica, replica)).containsExactly(0L);
    assertThat(refreshed).isFalse();

    simulation.runUntil(refreshed::get, Nanos.ofSeconds(1));
    assertThat(fixture.hasLease(replica)).isFalse();
  }

  /** A timer on the primary would acknowledge the write while the replica still answers. */
  @Test
  void writeWaitsWhileTheRemovedCopyRenewsItsLeaseFromNodesThatLackTheRemoval() {
    fixture.openWitnesses();
    fixture.isolateNodes(List.of(replica, otherNodes.get(0), otherNodes.get(1)));
    WriteCall write = fixture.startWrite(primary);

    simulation.runFor(Nanos.ofSeconds(40));
    assertThat(fixture.searchCopy(replica, replica)).containsExactly(0L);
    assertThat(write.getResult()).isNull();

    network.healPartitions();
    assertThat(fixture.awaitSeqNo(write, Nanos.ofSeconds(4))).isOne();
  }

  @Test
  void writeWithMostDataNodesOfflineNamesTheRemovedCopyUntilItsNodeIsForgotten() {
    NodeId replicaId = replica.getProcess().getIdentity().id();
    fixture.openWitnesses();
    List.of(replica, otherNodes.get(0), otherNodes.get(1)).forEach(fixture::stopNode);
    fixture.startWrite(primary);
    checked.waitUntilAnswered();

    Failure failure = checked.documents.takeFailures().getFirst();
    assertThat(failure.type()).isEqualTo("unknown_write_outcome_exception");
    assertThat(failure.reason())
        .contains("a removed copy on node [" + replica.getName() + "]", "half of the data nodes");

    checked.admin.submitRequest(
        primary.getProcess(), new ForgetNodeRequest(List.of(replicaId), false), _ -> {});
    assertThat(fixture.awaitSeqNo(fixture.startWrite(primary), Nanos.ofSeconds(1))).isEqualTo(2);
  }

  /** A firewall refuses connections as a killed process does, while the node answers on. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeAfterARefusedConnectionWaitsForOneLease(boolean isolatesPrimary) {
    SimulatedNode isolated = isolatesPrimary ? primary : replica;
    isolated.getMachine().resetConnections();
    fixture.isolateNodes(List.of(isolated));
    WriteCall write = fixture.startWrite(otherNodes.getFirst());

    assertThat(fixture.searchCopy(isolated, isolated)).containsExactly(0L);
    assertThat(write.getResult()).isNull();

    assertThat(fixture.awaitSeqNo(write, Nanos.ofMillis(1200))).isOne();
    assertThat(fixture.hasLease(isolated)).isFalse();
  }

  /** With the other nodes offline, no state version is acknowledged by the whole cluster. */
  @Test
  void writeWaitsOnlyUntilTheNodeOfTheRemovedCopyHasAppliedTheRemoval() {
    otherNodes.forEach(fixture::stopNode);
    simulation.runUntil(
        () ->
            checked.checker.getLatestState().nodes().values().stream()
                    .filter(node -> !node.online())
                    .count()
                == otherNodes.size(),
        Nanos.ofSeconds(15));
    checked.admin.updateIndexSetting(
        primary.getProcess(), fixture.index.uuid(), IndexSettings.REPLICA_COUNT.key(), 0);
    simulation.runUntil(() -> fixture.getRouting().copies().size() == 1, Nanos.ofSeconds(1));

    assertThat(fixture.awaitSeqNo(fixture.startWrite(primary), Nanos.ofMillis(300))).isOne();
  }

  /** The stopped nodes still count as online, so they become the sole copy's first witnesses. */
  @Test
  void writeAfterARemovalWaitsOnlyForTheReplacementOfStoppedWitnesses() {
    otherNodes.forEach(fixture::stopNode);
    checked.admin.updateIndexSetting(
        primary.getProcess(), fixture.index.uuid(), IndexSettings.REPLICA_COUNT.key(), 0);
    simulation.runUntil(() -> fixture.getRouting().copies().size() == 1, Nanos.ofSeconds(1));

    // A witness is replaced after 1 s without an answer, and the write has 300 ms beyond that.
    assertThat(fixture.awaitSeqNo(fixture.startWrite(primary), Nanos.ofMillis(1000 + 300))).isOne();
  }

  @Test
  void writeWaitsOnlyUntilTheNodeOfTheRemovedCopyHasRestarted() {
    Runnable restart = checked.supervisor.holdNode(replica);
    replica.getMachine().killProcess();
    otherNodes.forEach(fixture::stopNode);
    WriteCall write = fixture.startWrite(primary);
    simulation.runFor(Nanos.ofSeconds(15));
    assertThat(write.getResult()).isNull();

    restart.run();

    assertThat(fixture.awaitSeqNo(write, Nanos.ofSeconds(3))).isOne();
  }

  @Test
  void writeDoesNotWaitForACopyWhoseLeaseEndedWhileTheShardWasIdle() {
    checked.admin.updateClusterSetting(
        primary.getProcess(), "cluster.routing.allocation.enable", "none");
    checked.waitUntilAnswered();
    fixture.stopNode(replica);
    simulation.runFor(Nanos.ofSeconds(8));
    fixture.stopNode(otherNodes.getFirst());
    assertThat(fixture.getRouting().copies()).hasSize(2).allMatch(ShardCopy::isInSync);

    assertThat(fixture.awaitSeqNo(fixture.startWrite(primary), Nanos.ofMillis(300))).isOne();
  }

  /** The replica cannot tell that no master exists that could have removed it. */
  @Test
  void copyWithoutAStateLeaseRefusesTheSearchOfANodeThatHasOne() {
    cluster.listMasters().forEach(fixture::stopNode);
    fixture.addFilter(
        (source, _, message) ->
            !(source.equals(replica.getAddress()) && message instanceof LeaseRequest));
    simulation.runFor(Nanos.ofSeconds(6));

    fixture.sendSearch(primary, replica);
    checked.waitUntilAnswered();

    assertThat(checked.documents.takeFailures())
        .singleElement()
        .asString()
        .contains("most data nodes");
    assertThat(fixture.searchCopy(primary, primary)).containsExactly(0L);
  }

  @Test
  void writeAndRefreshAfterAnAcknowledgedRemovalNeedNoMaster() {
    fixture.stopNode(replica);
    assertThat(fixture.writeDocument(primary)).isOne();
    simulation.runFor(Nanos.ofSeconds(7));
    cluster.listMasters().forEach(fixture::stopNode);

    simulation.runUntil(fixture.startRefresh()::get, Nanos.ofMillis(100));
    assertThat(fixture.awaitSeqNo(fixture.startWrite(primary), Nanos.ofMillis(300))).isEqualTo(2);
  }

  @Test
  void inSyncCopyAnswersWhileItsNodeIsMarkedOffline() {
    disconnectFromMasters(replica);
    for (int second = 0; second < 10; second++) {
      assertThat(fixture.searchCopy(otherNodes.getFirst(), replica)).containsExactly(0L);
      simulation.runFor(Nanos.ofSeconds(1));
    }
  }

  /** The coordinator holds a state lease, and neither it nor the replica learns of the removal. */
  @Test
  void offlineCopyIsNotSearchedAfterARemovalThatTheCoordinatorHasMissed() {
    SimulatedNode coordinator = otherNodes.getFirst();
    disconnectFromMasters(replica);
    simulation.runFor(Nanos.ofSeconds(7));
    assertThat(fixture.searchCopy(coordinator, replica)).containsExactly(0L);
    fixture.isolateNodes(List.of(coordinator, replica));
    assertThat(fixture.awaitSeqNo(fixture.startWrite(primary), Nanos.ofSeconds(1))).isOne();

    fixture.sendSearch(coordinator, replica);
    checked.waitUntilAnswered();

    assertThat(checked.documents.takeFailures())
        .singleElement()
        .asString()
        .contains("no active copy");
  }

  private void disconnectFromMasters(SimulatedNode node) {
    network.partitionNetwork(
        List.of(node.getAddress()),
        cluster.listMasters().stream().map(SimulatedNode::getAddress).toList());
    simulation.runUntil(
        () -> fixture.getState().nodes().values().stream().anyMatch(each -> !each.online()),
        Nanos.ofSeconds(15));
  }

  /** With an interval, only refreshes wait for a removed copy. */
  private void setRefreshInterval() {
    checked.admin.updateIndexSetting(
        primary.getProcess(), fixture.index.uuid(), IndexSettings.REFRESH_INTERVAL.key(), "1s");
    simulation.runFor(Nanos.ofSeconds(2));
  }
}
