package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.api.document.WriteOptions;
import wulan.api.write.WriteResult;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.history.WriteCall;
import wulan.state.ClusterState;
import wulan.state.CreateIndexRequest;
import wulan.state.IndexSettings;
import wulan.state.Settings;
import wulan.state.ShardRouting;

/** Rollbacks of a disk that go unnoticed, although another machine knows of the lost writes. */
class OldDiskKnownIssuesTest {
  private final Simulation simulation = new Simulation(1);
  private final CheckedCluster checked =
      new CheckedCluster(simulation, ClusterShape.createShape(3, 1));
  private ShardId shardId;

  @Test
  @ExpectedToFail(
      value =
          "A copy that crashes as the master drops the last other one is promoted on a disk that was"
              + " rolled back by less than a heartbeat.",
      withExceptions = AssertionError.class)
  void copyThatCrashesBeforeItsFirstMarkIsNotPromotedOnAnOldDisk() {
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    NodeProcess client = checked.cluster.listMasters().getFirst().getProcess();
    CreateIndexRequest request = checked.admin.describeIndex("listings", 1, 1, Settings.EMPTY);
    checked.admin.createIndex(client, request, _ -> {});
    checked.waitUntilGreen(_ -> true);
    simulation.runFor(Nanos.ofSeconds(2));
    shardId = new ShardId(request.uuid(), 0);
    SimulatedNode primary =
        checked.cluster.getNode(
            getState().getNode(getRouting().findActivePrimary(getState()).nodeId()).getAddress());
    SimulatedDisk image = primary.getMachine().getDisk().copyDisk();
    WriteCall write =
        checked
            .documents
            .indexDocuments(
                primary.getProcess(),
                getState().getIndex(request.uuid()).metadata(),
                List.of("id"),
                WriteOptions.DEFAULT)
            .getFirst();
    simulation.runUntil(() -> write.getResult() instanceof WriteResult.Success, Nanos.ofSeconds(1));
    Runnable restart = checked.supervisor.holdNode(primary);
    primary.getMachine().losePower();
    checked.admin.updateIndexSetting(client, request.uuid(), IndexSettings.REPLICA_COUNT.key(), 0);
    simulation.runFor(Nanos.ofSeconds(5));

    // Ends the checks of the shard, which would report the loss before the assertion does.
    checked.checker.abandonHistory(shardId);
    checked.checker.allowDiskRollback(primary.listIdentities().getLast().id());
    primary.getMachine().replaceDisk(image);
    restart.run();
    simulation.runFor(Nanos.ofSeconds(30));

    boolean servesWithoutTheWrite =
        getRouting().findActivePrimary(getState()) != null
            && primary.getProcess().services().getReplicationService().getDurableSeqNo(shardId) < 0;
    assertThat(servesWithoutTheWrite).as("the old disk serves").isFalse();
  }

  private ClusterState getState() {
    return checked.checker.getLatestState();
  }

  private ShardRouting getRouting() {
    return getState().getShard(shardId);
  }
}
