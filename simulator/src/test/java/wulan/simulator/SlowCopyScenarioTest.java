package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.replication.group.StreamMessage;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.ShardId;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.SimulatedNode;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.settings.ClusterSettings;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/** The in-sync set of one shard with a copy on a slow node, among six data nodes in two zones. */
class SlowCopyScenarioTest {
  private final CheckedCluster checked =
      new CheckedCluster(new Simulation(1), ClusterShape.createShape(6, 2));
  private final Simulation simulation = checked.simulation;
  private final List<IndexMetadata> indices = new ArrayList<>();
  private final List<Runnable> repairs = new ArrayList<>();
  private SimulatedNode primary;
  private SimulatedNode replica;
  private SteadyLoad load;

  @AfterEach
  void verifyGuarantees() {
    load.stopLoad();
    repairs.forEach(Runnable::run);
    setAllocationMode("all");
    checked.verifyGuarantees(() -> indices);
  }

  @Test
  void shardSurvivesTheFailureOfItsOtherCopy() {
    startLoad(1, Settings.EMPTY);
    setAllocationMode("none");
    markAsSlow(replica);
    runSeconds(20);
    assertThat(load.getInSyncRemovalCount()).isZero();

    stopNode(primary);
    runSeconds(10);

    assertThat(load.getMaxRedShardCount()).isZero();
    assertThat(findPrimaryNode()).isEqualTo(replica);
  }

  @Test
  void shortPausesOfTheSlowNodeRemoveNoCopy() {
    startLoad(1, Settings.EMPTY);
    setAllocationMode("none");
    markAsSlow(replica);

    for (int pauseMillis : List.of(450, 450, 450, 2000, 2000)) {
      replica.getMachine().setPaused(true);
      simulation.runFor(Nanos.ofMillis(pauseMillis));
      replica.getMachine().setPaused(false);
      runSeconds(2);
    }

    assertThat(load.getEvictionCount()).isZero();
    assertThat(load.getInSyncRemovalCount()).isZero();
  }

  /** Its primary removes the copy long before the master marks the node as offline. */
  @Test
  void frozenSlowNodeThatHasAnsweredInTimeDelaysWritesForLessThanTwoSeconds() {
    startLoad(1, Settings.EMPTY);
    setAllocationMode("none");
    markAsSlow(replica);
    runSeconds(2);
    NodeIdentity identity = replica.getProcess().getIdentity();
    load.takeMaxWriteMillis();

    stopNode(replica);
    simulation.runUntil(() -> !getState().findProcess(identity).online(), Nanos.ofMillis(6500));

    assertThat(load.takeMaxWriteMillis()).isLessThan(2000);
  }

  @Test
  void frozenSlowNodeThatHasAnsweredLateDelaysWritesForLessThanFourSeconds() {
    assertThat(measureWriteMillisWithAFrozenSlowNode()).isLessThan(4000);
  }

  @Test
  @ExpectedToFail(
      value = "The late answers of a slow node lengthen its timeout.",
      withExceptions = AssertionError.class)
  void frozenSlowNodeDelaysWritesForLessThanTheFailoverTarget() {
    assertThat(measureWriteMillisWithAFrozenSlowNode()).isLessThan(1200);
  }

  private long measureWriteMillisWithAFrozenSlowNode() {
    startLoad(1, Settings.EMPTY);
    setAllocationMode("none");
    markAsSlow(replica);
    runSeconds(2);
    replica.getMachine().setPaused(true);
    simulation.runFor(Nanos.ofMillis(600));
    replica.getMachine().setPaused(false);
    simulation.runFor(Nanos.ofMillis(100));
    load.takeMaxWriteMillis();

    stopNode(replica);
    runSeconds(8);
    return load.takeMaxWriteMillis();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 10})
  void slowCopyRejoinsAfterASinglePause(int pauseSeconds) {
    startLoad(1, Settings.EMPTY);
    setAllocationMode("none");
    markAsSlow(replica);
    runSeconds(6);
    replica.getMachine().setPaused(true);
    runSeconds(pauseSeconds);
    replica.getMachine().setPaused(false);
    runSeconds(10);

    stopNode(primary);
    runSeconds(10);

    assertThat(load.getMaxRedShardCount()).isZero();
    assertThat(findPrimaryNode()).isEqualTo(replica);
  }

  @ParameterizedTest
  @CsvSource({",5", "1h,60"})
  void slowCopyIsReplacedBeforeItsRemoval(String indexDelay, int expectedDelaySeconds) {
    startLoad(
        1,
        indexDelay == null
            ? Settings.EMPTY
            : Settings.EMPTY.withSetting("index.unassigned.node_left.delayed_timeout", indexDelay));
    simulation.addInvariant(
        () -> assertThat(getRouting().listActiveCopies(getState())).hasSizeGreaterThan(1));
    markAsSlow(replica);
    runSeconds(expectedDelaySeconds - 1);
    assertThat(getRouting().copies().stream().map(this::getNode)).containsOnly(primary, replica);
    runSeconds(6);
    load.takeMaxWriteMillis();

    runSeconds(5);

    assertThat(load.takeMaxWriteMillis()).isLessThan(100);
  }

  @Test
  void slowCopyIsRemovedAtOnceIfTwoOthersAreActive() {
    startLoad(2, Settings.EMPTY);
    setAllocationMode("none");
    markAsSlow(replica);

    runSeconds(1);

    assertThat(load.getInSyncRemovalCount()).isOne();
  }

  /** Acknowledgements keep arriving, so only the lag itself shows that the copy has failed. */
  @Test
  void slowCopyIsRemovedOnceItsLagExceedsFiveSeconds() {
    startLoad(1, Settings.EMPTY);
    setAllocationMode("none");
    markAsSlow(replica);
    long startNanos = simulation.getNanos();
    Cancellable delays =
        simulation
            .getNetwork()
            .addDelayRule(
                (source, _, message) ->
                    source.equals(replica.getAddress()) && message instanceof StreamMessage.Ack
                        ? (simulation.getNanos() - startNanos) / 4
                        : 0);
    repairs.add(delays::cancelTask);

    runSeconds(12);
    assertThat(load.getInSyncRemovalCount()).isZero();
    runSeconds(20);

    assertThat(load.getInSyncRemovalCount()).isOne();
    assertThat(load.takeMaxWriteMillis()).isLessThan(6500);
  }

  @Test
  void primaryOnAFailedSlowNodeFailsOverToAnotherSlowNodeWithoutDelay() {
    startLoad(1, Settings.EMPTY);
    setAllocationMode("none");
    markAsSlow(replica);
    markAsSlow(primary);
    SimulatedNode failedNode = findPrimaryNode();

    failedNode.getMachine().setPaused(true);
    repairs.add(() -> failedNode.getMachine().setPaused(false));
    runSeconds(2);

    assertThat(findPrimaryNode()).isNotEqualTo(failedNode);
  }

  private void startLoad(int replicaCount, Settings settings) {
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    SimulatedNode client = checked.cluster.listMasters().getFirst();
    checked.admin.createIndex(
        client.getProcess(),
        checked.admin.describeIndex("listings", 1, replicaCount, settings),
        indices::add);
    checked.waitUntilGreen(_ -> true);
    primary = findPrimaryNode();
    replica =
        getRouting().copies().stream()
            .map(this::getNode)
            .filter(node -> node != primary)
            .findFirst()
            .orElseThrow();
    load = new SteadyLoad(checked, indices.getFirst(), List.of(client), 10);
  }

  private void setAllocationMode(String mode) {
    checked.admin.updateClusterSetting(
        checked.cluster.listMasters().getFirst().getProcess(),
        ClusterSettings.ALLOCATION_ENABLE.key(),
        mode);
  }

  private void markAsSlow(SimulatedNode node) {
    node.getMachine().setSyncNanos(Nanos.ofMillis(600));
    repairs.add(() -> node.getMachine().setSyncNanos(0));
    simulation.runUntil(
        () -> getState().findProcess(node.getProcess().getIdentity()).slow(), Nanos.ofSeconds(90));
  }

  private void stopNode(SimulatedNode node) {
    repairs.add(checked.supervisor.holdNode(node));
    node.getMachine().losePower();
  }

  private SimulatedNode findPrimaryNode() {
    return getNode(getRouting().findActivePrimary(getState()));
  }

  private SimulatedNode getNode(ShardCopy copy) {
    return checked.cluster.getNode(getState().getNode(copy.nodeId()).getAddress());
  }

  private ShardRouting getRouting() {
    return getState().getShard(new ShardId(indices.getFirst().uuid(), 0));
  }

  private ClusterState getState() {
    return checked.checker.getLatestState();
  }

  private void runSeconds(int seconds) {
    simulation.runFor(Nanos.ofSeconds(seconds));
  }
}
