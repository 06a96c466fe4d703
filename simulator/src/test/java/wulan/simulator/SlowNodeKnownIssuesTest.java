package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.runtime.Nanos;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.SimulatedNode;
import wulan.state.IndexMetadata;
import wulan.state.Settings;

class SlowNodeKnownIssuesTest {
  @Test
  @ExpectedToFail(
      value =
          "At most a third of the data nodes are marked as slow, so writes wait for further ones.",
      withExceptions = AssertionError.class)
  void writesRecoverFromTwoSlowNodesOfFour() {
    CheckedCluster checked = new CheckedCluster(new Simulation(1), ClusterShape.createShape(4, 2));
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    List<SimulatedNode> nodes = checked.cluster.listDataNodes();
    List<IndexMetadata> indices = new ArrayList<>();
    checked.admin.createIndex(
        nodes.getFirst().getProcess(),
        checked.admin.describeIndex("listings", 8, 1, Settings.EMPTY),
        indices::add);
    checked.waitUntilGreen(_ -> true);
    SteadyLoad load = new SteadyLoad(checked, indices.getFirst(), nodes, 20);

    nodes.stream()
        .filter(node -> node.getZone().equals("zone-0"))
        .forEach(node -> node.getMachine().setSyncNanos(Nanos.ofSeconds(1)));
    checked.simulation.runFor(Nanos.ofSeconds(60));
    load.takeMaxWriteMillis();
    checked.simulation.runFor(Nanos.ofSeconds(10));

    assertThat(load.takeMaxWriteMillis()).isLessThan(100);
  }
}
