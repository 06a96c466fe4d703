package wulan.state.backup;

import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Failure;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.state.ClusterState;
import wulan.state.MasterRequest;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;
import wulan.state.index.Template;
import wulan.state.settings.Settings;

/** A change of the {@link BackupState} that the master is asked for. Each can be repeated. */
public sealed interface BackupRequest extends MasterRequest {
  @Override
  default boolean canActForClient() {
    return switch (this) {
      case PutRepository _,
          RecordContest _,
          PutPolicy _,
          StartSnapshot _,
          DropSnapshots _,
          StartRestore _ ->
          true;
      case DrawRetentionToken _,
          StartScheduledSnapshot _,
          RecordRegistration _,
          EndDeletions _,
          EndSnapshot _,
          ReportOutcome _ ->
          false;
    };
  }

  /** Registers a repository, or unregisters it if {@code definition} is null. */
  @TypeId(28801)
  record PutRepository(long requestId, String name, @Nullable RepositoryDefinition definition)
      implements BackupRequest {}

  /** Draws the successor of {@code token}, unless it has one; see {@link RetentionState}. */
  @TypeId(28818)
  @Since(4)
  record DrawRetentionToken(long token) implements BackupRequest {}

  /** Records whether the repository is contested, if it is still registered. */
  @TypeId(28819)
  @Since(4)
  record RecordContest(RepositoryDefinition definition, boolean contested)
      implements BackupRequest {}

  /** Creates or replaces a policy, or deletes it if {@code policy} is null. */
  @TypeId(28802)
  record PutPolicy(long requestId, String name, @Nullable SnapshotPolicy policy, boolean createOnly)
      implements BackupRequest {}

  @TypeId(28803)
  record StartSnapshot(long runId, String snapshotName, SnapshotSpec spec)
      implements BackupRequest {}

  /** Starts the next snapshot of a policy whose last start is still {@code lastStartMillis}. */
  @TypeId(28804)
  record StartScheduledSnapshot(
      long runId, String snapshotName, String policyName, long lastStartMillis)
      implements BackupRequest {}

  /** Records that the repository has registered a snapshot, so that its shards can be uploaded. */
  @TypeId(28805)
  record RecordRegistration(long runId, long sequence, SortedMap<IndexUuid, String> parents)
      implements BackupRequest {}

  /**
   * Permits the deletion of snapshots, unless one is being restored, and aborts the running ones.
   *
   * @param definition the one that the sender uses, which must still be registered; or null
   */
  @TypeId(28809)
  record DropSnapshots(
      String repository,
      List<Long> runIds,
      @Since(value = 3, droppable = true) @Nullable RepositoryDefinition definition)
      implements BackupRequest {}

  /** Records that the root of {@code repository} has dropped {@code runIds}, or cannot do so. */
  @TypeId(28813)
  @Since(3)
  record EndDeletions(String repository, List<Long> runIds) implements BackupRequest {}

  /** Ends a snapshot, which its repository has recorded unless there is a {@code failure}. */
  @TypeId(28806)
  record EndSnapshot(long runId, @Nullable Failure failure) implements BackupRequest {}

  /**
   * Records how the transfers of {@code shardIds} have ended. A restored copy on the sender becomes
   * the primary if it still has {@code allocationId}, which the master's own reports leave 0.
   *
   * @param statusVersion that of the sender's node before its first attempt, or 0. A failure counts
   *     only if it is unchanged, because the attempts of an isolated node say nothing of the shard
   */
  @TypeId(28807)
  record ReportOutcome(
      long runId,
      List<ShardId> shardIds,
      long allocationId,
      ShardOutcome outcome,
      @Since(value = 3, droppable = true) long statusVersion)
      implements BackupRequest {}

  /**
   * Creates the indices of a restore, and replaces closed ones of the same names.
   *
   * @param settingChanges as for {@link Settings#applyChanges}, for each index
   * @param clusterSettings the persistent settings to restore, or null
   * @param readVersion a state version that the sender had applied before it read the snapshot
   * @param requiresFreeAliases whether no other index may have an alias of {@code indices}
   */
  @TypeId(28808)
  record StartRestore(
      BackupRun.Restore run,
      List<IndexMetadata> indices,
      Settings settingChanges,
      @Nullable Settings clusterSettings,
      List<Template> templates,
      @Since(value = 3, droppable = true) long readVersion,
      @Since(value = 5, droppable = true) boolean requiresFreeAliases)
      implements BackupRequest {
    /** Throws a 400 for a shared alias, whose searches would return outdated documents as well. */
    public void checkAliasesAreFree(ClusterState state) {
      if (!requiresFreeAliases) {
        return;
      }
      Set<String> restoredNames =
          indices.stream().map(IndexMetadata::name).collect(Collectors.toSet());
      for (IndexMetadata index : indices) {
        for (String alias : index.aliases().keySet()) {
          for (IndexState holder : state.getAliasedIndices(alias)) {
            if (!restoredNames.contains(holder.metadata().name())) {
              throw WulanException.createIllegalArgument(
                  "alias [%s] would point to both [%s] and the restored [%s]; set include_aliases to false, or to true to share it, or set rename_alias_pattern"
                      .formatted(alias, holder.metadata().name(), index.name()));
            }
          }
        }
      }
    }
  }
}
