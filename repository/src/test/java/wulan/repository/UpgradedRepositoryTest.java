package wulan.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.runtime.codec.FormatVersions;
import wulan.snapshot.repository.Repository;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.settings.Settings;

/** A repository that an earlier release has registered, and that has no root. */
class UpgradedRepositoryTest {
  private static final RepositoryDefinition DEFINITION =
      new RepositoryDefinition("backups", "fs", Settings.EMPTY);

  @TempDir Path location;

  @Test
  void refusesAnEmptyMountPoint() {
    assertThatThrownBy(() -> openRepository(location).readRoot())
        .hasMessageContaining("not mounted");
    assertThat(location).isEmptyDirectory();
  }

  @Test
  void refusesAMissingDirectory() {
    assertThatThrownBy(() -> openRepository(location.resolve("market")).readRoot())
        .hasMessageContaining("not mounted");
    assertThat(location).isEmptyDirectory();
  }

  @Test
  void reportsNoDeletionInAnEmptyMountPoint() {
    assertThatThrownBy(() -> openRepository(location).dropSnapshots(Set.of(1L)))
        .hasMessageContaining("not mounted");
  }

  @Test
  void convertsTheMarkerOfAnUnusedRepositoryToARoot() throws IOException {
    Path marker = Files.createFile(location.resolve("registered"));

    assertThat(openRepository(location).readRoot().entries()).isEmpty();

    assertThat(marker).doesNotExist();
    assertThat(openRepository(location).findRoot()).isNotNull();
  }

  private static Repository openRepository(Path directory) {
    return new Repository(DEFINITION, new FileBlobStore(directory), FormatVersions.getLatest());
  }
}
