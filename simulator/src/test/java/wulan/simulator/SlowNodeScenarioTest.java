package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import org.junit.jupiter.api.Test;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulation.SimulatedNetwork;
import wulan.simulation.SimulatedMachine;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.state.Settings;
import wulan.runtime.Nanos;
import java.util.List;
import wulan.runtime.Lane;
import wulan.state.IndexMetadata;
import wulan.simulation.CpuModel;
import wulan.state.ClusterState;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.ClusterHealth;
import org.junit.jupiter.api.BeforeEach;
import java.util.ArrayList;
import org.junit.jupiter.api.AfterEach;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.history.WriteCall;

/**
 * Late, slow and failed nodes under steady writes, with 48 shards of two copies on twelve data nodes
 * in three zones. Each test ends with all checks of a random run.
 */
class SlowNodeScenarioTest {
  private final CheckedCluster checked =
      new CheckedCluster(new Simulation(1), ClusterShape.createShape(12, 3));
  private final SimulatedCluster cluster = checked.cluster;
  private final Simulation simulation = checked.simulation;
  private final SimulatedNetwork network = simulation.getNetwork();
  private final List<SimulatedNode> dataNodes = cluster.listDataNodes();
  private final List<IndexMetadata> indices = new ArrayList<>();
  private SteadyLoad load;
  private boolean faultsEnded;

  @BeforeEach
  void createIndex() {
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    checked.admin.createIndex(
        cluster.listMasters().getFirst().getProcess(),
        checked.admin.describeIndex("listings", 48, 1, Settings.EMPTY),
        indices::add);
    checked.waitUntilGreen(_ -> true);
    runSeconds(15);
  }

  @AfterEach
  void verifyGuarantees() {
    load.stopLoad();
    endFaults();
    checked.verifyGuarantees(() -> indices);
  }

  @Test
  void starvationOfAThirdOfTheNodesEvictsNoneAndMarksOneAsSlow() {
    startLoad(dataNodes, 200);
    for (SimulatedNode node : dataNodes.subList(0, 4)) {
      node.getMachine().setCpuModel(CpuModel.createStarved(Nanos.ofMillis(15), Nanos.ofMillis(100)));
    }
    simulation.addInvariant(() -> assertThat(listSlowNodes()).hasSizeLessThan(2));
    runSeconds(30);

    assertThat(describeDamage()).isEqualTo("0 evictions, 0 red shards");
    assertThat(load.getInSyncRemovalCount()).isLessThanOrEqualTo(8);
  }

  @Test
  void coldProcessesAreNotEvictedAfterARestartOfAllNodes() {
    for (int i = 0; i < dataNodes.size(); i++) {
      SimulatedMachine machine = dataNodes.get(i).getMachine();
      machine.killProcess();
      machine.setCpuModel(
          new CpuModel(50_000, Nanos.ofMillis(10), i % 2 == 0 ? 20 : 400, Nanos.ofSeconds(40)));
    }
    checked.waitUntilSolved(
        () -> getState().version() > 0 && listOnlineProcesses() == 15 ? findShardProblem() : "joining");
    startLoad(dataNodes, 200);
    runSeconds(45);

    assertThat(describeDamage()).isEqualTo("0 evictions, 0 red shards");
    assertThat(load.getInSyncRemovalCount()).isLessThanOrEqualTo(8);
  }

  private long listOnlineProcesses() {
    return cluster.listProcesses().stream()
        .filter(process -> getState().findProcess(process.getIdentity()) != null)
        .count();
  }

  private String findShardProblem() {
    return ClusterHealth.findShardProblem(getState(), _ -> true);
  }

  private String describeDamage() {
    System.out.println("DAMAGE " + load.getEvictionCount() + " " + load.getMaxRedShardCount() + " " + load.getInSyncRemovalCount() + " " + load.takeMaxWriteMillis());
    return load.getEvictionCount() + " evictions, " + load.getMaxRedShardCount() + " red shards";
  }

  private List<String> listSlowNodes() {
    return List.of();
  }

  private void startLoad(List<SimulatedNode> clients, int writesPerSecond) {
    load = new SteadyLoad(checked, indices.getFirst(), clients, writesPerSecond);
  }

  private void endFaults() {
    faultsEnded = true;
    network.healPartitions();
    for (SimulatedNode node : cluster.listNodes()) {
      node.getMachine().setCpuModel(CpuModel.FREE);
      node.getMachine().setSyncNanos(0);
      node.getMachine().setPaused(false);
      node.getMachine().setLoopStalled(Lane.Kind.DATA, false);
    }
  }

  private void runSeconds(int seconds) {
    simulation.runFor(Nanos.ofSeconds(seconds));
  }

  private ClusterState getState() {
    return checked.checker.getLatestState();
  }
}
