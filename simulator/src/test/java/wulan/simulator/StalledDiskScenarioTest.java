package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.runtime.Nanos;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.SimulatedNode;
import wulan.state.index.IndexMetadata;
import wulan.state.settings.Settings;

class StalledDiskScenarioTest {
  private final CheckedCluster checked =
      new CheckedCluster(new Simulation(1), ClusterShape.createShape(3, 1));

  @Test
  void nodeWhoseDiskStallsWhileItsCopiesOpenStaysOffline() {
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    checked.simulation.runFor(Nanos.ofSeconds(5));
    SimulatedNode client = checked.cluster.listMasters().getFirst();
    SimulatedNode stalledNode = checked.cluster.listDataNodes().getLast();
    List<IndexMetadata> indices = new ArrayList<>();

    stalledNode.getMachine().setDiskStalled(true);
    checked.admin.createIndex(
        client.getProcess(),
        checked.admin.describeIndex("listings", 3, 1, Settings.EMPTY),
        indices::add);
    checked.simulation.runFor(Nanos.ofSeconds(10));

    for (int second = 0; second < 30; second++) {
      assertThat(
              checked
                  .checker
                  .getLatestState()
                  .getNode(stalledNode.getProcess().getIdentity().id())
                  .online())
          .isFalse();
      checked.simulation.runFor(Nanos.ofSeconds(1));
    }
  }
}
