package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.document.WriteOptions;
import wulan.coordinator.cluster.ClusterService;
import wulan.lease.LeaseTimeouts;
import wulan.master.protocol.Heartbeat;
import wulan.node.NodeServices;
import wulan.replication.testing.StoreModel;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeRuntime;
import wulan.runtime.ShardId;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterHealth;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.fault.MessageKinds;
import wulan.state.ClusterState;
import wulan.state.admin.MoveCopyRequest;
import wulan.state.index.IndexMetadata;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardRouting;

/** Planned stops, moves and restarts. Each test ends with all checks of a random run. */
class RestartScenarioTest {
  /** Shorter than any wait for a lease. */
  private static final long PROMPT_NANOS = LeaseTimeouts.LEASE_NANOS / 2;

  private static final List<String> IDS = List.of("a");

  private final Simulation simulation = new Simulation(1);
  private final List<IndexMetadata> indices = new ArrayList<>();
  private final List<Runnable> repairs = new ArrayList<>();
  private CheckedCluster checked;
  private SimulatedCluster cluster;

  @AfterEach
  void verifyGuarantees() {
    simulation.getNetwork().healPartitions();
    repairs.forEach(Runnable::run);
    checked.verifyGuarantees(() -> indices);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void changesAndRefreshesDoNotWaitForTheLeaseOfANodeThatHasSurrenderedIt(boolean dataNode) {
    startCluster(ClusterShape.createShape(4, 1));
    SimulatedNode node = dataNode ? findHolder(false) : findFollower();
    NodeServices services = node.getProcess().services();

    simulation.<ClusterState>awaitResult(
        done ->
            node.getProcess().executeTask(() -> services.recordCleanShutdown(PROMPT_NANOS, done)),
        PROMPT_NANOS);
    assertThat(services.getClusterService().getStats().leaseValid()).isFalse();
    killNode(node);

    assertThat(measureRefreshNanos()).isLessThan(PROMPT_NANOS);
    assertThat(measureChangeNanos()).isLessThan(PROMPT_NANOS);
  }

  @Test
  void changeWaitsForTheLeaseOfAKilledNode() {
    startCluster(ClusterShape.createShape(4, 1));
    killNode(findHolder(false));

    assertThat(measureChangeNanos()).isGreaterThan(LeaseTimeouts.LEASE_NANOS);
  }

  @Test
  void refreshDoesNotWaitForALeaseAfterAMove() {
    startCluster(ClusterShape.createShape(4, 1));
    NodeId source = findHolder(true).getProcess().getIdentity().id();
    NodeId target =
        getState().nodes().values().stream()
            .filter(node -> node.dataNode() && getRouting().findCopy(node.getId()) == null)
            .findFirst()
            .orElseThrow()
            .getId();
    checked.admin.submitRequest(
        getClient(),
        new MoveCopyRequest(getShardId(), getRouting().primaryAllocationId(), target),
        _ -> {});
    simulation.runUntil(() -> getRouting().findCopy(source) == null, Nanos.ofSeconds(10));

    assertThat(measureRefreshNanos()).isLessThan(PROMPT_NANOS);
  }

  @Test
  void restartedNodeIsMarkedUntilItsStoreHasAppliedItsLog() {
    startCluster(ClusterShape.createShape(2, 1));
    for (int i = 0; i < 3; i++) {
      checked.documents.indexDocuments(getClient(), indices.getFirst(), IDS, WriteOptions.DEFAULT);
      checked.waitUntilAnswered();
    }
    SimulatedNode node = findHolder(true);
    cluster.listDataNodes().forEach(holder -> holder.getMachine().killProcess());
    setIndexingStalled(node, true);
    simulation.runFor(Nanos.ofSeconds(10));

    assertThat(getRouting().listActiveCopies(getState())).hasSize(2);
    assertThat(ClusterHealth.findReplayProblem(getState())).startsWith(node.getName());
    setIndexingStalled(node, false);
    simulation.runFor(Nanos.ofSeconds(1));
    assertThat(ClusterHealth.findReplayProblem(getState())).isNull();
  }

  @Test
  void masterThatCannotVoteSaysSoAlthoughItHasJoined() {
    startCluster(ClusterShape.createShape(2, 1));
    SimulatedNode node = findFollower();
    Cancellable filter =
        simulation
            .getNetwork()
            .addFilter(
                (source, _, message) ->
                    !source.equals(node.getAddress())
                        || !MessageKinds.computeKind(message)
                            .matches(".*(ReadMark|StatusRequest).*"));
    node.getMachine().killProcess();
    simulation.runFor(Nanos.ofSeconds(8));

    ClusterService service = node.getProcess().services().getClusterService();
    assertThat(service.getStats().leaseValid()).isTrue();
    assertThat(service.getStats().voterWaitReason()).contains("waiting for the voters");
    filter.cancelTask();
    simulation.runUntil(() -> service.getStats().voterWaitReason() == null, Nanos.ofSeconds(10));
  }

  /** A witness set that had shrunk to the third node could not grow again without that node. */
  @Test
  void briefEvictionOfOneOfThreeNodesDoesNotMakeCommitsDependOnAnother() {
    ClusterShape dedicated = ClusterShape.createShape(3, 1);
    startCluster(
        new ClusterShape(
            3,
            3,
            true,
            1,
            dedicated.replication(),
            StoreModel.FREE,
            dedicated.entriesPerSnapshot()));
    SimulatedNode evicted = findFollower();
    NodeId evictedId = evicted.getProcess().getIdentity().id();
    Cancellable filter =
        simulation
            .getNetwork()
            .addFilter(
                (source, _, message) ->
                    !(source.equals(evicted.getAddress())
                        && (message instanceof Heartbeat || MessageKinds.reportsRenewal(message))));
    simulation.runUntil(() -> !getState().getNode(evictedId).online(), Nanos.ofSeconds(3));
    simulation.runFor(Nanos.ofMillis(200));

    killNode(
        cluster.listMasters().stream()
            .filter(node -> node != evicted && node != getClient().node())
            .findFirst()
            .orElseThrow());
    filter.cancelTask();

    assertThat(measureChangeNanos()).isLessThan(Nanos.ofSeconds(8));
  }

  @Test
  void fullDataNodesStoreTheMarksOfTwoMasters() {
    startCluster(ClusterShape.createShape(2, 1));
    killNode(findFollower());
    for (SimulatedNode node : cluster.listDataNodes()) {
      SimulatedDisk disk = node.getMachine().getDisk();
      disk.setCapacity(disk.getUsedBytes());
      repairs.add(() -> disk.setCapacity(1 << 30));
    }
    repairs.add(() -> simulation.runFor(Nanos.ofSeconds(2)));
    measureChangeNanos();

    // More than a file of marks holds.
    for (int i = 0; i < 100; i++) {
      assertThat(measureChangeNanos()).isLessThan(PROMPT_NANOS);
    }
  }

  private void startCluster(ClusterShape shape) {
    checked = new CheckedCluster(simulation, shape);
    cluster = checked.cluster;
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    checked.admin.createIndex(
        getClient(), checked.admin.describeIndex("listings", 1, 1, Settings.EMPTY), indices::add);
    checked.waitUntilGreen(_ -> true);
  }

  /** Returns the time of a write and of the refresh after it. */
  private long measureRefreshNanos() {
    return measureNanos(
        done ->
            checked
                .documents
                .indexDocuments(getClient(), indices.getFirst(), IDS, WriteOptions.DEFAULT)
                .getFirst()
                .runOnCompletion(
                    () ->
                        checked.documents.refreshShards(
                            getClient(), indices.getFirst(), IDS, done)));
  }

  private long measureChangeNanos() {
    return measureNanos(
        done -> checked.admin.addField(getClient(), indices.getFirst().uuid(), done));
  }

  private long measureNanos(Consumer<Runnable> request) {
    long startNanos = simulation.getNanos();
    AtomicBoolean done = new AtomicBoolean();
    request.accept(() -> done.set(true));
    simulation.runUntil(done::get, Nanos.ofSeconds(20));
    return simulation.getNanos() - startNanos;
  }

  private void killNode(SimulatedNode node) {
    repairs.add(checked.supervisor.holdNode(node));
    node.getMachine().killProcess();
  }

  private static void setIndexingStalled(SimulatedNode node, boolean stalled) {
    node.getMachine().setPoolStalled(NodeRuntime.Pool.WRITE, stalled);
    node.getMachine().setPoolStalled(NodeRuntime.Pool.REFRESH, stalled);
  }

  private SimulatedNode findHolder(boolean primary) {
    return getRouting().copies().stream()
        .filter(copy -> primary == (copy.allocationId() == getRouting().primaryAllocationId()))
        .map(copy -> cluster.getNode(getState().getNode(copy.nodeId()).getAddress()))
        .findFirst()
        .orElseThrow();
  }

  private SimulatedNode findFollower() {
    return cluster.listMasters().stream()
        .filter(node -> node != getClient().node())
        .findFirst()
        .orElseThrow();
  }

  private NodeProcess getClient() {
    return cluster.findLeader();
  }

  private ShardId getShardId() {
    return new ShardId(indices.getFirst().uuid(), 0);
  }

  private ShardRouting getRouting() {
    return getState().getShard(getShardId());
  }

  private ClusterState getState() {
    return checked.checker.getLatestState();
  }
}
