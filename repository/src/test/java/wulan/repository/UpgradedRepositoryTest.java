package wulan.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.coordinator.repository.Repository;
import wulan.coordinator.repository.RepositoryRoot;
import wulan.runtime.codec.FormatVersions;
import wulan.state.ClusterState;
import wulan.state.Settings;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.backup.BackupChange;
import wulan.state.backup.RepositoryDefinition;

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
  @ExpectedToFail(
      value =
          "The state of release 0.2.0 does not say which of several repositories has had a snapshot.",
      withExceptions = AssertionError.class)
  void refusesAnEmptyMountPointOfOneOfSeveralRepositories(@TempDir Path mountPoint) {
    applyChange(
        new BackupChange.PutRepository(
            "other", new RepositoryDefinition("other", "s3", Settings.EMPTY), false));
    applyChange(new BackupChange.EndRun(1, null));

    assertThatThrownBy(() -> readRoot(mountPoint)).hasMessageContaining("not mounted");
  }

  private RepositoryRoot readRoot(Path location) throws IOException {
    return new Repository(DEFINITION, new FileBlobStore(location), FormatVersions.BASE)
        .readMountedRoot(builder.getState());
  }

  private void applyChange(BackupChange change) {
    builder.applyChange(new StateChange.ChangeBackups(change));
  }
}
