package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.api.document.WriteOptions;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.ShardId;
import wulan.runtime.disk.DiskFile;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedNode;
import wulan.state.ClusterState;
import wulan.state.admin.MetadataRequest;
import wulan.state.index.CreateIndexRequest;
import wulan.state.index.IndexMetadata;
import wulan.state.settings.Settings;

/** The copies of a new shard are assigned to processes that die before they create a store. */
class NewShardScenarioTest {
  private CheckedCluster checked;

  @Test
  void shardThatWasNeverWrittenStartsAfterItsNodeReturnsWithAnOldDisk() {
    startCluster(1);
    SimulatedNode node = checked.cluster.listDataNodes().getFirst();
    SimulatedDisk image = node.getMachine().getDisk().copyDisk();
    node.getMachine().killProcess();
    checked.simulation.runFor(Nanos.ofSeconds(20));
    Runnable restart = checked.supervisor.holdNode(node);
    node.getMachine().losePower();
    CreateIndexRequest request = createIndex();
    checked.simulation.runFor(Nanos.ofSeconds(10));

    checked.checker.allowDiskRollback(node.listIdentities().getLast().id());
    node.getMachine().replaceDisk(image);
    restart.run();
    checked.simulation.runFor(Nanos.ofSeconds(120));

    ClusterState state = checked.checker.getLatestState();
    assertThat(state.getShard(new ShardId(request.uuid(), 0)).findActivePrimary(state))
        .as("the primary")
        .isNotNull();
  }

  /** Both copies are in sync, and neither is unconfirmed, but the missing stores hide no write. */
  @Test
  void shardStartsAfterAllItsNodesFailBeforeTheyCreateAStore() {
    startCluster(2);
    List<SimulatedNode> nodes = checked.cluster.listDataNodes();
    nodes.forEach(node -> node.getMachine().setPoolStalled(NodeRuntime.Pool.BACKGROUND, true));
    CreateIndexRequest request = checked.admin.describeIndex("listings", 1, 1, Settings.EMPTY);
    checked.admin.createIndex(
        checked.cluster.listMasters().getFirst().getProcess(), request, _ -> {});
    checked.simulation.runFor(Nanos.ofSeconds(1));
    ShardId shardId = new ShardId(request.uuid(), 0);
    assertThat(checked.checker.getLatestState().getShard(shardId).copies())
        .hasSize(2)
        .allMatch(copy -> copy.isInSync() && !copy.unconfirmed());

    for (SimulatedNode node : nodes) {
      node.getMachine().losePower();

      node.getMachine().setPoolStalled(NodeRuntime.Pool.BACKGROUND, false);
    }
    checked.simulation.runFor(Nanos.ofSeconds(60));

    ClusterState state = checked.checker.getLatestState();
    assertThat(state.getShard(shardId).listActiveCopies(state)).hasSize(2);
  }

  /** The corruption precedes the shard, so it cannot hide a write of it. */
  @Test
  void shardStartsAfterItsStoreCreationHasFailedOnANodeWithACorruptWal() throws IOException {
    startCluster(1);
    SimulatedNode node = checked.cluster.listDataNodes().getFirst();
    CreateIndexRequest deleted = checked.admin.describeIndex("deleted", 1, 0, Settings.EMPTY);
    NodeProcess client = checked.cluster.listMasters().getFirst().getProcess();
    checked.admin.createIndex(client, deleted, _ -> {});
    checked.simulation.runFor(Nanos.ofSeconds(5));
    IndexMetadata index = checked.checker.getLatestState().getIndex("deleted").metadata();
    checked.documents.indexDocuments(client, index, List.of("a"), WriteOptions.DEFAULT);
    checked.waitUntilAnswered();
    checked.admin.submitRequest(
        client, new MetadataRequest.DeleteIndices(List.of(deleted.uuid())), _ -> {});
    checked.simulation.runFor(Nanos.ofSeconds(5));
    SimulatedDisk disk = node.getMachine().getDisk();
    node.getMachine().killProcess();
    DiskFile segment = disk.getRoot().openDirectory("wal").openFile("segment-0000000001");
    // The parity of a group restores one block.
    SimulatedDisk.corruptByte(segment, 0);
    SimulatedDisk.corruptByte(segment, 4096);
    checked.simulation.runFor(Nanos.ofSeconds(20));

    node.getProcess().engine().failOperationAfter(0);
    CreateIndexRequest request = createIndex();
    checked.simulation.runFor(Nanos.ofSeconds(20));

    ClusterState state = checked.checker.getLatestState();
    assertThat(state.getShard(new ShardId(request.uuid(), 0)).findActivePrimary(state)).isNotNull();
  }

  @Test
  @ExpectedToFail(
      value = "Nothing proves that a shard whose primary has started was never written.",
      withExceptions = AssertionError.class)
  void startedShardThatWasNeverWrittenStartsAgainOnAnOldDisk() {
    startCluster(1);
    SimulatedNode node = checked.cluster.listDataNodes().getFirst();
    SimulatedDisk image = node.getMachine().getDisk().copyDisk();
    node.getMachine().killProcess();
    checked.simulation.runFor(Nanos.ofSeconds(20));
    CreateIndexRequest request = createIndex();
    checked.simulation.runFor(Nanos.ofSeconds(10));

    checked.checker.allowDiskRollback(node.listIdentities().getLast().id());
    node.getMachine().losePower();
    node.getMachine().replaceDisk(image);
    checked.simulation.runFor(Nanos.ofSeconds(120));

    ClusterState state = checked.checker.getLatestState();
    assertThat(state.getShard(new ShardId(request.uuid(), 0)).findActivePrimary(state))
        .as("the primary")
        .isNotNull();
  }

  private void startCluster(int dataNodeCount) {

    checked = new CheckedCluster(new Simulation(1), ClusterShape.createShape(dataNodeCount, 1));

    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
  }

  private CreateIndexRequest createIndex() {
    CreateIndexRequest request = checked.admin.describeIndex("listings", 1, 0, Settings.EMPTY);
    checked.admin.createIndex(
        checked.cluster.listMasters().getFirst().getProcess(), request, _ -> {});
    return request;
  }
}
