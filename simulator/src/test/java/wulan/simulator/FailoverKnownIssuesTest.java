package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.SimulatedNode;
import wulan.state.ClusterState;
import wulan.state.CreateIndexRequest;
import wulan.state.IndexMetadata;
import wulan.state.Settings;

/** Faults after which the master does not act, although it would be safe. */
class FailoverKnownIssuesTest {
  private CheckedCluster checked;

  @Test
  @ExpectedToFail(
      value =
          "A shard that was assigned to a dead process stays red when its node returns with an old disk.",
      withExceptions = AssertionError.class)
  void shardThatWasNeverWrittenStartsAfterItsNodeReturnsWithAnOldDisk() {
    startCluster(1);
    SimulatedNode node = checked.cluster.listDataNodes().getFirst();
    SimulatedDisk image = node.getMachine().getDisk().copyDisk();
    node.getMachine().killProcess();
    checked.simulation.runFor(Nanos.ofSeconds(20));
    Runnable restart = checked.supervisor.holdNode(node);
    node.getMachine().losePower();
    CreateIndexRequest request = createIndex(1, 0, _ -> {});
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

  private void startCluster(int dataNodeCount) {
    checked =
        new CheckedCluster(
            new Simulation(1), ClusterShape.createShape(dataNodeCount, Math.min(3, dataNodeCount)));
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
  }

  private CreateIndexRequest createIndex(
      int shardCount, int replicaCount, Consumer<IndexMetadata> onCreated) {
    CreateIndexRequest request =
        checked.admin.describeIndex("listings", shardCount, replicaCount, Settings.EMPTY);
    checked.admin.createIndex(
        checked.cluster.listMasters().getFirst().getProcess(), request, onCreated);
    return request;
  }
}
