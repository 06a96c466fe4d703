package wulan.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.Callback;
import wulan.runtime.Ids;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.Unit;
import wulan.runtime.codec.FormatVersions;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedNode;
import wulan.snapshot.repository.Repository;
import wulan.snapshot.repository.RetentionRegister;
import wulan.snapshot.repository.SnapshotEntry;
import wulan.state.ClusterState;
import wulan.state.MasterRequest;
import wulan.state.admin.MetadataRequest;
import wulan.state.backup.BackupRequest;
import wulan.state.backup.BackupRun;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.backup.SnapshotOwner;
import wulan.state.backup.SnapshotPolicy;
import wulan.state.backup.SnapshotSpec;
import wulan.state.job.Job;
import wulan.state.node.NodeInfo;
import wulan.state.settings.Settings;

/** Schedules, retention and the verification of repositories, in a whole cluster. */
class SnapshotScenarioTest {
  private static final RepositoryDefinition DEFINITION =
      new RepositoryDefinition("backups", "memory", Settings.EMPTY);
  private static final long MINUTE_NANOS = Nanos.ofSeconds(60);

  /** The snapshots of a policy that are in their grace period at a time. */
  private static final int GRACE_COUNT = 2;

  private final CheckedCluster checked =
      new CheckedCluster(new Simulation(1), ClusterShape.createShape(2, 1));

  @BeforeEach
  void startCluster() {
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    checked.admin.createIndex(
        getClient(), checked.admin.describeIndex("listings", 2, 0, Settings.EMPTY), _ -> {});
    checked.cluster.getRepository().createRoot(DEFINITION);
    submitRequest(new BackupRequest.PutRepository(1, DEFINITION.name(), DEFINITION));
    checked.waitUntilGreen(_ -> true);
  }

  @Test
  void keepsTheLatestSnapshotsOfAPolicyThroughElections() throws IOException {
    putPolicy(3, Long.MAX_VALUE);

    for (int minute = 0; minute < 8; minute++) {
      checked.simulation.runFor(MINUTE_NANOS);
      checked.cluster.findLeader().node().getMachine().killProcess();
    }
    // A snapshot starts 20 s after each election, and its retention follows.
    checked.simulation.runFor(MINUTE_NANOS / 2);

    assertThat(listSnapshots()).hasSize(3 + GRACE_COUNT);
    assertThat(isContested()).isFalse();
    List<SnapshotEntry> snapshots = listRetained();
    assertThat(snapshots)
        .hasSize(3)
        .allMatch(entry -> entry.getState() == SnapshotEntry.State.SUCCESS);
    assertThat(snapshots.getLast().startMillis() - snapshots.getFirst().startMillis())
        .isBetween(100_000L, 140_000L);
    assertThat(
            checked.cluster.getRepository().listBlobNames().stream()
                .filter(name -> name.endsWith("-started")))
        .hasSize(3 + GRACE_COUNT);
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

    assertThat(listRetained()).hasSize(4);
    assertThat(listSnapshots()).hasSize(4 + GRACE_COUNT);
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
    assertThat(listRetained()).containsAll(withData).hasSizeBetween(4, 5);
  }

  /** A crash, or a move of the directories, leaves the cluster as the only holder of its token. */
  @Test
  void keepsExpiringAfterEveryNodeHasRestartedFromACopy() throws IOException {
    putPolicy(1, Long.MAX_VALUE);
    checked.simulation.runFor(2 * MINUTE_NANOS);
    SnapshotEntry earlier = listSnapshots().getLast();

    for (SimulatedNode node : checked.cluster.listNodes()) {
      node.getMachine().killProcess();
      node.getMachine().replaceDisk(node.getMachine().getDisk().copyDisk());
    }
    checked.simulation.runFor(5 * MINUTE_NANOS);

    assertThat(isContested()).isFalse();
    assertThat(listSnapshots()).hasSize(1 + GRACE_COUNT).doesNotContain(earlier);
  }

  /** A write can take effect although it fails, so the previous and the next token are both own. */
  @ParameterizedTest
  @ValueSource(doubles = {0.02, 0.1})
  void contestsNoOwnTokenWhileWritesAndMastersFail(double failureProbability) throws IOException {
    putPolicy(1, Long.MAX_VALUE);
    checked.cluster.getRepository().setFailureProbability(failureProbability);
    for (int step = 0; step < 40; step++) {
      checked.simulation.runFor(Nanos.ofSeconds(29));
      SimulatedNode master = checked.cluster.drawElement(checked.cluster.listMasters());
      if (master.getMachine().isRunning()) {
        master.getMachine().killProcess();
      }
    }
    checked.cluster.getRepository().setFailureProbability(0);
    // After five minutes, a snapshot would just have started, and its retention would be pending.
    checked.simulation.runFor(5 * MINUTE_NANOS + Nanos.ofSeconds(10));

    assertThat(isContested()).isFalse();
    assertThat(listRetained()).hasSize(1);
  }

  /**
   * The clone is a second simulation with the same seed and history, so it has the same disks,
   * addresses and paths. The original is down when the clone first applies its retention.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 70})
  void cloneExpiresNoSnapshotIfTheOriginalReturnsWithinTheGracePeriod(int delaySeconds)
      throws IOException {
    SnapshotScenarioTest clone = startClone();
    List<SnapshotEntry> shared = listRetained();

    clone.checked.simulation.runFor(Nanos.ofSeconds(delaySeconds));
    runTogether(clone, 6 * MINUTE_NANOS);

    assertThat(listSnapshots()).containsAll(shared).hasSizeGreaterThan(10);
    assertThat(isContested()).isTrue();
    assertThat(clone.isContested()).isTrue();
  }

  @Test
  void lateCloneExpiresNothingUntilTheOperatorClaimsTheRepository() throws IOException {
    SnapshotScenarioTest clone = startClone();
    checked.simulation.runFor(3 * MINUTE_NANOS);
    List<SnapshotEntry> original = listSnapshots();

    clone.checked.simulation.runFor(5 * MINUTE_NANOS);
    checked.simulation.runFor(5 * MINUTE_NANOS);
    assertThat(listSnapshots()).containsAll(original).hasSizeGreaterThan(10);
    assertThat(isContested()).isTrue();

    claimRepository();
    checked.simulation.runFor(MINUTE_NANOS + Nanos.ofSeconds(5));
    assertThat(listSnapshots()).containsAll(original);
    checked.simulation.runFor(3 * MINUTE_NANOS);
    assertThat(isContested()).isFalse();
    assertThat(listSnapshots()).hasSize(1 + GRACE_COUNT);
  }

  @Test
  void claimOfADeletedCredentialDeletesNoRegister() throws IOException {
    var _ = startClone();
    checked.simulation.runFor(3 * MINUTE_NANOS + Nanos.ofSeconds(30));
    NodeProcess client = getClient();
    String registerName = "retention-" + Ids.formatId(SnapshotOwner.getId(client.getState()));
    requireNonNull(checked.cluster.getRepository().readRegister(registerName));

    client.executeTask(
        () ->
            client
                .services()
                .getSnapshotService()
                .bindCredential(new Job.CredentialId("deleted", "hash"))
                .claimRepository(
                    client.getState(),
                    DEFINITION.name(),
                    Nanos.ofSeconds(5),
                    Callback.createCallback(_ -> {}, _ -> {})));
    checked.simulation.runFor(Nanos.ofSeconds(1));

    assertThat(checked.cluster.getRepository().readRegister(registerName)).isNotNull();
  }

  @Test
  void cleanupOfADeletedCredentialDeletesNoBlob() throws IOException {
    putPolicy(1, Long.MAX_VALUE);
    checked.simulation.runFor(MINUTE_NANOS + Nanos.ofSeconds(5));
    // No snapshot has this sequence number, because its own creation has raised the generation.
    long unusedSequence = listSnapshots().getLast().sequence() + 1;
    String name = "snapshots/" + unusedSequence + "-0123456789ab-started";
    checked.cluster.getRepository().writeBlob(name, new byte[1], 1);
    NodeProcess client = getClient();
    List<Integer> statuses = new ArrayList<>();

    for (Job.CredentialId credential :
        Arrays.asList(new Job.CredentialId("deleted", "hash"), null)) {
      assertThat(checked.cluster.getRepository().readBlob(name)).hasSize(1);
      client.executeTask(
          () ->
              client
                  .services()
                  .getSnapshotService()
                  .getClient()
                  .bindCredential(credential)
                  .sweepRepository(
                      DEFINITION,
                      true,
                      Callback.createCallback(
                          _ -> statuses.add(200),
                          failure -> statuses.add(failure.getFailure().status()))));
      checked.simulation.runFor(Nanos.ofSeconds(1));
    }

    assertThat(statuses).containsExactly(401, 200);
  }

  @Test
  void cloneExpiresNoSnapshotOfAPolicyThatTheOriginalHasDeleted() throws IOException {
    SnapshotScenarioTest clone = startClone();
    List<SnapshotEntry> shared = listRetained();
    submitRequest(new BackupRequest.PutPolicy(3, "minutely", null, false));

    runTogether(clone, 6 * MINUTE_NANOS);

    assertThat(listSnapshots()).containsAll(shared);
    assertThat(clone.isContested()).isTrue();
  }

  /**
   * This cluster is a copy that rehearses an upgrade, and the original still runs release 0.3.0.
   */
  @Test
  void expiresNoSnapshotBesideAnOriginalThatWritesNoToken() throws IOException {
    putPolicy(1, Long.MAX_VALUE);
    checked.simulation.runFor(2 * MINUTE_NANOS + Nanos.ofSeconds(5));
    List<SnapshotEntry> shared = listSnapshots();
    ClusterState state = checked.checker.getLatestState();
    SnapshotSpec spec = state.backups().policies().get("minutely").spec();
    BackupRun.Snapshot foreign =
        new BackupRun.Snapshot(
            99,
            "foreign",
            spec,
            "minutely",
            shared.getLast().startMillis(),
            state.version(),
            new TreeMap<>(),
            0,
            new TreeMap<>());

    new Repository(DEFINITION, checked.cluster.getRepository(), FormatVersions.getLatest())
        .registerSnapshot(foreign, state.clusterUuid());
    checked.simulation.runFor(5 * MINUTE_NANOS);

    assertThat(listSnapshots()).containsAll(shared).hasSize(shared.size() + 6);
    assertThat(isContested()).isTrue();
  }

  @Test
  void expiresTheSnapshotsOfPoliciesOnTwoNamesOfOneRepository() throws IOException {
    submitRequest(
        new BackupRequest.PutRepository(
            2, "second", new RepositoryDefinition("second", "memory", Settings.EMPTY)));
    putPolicy(1, Long.MAX_VALUE);
    SnapshotSpec spec =
        new SnapshotSpec("second", List.of(), false, false, true, Json.createObject());
    SnapshotPolicy other =
        new SnapshotPolicy("other", "", spec, "* * * * *", "UTC", 1, 1, Long.MAX_VALUE, 0, null);
    submitRequest(new BackupRequest.PutPolicy(3, other.name(), other, false));

    checked.simulation.runFor(8 * MINUTE_NANOS + Nanos.ofSeconds(30));

    assertThat(listSnapshots()).hasSize(2 * (1 + GRACE_COUNT));
    assertThat(isContested()).isFalse();
  }

  @Test
  void takesNoOwnSnapshotForForeignAfterTheStateHasDroppedItsRun() throws IOException {
    putPolicy(1, Long.MAX_VALUE);
    checked.simulation.runFor(2 * MINUTE_NANOS + Nanos.ofSeconds(5));
    SnapshotSpec spec =
        checked.checker.getLatestState().backups().policies().get("minutely").spec();
    checked.simulation.runUntil(
        () -> !checked.checker.getLatestState().backups().runs().isEmpty(), 2 * MINUTE_NANOS);
    submitRequest(new BackupRequest.PutPolicy(3, "minutely", null, false));
    for (int number = 0; number < 70; number++) {
      checked.simulation.runFor(Nanos.ofSeconds(2));
      submitRequest(new BackupRequest.StartSnapshot(100 + number, "manual-" + number, spec));
    }

    putPolicy(1, Long.MAX_VALUE);
    checked.simulation.runFor(2 * MINUTE_NANOS);

    assertThat(isContested()).isFalse();
  }

  @Test
  void retainsAMarkedSnapshotAgainAfterThePolicyIsRaised() throws IOException {
    putPolicy(1, Long.MAX_VALUE);
    checked.simulation.runFor(4 * MINUTE_NANOS + Nanos.ofSeconds(5));
    List<SnapshotEntry> listed = listSnapshots();
    assertThat(listRetained()).hasSize(1);

    putPolicy(100, Long.MAX_VALUE);
    checked.simulation.runFor(4 * MINUTE_NANOS);

    assertThat(listRetained()).containsAll(listed);
  }

  @Test
  void endsNoGracePeriodByOneJumpOfTheClock() throws IOException {
    putPolicy(1, Long.MAX_VALUE);
    checked.simulation.runFor(2 * MINUTE_NANOS + Nanos.ofSeconds(5));
    List<SnapshotEntry> listed = listSnapshots();

    shiftClocks(Duration.ofDays(8));
    checked.simulation.runFor(Nanos.ofSeconds(5));

    assertThat(listSnapshots()).hasSize(3).containsAll(listed);
  }

  /**
   * Returns a cluster with this one's state and a policy, which from now on shares its repository.
   */
  private SnapshotScenarioTest startClone() {
    SnapshotScenarioTest clone = new SnapshotScenarioTest();
    clone.startCluster();
    for (SnapshotScenarioTest cluster : List.of(this, clone)) {
      cluster.putPolicy(1, Long.MAX_VALUE);
      cluster.checked.simulation.runFor(2 * MINUTE_NANOS + Nanos.ofSeconds(5));
    }
    assertThat(clone.checked.checker.getLatestState().backups())
        .isEqualTo(checked.checker.getLatestState().backups());
    clone.checked.cluster.getRepository().shareContent(checked.cluster.getRepository());
    clone.checked.cluster.listNodes().forEach(node -> node.getMachine().losePower());
    return clone;
  }

  private void runTogether(SnapshotScenarioTest clone, long nanos) {
    for (long elapsedNanos = 0; elapsedNanos < nanos; elapsedNanos += Nanos.ofSeconds(1)) {
      clone.checked.simulation.runFor(Nanos.ofSeconds(1));
      checked.simulation.runFor(Nanos.ofSeconds(1));
    }
  }

  private void claimRepository() {
    NodeProcess client = getClient();
    checked.simulation.<Unit>awaitResult(
        done ->
            client.executeTask(
                () ->
                    client
                        .services()
                        .getSnapshotService()
                        .claimRepository(
                            client.getState(), DEFINITION.name(), Nanos.ofSeconds(5), done)),
        Nanos.ofSeconds(6));
  }

  private boolean isContested() {
    return checked
        .checker
        .getLatestState()
        .backups()
        .retention()
        .contestedRepositories()
        .contains(DEFINITION.name());
  }

  /** Returns the snapshots without a mark. */
  private List<SnapshotEntry> listRetained() throws IOException {
    Repository repository =
        new Repository(DEFINITION, checked.cluster.getRepository(), FormatVersions.getLatest());
    RetentionRegister.Content content =
        new RetentionRegister(repository, checked.checker.getLatestState().clusterUuid())
            .readContent()
            .content();
    return listSnapshots().stream()
        .filter(entry -> content.findMark(entry.runId()) == null)
        .toList();
  }

  @Test
  void refusesStorageThatRefusesADeletion() {
    checked.cluster.getRepository().refuseWrites("deletion");
    assertThat(verifyRepository()).contains("does not delete", "No space left");
  }

  @Test
  void refusesStorageThatIgnoresADeletion() {
    checked.cluster.getRepository().ignoreDeletions();
    assertThat(verifyRepository()).contains("does not delete");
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
    submitRequest(
        new BackupRequest.PutPolicy(
            Ids.generateId(checked.simulation.getRandom()), policy.name(), policy, false));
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
