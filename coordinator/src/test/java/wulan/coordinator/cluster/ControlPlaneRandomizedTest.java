package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import wulan.coordinator.cluster.ControlPlaneCluster.Node;
import wulan.runtime.Nanos;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.SimulatedNetwork;
import wulan.state.MasterClient;

/** Random faults against the invariants of the cluster. {@code -Dwulan.seeds} adds runs. */
class ControlPlaneRandomizedTest {
  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("wulan.seeds", 100));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsOneHistoryAndNoStaleLeaseAndRecovers(int seed) {
    ControlPlaneCluster cluster =
        new ControlPlaneCluster(seed, seed % 7 == 0 ? 1 : 3, 1 + seed % 5, seed % 3 == 0);
    SplittableRandom random = cluster.simulation.getRandom();
    cluster.nodes.forEach(node -> node.machine.setClockRate(random.nextDouble(0.955, 1.05)));
    cluster.nodes.subList(0, cluster.masters.size() + 1).forEach(Node::startNode);
    cluster.awaitConvergence();
    Node unreliable =
        cluster.masters.size() == 1 || random.nextBoolean()
            ? cluster.dataNodes.getFirst()
            : cluster.masters.getFirst();
    SimulatedDisk backup = unreliable.machine.getDisk().copyDisk();
    cluster.network.setConditions(
        new SimulatedNetwork.Conditions(
            Nanos.ofMillis(1 + random.nextInt(20)), random.nextDouble(0.05), 0.05, 0.05));
    for (int step = 0; step < 60; step++) {
      Node node = cluster.nodes.get(random.nextInt(cluster.nodes.size()));
      switch (random.nextInt(16)) {
        case 0 -> node.machine.killProcess();
        case 1 -> node.machine.losePower();
        case 2 -> node.machine.setPaused(true);
        case 3, 4 ->
            cluster.isolateNode(
                cluster.nodes.stream().filter(_ -> random.nextInt(3) == 0).toArray(Node[]::new));
        case 5 ->
            cluster.network.blockOneWay(
                node.getAddress(),
                cluster.nodes.get(random.nextInt(cluster.nodes.size())).getAddress());
        case 6 -> node.machine.setDiskStalled(true);
        case 7 -> backup = unreliable.machine.getDisk().copyDisk();
        case 8 -> unreliable.restartWithDisk(backup.copyDisk());
        case 9 -> repairNode(node);
        case 10 -> cluster.network.healPartitions();
        case 11, 12 -> repairAll(cluster);
        default -> {}
      }
      Node client = cluster.nodes.get(random.nextInt(cluster.nodes.size()));
      if (client.machine.isRunning()) {
        client.addIndexAsync("index-" + step, MasterClient.Completion.ACKNOWLEDGED);
      }
      cluster.simulation.runFor(Nanos.ofMillis(random.nextInt(random.nextBoolean() ? 30 : 8000)));
    }
    repairAll(cluster);
    cluster.network.setConditions(SimulatedNetwork.Conditions.RELIABLE);
    cluster.awaitConvergence();
    cluster.dataNodes.getFirst().addIndex("final");
    assertThat(cluster.nodes).allMatch(node -> node.machine.isRunning() && node.hasIndex("final"));
  }

  private static void repairNode(Node node) {
    assertThat(node.machine.getHaltReason()).isNull();
    node.machine.setDiskStalled(false);
    node.machine.setPaused(false);
    if (!node.machine.isRunning()) {
      node.startNode();
    }
  }

  private static void repairAll(ControlPlaneCluster cluster) {
    cluster.network.healPartitions();
    cluster.nodes.forEach(ControlPlaneRandomizedTest::repairNode);
  }
}
