package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import wulan.runtime.Nanos;
import wulan.simulation.Simulation;
import wulan.simulator.client.RandomWorkload;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.simulator.fault.FaultInjector;
import wulan.simulator.history.WriteCall;
import wulan.state.admin.FinalizeUpgradeRequest;
import wulan.state.index.IndexSettings;

/**
 * The change from the 5 s lease of format version 3 to the short lease. {@code LeaseChecker} runs
 * after every event, and each test ends with all checks of a random run.
 */
class LeaseUpgradeScenarioTest {
  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(15);

  @Test
  void writeWaitsForTheLongLeaseBeforeTheFinalization() {
    LeaseFixture fixture = startCluster();
    fixture.isolateNodes(List.of(fixture.replica));
    WriteCall write = fixture.startWrite(fixture.primary);
    fixture.simulation.runFor(Nanos.ofSeconds(3));
    assertThat(fixture.searchCopy(fixture.replica, fixture.replica)).containsExactly(0L);

    fixture.assertReplicaIsFenced(write, TIMEOUT_NANOS);
    fixture.verifyGuarantees();
  }

  @Test
  void nodeThatMissesTheFinalizationIsAwaitedForTheLongLease() {
    LeaseFixture fixture = startCluster();
    fixture.isolateNodes(List.of(fixture.replica));
    finalizeUpgrade(fixture);

    fixture.assertReplicaIsFenced(fixture.startWrite(fixture.primary), TIMEOUT_NANOS);
    fixture.verifyGuarantees();
  }

  @Test
  void mostDataNodesThatMissTheFinalizationAreAwaited() {
    LeaseFixture fixture = startCluster();
    fixture.isolateNodes(fixture.listIsland());
    // The first witnesses are chosen among the remaining nodes.
    fixture.simulation.runFor(Nanos.ofSeconds(3));
    finalizeUpgrade(fixture);

    fixture.assertWaitsForReplica(fixture.startWrite(fixture.primary));
    fixture.verifyGuarantees();
  }

  @Test
  void nodeGivesUpTheLongLeaseWhenItAppliesTheGrantors() {
    LeaseFixture fixture = startCluster();
    finalizeUpgrade(fixture);
    fixture.simulation.runUntil(
        () -> !fixture.getState().grantors().allowsLegacyLease(), Nanos.ofSeconds(1));
    fixture.isolateNodes(List.of(fixture.replica));

    fixture.assertReplicaIsFenced(fixture.startWrite(fixture.primary), Nanos.ofMillis(1200));
    fixture.verifyGuarantees();
  }

  /** The routing has no fence for that removal. */
  @Test
  void removalFromBeforeTheFinalizationIsAwaitedAfterIt() {
    LeaseFixture fixture = startCluster();
    WriteCall write = fixture.removeIsolatedReplica();
    finalizeUpgrade(fixture);
    fixture.checked.admin.updateIndexSetting(
        fixture.primary.getProcess(), fixture.index.uuid(), IndexSettings.REPLICA_COUNT.key(), 2);

    fixture.assertWaitsForReplica(write);
    fixture.verifyGuarantees();
  }

  @Test
  void restartedPrimaryAwaitsARemovalFromBeforeTheFinalization() {
    LeaseFixture fixture = startCluster();
    fixture.removeIsolatedReplica();
    finalizeUpgrade(fixture);
    fixture.restartPrimary();

    fixture.assertLaterWriteWaitsForReplica();
    fixture.verifyGuarantees();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void guaranteesHoldThroughAFinalizationUnderRandomFaults(long seed) {
    Simulation simulation = new Simulation(seed);
    CheckedCluster checked =
        new CheckedCluster(
            simulation, ClusterShape.createShape(simulation.getRandom().nextInt(2, 6), 1));
    SimulatedCluster cluster = checked.cluster;
    cluster.setInitialFormatVersion(3);
    cluster
        .listNodes()
        .forEach(node -> node.getMachine().setClockRate(cluster.drawElement(List.of(0.955, 1.05))));
    RandomWorkload workload =
        new RandomWorkload(cluster, checked.documents, checked.admin, checked.temporaryIndex);
    FaultInjector faults =
        new FaultInjector(
            cluster, checked.supervisor, checked.checker, workload, checked.history::countEvent);
    checked.supervisor.superviseNodes();
    workload.startClients();
    checked.waitUntilSolved(() -> workload.listIndices().isEmpty() ? "no index was created" : null);
    faults.startFaults();
    simulation.runFor(simulation.getRandom().nextLong(Nanos.ofSeconds(12)));
    for (int second = 0; second < 15; second++) {
      if (checked.checker.getLatestState().formatVersion() == 3
          && !cluster.listProcesses().isEmpty()) {
        checked.admin.submitRequest(
            cluster.drawElement(cluster.listProcesses()), new FinalizeUpgradeRequest(), _ -> {});
      }
      simulation.runFor(Nanos.ofSeconds(1));
    }
    faults.stopFaults();
    workload.stopClients();

    checked.verifyGuarantees(workload::listIndices);
    checked.admin.submitRequest(
        cluster.drawElement(cluster.listProcesses()), new FinalizeUpgradeRequest(), _ -> {});
    simulation.runUntil(
        () -> !checked.checker.getLatestState().grantors().allowsLegacyLease(), TIMEOUT_NANOS);
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("wulan.seeds", 20));
  }

  private static LeaseFixture startCluster() {
    LeaseFixture fixture = new LeaseFixture(Long.getLong("wulan.seed", 1), 5);
    fixture.cluster.setInitialFormatVersion(3);
    fixture.startCluster(5);
    assertThat(fixture.getState().grantors().isLegacy()).isTrue();
    return fixture;
  }

  private static void finalizeUpgrade(LeaseFixture fixture) {
    fixture.checked.admin.submitRequest(
        fixture.primary.getProcess(), new FinalizeUpgradeRequest(), _ -> {});
    fixture.simulation.runUntil(() -> !fixture.getState().grantors().isLegacy(), TIMEOUT_NANOS);
  }
}
