package wulan.state.backup;

import org.jspecify.annotations.Nullable;
import wulan.runtime.Failure;
import wulan.runtime.ShardId;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;

/** One change of a {@link BackupState}. */
public sealed interface BackupChange {
  /**
   * Registers or replaces a repository, or unregisters it if {@code definition} is null.
   *
   * @param hasRoot read only by release 0.3.0
   */
  @TypeId(1)
  record PutRepository(
      String name, @Nullable RepositoryDefinition definition, @Since(3) boolean hasRoot)
      implements BackupChange {}

  /** Occurs in the logs of release 0.3.0, and changes nothing. */
  @TypeId(7)
  @Since(3)
  record PutMarker(String repository) implements BackupChange {}

  /** Keeps the ID under which release 0.3.0 has registered this cluster's snapshots. */
  @TypeId(8)
  @Since(3)
  record PutOwner(SnapshotOwner owner) implements BackupChange {}

  /** Records that {@code token} is about to replace {@code previousToken} in a repository. */
  @TypeId(9)
  @Since(4)
  record PutRetentionToken(long previousToken, long token) implements BackupChange {}

  /** See {@link RetentionState#contestedRepositories}. */
  @TypeId(10)
  @Since(4)
  record SetContested(String repository, boolean contested) implements BackupChange {}

  /** Creates or replaces a policy, or deletes it if {@code policy} is null. */
  @TypeId(2)
  record PutPolicy(String name, @Nullable SnapshotPolicy policy) implements BackupChange {}

  /** Starts or replaces a run. */
  @TypeId(3)
  record PutRun(BackupRun run) implements BackupChange {}

  @TypeId(4)
  record PutOutcome(long runId, ShardId shardId, ShardOutcome outcome) implements BackupChange {}

  /**
   * Records that the snapshot of {@code runId} is about to be deleted, so that no restore starts.
   * It replaces an earlier record of the same repository and snapshot.
   *
   * @param endVersion the state version in which the deletion has ended, or 0 while it is pending
   */
  @TypeId(6)
  record DropSnapshot(String repository, long runId, @Since(3) long endVersion)
      implements BackupChange {

    public boolean isPending() {
      return endVersion == 0;
    }
  }

  /** Removes a run. {@code failure} says why a snapshot was not recorded in its repository. */
  @TypeId(5)
  record EndRun(long runId, @Nullable Failure failure) implements BackupChange {}
}
