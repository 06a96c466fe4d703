package wulan.state.backup;

import org.jspecify.annotations.Nullable;
import wulan.runtime.Failure;
import wulan.runtime.ShardId;
import wulan.runtime.codec.TypeId;

/** One change of a {@link BackupState}. */
public sealed interface BackupChange {
  /** Registers or replaces a repository, or unregisters it if {@code definition} is null. */
  @TypeId(1)
  record PutRepository(String name, @Nullable RepositoryDefinition definition)
      implements BackupChange {}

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
   */
  @TypeId(6)
  record DropSnapshot(String repository, long runId) implements BackupChange {}

  /** Removes a run. {@code failure} says why a snapshot was not recorded in its repository. */
  @TypeId(5)
  record EndRun(long runId, @Nullable Failure failure) implements BackupChange {}
}
