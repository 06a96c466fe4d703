package wulan.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.NodeId;
import wulan.runtime.WulanException;
import wulan.runtime.codec.FormatVersions;
import wulan.snapshot.repository.Repository;
import wulan.snapshot.repository.RepositorySweep;
import wulan.snapshot.repository.SnapshotEntry;
import wulan.state.ClusterState;
import wulan.state.StateChange;
import wulan.state.StateDelta;
import wulan.state.backup.BackupRun;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.backup.ShardOutcome;
import wulan.state.settings.Settings;

/** Two clusters write to one repository, and delete each other's snapshots. */
class SharedRepositoryTest {
  private static final int VALUE_COUNT = 100;

  private Path directory;
  private Repository repository;
  private SnapshotWriter first;
  private SnapshotWriter second;

  @BeforeEach
  void openRepository(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory;
    repository =
        new Repository(
            new RepositoryDefinition("backups", "fs", Settings.EMPTY),
            new FileBlobStore(directory),
            FormatVersions.BASE);
    repository.createRoot();
    first = new SnapshotWriter(repository, 1, VALUE_COUNT);
    second = new SnapshotWriter(repository, 2, VALUE_COUNT);
  }

  @Test
  void keepsTheBlobsOfAParentThatIsDeletedBeforeItsChildCommits() throws IOException {
    BackupRun.Snapshot parent = first.takeSnapshot();
    BackupRun.Snapshot child = second.registerSnapshot();
    ShardOutcome outcome = second.uploadShard(child);

    deleteSnapshot(parent.id());
    second.commitSnapshot(child, outcome);
    runSweep(new RepositorySweep(repository));

    assertThat(outcome.transferred().bytes()).isLessThan(outcome.total().bytes() / 10);
    assertThat(second.verifySnapshot(child.id())).isEqualTo(VALUE_COUNT);
    assertThat(repository.readRoot().entries()).hasSize(1);
  }

  /** A write whose fsync fails after its rename leaves the replaced value. */
  @Test
  void writesTheRootAgainWhenARetryFindsAChangeThatIsNotDurable() throws IOException {
    Set<Long> runIds = Set.of(first.takeSnapshot().id());
    repository.dropSnapshots(runIds);
    FileBlobStore store = new FileBlobStore(directory);
    String failedTag = store.readRegister("root").tag();
    Files.createFile(directory.resolve("root").resolve("value-replaced"));

    repository.dropSnapshots(runIds);

    String durableTag = store.readRegister("root").tag();
    assertThat(durableTag).isNotEqualTo(failedTag);
    repository.dropSnapshots(runIds);
    assertThat(store.readRegister("root").tag()).isEqualTo(durableTag);
  }

  @ParameterizedTest
  @ValueSource(strings = {"value-", "mirror-"})
  void restoresAndTakesSnapshotsWithOneCorruptFileOfTheRoot(String prefix) throws IOException {
    BackupRun.Snapshot run = first.takeSnapshot();
    Path root = directory.resolve("root");
    Path file = root.resolve(prefix + new FileBlobStore(directory).readRegister("root").tag());
    Files.write(file, new byte[(int) Files.size(file)]);

    assertThat(first.verifySnapshot(run.id())).isEqualTo(VALUE_COUNT);
    second.takeSnapshot();

    assertThat(repository.readRoot().entries()).hasSize(2);
    assertThat(root.toFile().list()).filteredOn(name -> name.startsWith(prefix)).hasSize(1);
  }

  @Test
  void deletesNothingOfALaterSnapshotInADelayedSweep() throws IOException {
    repository.dropSnapshots(Set.of(first.takeSnapshot().id()));
    RepositorySweep delayed = new RepositorySweep(repository);

    BackupRun.Snapshot later = second.takeSnapshot();
    runSweep(delayed);

    assertThat(delayed.getDeletedBytes()).isGreaterThan(VALUE_COUNT * SnapshotWriter.VALUE_BYTES);
    assertThat(second.verifySnapshot(later.id())).isEqualTo(VALUE_COUNT);
  }

  @Test
  void commitsNoSnapshotThatWasDeletedWhileItRan() throws IOException {
    BackupRun.Snapshot run = first.registerSnapshot();
    ShardOutcome outcome = first.uploadShard(run);

    deleteSnapshot(run.id());

    assertThatThrownBy(() -> first.commitSnapshot(run, outcome))
        .hasMessageContaining("was deleted while it ran");
    assertThatThrownBy(() -> first.uploadShard(run)).hasMessageContaining("lacks the marker");
    assertThat(repository.readRoot().entries()).isEmpty();
  }

  @Test
  void restoresManyEqualValuesInBoundedSteps() throws IOException {
    first.takeSnapshot();
    first.addEqualValues(20_000);

    assertThat(first.verifySnapshot(first.takeSnapshot().id())).isEqualTo(VALUE_COUNT + 20_000);
  }

  @Test
  void deletesNoFileThatASnapshotHasNotWritten() throws IOException {
    BackupRun.Snapshot run = first.takeSnapshot();
    Path pack = findPack();
    List<Path> foreignFiles =
        List.of(
            pack.resolveSibling(pack.getFileName() + ".bak"),
            directory.resolve("snapshots/1-notes.txt"),
            directory.resolve("snapshots/1-nested/root"));
    for (Path file : foreignFiles) {
      Files.createDirectories(file.getParent());
      Files.createFile(file);
    }

    deleteSnapshot(run.id());

    assertThat(foreignFiles).allMatch(Files::exists);
    assertThat(pack).doesNotExist();
    assertThat(repository.readRoot().entries()).isEmpty();
  }

  @Test
  void replacesACorruptPackWhoseBytesManyValuesShare() throws IOException {
    BackupRun.Snapshot parent = first.takeSnapshot();
    first.addEqualValues(20_000);
    Path pack = findPack();
    byte[] bytes = Files.readAllBytes(pack);
    bytes[bytes.length - 1] ^= 1;
    Files.write(pack, bytes);

    BackupRun.Snapshot child = first.takeSnapshot();
    deleteSnapshot(parent.id());

    assertThat(first.verifySnapshot(child.id())).isEqualTo(VALUE_COUNT + 20_000);
    assertThat(pack).doesNotExist();
    assertThat(sumPackBytes()).isEqualTo(bytes.length);
  }

  @Test
  void uploadsMoreValuesThanItsHeapHoldsAndReusesThem() throws IOException {
    first.maxHeapBytes = 4000;
    BackupRun.Snapshot parent = first.takeSnapshot();

    for (int round = 0; round < 5; round++) {
      first.changeValues(5);
      BackupRun.Snapshot child = first.registerSnapshot();
      ShardOutcome outcome = first.uploadShard(child);
      first.commitSnapshot(child, outcome);
      deleteSnapshot(parent.id());
      parent = child;

      assertThat(outcome.transferred().bytes()).isLessThan(outcome.total().bytes() / 5);
      assertThat(first.verifySnapshot(child.id())).isEqualTo(VALUE_COUNT);
    }
  }

  @Test
  void failsASnapshotThatAnotherClusterAbandonedAWeekAgo() throws IOException {
    BackupRun.Snapshot parent = first.takeSnapshot();
    BackupRun.Snapshot abandoned = second.registerSnapshot();
    ShardOutcome outcome = second.uploadShard(abandoned);
    deleteSnapshot(parent.id());
    Path pack = findPack();
    first.startMillis = Duration.ofDays(8).toMillis();

    first.takeSnapshot();
    repository.failAbandonedSnapshots(ClusterState.EMPTY, 0);
    assertThat(repository.readRoot().findRun(abandoned.id()).getState())
        .isEqualTo(SnapshotEntry.State.IN_PROGRESS);
    first.takeSnapshot();
    repository.failAbandonedSnapshots(ClusterState.EMPTY, 0);
    runSweep(new RepositorySweep(repository));
    assertThatThrownBy(() -> second.commitSnapshot(abandoned, outcome))
        .hasMessageContaining("abandoned");

    assertThat(repository.readRoot().findRun(abandoned.id()).getState())
        .isEqualTo(SnapshotEntry.State.FAILED);
    assertThat(pack).doesNotExist();
  }

  @Test
  void failsNoSnapshotThatACloneOfTheClusterIsTaking() throws IOException {
    BackupRun.Snapshot run = first.registerSnapshot();
    long clusterUuid = repository.readRoot().findRun(run.id()).clusterUuid();
    StateDelta delta =
        new StateDelta(
            1, 1, 0, List.of(new StateChange.SetMaster(clusterUuid, new NodeId(1), "wulan", 1)));

    repository.failAbandonedSnapshots(ClusterState.EMPTY.applyDelta(delta, delta.toBytes()), 0);

    assertThat(repository.readRoot().findRun(run.id()).getState())
        .isEqualTo(SnapshotEntry.State.IN_PROGRESS);
  }

  @Test
  void createsNoRootBesideExistingSnapshots() throws IOException {
    first.takeSnapshot();
    repository.store().deleteRegister("root");

    assertThatThrownBy(first::takeSnapshot).hasMessageContaining("the root is missing");
    assertThatThrownBy(repository::createRoot).hasMessageContaining("its root is missing");
  }

  @Test
  void reportsNoSuccessIfACloneOfTheClusterHasCommittedItsOwnUpload() throws IOException {
    BackupRun.Snapshot run = first.registerSnapshot();
    ShardOutcome outcome = first.uploadShard(run);
    ShardOutcome cloneOutcome = second.uploadShard(run);
    second.commitSnapshot(run, cloneOutcome);

    assertThatThrownBy(() -> first.commitSnapshot(run, outcome))
        .hasMessageContaining("another cluster");
    second.commitSnapshot(run, cloneOutcome);
    assertThat(second.verifySnapshot(run.id())).isEqualTo(VALUE_COUNT);
  }

  @Test
  void boundsTheUploadsAndTheGarbageOfALongChain() throws IOException {
    int valueCount = 1000;
    int changedCount = 100;
    SnapshotWriter writer = new SnapshotWriter(repository, 3, valueCount);
    BackupRun.Snapshot previous = writer.takeSnapshot();

    for (int round = 0; round < 60; round++) {
      writer.changeValues(changedCount);
      BackupRun.Snapshot run = writer.registerSnapshot();
      long bytesBefore = sumPackBytes();
      writer.commitSnapshot(run, writer.uploadShard(run));
      assertThat(sumPackBytes() - bytesBefore)
          .isLessThanOrEqualTo(changedCount * SnapshotWriter.VALUE_BYTES * 3 / 2);
      deleteSnapshot(previous.id());
      previous = run;
    }

    assertThat(sumPackBytes()).isLessThan(2L * valueCount * SnapshotWriter.VALUE_BYTES);
    assertThat(writer.verifySnapshot(previous.id())).isEqualTo(valueCount);
  }

  @Test
  void keepsEveryListedSnapshotWholeUnderConcurrentWriters() throws Exception {
    try (ExecutorService executor = Executors.newFixedThreadPool(2)) {
      List<Callable<Integer>> writers =
          List.of(() -> takeAndDeleteSnapshots(first, 1), () -> takeAndDeleteSnapshots(second, 2));
      for (Future<Integer> committedCount : executor.invokeAll(writers)) {
        assertThat(committedCount.get()).isPositive();
      }
    }

    assertThat(repository.readRoot().listSnapshots()).isNotEmpty();
    for (SnapshotEntry entry : repository.readRoot().listSnapshots()) {
      assertThat(first.verifySnapshot(entry.runId())).isEqualTo(VALUE_COUNT);
    }
  }

  private int takeAndDeleteSnapshots(SnapshotWriter writer, long seed) throws IOException {
    Random random = new Random(seed);
    int committedCount = 0;
    for (int round = 0; round < 60; round++) {
      writer.changeValues(random.nextInt(10));
      try {
        writer.takeSnapshot();
        committedCount++;
      } catch (IOException | WulanException exception) {
        assertThat(exception).hasMessageContaining("was deleted");
      }
      List<SnapshotEntry> snapshots = repository.readRoot().listSnapshots();
      try {
        if (snapshots.size() > 8) {
          deleteSnapshot(snapshots.get(random.nextInt(snapshots.size())).runId());
        }
      } catch (NoSuchFileException _) {
        // The other writer has deleted a snapshot that was live in this sweep's root.
      }
    }
    return committedCount;
  }

  private void deleteSnapshot(long runId) throws IOException {
    repository.dropSnapshots(Set.of(runId));
    runSweep(new RepositorySweep(repository));
  }

  private static void runSweep(RepositorySweep sweep) throws IOException {
    for (SnapshotEntry.Index index : sweep.listIndices(false)) {
      sweep.sweepIndex(index);
    }
    sweep.finishSweep();
  }

  private Path findPack() throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths
          .filter(path -> path.getFileName().toString().contains("-values-"))
          .findAny()
          .orElseThrow();
    }
  }

  private long sumPackBytes() throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths
          .filter(path -> path.getFileName().toString().contains("-values-"))
          .mapToLong(path -> path.toFile().length())
          .sum();
    }
  }
}
