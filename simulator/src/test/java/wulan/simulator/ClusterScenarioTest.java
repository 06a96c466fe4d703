package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.api.document.WriteOptions;
import wulan.api.search.SearchResponse;
import wulan.api.write.RefreshPolicy;
import wulan.coordinator.search.routing.Preference;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeRuntime;
import wulan.runtime.ShardId;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.DiskFile;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.SimulatedNetwork;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.fault.MessageKinds;
import wulan.simulator.history.SearchCall;
import wulan.simulator.history.WriteCall;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardCopy;

/**
 * Scripted failures that need the whole cluster. Each test ends with all checks of a random run.
 */
class ClusterScenarioTest {
  private final CheckedCluster checked =
      new CheckedCluster(new Simulation(1), ClusterShape.createShape(3, 1));
  private final SimulatedCluster cluster = checked.cluster;
  private final Simulation simulation = checked.simulation;
  private final SimulatedNetwork network = simulation.getNetwork();
  private final List<IndexMetadata> indices = new ArrayList<>();

  @BeforeEach
  void startCluster() {
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
  }

  @AfterEach
  void verifyGuarantees() {
    network.healPartitions();
    checked.verifyGuarantees(() -> indices);
  }

  /** Scenario 11. */
  @Test
  void recreatedIndexGetsNeitherOldDataNorDelayedWrites() {
    List<IndexMetadata> created = new ArrayList<>();
    checked.admin.submitRequest(
        getClient(),
        checked.admin.describeIndex("temporary", 1, 2, Settings.EMPTY),
        state -> created.add(state.getIndex("temporary").metadata()));
    checked.waitUntilGreen(_ -> true);
    IndexMetadata oldIndex = created.getFirst();
    checked.temporaryIndex.writeDocument(getClient());
    checked.waitUntilAnswered();
    SimulatedNode offlineNode = getReplica(oldIndex);
    offlineNode.getMachine().killProcess();
    Runnable restart = checked.supervisor.holdNode(offlineNode);
    Cancellable delay =
        network.addDelayRule(
            (_, _, message) -> MessageKinds.carriesWriteItems(message) ? Nanos.ofSeconds(30) : 0);
    checked.temporaryIndex.writeDocument(getClient());
    simulation.runFor(Nanos.ofMillis(10));
    delay.cancelTask();
    checked.admin.deleteIndex(getClient(), oldIndex.uuid(), () -> {});
    checked.waitUntilAnswered();
    checked.admin.createIndex(
        getClient(), checked.admin.describeIndex("temporary", 1, 2, Settings.EMPTY), indices::add);
    checked.waitUntilAnswered();
    restart.run();
    simulation.runFor(Nanos.ofSeconds(40));

    IndexMetadata newIndex = indices.getFirst();
    checked.documents.refreshShards(getClient(), newIndex, List.of("any"), () -> {});
    checked.waitUntilGreen(_ -> true);
    for (SimulatedNode node : cluster.listDataNodes()) {
      assertThat(node.getProcess().engine().findVisibleDocuments(getShardId(newIndex))).isEmpty();
      assertThat(node.getProcess().engine().findVisibleDocuments(getShardId(oldIndex))).isNull();
    }
  }

  /** Scenario 29. */
  @Test
  void searchUsesAnotherCopyWhenANodeDiesBetweenQueryAndFetch() {
    IndexMetadata index = createFilledIndex(6, 1);
    List<NodeAddress> killed = new ArrayList<>();
    network.addFilter(
        (_, destination, message) -> {
          if (killed.isEmpty() && MessageKinds.computeKind(message).endsWith("FetchRequest")) {
            killed.add(destination);
            cluster.getNode(destination).getMachine().losePower();
          }
          return true;
        });
    while (killed.isEmpty()) {
      SearchResponse response = searchIndex(index);
      assertThat(response.failures()).isEmpty();
      assertThat(response.hits().hits()).hasSize(6);
    }
  }

  /** Scenario 29. */
  @Test
  void searchReportsUnassignedAndSilentShardsAsFailed() {
    IndexMetadata index = createFilledIndex(3, 0);
    List<SimulatedNode> dataNodes = cluster.listDataNodes();
    dataNodes.get(0).getMachine().killProcess();
    Runnable restart = checked.supervisor.holdNode(dataNodes.get(0));
    simulation.runFor(Nanos.ofSeconds(1));
    dataNodes.get(1).getMachine().setLoopStalled(Lane.Kind.DATA, true);
    SearchResponse response = searchIndex(index);
    assertThat(response.shardCount()).isEqualTo(3);
    assertThat(response.failures()).hasSize(2);
    assertThat(response.hits().hits()).hasSize(1);
    dataNodes.get(1).getMachine().setLoopStalled(Lane.Kind.DATA, false);
    restart.run();
  }

  /** Scenario 38. */
  @Test
  void nodeAppliesStatesWhileClosingAShardBlocks() {
    checked.admin.submitRequest(
        getClient(), checked.admin.describeIndex("deleted", 1, 2, Settings.EMPTY), _ -> {});
    IndexMetadata index = createFilledIndex(1, 2);
    ShardId deletedShard = getShardId(getState().getIndex("deleted").metadata());
    NodeProcess blocked = cluster.listDataNodes().getFirst().getProcess();
    blocked.node().getMachine().setPoolStalled(NodeRuntime.Pool.BACKGROUND, true);
    checked.admin.deleteIndex(getClient(), deletedShard.index(), () -> {});
    for (int minute = 0; minute < 3; minute++) {
      simulation.runFor(Nanos.ofSeconds(60));
      AtomicBoolean acknowledged = new AtomicBoolean();
      checked.admin.addField(getClient(), index.uuid(), () -> acknowledged.set(true));
      simulation.runUntil(acknowledged::get, Nanos.ofSeconds(1));
      assertThat(blocked.getState().version()).isEqualTo(getState().version());
    }
    assertThat(blocked.engine().findVisibleDocuments(deletedShard))
        .as("the store that is being closed")
        .isNotNull();
    blocked.node().getMachine().setPoolStalled(NodeRuntime.Pool.BACKGROUND, false);
  }

  /** Scenario 40. */
  @Test
  void excessWritesAndSearchesAreRejectedAndCopiesStayInSync() {
    IndexMetadata index = createFilledIndex(1, 2);
    long epoch = getState().getShard(getShardId(index)).epoch();
    for (int i = 0; i < 3_000; i++) {
      checked.documents.searchIndex(
          getClient(), index, Preference.NONE, Nanos.ofSeconds(10), false);
      checked.documents.indexDocuments(
          getClient(), index, List.of("a" + i, "b" + i, "c" + i), WriteOptions.DEFAULT);
    }
    checked.waitUntilAnswered();
    assertThat(checked.history.getCounters())
        .containsKeys(
            "search succeeded",
            "search failed with rejected_execution_exception",
            "write item CREATED",
            "write item rejected_execution_exception");
    assertThat(getState().getShard(getShardId(index)).epoch()).isEqualTo(epoch);
  }

  @Test
  void newPrimaryCommitsItsTailOnlyAfterTheOtherCopiesHaveIt() {
    IndexMetadata index = createFilledIndex(1, 2);
    SimulatedNode primary = getPrimary(index);
    SimulatedNode successor = getReplica(index);
    SimulatedNode lagging =
        cluster.listDataNodes().stream()
            .filter(node -> node != primary && node != successor)
            .findFirst()
            .orElseThrow();
    network.partitionNetwork(
        List.of(lagging.getAddress()), List.of(primary.getAddress(), successor.getAddress()));
    Cancellable relayBlock = network.blockRelays();
    WriteCall write = sendWrite(index, "tail");
    simulation.runFor(Nanos.ofMillis(100));
    primary.getMachine().killProcess();
    simulation.runFor(Nanos.ofSeconds(2));
    assertThat(getPrimary(index)).isSameAs(successor);
    assertThat(write.getResult()).isNull();
    assertThat(successor.getProcess().engine().findVisibleDocuments(getShardId(index))).hasSize(1);
    relayBlock.cancelTask();
  }

  @Test
  void writeToANewIndexIsFoundThroughANodeThatMissedItsCreation() {
    SimulatedNode stale =
        cluster.listMasters().stream()
            .filter(node -> node != cluster.findLeader().node() && node != getClient().node())
            .findFirst()
            .orElseThrow();
    network.partitionNetwork(
        List.of(stale.getAddress()),
        cluster.listNodes().stream().map(SimulatedNode::getAddress).toList());
    checked.temporaryIndex.createIndex(getClient());
    simulation.runUntil(
        () -> getClient().getState().getIndex("temporary") != null, Nanos.ofSeconds(1));
    checked.temporaryIndex.writeDocument(getClient());
    simulation.runUntil(
        () -> checked.history.getCounters().containsKey("temporary write succeeded"),
        Nanos.ofSeconds(10));
    checked.temporaryIndex.getDocument(stale.getProcess());
    checked.waitUntilAnswered();
    assertThat(checked.history.getCounters())
        .containsKey("temporary get failed with cluster_block_exception");
  }

  /** The final checks act as the operator, and require the shard to become green. */
  @Test
  void lastCopyThatReadsACorruptWalRecordLeavesTheInSyncSet() throws IOException {
    IndexMetadata index = createFilledIndex(1, 0);
    SimulatedNode node = getPrimary(index);
    corruptFirstWalRecord(node);
    checked.checker.getDamage().recordDamage(node.listIdentities(), true, getState());
    node.getProcess().engine().failOperationAfter(0);
    sendWrite(index, "reopens the store");
    simulation.runFor(Nanos.ofSeconds(30));
    assertThat(getState().getShard(getShardId(index)).copies()).noneMatch(ShardCopy::isInSync);
  }

  @Test
  void newShardOnAnAlreadyCorruptWalSurvivesARestartBeforeItsFirstRecord() throws IOException {
    IndexMetadata index = createFilledIndex(1, 2);
    sendWrite(index, "follows the corrupt record");
    checked.waitUntilAnswered();
    SimulatedNode node = getReplica(index);
    corruptFirstWalRecord(node);
    checked.checker.getDamage().recordDamage(node.listIdentities(), true, getState());
    node.getMachine().killProcess();
    checked.waitUntilGreen(_ -> true);

    node.getMachine().setDiskStalled(true);
    checked.admin.createIndex(
        getClient(), checked.admin.describeIndex("new", 6, 0, Settings.EMPTY), indices::add);
    checked.waitUntilAnswered();
    NodeId nodeId = node.getProcess().getIdentity().id();
    assertThat(getState().getIndex("new").shards())
        .anyMatch(shard -> shard.findCopy(nodeId) != null);
    node.getMachine().killProcess();
    node.getMachine().setDiskStalled(false);
    checked.waitUntilGreen(_ -> true);
  }

  private static void corruptFirstWalRecord(SimulatedNode node) throws IOException {
    Disk wal = node.getMachine().getDisk().getRoot().openDirectory("wal");
    DiskFile segment =
        wal.openFile(
            wal.listFiles().stream()
                .filter(name -> name.startsWith("segment-"))
                .findFirst()
                .orElseThrow());
    // The parity of a group restores one block.
    SimulatedDisk.corruptByte(segment, 40);
    SimulatedDisk.corruptByte(segment, 4096 + 40);
  }

  private IndexMetadata createFilledIndex(int shardCount, int replicaCount) {
    checked.admin.createIndex(
        getClient(),
        checked.admin.describeIndex("listings", shardCount, replicaCount, Settings.EMPTY),
        indices::add);
    checked.waitUntilGreen(_ -> true);
    IndexMetadata index = indices.getFirst();
    checked.documents.indexDocuments(
        getClient(),
        index,
        List.copyOf(CheckedCluster.findIdsByShard(index).values()),
        new WriteOptions(Nanos.ofSeconds(10), RefreshPolicy.IMMEDIATE, 1));
    checked.waitUntilAnswered();
    return index;
  }

  private WriteCall sendWrite(IndexMetadata index, String id) {
    return checked
        .documents
        .indexDocuments(getClient(), index, List.of(id), WriteOptions.DEFAULT)
        .getFirst();
  }

  private SearchResponse searchIndex(IndexMetadata index) {
    int searchCount = checked.history.listCalls(SearchCall.class).size();
    checked.documents.searchIndex(getClient(), index, Preference.NONE, Nanos.ofSeconds(10), true);
    checked.waitUntilAnswered();
    return checked.history.listCalls(SearchCall.class).get(searchCount).getResponse();
  }

  private NodeProcess getClient() {
    return cluster.listMasters().getFirst().getProcess();
  }

  private ClusterState getState() {
    return checked.checker.getLatestState();
  }

  private SimulatedNode getPrimary(IndexMetadata index) {
    return getNode(getState().getShard(getShardId(index)).findActivePrimary(getState()));
  }

  /** Returns the replica that the master promotes first. */
  private SimulatedNode getReplica(IndexMetadata index) {
    return getState().getShard(getShardId(index)).copies().stream()
        .map(this::getNode)
        .filter(node -> node != getPrimary(index))
        .findFirst()
        .orElseThrow();
  }

  private SimulatedNode getNode(ShardCopy copy) {
    return cluster.getNode(getState().getNode(copy.nodeId()).getAddress());
  }

  private static ShardId getShardId(IndexMetadata index) {
    return new ShardId(index.uuid(), 0);
  }
}
