package wulan.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.runtime.codec.FormatVersions;
import wulan.snapshot.repository.MountCheck;
import wulan.snapshot.repository.Repository;
import wulan.snapshot.repository.RepositoryRoot;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.backup.BackupChange;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.settings.Settings;

/**
 * A repository that release 0.2.0 has registered, so that it has no marker and no recorded root.
 */
class UpgradedRepositoryTest {
  private static final RepositoryDefinition DEFINITION =
      new RepositoryDefinition("backups", "fs", Settings.EMPTY);

  private final StateBuilder builder = new StateBuilder(ClusterState.EMPTY);

  @BeforeEach
  void registerRepository() {
    applyChange(new BackupChange.PutRepository(DEFINITION.name(), DEFINITION, false));
  }

  @Test
  void acceptsTheEmptyDirectoryOfAnUnusedRepository(@TempDir Path location) throws IOException {
    assertThat(readRoot(location).isMissing()).isTrue();
  }

  @Test
  void refusesAMissingDirectory(@TempDir Path mountPoint) {
    assertThatThrownBy(() -> readRoot(mountPoint.resolve("market")))
        .hasMessageContaining("not mounted");
  }

  @Test
  void refusesAnEmptyMountPointAfterASnapshot(@TempDir Path mountPoint) {
    applyChange(new BackupChange.EndRun(1, null));

    assertThatThrownBy(() -> readRoot(mountPoint)).hasMessageContaining("not mounted");
  }

  @Test
  void refusesAnEmptyMountPointAfterADeletionFromIt(@TempDir Path mountPoint) {
    endSnapshotWithTwoRepositories();
    applyChange(new BackupChange.DropSnapshot(DEFINITION.name(), 1, 0));

    assertThatThrownBy(() -> readRoot(mountPoint)).hasMessageContaining("not mounted");
  }

  @Test
  void refusesTheEmptyMountPointOfAUsedRepositoryUnderAnotherName(@TempDir Path mountPoint) {
    applyChange(new BackupChange.EndRun(1, null));

    assertThatThrownBy(() -> registerAnotherName(mountPoint)).hasMessageContaining("not mounted");
    assertThat(mountPoint).isEmptyDirectory();
  }

  @Test
  void refusesAMissingDirectoryUnderAnotherName(@TempDir Path mountPoint) {
    assertThatThrownBy(() -> registerAnotherName(mountPoint.resolve("market")))
        .hasMessageContaining("not mounted");
    assertThat(mountPoint).isEmptyDirectory();
  }

  /** Before the deletion, its inputs equal those of the test that is expected to fail. */
  @Test
  void acceptsAnUnusedRepositoryBesideAUsedOne(@TempDir Path location) throws IOException {
    endSnapshotWithTwoRepositories();
    assertThat(readRoot(location).isMissing()).isTrue();

    applyChange(new BackupChange.DropSnapshot("other", 1, 0));
    assertThat(readRoot(location).isMissing()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value =
          "The state of release 0.2.0 does not say which of several repositories has had a snapshot.",
      withExceptions = AssertionError.class)
  void refusesAnEmptyMountPointOfOneOfSeveralRepositories(@TempDir Path mountPoint) {
    endSnapshotWithTwoRepositories();

    assertThatThrownBy(() -> readRoot(mountPoint)).hasMessageContaining("not mounted");
  }

  private void registerAnotherName(Path location) throws IOException {
    Repository other =
        new Repository(
            new RepositoryDefinition("other", "fs", Settings.EMPTY),
            new FileBlobStore(location),
            FormatVersions.BASE);
    MountCheck.prepareRegistration(
        other, builder.getState().backups(), Set.of(DEFINITION.name()), true);
  }

  private void endSnapshotWithTwoRepositories() {
    applyChange(
        new BackupChange.PutRepository(
            "other", new RepositoryDefinition("other", "s3", Settings.EMPTY), false));
    applyChange(new BackupChange.EndRun(1, null));
  }

  private RepositoryRoot readRoot(Path location) throws IOException {
    return new Repository(DEFINITION, new FileBlobStore(location), FormatVersions.BASE)
        .readMountedRoot(builder.getState());
  }

  private void applyChange(BackupChange change) {
    builder.applyChange(new StateChange.ChangeBackups(change));
  }
}
