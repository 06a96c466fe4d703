package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.api.document.WriteOptions;
import wulan.api.write.WriteResult;
import wulan.runtime.Nanos;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedNode;
import wulan.state.index.IndexMetadata;
import wulan.state.settings.Settings;

/** A whole cluster whose data nodes have no free byte. */
class FullDiskScenarioTest {
  private final CheckedCluster checked =
      new CheckedCluster(new Simulation(1), ClusterShape.createShape(2, 1));
  private IndexMetadata index;

  @Test
  void dataNodesRestartToGreenAndRefuseWritesUntilSpaceIsFree() {
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    checked.admin.createIndex(
        getClient(),
        checked.admin.describeIndex("listings", 2, 1, Settings.EMPTY),
        created -> index = created);
    checked.waitUntilGreen(_ -> true);
    assertThat(writeDocument()).isInstanceOf(WriteResult.Success.class);

    for (int restart = 0; restart < 3; restart++) {
      for (SimulatedNode node : checked.cluster.listDataNodes()) {
        node.getMachine().killProcess();
        SimulatedDisk disk = node.getMachine().getDisk();
        disk.setCapacity(disk.getUsedBytes());
      }
      checked.simulation.runFor(Nanos.ofSeconds(5));
      checked.waitUntilGreen(_ -> true);
    }

    assertThat(writeDocument())
        .isInstanceOfSatisfying(
            WriteResult.Failed.class,
            refused -> assertThat(refused.failure().reason()).contains("flood-stage watermark"));
    checked
        .cluster
        .listDataNodes()
        .forEach(node -> node.getMachine().getDisk().setCapacity(1 << 30));
    checked.simulation.runFor(Nanos.ofSeconds(1));
    checked.verifyGuarantees(() -> List.of(index));
  }

  private WriteResult writeDocument() {
    var write =
        checked
            .documents
            .indexDocuments(getClient(), index, List.of("id0"), WriteOptions.DEFAULT)
            .getFirst();
    checked.waitUntilAnswered();
    return write.getResult();
  }

  private NodeProcess getClient() {
    return checked.cluster.listMasters().getFirst().getProcess();
  }
}
