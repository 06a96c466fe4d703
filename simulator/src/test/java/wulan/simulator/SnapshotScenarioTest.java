package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.runtime.Callback;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.codec.FormatVersions;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedNode;
import wulan.snapshot.repository.Repository;
import wulan.snapshot.repository.SnapshotEntry;
import wulan.state.ClusterState;
import wulan.state.MasterRequest;
import wulan.state.admin.MetadataRequest;
import wulan.state.backup.BackupRequest;
import wulan.state.backup.BackupRun;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.backup.SnapshotPolicy;
import wulan.state.backup.SnapshotSpec;
import wulan.state.node.NodeInfo;
import wulan.state.settings.Settings;

/** Schedules, retention and the verification of repositories, in a whole cluster. */
class SnapshotScenarioTest {
  private static final RepositoryDefinition DEFINITION =
      new RepositoryDefinition("backups", "memory", Settings.EMPTY);
  private static final long MINUTE_NANOS = Nanos.ofSeconds(60);

  private final CheckedCluster checked =
      new CheckedCluster(new Simulation(1), ClusterShape.createShape(2, 1));

  @BeforeEach
  void startCluster() {
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    checked.admin.createIndex(
        getClient(), checked.admin.describeIndex("listings", 2, 0, Settings.EMPTY), _ -> {});
    submitRequest(new BackupRequest.PutRepository(1, DEFINITION.name(), DEFINITION));
    checked.waitUntilGreen(_ -> true);
  }

  @Test
  void keepsTheLatestSnapshotsOfAPolicyThroughElections() throws IOException {
    putPolicy(3, Long.MAX_VALUE);

    for (int minute = 0; minute < 6; minute++) {
      checked.simulation.runFor(MINUTE_NANOS);
      checked.cluster.findLeader().node().getMachine().killProcess();
    }
    checked.simulation.runFor(MINUTE_NANOS / 3);

    List<SnapshotEntry> snapshots = listSnapshots();
    assertThat(snapshots)
        .hasSize(3)
        .allMatch(entry -> entry.getState() == SnapshotEntry.State.SUCCESS);
    assertThat(snapshots.getLast().startMillis() - snapshots.getFirst().startMillis())
        .isBetween(100_000L, 140_000L);
    assertThat(
            checked.cluster.getRepository().listBlobNames().stream()
                .filter(name -> name.endsWith("-started")))
        .hasSize(3);
  }

  @Test
  void takesScheduledSnapshotsWhileAnExcludedIndexIsAbsent() throws IOException {
    putPolicy(1, Long.MAX_VALUE, "*", "-scratch");
    checked.simulation.runFor(2 * MINUTE_NANOS);

    assertThat(listSnapshots()).anyMatch(entry -> entry.getState() == SnapshotEntry.State.SUCCESS);
  }

  @Test
  void keepsItsSnapshotsAndItsScheduleWhenTheClockJumps() throws IOException {
    putPolicy(100, Duration.ofDays(7).toMillis());
    checked.simulation.runFor(6 * MINUTE_NANOS);
    int countBefore = listSnapshots().size();

    shiftClocks(Duration.ofDays(8));
    checked.simulation.runFor(Nanos.ofSeconds(5));
    shiftClocks(Duration.ofDays(-8));
    checked.simulation.runFor(2 * MINUTE_NANOS + Nanos.ofSeconds(5));

    // One snapshot at each jump and two on schedule are added.
    assertThat(countBefore).isGreaterThanOrEqualTo(5);
    assertThat(listSnapshots()).hasSizeGreaterThanOrEqualTo(countBefore + 4);
  }

  @Test
  void deletesSnapshotsByAge() throws IOException {
    putPolicy(100, 150_000);

    checked.simulation.runFor(8 * MINUTE_NANOS);

    assertThat(listSnapshots()).hasSize(4);
  }

  @Test
  void reportsPartialSnapshotsAndKeepsTheLastWholeOne() throws IOException {
    putPolicy(1, Long.MAX_VALUE);
    checked.simulation.runFor(MINUTE_NANOS + Nanos.ofSeconds(5));
    SimulatedNode lostNode = checked.cluster.listDataNodes().getFirst();
    checked.supervisor.holdNode(lostNode);
    lostNode.getMachine().losePower();

    checked.simulation.runFor(5 * MINUTE_NANOS);

    assertThat(listSnapshots())
        .extracting(SnapshotEntry::getState)
        .startsWith(SnapshotEntry.State.SUCCESS, SnapshotEntry.State.PARTIAL);
    assertThat(checked.checker.getLatestState().backups().policies().get("minutely").lastFailure())
        .contains("no primary");
  }

  @ParameterizedTest
  @CsvSource({"2, 86400000", "100, 90000"})
  void expiresNoSnapshotOfAnIndexBySnapshotsWithoutOne(int maxCount, long maxAgeMillis)
      throws IOException {
    putPolicy(maxCount, maxAgeMillis);
    checked.simulation.runFor(2 * MINUTE_NANOS + Nanos.ofSeconds(5));
    List<SnapshotEntry> withData = listSnapshots();
    submitRequest(
        new MetadataRequest.DeleteIndices(
            List.copyOf(checked.checker.getLatestState().indices().keySet())));

    checked.simulation.runFor(6 * MINUTE_NANOS);

    assertThat(withData).hasSize(2);
    assertThat(listSnapshots()).containsAll(withData).hasSizeBetween(4, 5);
  }

  @Test
  void expiresNoSnapshotThatACloneOfTheClusterHasStarted() throws IOException {
    putPolicy(1, Long.MAX_VALUE);
    checked.simulation.runFor(MINUTE_NANOS);
    SnapshotEntry shared = listSnapshots().getLast();
    takeSnapshotOfClone(99);
    checked.simulation.runFor(MINUTE_NANOS);
    SnapshotEntry firstAfterCopy = listSnapshots().getLast();

    checked.simulation.runFor(3 * MINUTE_NANOS);

    assertThat(listSnapshots())
        .extracting(SnapshotEntry::name)
        .hasSize(4)
        .startsWith(shared.name(), "foreign-99", firstAfterCopy.name());
  }

  @Test
  void keepsExpiringSnapshotsWhileACloneExpiresItsOwn() throws IOException {
    putPolicy(1, Long.MAX_VALUE);
    checked.simulation.runFor(MINUTE_NANOS);
    for (long runId = 1; runId <= 5; runId++) {
      takeSnapshotOfClone(runId).dropSnapshots(runId > 2 ? Set.of(runId - 1) : Set.of());
      checked.simulation.runFor(MINUTE_NANOS);
    }

    assertThat(listSnapshots()).filteredOn(entry -> entry.name().startsWith("minutely")).hasSize(3);
  }

  @Test
  void expiresNoEarlierSnapshotAfterAStartFromCopiedDirectories() throws IOException {
    putPolicy(1, Long.MAX_VALUE);
    checked.simulation.runFor(MINUTE_NANOS);
    SnapshotEntry original = listSnapshots().getLast();

    restartMastersFromCopies();
    checked.simulation.runFor(4 * MINUTE_NANOS);

    assertThat(listSnapshots()).hasSize(2).startsWith(original);
  }

  @Test
  @ExpectedToFail(
      value = "A block-level clone at the same addresses has the same inputs as a restart.",
      withExceptions = AssertionError.class)
  void expiresNoEarlierSnapshotAfterAStartFromClonedDisks() throws IOException {
    putPolicy(1, Long.MAX_VALUE);
    checked.simulation.runFor(MINUTE_NANOS);
    SnapshotEntry original = listSnapshots().getLast();

    checked.cluster.listNodes().forEach(node -> node.getMachine().losePower());
    checked.simulation.runFor(2 * MINUTE_NANOS);

    assertThat(listSnapshots()).contains(original);
  }

  @Test
  void neitherCommitsNorFailsASnapshotThatRanDuringTheCopy() throws IOException {
    holdTransfers(true);
    putPolicy(1, Long.MAX_VALUE);
    checked.simulation.runFor(MINUTE_NANOS);
    SnapshotEntry original = listSnapshots().getLast();

    restartMastersFromCopies();
    holdTransfers(false);
    checked.simulation.runFor(3 * MINUTE_NANOS);

    assertThat(original.getState()).isEqualTo(SnapshotEntry.State.IN_PROGRESS);
    assertThat(listSnapshots()).hasSize(2).startsWith(original);
  }

  /** The elected master of a copy can fail before it has recorded its own fingerprint. */
  @Test
  void nextMasterOfACopyCommitsNoSnapshotThatRanDuringTheCopy() throws IOException {
    SnapshotEntry original = restartFollowersFromCopiesDuringASnapshot();

    SimulatedNode leader = checked.cluster.findLeader().node();
    var _ = checked.supervisor.holdNode(leader);
    leader.getMachine().killProcess();
    holdTransfers(false);
    checked.simulation.runFor(3 * MINUTE_NANOS);

    assertThat(listSnapshots()).hasSizeGreaterThan(1).startsWith(original);
  }

  @Test
  void movedFollowersFailNoSnapshotAndChangeTheOwnerAfterIt() throws IOException {
    SnapshotEntry original = restartFollowersFromCopiesDuringASnapshot();

    holdTransfers(false);
    checked.simulation.runFor(3 * MINUTE_NANOS);

    assertThat(listSnapshots())
        .hasSize(2)
        .allMatch(entry -> entry.getState() == SnapshotEntry.State.SUCCESS)
        .anyMatch(entry -> entry.runId() == original.runId());
  }

  private SnapshotEntry restartFollowersFromCopiesDuringASnapshot() throws IOException {
    holdTransfers(true);
    putPolicy(1, Long.MAX_VALUE);
    checked.simulation.runFor(MINUTE_NANOS);
    SimulatedNode leader = checked.cluster.findLeader().node();
    for (SimulatedNode node : checked.cluster.listMasters()) {
      if (!node.equals(leader)) {
        restartFromCopy(node);
        checked.simulation.runFor(Nanos.ofSeconds(20));
      }
    }
    assertThat(listSnapshots().getLast().getState()).isEqualTo(SnapshotEntry.State.IN_PROGRESS);
    return listSnapshots().getLast();
  }

  private void holdTransfers(boolean held) {
    checked
        .cluster
        .listDataNodes()
        .forEach(node -> node.getMachine().setPoolStalled(NodeRuntime.Pool.REPOSITORY, held));
  }

  private void restartMastersFromCopies() {
    checked.cluster.listMasters().forEach(SnapshotScenarioTest::restartFromCopy);
  }

  private static void restartFromCopy(SimulatedNode node) {
    node.getMachine().killProcess();
    node.getMachine().replaceDisk(node.getMachine().getDisk().copyDisk());
  }

  private Repository takeSnapshotOfClone(long runId) throws IOException {
    ClusterState state = checked.checker.getLatestState();
    BackupRun.Snapshot foreign =
        new BackupRun.Snapshot(
            runId,
            "foreign-" + runId,
            state.backups().policies().get("minutely").spec(),
            "minutely",
            listSnapshots().getLast().startMillis() + 1000,
            state.version(),
            new TreeMap<>(),
            0,
            new TreeMap<>());
    Repository repository =
        new Repository(DEFINITION, checked.cluster.getRepository(), FormatVersions.BASE);
    long sequence = repository.registerSnapshot(foreign, state.clusterUuid()).sequence();
    repository.commitSnapshot(foreign.withRegistration(sequence, new TreeMap<>()), state, 1, 0);
    return repository;
  }

  @Test
  void refusesStorageThatIgnoresConditions() {
    assertThat(verifyRepository()).isEqualTo("verified");
    checked.cluster.getRepository().ignoreConditions();
    assertThat(verifyRepository()).contains("does not honour conditional writes");
  }

  private String verifyRepository() {
    AtomicReference<String> outcome = new AtomicReference<>();
    NodeProcess client = getClient();
    checked.history.<List<NodeInfo>>sendRequest(
        client,
        "verification",
        callback ->
            client
                .services()
                .getSnapshotService()
                .getVerifier()
                .verifyRepository(client.getState(), DEFINITION, callback),
        Callback.createCallback(
            _ -> outcome.set("verified"), failure -> outcome.set(failure.getMessage())));
    checked.waitUntilAnswered();
    return outcome.get();
  }

  private void putPolicy(int maxCount, long maxAgeMillis, String... indices) {
    SnapshotSpec spec =
        new SnapshotSpec(
            DEFINITION.name(), List.of(indices), false, false, true, Json.createObject());
    SnapshotPolicy policy =
        new SnapshotPolicy(
            "minutely", "", spec, "* * * * *", "UTC", 1, maxCount, maxAgeMillis, 0, null);
    submitRequest(new BackupRequest.PutPolicy(2, policy.name(), policy, true));
  }

  private void shiftClocks(Duration shift) {
    checked.cluster.listNodes().forEach(node -> node.getMachine().shiftWallClock(shift.toMillis()));
  }

  private void submitRequest(MasterRequest request) {
    checked.admin.submitRequest(getClient(), request, _ -> {});
    checked.waitUntilAnswered();
  }

  private List<SnapshotEntry> listSnapshots() throws IOException {
    return new Repository(DEFINITION, checked.cluster.getRepository(), FormatVersions.BASE)
        .readRoot()
        .listSnapshots();
  }

  private NodeProcess getClient() {
    return checked.cluster.listMasters().getFirst().getProcess();
  }
}
