package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.api.document.WriteOptions;
import wulan.api.write.WriteResult;
import wulan.runtime.Nanos;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.history.WriteCall;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.settings.Settings;

/** The witnesses of a cluster's only data node are its masters. */
class OnlyDataNodeScenarioTest {
  private final List<IndexMetadata> indices = new ArrayList<>();
  private CheckedCluster checked;

  /** A restart reads a majority of the witnesses, so a mark on fewer cannot expose an old disk. */
  @ParameterizedTest
  @CsvSource({"3,1,true", "3,2,false", "3,3,false", "1,1,false"})
  void writeNeedsMostMasters(int masterCount, int stoppedCount, boolean expectedSuccess) {
    startCluster(masterCount);
    List<Runnable> restarts =
        checked.cluster.listMasters().stream().limit(stoppedCount).map(this::stopNode).toList();

    assertThatWriteSucceeds(expectedSuccess, restarts);
  }

  /** The master marks itself offline, and commits for a moment longer. */
  @Test
  void soleMasterStaysAWitnessAfterItsCleanShutdown() {
    startCluster(1);
    NodeProcess master = checked.cluster.listMasters().getFirst().getProcess();
    checked.simulation.<ClusterState>awaitResult(
        done ->
            master.executeTask(
                () -> master.services().recordCleanShutdown(Nanos.ofSeconds(2), done)),
        Nanos.ofSeconds(3));
    checked.simulation.runFor(Nanos.ofSeconds(2));

    assertThatWriteSucceeds(false, List.of(stopNode(master.node())));
  }

  private void assertThatWriteSucceeds(boolean expectedSuccess, List<Runnable> restarts) {
    WriteCall write =
        checked
            .documents
            .indexDocuments(
                checked.cluster.listDataNodes().getFirst().getProcess(),
                indices.getFirst(),
                List.of("a"),
                WriteOptions.DEFAULT)
            .getFirst();
    checked.simulation.runFor(Nanos.ofSeconds(10));

    assertThat(write.getResult() instanceof WriteResult.Success).isEqualTo(expectedSuccess);
    restarts.forEach(Runnable::run);
    checked.verifyGuarantees(() -> indices);
  }

  private void startCluster(int masterCount) {
    ClusterShape shape = ClusterShape.createShape(1, 1);
    checked =
        new CheckedCluster(
            new Simulation(1),
            new ClusterShape(
                masterCount,
                1,
                false,
                1,
                shape.replication(),
                shape.storeModel(),
                shape.entriesPerSnapshot()));
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    checked.admin.createIndex(
        checked.cluster.listMasters().getFirst().getProcess(),
        checked.admin.describeIndex("listings", 1, 0, Settings.EMPTY),
        indices::add);
    checked.waitUntilGreen(_ -> true);
    checked.simulation.runFor(Nanos.ofSeconds(2));
  }

  /** Returns the action that starts {@code node} again. */
  private Runnable stopNode(SimulatedNode node) {
    Runnable restart = checked.supervisor.holdNode(node);
    node.getMachine().killProcess();
    return restart;
  }
}
