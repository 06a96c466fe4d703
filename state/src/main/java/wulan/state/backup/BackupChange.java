package wulan.state.backup;

import org.jspecify.annotations.Nullable;
import wulan.runtime.Failure;
import wulan.runtime.ShardId;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;

/** One change of a {@link BackupState}. */
public sealed interface BackupChange {
  /** Registers or replaces a repository, or unregisters it if {@code definition} is null. */
  @TypeId(1)
  record PutRepository(
      String name, @Nullable RepositoryDefinition definition, @Since(3) boolean hasRoot)
      implements BackupChange {}

  /** Records that the latest registration of {@code repository} has written a marker into it. */
  @TypeId(7)
  @Since(3)
  record PutMarker(String repository) implements BackupChange {}

  @TypeId(8)
  @Since(3)
  record PutOwner(SnapshotOwner owner) implements BackupChange {}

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
