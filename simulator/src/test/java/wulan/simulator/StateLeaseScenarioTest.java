package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.document.WriteOptions;
import wulan.api.search.Hit;
import wulan.api.search.SearchResponse;
import wulan.api.write.WriteResult;
import wulan.coordinator.search.routing.Preference;
import wulan.runtime.Cancellable;
import wulan.runtime.Failure;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.simulation.SimulatedNetwork;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.fault.MessageKinds;
import wulan.simulator.history.SearchCall;
import wulan.simulator.history.WriteCall;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.node.ForgetNodeRequest;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * When a copy answers searches, with one shard of two copies on five data nodes. Each test ends
 * with all checks of a random run.
 */
class StateLeaseScenarioTest {
  private static final List<String> IDS = List.of("a");

  /** The documented wait for a state lease, with clock drift. */
  private static final long LEASE_WAIT_NANOS = Nanos.ofMillis(5600);

  private final CheckedCluster checked =
      new CheckedCluster(new Simulation(1), ClusterShape.createShape(5, 1));
  private final SimulatedCluster cluster = checked.cluster;
  private final Simulation simulation = checked.simulation;
  private final SimulatedNetwork network = simulation.getNetwork();
  private final List<IndexMetadata> indices = new ArrayList<>();
  private final List<Runnable> repairs = new ArrayList<>();
  private SimulatedNode primary;
  private SimulatedNode replica;
  private List<SimulatedNode> otherNodes;

  @BeforeEach
  void createIndex() {
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    checked.admin.createIndex(
        cluster.listMasters().getFirst().getProcess(),
        checked.admin.describeIndex("listings", 1, 1, Settings.EMPTY),
        indices::add);
    checked.waitUntilGreen(_ -> true);
    ShardRouting routing = getRouting();
    for (ShardCopy copy : routing.copies()) {
      SimulatedNode node = cluster.getNode(getState().getNode(copy.nodeId()).getAddress());
      if (copy.allocationId() == routing.primaryAllocationId()) {
        primary = node;
      } else {
        replica = node;
      }
    }
    otherNodes =
        cluster.listDataNodes().stream()
            .filter(node -> node != primary && node != replica)
            .toList();
    assertThat(writeDocument(primary)).isZero();
  }

  @AfterEach
  void verifyGuarantees() {
    network.healPartitions();
    repairs.forEach(Runnable::run);
    checked.verifyGuarantees(() -> indices);
  }

  @Test
  void survivingCopyAnswersWithoutAMasterAndWithoutItsPrimary() {
    cluster.listMasters().forEach(this::stopNode);
    stopNode(primary);

    for (int second = 0; second < 30; second++) {
      long startNanos = simulation.getNanos();
      long startDelayNanos = replica.getMachine().getSearchPoolDelayNanos();
      assertThat(searchCopy(replica, replica)).containsExactly(0L);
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
    cluster.listMasters().forEach(this::stopNode);
    stopNode(replica);
    simulation.runFor(Nanos.ofSeconds(30));

    assertThat(searchCopy(otherNodes.getFirst(), primary)).containsExactly(0L);
  }

  /** A timer on the primary would complete the refresh while the replica still answers. */
  @Test
  void refreshWaitsWhileTheRemovedCopyRenewsItsLeaseFromNodesThatLackTheRemoval() {
    setRefreshInterval();
    isolateNodes(List.of(replica, otherNodes.get(0), otherNodes.get(1)));
    assertThat(writeDocument(primary)).isOne();
    AtomicBoolean refreshed = startRefresh();

    simulation.runFor(Nanos.ofSeconds(10));
    assertThat(searchCopy(replica, replica)).containsExactly(0L);
    assertThat(refreshed).isFalse();

    network.healPartitions();
    simulation.runUntil(refreshed::get, Nanos.ofSeconds(4));
  }

  /** A firewall refuses connections as a killed process does, while the node answers on. */
  @Test
  void refreshAfterARefusedConnectionWaitsForTheLeaseOfTheRemovedCopy() {
    setRefreshInterval();
    replica.getMachine().resetConnections();
    isolateNodes(List.of(replica));
    assertThat(writeDocument(primary)).isOne();
    AtomicBoolean refreshed = startRefresh();

    simulation.runFor(Nanos.ofSeconds(1));
    assertThat(searchCopy(replica, replica)).containsExactly(0L);
    assertThat(refreshed).isFalse();

    simulation.runUntil(refreshed::get, Nanos.ofSeconds(6));
    assertThat(replica.getProcess().services().getClusterService().getStats().leaseValid())
        .isFalse();
  }

  /** A timer on the primary would acknowledge the write while the replica still answers. */
  @Test
  void writeWaitsWhileTheRemovedCopyRenewsItsLeaseFromNodesThatLackTheRemoval() {
    isolateNodes(List.of(replica, otherNodes.get(0), otherNodes.get(1)));
    WriteCall write = startWrite(primary);

    simulation.runFor(Nanos.ofSeconds(40));
    assertThat(searchCopy(replica, replica)).containsExactly(0L);
    assertThat(write.getResult()).isNull();

    network.healPartitions();
    assertThat(awaitSeqNo(write, Nanos.ofSeconds(4))).isOne();
  }

  @Test
  void writeWithMostDataNodesOfflineNamesTheRemovedCopyUntilItsNodeIsForgotten() {
    NodeId replicaId = replica.getProcess().getIdentity().id();
    List.of(replica, otherNodes.get(0), otherNodes.get(1)).forEach(this::stopNode);
    startWrite(primary);
    checked.waitUntilAnswered();

    Failure failure = checked.documents.takeFailures().getFirst();
    assertThat(failure.type()).isEqualTo("unknown_write_outcome_exception");
    assertThat(failure.reason())
        .contains("a removed copy on node [" + replica.getName() + "]", "half of the data nodes");

    checked.admin.submitRequest(
        primary.getProcess(), new ForgetNodeRequest(List.of(replicaId), false), _ -> {});
    assertThat(awaitSeqNo(startWrite(primary), Nanos.ofSeconds(1))).isEqualTo(2);
  }

  /** A firewall refuses connections as a killed process does, while the node answers on. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeAfterARefusedConnectionWaitsForOneLease(boolean isolatesPrimary) {
    SimulatedNode isolated = isolatesPrimary ? primary : replica;
    isolated.getMachine().resetConnections();
    isolateNodes(List.of(isolated));
    WriteCall write = startWrite(otherNodes.getFirst());

    simulation.runFor(Nanos.ofSeconds(2));
    assertThat(searchCopy(isolated, isolated)).containsExactly(0L);
    assertThat(write.getResult()).isNull();

    assertThat(awaitSeqNo(write, LEASE_WAIT_NANOS)).isOne();
    assertThat(isolated.getProcess().getClusterView().hasLease()).isFalse();
  }

  /** With the other nodes offline, no state version is acknowledged by the whole cluster. */
  @Test
  void writeWaitsOnlyUntilTheNodeOfTheRemovedCopyHasAppliedTheRemoval() {
    otherNodes.forEach(this::stopNode);
    simulation.runUntil(
        () ->
            checked.checker.getLatestState().nodes().values().stream()
                    .filter(node -> !node.online())
                    .count()
                == otherNodes.size(),
        Nanos.ofSeconds(15));
    checked.admin.updateIndexSetting(
        primary.getProcess(), indices.getFirst().uuid(), IndexSettings.REPLICA_COUNT.key(), 0);
    simulation.runUntil(() -> getRouting().copies().size() == 1, Nanos.ofSeconds(1));

    assertThat(awaitSeqNo(startWrite(primary), Nanos.ofMillis(300))).isOne();
  }

  /** The stopped nodes still count as online, so they become the sole copy's first witnesses. */
  @Test
  void writeAfterARemovalWaitsOnlyForTheReplacementOfStoppedWitnesses() {
    otherNodes.forEach(this::stopNode);
    checked.admin.updateIndexSetting(
        primary.getProcess(), indices.getFirst().uuid(), IndexSettings.REPLICA_COUNT.key(), 0);
    simulation.runUntil(() -> getRouting().copies().size() == 1, Nanos.ofSeconds(1));

    // A witness is replaced after 1 s without an answer, and the write has 300 ms beyond that.
    assertThat(awaitSeqNo(startWrite(primary), Nanos.ofMillis(1000 + 300))).isOne();
  }

  @Test
  void writeWaitsOnlyUntilTheNodeOfTheRemovedCopyHasRestarted() {
    Runnable restart = checked.supervisor.holdNode(replica);
    replica.getMachine().killProcess();
    otherNodes.forEach(this::stopNode);
    WriteCall write = startWrite(primary);
    simulation.runFor(Nanos.ofSeconds(15));
    assertThat(write.getResult()).isNull();

    restart.run();

    assertThat(awaitSeqNo(write, Nanos.ofSeconds(3))).isOne();
  }

  @Test
  void writeDoesNotWaitForACopyWhoseLeaseEndedWhileTheShardWasIdle() {
    checked.admin.updateClusterSetting(
        primary.getProcess(), "cluster.routing.allocation.enable", "none");
    checked.waitUntilAnswered();
    stopNode(replica);
    simulation.runFor(Nanos.ofSeconds(8));
    stopNode(otherNodes.getFirst());
    assertThat(getRouting().copies()).hasSize(2).allMatch(ShardCopy::isInSync);

    assertThat(awaitSeqNo(startWrite(primary), Nanos.ofMillis(300))).isOne();
  }

  /** The replica cannot tell that no master exists that could have removed it. */
  @Test
  void copyWithoutAStateLeaseRefusesTheSearchOfANodeThatHasOne() {
    cluster.listMasters().forEach(this::stopNode);
    Cancellable filter =
        network.addFilter(
            (source, _, message) ->
                !(source.equals(replica.getAddress())
                    && MessageKinds.computeKind(message).endsWith("Poll")));
    repairs.add(filter::cancelTask);
    simulation.runFor(Nanos.ofSeconds(6));

    sendSearch(primary, replica);
    checked.waitUntilAnswered();

    assertThat(checked.documents.takeFailures())
        .singleElement()
        .asString()
        .contains("most data nodes");
    assertThat(searchCopy(primary, primary)).containsExactly(0L);
  }

  @Test
  void writeAndRefreshAfterAnAcknowledgedRemovalNeedNoMaster() {
    stopNode(replica);
    assertThat(writeDocument(primary)).isOne();
    simulation.runFor(Nanos.ofSeconds(7));
    cluster.listMasters().forEach(this::stopNode);

    simulation.runUntil(startRefresh()::get, Nanos.ofMillis(100));
    assertThat(awaitSeqNo(startWrite(primary), Nanos.ofMillis(300))).isEqualTo(2);
  }

  @Test
  void inSyncCopyAnswersWhileItsNodeIsMarkedOffline() {
    disconnectFromMasters(replica);
    for (int second = 0; second < 10; second++) {
      assertThat(searchCopy(otherNodes.getFirst(), replica)).containsExactly(0L);
      simulation.runFor(Nanos.ofSeconds(1));
    }
  }

  /** The coordinator holds a state lease, and neither it nor the replica learns of the removal. */
  @Test
  void offlineCopyIsNotSearchedAfterARemovalThatTheCoordinatorHasMissed() {
    SimulatedNode coordinator = otherNodes.getFirst();
    disconnectFromMasters(replica);
    simulation.runFor(Nanos.ofSeconds(7));
    assertThat(searchCopy(coordinator, replica)).containsExactly(0L);
    isolateNodes(List.of(coordinator, replica));
    assertThat(awaitSeqNo(startWrite(primary), Nanos.ofSeconds(1))).isOne();

    sendSearch(coordinator, replica);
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
        () -> getState().nodes().values().stream().anyMatch(each -> !each.online()),
        Nanos.ofSeconds(15));
  }

  /** With an interval, only refreshes wait for a removed copy. */
  private void setRefreshInterval() {
    checked.admin.updateIndexSetting(
        primary.getProcess(),
        indices.getFirst().uuid(),
        IndexSettings.REFRESH_INTERVAL.key(),
        "1s");
    simulation.runFor(Nanos.ofSeconds(2));
  }

  private void stopNode(SimulatedNode node) {
    repairs.add(checked.supervisor.holdNode(node));
    node.getMachine().losePower();
  }

  private void isolateNodes(List<SimulatedNode> nodes) {
    network.partitionNetwork(
        nodes.stream().map(SimulatedNode::getAddress).toList(),
        cluster.listNodes().stream()
            .filter(node -> !nodes.contains(node))
            .map(SimulatedNode::getAddress)
            .toList());
  }

  /** Returns the sequence number of the acknowledged write. */
  private long writeDocument(SimulatedNode coordinator) {
    return awaitSeqNo(startWrite(coordinator), Nanos.ofSeconds(20));
  }

  private WriteCall startWrite(SimulatedNode coordinator) {
    return checked
        .documents
        .indexDocuments(coordinator.getProcess(), indices.getFirst(), IDS, WriteOptions.DEFAULT)
        .getFirst();
  }

  private long awaitSeqNo(WriteCall write, long timeoutNanos) {
    simulation.runUntil(() -> write.getResult() != null, timeoutNanos);
    return ((WriteResult.Success) write.getResult()).seqNo();
  }

  private AtomicBoolean startRefresh() {
    AtomicBoolean refreshed = new AtomicBoolean();
    checked.documents.refreshShards(
        primary.getProcess(), indices.getFirst(), IDS, () -> refreshed.set(true));
    return refreshed;
  }

  /** Returns the sequence numbers of the hits of the copy on {@code holder}. */
  private List<Long> searchCopy(SimulatedNode coordinator, SimulatedNode holder) {
    int searchCount = listSearches().size();
    sendSearch(coordinator, holder);
    simulation.runUntil(() -> listSearches().size() > searchCount, Nanos.ofSeconds(20));
    SearchResponse response = listSearches().getLast().getResponse();
    assertThat(response.failures()).isEmpty();
    return response.hits().hits().stream().map(Hit::seqNo).toList();
  }

  private void sendSearch(SimulatedNode coordinator, SimulatedNode holder) {
    checked.documents.searchIndex(
        coordinator.getProcess(),
        indices.getFirst(),
        Preference.parsePreference("_only_nodes:" + holder.getName()),
        Nanos.ofSeconds(15),
        true);
  }

  private List<SearchCall> listSearches() {
    return checked.history.listCalls(SearchCall.class);
  }

  private ClusterState getState() {
    return checked.checker.getLatestState();
  }

  private ShardRouting getRouting() {
    return getState().getShard(new ShardId(indices.getFirst().uuid(), 0));
  }
}
