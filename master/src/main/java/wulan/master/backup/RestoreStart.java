package wulan.master.backup;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import wulan.master.MasterContext;
import wulan.master.metadata.IndexCreation;
import wulan.master.metadata.TemplateUpdate;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.backup.BackupChange;
import wulan.state.backup.BackupFailures;
import wulan.state.backup.BackupRequest.StartRestore;
import wulan.state.backup.BackupRun;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.backup.ShardOutcome;
import wulan.state.backup.StagedIndex;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.index.IndexState;
import wulan.state.index.IndexValidator;
import wulan.state.settings.ClusterSettings;
import wulan.state.settings.Settings;

/** Turns the start of a restore into state changes, after checking its final result. */
final class RestoreStart {
  /**
   * The cluster keeps its name and its zones, which its nodes need to join, and its drained nodes
   * stay empty.
   */
  private static final List<String> KEPT_SETTING_KEYS =
      List.of(
          ClusterSettings.CLUSTER_NAME.key(),
          ClusterSettings.ZONES.key(),
          ClusterSettings.EXCLUDED_NAMES.key(),
          ClusterSettings.EXCLUDED_IDS.key(),
          ClusterSettings.EXCLUDED_IPS.key(),
          ClusterSettings.EXCLUDED_ZONES.key());

  private RestoreStart() {}

  static List<StateChange> computeChanges(
      ClusterState state, StartRestore start, MasterContext context, IndexValidator validator) {
    checkNotDeleted(state, start);
    start.checkAliasesAreFree(state);
    StateBuilder changes = new StateBuilder(state);
    SortedMap<IndexUuid, IndexMetadata> closedByRestored = findClosedIndices(state, start);
    for (StagedIndex staged : StagedIndex.listStaged(state)) {
      if (start.indices().stream().anyMatch(index -> index.name().equals(staged.getFinalName()))) {
        if (!staged.hasFailed(state.backups())) {
          throw IndexReplacement.createConflict(state, staged);
        }
        changes.applyChange(new StateChange.RemoveIndex(staged.getUuid()));
      }
    }
    StateBuilder result = new StateBuilder(changes.getState());
    closedByRestored
        .values()
        .forEach(closed -> result.applyChange(new StateChange.RemoveIndex(closed.uuid())));
    Set<String> aliasNames = IndexReplacement.listAliasNames(start.indices());
    List<IndexMetadata> restored =
        IndexCreation.changeRestoredSettings(
            start.indices(), start.settingChanges(), context, validator);
    for (IndexMetadata stored : restored) {
      IndexMetadata closed = closedByRestored.get(stored.uuid());
      IndexCreation.addRestoredIndex(
          result,
          closed == null ? stored : IndexReplacement.inheritAliases(stored, closed, aliasNames));
    }
    for (IndexMetadata closed : closedByRestored.values()) {
      RestoredFilters.checkAliases(
          closed, closed.aliases().values(), restored, result.getState(), validator);
    }
    BackupRun.Restore run = start.run();
    if (closedByRestored.isEmpty()) {
      result.getChanges().forEach(changes::applyChange);
    } else {
      run = stageIndices(changes, start, result.getState(), closedByRestored);
    }
    putRun(changes, run);
    restoreGlobalState(changes, start);
    return changes.getChanges();
  }

  /**
   * Refuses a snapshot that is being deleted under any name of its repository, or was deleted while
   * the sender read it. One that is listed after its deletion has ended is a copy.
   */
  private static void checkNotDeleted(ClusterState state, StartRestore start) {
    BackupRun.Restore run = start.run();
    for (BackupChange.DropSnapshot drop : state.backups().droppedSnapshots()) {
      RepositoryDefinition definition = state.backups().repositories().get(drop.repository());
      boolean deleted =
          drop.isPending()
              ? definition != null && !definition.isReadOnly()
              : drop.endVersion() > start.readVersion();
      if (deleted && drop.runId() == run.snapshotRunId()) {
        throw BackupFailures.createRestoreFailure(
            run.repository(),
            run.snapshotName(),
            "the snapshot is being deleted from repository [" + drop.repository() + "]");
      }
    }
  }

  /** Returns the index that each restored one replaces, or throws if it cannot be replaced. */
  private static SortedMap<IndexUuid, IndexMetadata> findClosedIndices(
      ClusterState state, StartRestore start) {
    SortedMap<IndexUuid, IndexMetadata> closedByRestored = new TreeMap<>();
    for (IndexMetadata metadata : start.indices()) {
      IndexState existing = state.getIndex(metadata.name());
      if (existing != null && !IndexBlock.CLOSED.isSet(existing.metadata())) {
        throw BackupFailures.createRestoreFailure(
            start.run().repository(),
            start.run().snapshotName(),
            ("cannot restore index [%s] because an open index with the same name already exists;"
                    + " close or delete it, or set rename_pattern and rename_replacement")
                .formatted(metadata.name()));
      } else if (existing != null) {
        IndexBlock.READ_ONLY.checkNotSet(existing.metadata());
        state.backups().checkDeletable(existing.metadata());
        closedByRestored.put(metadata.uuid(), existing.metadata());
      }
    }
    return closedByRestored;
  }

  /** Adds the restored indices of {@code result} beside the closed ones, and returns their run. */
  private static BackupRun.Restore stageIndices(
      StateBuilder builder,
      StartRestore start,
      ClusterState result,
      SortedMap<IndexUuid, IndexMetadata> closedByRestored) {
    SortedMap<IndexUuid, BackupRun.RestoredIndex> members = new TreeMap<>(start.run().indices());
    for (IndexMetadata stored : start.indices()) {
      IndexMetadata restored = requireNonNull(result.getIndex(stored.uuid())).metadata();
      IndexMetadata closed = closedByRestored.get(stored.uuid());
      if (closed == null) {
        builder.applyChange(new StateChange.PutIndex(restored));
        IndexCreation.validateNames(builder.getState(), restored);
        continue;
      }
      builder.applyChange(new StateChange.PutIndex(IndexReplacement.stageIndex(restored)));
      BackupRun.RestoredIndex member = requireNonNull(members.get(stored.uuid()));
      BackupRun.Replacement replacement =
          new BackupRun.Replacement(
              closed.uuid(),
              stored.aliases(),
              restored.settings().getString(IndexSettings.HIDDEN.key()),
              closed.aliases(),
              IndexReplacement.listSharedAliasNames(
                  result, start.run(), stored.aliases().keySet()));
      members.put(
          stored.uuid(),
          new BackupRun.RestoredIndex(
              member.name(), member.source(), member.shards(), replacement));
    }
    return start.run().withIndices(members);
  }

  /** A shard that the snapshot lacks has its outcome from the start. */
  private static void putRun(StateBuilder builder, BackupRun.Restore run) {
    BackupComponent.applyChange(builder, new BackupChange.PutRun(run));
    for (ShardId shardId : run.listShardIds()) {
      ShardOutcome stored =
          requireNonNull(run.indices().get(shardId.index())).shards().get(shardId.number());
      if (stored.isFailed()) {
        BackupComponent.applyChange(
            builder, new BackupChange.PutOutcome(run.id(), shardId, stored));
      }
    }
  }

  private static void restoreGlobalState(StateBuilder builder, StartRestore start) {
    ClusterState state = builder.getState();
    if (start.clusterSettings() != null) {
      SortedMap<String, JsonNode> values = new TreeMap<>(start.clusterSettings().values());
      for (String keptKey : KEPT_SETTING_KEYS) {
        values.compute(keptKey, (key, _) -> state.persistentSettings().values().get(key));
      }
      builder.applyChange(
          new StateChange.PutSettings(new Settings(values), state.transientSettings()));
    }
    TemplateUpdate.restoreTemplates(builder, start.templates());
  }
}
