package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Ids;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.Unit;
import wulan.runtime.codec.FormatVersions;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedNode;
import wulan.snapshot.repository.Repository;
import wulan.snapshot.repository.SnapshotEntry;
import wulan.snapshot.service.RestoreSpec;
import wulan.snapshot.service.SnapshotService;
import wulan.state.ClusterState;
import wulan.state.MasterRequest;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.backup.BackupRequest;
import wulan.state.backup.BackupRun;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.backup.SnapshotSpec;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexState;
import wulan.state.settings.Settings;

/** Snapshots and restores while a repository is unavailable or stalled, or a disk is full. */
class RepositoryFaultScenarioTest {
  private static final RepositoryDefinition DEFINITION = defineRepository("backups");
  private static final String ALLOCATION_KEY = "cluster.routing.allocation.enable";
  private static final int SHARD_COUNT = 8;

  private CheckedCluster checked;

  @ParameterizedTest
  @ValueSource(doubles = {1, 0.4})
  void finishesASnapshotAfterAnOutage(double failureProbability) throws IOException {
    startCluster(1);
    startHeldSnapshot("backups", "first");

    checked.cluster.getRepository().setFailureProbability(failureProbability);
    holdTransfers(false);
    checked.simulation.runFor(Nanos.ofSeconds(300));
    checked.cluster.getRepository().setFailureProbability(0);

    waitUntilIdle();
    assertThat(readStates()).isEqualTo(List.of(SnapshotEntry.State.SUCCESS));
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, 0.4})
  void finishesARestoreAfterAnOutage(double failureProbability) {
    startCluster(1);
    startHeldRestore("restored");

    checked.cluster.getRepository().setFailureProbability(failureProbability);
    setAllocation("all");
    checked.simulation.runFor(Nanos.ofSeconds(300));
    checked.cluster.getRepository().setFailureProbability(0);

    waitUntilIdle();
    assertRestored("restored");
  }

  /** Without that record, a later start would replace a missing store by an empty one. */
  @Test
  void reportsNoRestoredShardBeforeItsWalRecordIsDurable() {
    startCluster(1);
    startHeldRestore("restored");
    List<SimulatedNode> nodes = checked.cluster.listDataNodes();
    holdTransfers(true);
    setAllocation("all");

    nodes.forEach(node -> node.getMachine().setPoolStalled(NodeRuntime.Pool.SYNC, true));
    holdTransfers(false);
    checked.simulation.runFor(Nanos.ofMillis(400));
    assertThat(getState().getIndex("restored").shards())
        .allMatch(shard -> shard.primaryTerm() == 0);

    nodes.forEach(node -> node.getMachine().setPoolStalled(NodeRuntime.Pool.SYNC, false));
    waitUntilIdle();
    assertRestored("restored");
  }

  @Test
  void failsASnapshotWhoseCallsNeverReturn() throws IOException {
    startCluster(1);
    startHeldSnapshot("backups", "first");

    checked.simulation.runFor(Nanos.ofSeconds(610));

    assertThat(getState().backups().runs()).isEmpty();
    holdTransfers(false);
    assertThat(readStates()).containsExactly(SnapshotEntry.State.FAILED);
  }

  @Test
  void finishesASnapshotAfterARemount() throws IOException {
    startUnmountedSnapshot();
    checked.simulation.runFor(Nanos.ofSeconds(60));
    checked.cluster.getRepository().setMounted(true);

    waitUntilIdle();
    assertThat(readStates()).containsExactly(SnapshotEntry.State.SUCCESS);
  }

  @Test
  void commitsASnapshotAfterARemount() throws IOException {
    startCluster(1);
    startHeldSnapshot("backups", "first");
    BackupRun run = getState().backups().listRuns(BackupRun.Snapshot.class).getFirst();
    holdCommits(true);
    holdTransfers(false);
    waitUntil(() -> getState().backups().isFinished(run));

    checked.cluster.getRepository().setMounted(false);
    holdCommits(false);
    checked.simulation.runFor(Nanos.ofSeconds(60));
    checked.cluster.getRepository().setMounted(true);

    waitUntilIdle();
    assertThat(readStates()).containsExactly(SnapshotEntry.State.SUCCESS);
  }

  @Test
  void marksASnapshotAsFailedAfterALateRemount() throws IOException {
    startUnmountedSnapshot();
    checked.simulation.runFor(Nanos.ofSeconds(1300));
    assertThat(getState().backups().runs()).isEmpty();

    checked.cluster.getRepository().setMounted(true);
    checked.simulation.runFor(Nanos.ofSeconds(35));

    assertThat(readStates()).containsExactly(SnapshotEntry.State.FAILED);
  }

  @Test
  void abortsASnapshotOfAnUnmountedRepositoryAndDeletesItAfterTheRemount() throws IOException {
    startUnmountedSnapshot();

    assertThat(deleteAllSnapshots("backups")).contains("not mounted", "were aborted");
    assertThat(getState().backups().runs()).isEmpty();

    checked.simulation.runFor(Nanos.ofSeconds(5));
    checked.cluster.getRepository().setMounted(true);
    checked.simulation.runFor(Nanos.ofSeconds(35));
    assertThat(readStates()).isEmpty();
  }

  @Test
  void refusesToRestoreASnapshotOfALaterFormatVersion() {
    startCluster(1);
    startSnapshot("backups", "first");
    waitUntilIdle();
    StateBuilder unfinalized = new StateBuilder(getState());
    unfinalized.applyChange(new StateChange.SetFormatVersion(FormatVersions.MIN_CLUSTER));

    List<Failure> failures = startRestore(unfinalized.getState(), "restored");

    assertThat(failures).extracting(Failure::status).containsExactly(400);
    assertThat(failures.getFirst().reason()).contains("finalize-upgrade");
    assertThat(getState().getIndex("restored")).isNull();
  }

  @Test
  void reportsTheUnmountOfARepositoryThatHadSnapshotsBeforeItsRegistration() {
    startCluster(1);
    startSnapshot("backups", "first");
    waitUntilIdle();
    submitRequest(new BackupRequest.PutRepository(2, "existing", defineRepository("existing")));
    checked.simulation.runFor(Nanos.ofSeconds(1));

    checked.cluster.getRepository().setMounted(false);

    assertThat(deleteAllSnapshots("existing")).contains("not mounted");
  }

  @Test
  void failsEveryShardOfARestoreAfterOneLongOutage() {
    startCluster(1);
    BackupRun run = startHeldRestore("restored");

    checked.cluster.getRepository().setFailureProbability(1);
    setAllocation("all");
    checked.simulation.runFor(Nanos.ofSeconds(660));

    assertThat(getState().backups().getOutcomes(run.id()).values())
        .hasSize(SHARD_COUNT)
        .allMatch(outcome -> outcome.failure().contains("injected failure"));
  }

  @Test
  void leavesAStalledRepositoryAndUsesAnother() {
    startCluster(1);
    submitRequest(new BackupRequest.PutRepository(2, "stalled", defineRepository("stalled")));
    startHeldSnapshot("stalled", "first");
    checked.cluster.getRepository().stallRepository("stalled");
    holdTransfers(false);
    checked.simulation.runFor(Nanos.ofSeconds(1));

    long healthyRunId = startSnapshot("backups", "second");
    waitUntil(() -> getState().backups().findEnd(healthyRunId) != null);
    String failure = deleteAllSnapshots("stalled");
    submitRequest(new BackupRequest.PutRepository(3, "stalled", null));

    assertThat(getState().backups().findEnd(healthyRunId).failure()).isNull();
    assertThat(failure).contains("has not responded", "were aborted");
    assertThat(getState().backups().runs()).isEmpty();
    assertThat(getState().backups().repositories()).containsOnlyKeys("backups");
  }

  @Test
  void registersANewDirectoryWhileAllThreadsOfAnotherAreStalled() {
    startCluster(1);
    RepositoryDefinition stalled = defineDirectory("stalled");
    submitRequest(new BackupRequest.PutRepository(2, "stalled", stalled));
    checked.cluster.getRepository().stallRepository("stalled");
    checked.cluster.getRepository().setMounted(false); // The new directory is empty.
    SnapshotService service = getClient().services().getSnapshotService();

    Unit result =
        checked.simulation.awaitResult(
            done ->
                getClient()
                    .executeTask(
                        () -> {
                          for (int taskCount = 0; taskCount < 64; taskCount++) {
                            service
                                .getClient()
                                .runTask(
                                    stalled,
                                    Repository::readRoot,
                                    Callback.createCallback(_ -> {}, _ -> {}));
                          }
                          service
                              .getRegistrationCheck()
                              .prepareRegistration(getState(), defineDirectory("new"), true, done);
                        }),
            Nanos.ofSeconds(6));

    assertThat(result).isEqualTo(Unit.INSTANCE);
  }

  private static RepositoryDefinition defineDirectory(String name) {
    return new RepositoryDefinition(name, "fs", Settings.EMPTY.withSetting("location", name));
  }

  @Test
  void deletesAnAbortedSnapshotThatALateRegistrationListsAgain() throws IOException {
    startCluster(1);
    startHeldSnapshot("backups", "first");
    BackupRun.Snapshot run = getState().backups().listRuns(BackupRun.Snapshot.class).getFirst();
    submitRequest(new BackupRequest.DropSnapshots("backups", List.of(run.id()), DEFINITION));
    checked.simulation.runFor(Nanos.ofSeconds(5));
    assertThat(readStates()).isEmpty();

    new Repository(DEFINITION, checked.cluster.getRepository(), FormatVersions.BASE)
        .registerSnapshot(run, getState().clusterUuid());
    holdTransfers(false);
    startSnapshot("backups", "second");
    waitUntilIdle();
    checked.simulation.runFor(Nanos.ofSeconds(5));

    assertThat(readStates()).containsExactly(SnapshotEntry.State.SUCCESS);
  }

  @Test
  void deletesASnapshotThatADeposedMasterRegistersAfterItsDeletion() throws IOException {
    startCluster(1);
    startHeldSnapshot("backups", "first");
    BackupRun.Snapshot run = getState().backups().listRuns(BackupRun.Snapshot.class).getFirst();
    holdTransfers(false);
    waitUntilIdle();
    submitRequest(new BackupRequest.DropSnapshots("backups", List.of(run.id()), DEFINITION));
    checked.simulation.runFor(Nanos.ofSeconds(5));
    assertThat(readStates()).isEmpty();

    // No change of the cluster state follows this write.
    new Repository(DEFINITION, checked.cluster.getRepository(), FormatVersions.BASE)
        .registerSnapshot(run, getState().clusterUuid());
    assertThat(readStates()).hasSize(1);
    checked.simulation.runFor(Nanos.ofSeconds(25));

    assertThat(readStates()).isEmpty();
  }

  @Test
  void deletesTheBlobsOfFailedUploadsInAFullRepository() throws IOException {
    startCluster(1);
    checked.cluster.getRepository().refuseWrites("-manifest-");

    startSnapshot("backups", "first");
    waitUntilIdle();

    assertThat(readStates()).containsExactly(SnapshotEntry.State.FAILED);
    assertThat(checked.cluster.getRepository().listBlobNames())
        .noneMatch(name -> name.startsWith("shards/"));
  }

  @Test
  void keepsASnapshotRestorableIfTheRootRefusesItsDeletion() {
    startCluster(1);
    long runId = startSnapshot("backups", "first");
    waitUntilIdle();
    checked.cluster.getRepository().refuseWrites("root");

    submitRequest(new BackupRequest.DropSnapshots("backups", List.of(runId), DEFINITION));
    checked.simulation.runFor(Nanos.ofSeconds(5));
    startRestore("restored");

    waitUntilIdle();
    assertRestored("restored");
  }

  @Test
  void movesRestoredShardsOffADiskThatFillsAfterTheirPlacement() {
    startCluster(1);
    startHeldRestore("restored");
    SimulatedNode fullNode = checked.cluster.listDataNodes().getFirst();
    fullNode.getMachine().setPoolStalled(NodeRuntime.Pool.BACKGROUND, true);
    setAllocation("all");
    assertThat(getState().getIndex("restored").shards())
        .anyMatch(shard -> shard.findCopy(fullNode.getProcess().getIdentity().id()) != null);

    SimulatedDisk disk = fullNode.getMachine().getDisk();
    disk.setCapacity(disk.getUsedBytes() * 103 / 100);
    fullNode.getMachine().setPoolStalled(NodeRuntime.Pool.BACKGROUND, false);

    waitUntilIdle();
    assertThat(getState().getIndex("restored").shards())
        .allMatch(shard -> shard.findActivePrimary(getState()) != null)
        .noneMatch(shard -> shard.findCopy(fullNode.getProcess().getIdentity().id()) != null);

    // Deleting the stores that the source index has left needs space for a WAL record.
    disk.setCapacity(2 * disk.getUsedBytes());
    assertRestored("restored");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void keepsAClosedIndexUntilItsReplacementIsWholeWhileNodesFail(long seed) {
    startCluster(seed);
    IndexUuid closed = getState().getIndex("listings").metadata().uuid();
    checked.admin.updateIndexSetting(getClient(), closed, IndexBlock.CLOSED.getKey(), true);
    checked.waitUntilAnswered();
    startHeldRestore("listings");
    checked.cluster.getRepository().setFailureProbability(0.3);
    setAllocation("all");

    for (int step = 0; step < 400; step++) {
      SimulatedNode node = checked.cluster.drawElement(checked.cluster.listNodes());
      if (step % 40 == 5 && node.getMachine().isRunning()) {
        node.getMachine().killProcess();
      }
      checked.simulation.runFor(Nanos.ofMillis(25));
      IndexState index = getState().getIndex("listings");
      assertThat(
              index.metadata().uuid().equals(closed)
                  || index.shards().stream().allMatch(shard -> shard.primaryTerm() > 0))
          .as("the closed index or a whole one at step %d", step)
          .isTrue();
    }

    waitUntilIdle();
    assertRestored("listings");
    assertThat(getState().indices()).hasSize(1).doesNotContainKey(closed);
  }

  private void startCluster(long seed) {
    checked = new CheckedCluster(new Simulation(seed), ClusterShape.createShape(2, 1));
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    checked.admin.createIndex(
        getClient(),
        checked.admin.describeIndex("listings", SHARD_COUNT, 0, Settings.EMPTY),
        _ -> {});
    checked.cluster.getRepository().createRoot(DEFINITION);
    submitRequest(new BackupRequest.PutRepository(1, DEFINITION.name(), DEFINITION));
    checked.waitUntilGreen(_ -> true);
  }

  private long startSnapshot(String repository, String name) {
    long runId = Ids.generateId(checked.simulation.getRandom());
    SnapshotSpec spec =
        new SnapshotSpec(repository, List.of(), false, false, true, Json.createObject());
    submitRequest(new BackupRequest.StartSnapshot(runId, name, spec));
    return runId;
  }

  /** Returns once the snapshot is registered, and has uploaded nothing. */
  private void startHeldSnapshot(String repository, String name) {
    holdTransfers(true);
    long runId = startSnapshot(repository, name);
    waitUntil(() -> ((BackupRun.Snapshot) getState().backups().runs().get(runId)).sequence() > 0);
  }

  /** Takes a snapshot, and starts its restore while no shard can be allocated. */
  private BackupRun startHeldRestore(String indexName) {
    startSnapshot("backups", "first");
    waitUntilIdle();
    setAllocation("none");
    startRestore(indexName);
    return getState().backups().listRuns(BackupRun.Restore.class).getFirst();
  }

  private void startRestore(String indexName) {
    startRestore(getClient().getState(), indexName);
  }

  /** Returns the failure of the request, if any. */
  private List<Failure> startRestore(ClusterState state, String indexName) {
    List<Failure> failures = new ArrayList<>();
    RestoreSpec spec =
        new RestoreSpec(
            "first",
            _ -> true,
            List.of(),
            false,
            false,
            false,
            _ -> indexName,
            UnaryOperator.identity(),
            Settings.EMPTY);
    NodeProcess client = getClient();
    checked.history.<BackupRun.Restore>sendRequest(
        client,
        "restore",
        callback ->
            client
                .services()
                .getSnapshotService()
                .startRestore(state, "backups", spec, Nanos.ofSeconds(30), callback),
        Callback.createCallback(_ -> {}, exception -> failures.add(exception.getFailure())));
    checked.waitUntilAnswered();
    return failures;
  }

  private void assertRestored(String indexName) {
    checked.waitUntilGreen(_ -> true);
    IndexState index = getState().getIndex(indexName);
    assertThat(IndexBlock.CLOSED.isSet(index.metadata())).isFalse();
    assertThat(index.shards()).allMatch(shard -> shard.primaryTerm() > 1_000_000);
  }

  /** Returns the message of the failure, or null. */
  private String deleteAllSnapshots(String repository) {
    AtomicReference<String> failure = new AtomicReference<>();
    NodeProcess client = getClient();
    checked.history.<Unit>sendRequest(
        client,
        "snapshot deletion",
        callback ->
            client
                .services()
                .getSnapshotService()
                .deleteSnapshots(
                    client.getState(),
                    repository,
                    UnaryOperator.identity(),
                    Nanos.ofSeconds(30),
                    callback),
        Callback.createCallback(_ -> {}, exception -> failure.set(exception.getMessage())));
    checked.waitUntilAnswered();
    return failure.get();
  }

  private void startUnmountedSnapshot() {
    startCluster(1);
    startHeldSnapshot("backups", "first");
    checked.cluster.getRepository().setMounted(false);
    holdTransfers(false);
  }

  private void holdCommits(boolean held) {
    checked
        .cluster
        .listMasters()
        .forEach(node -> node.getMachine().setPoolStalled(NodeRuntime.Pool.REPOSITORY, held));
  }

  private void holdTransfers(boolean held) {
    checked
        .cluster
        .listDataNodes()
        .forEach(node -> node.getMachine().setPoolStalled(NodeRuntime.Pool.REPOSITORY, held));
  }

  private void setAllocation(String mode) {
    checked.admin.updateClusterSetting(getClient(), ALLOCATION_KEY, mode);
    checked.waitUntilAnswered();
  }

  private void waitUntilIdle() {
    waitUntil(() -> getState().backups().runs().isEmpty());
  }

  private void waitUntil(BooleanSupplier condition) {
    checked.waitUntilSolved(
        () -> condition.getAsBoolean() ? null : "outcomes: " + getState().backups().outcomes());
  }

  private List<SnapshotEntry.State> readStates() throws IOException {
    return new Repository(DEFINITION, checked.cluster.getRepository(), FormatVersions.BASE)
        .readRoot().listSnapshots().stream().map(SnapshotEntry::getState).toList();
  }

  private void submitRequest(MasterRequest request) {
    checked.admin.submitRequest(getClient(), request, _ -> {});
    checked.waitUntilAnswered();
  }

  private ClusterState getState() {
    return checked.checker.getLatestState();
  }

  private NodeProcess getClient() {
    return checked.cluster.listMasters().getFirst().getProcess();
  }

  private static RepositoryDefinition defineRepository(String name) {
    return new RepositoryDefinition(name, "memory", Settings.EMPTY);
  }
}
