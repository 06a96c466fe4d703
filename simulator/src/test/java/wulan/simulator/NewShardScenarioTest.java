package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.SimulatedNode;
import wulan.state.ClusterState;
import wulan.state.index.CreateIndexRequest;
import wulan.state.settings.Settings;

/** The only copy of a new shard is assigned to a process that has died. */
class NewShardScenarioTest {
  private CheckedCluster checked;

  @Test
  void shardThatWasNeverWrittenStartsAfterItsNodeReturnsWithAnOldDisk() {
    startCluster();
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

  private void startCluster() {
    checked = new CheckedCluster(new Simulation(1), ClusterShape.createShape(1, 1));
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
