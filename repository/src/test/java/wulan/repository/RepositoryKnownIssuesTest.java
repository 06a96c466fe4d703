package wulan.repository;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.coordinator.repository.Repository;
import wulan.coordinator.repository.SnapshotEntry;
import wulan.runtime.NodeId;
import wulan.runtime.codec.FormatVersions;
import wulan.state.ClusterState;
import wulan.state.Settings;
import wulan.state.StateChange;
import wulan.state.StateDelta;
import wulan.state.backup.BackupRun;
import wulan.state.backup.RepositoryDefinition;

class RepositoryKnownIssuesTest {
  @Test
  @ExpectedToFail(
      value = "A cluster on copied data directories fails the running snapshots of the original.",
      withExceptions = AssertionError.class)
  void failsNoSnapshotThatACloneOfTheClusterIsTaking(@TempDir Path directory) throws IOException {
    Repository repository =
        new Repository(
            new RepositoryDefinition("backups", "fs", Settings.EMPTY),
            new FileBlobStore(directory),
            FormatVersions.BASE);
    BackupRun.Snapshot run = new SnapshotWriter(repository, 1, 1).registerSnapshot();
    long clusterUuid = repository.readRoot().findRun(run.id()).clusterUuid();
    StateDelta delta =
        new StateDelta(
            1, 1, 0, List.of(new StateChange.SetMaster(clusterUuid, new NodeId(1), "wulan", 1)));

    repository.failAbandonedSnapshots(ClusterState.EMPTY.applyDelta(delta, delta.toBytes()), 0);

    assertThat(repository.readRoot().findRun(run.id()).getState())
        .isEqualTo(SnapshotEntry.State.IN_PROGRESS);
  }
}
