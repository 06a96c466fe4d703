package wulan.state.backup;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.state.ClusterState;
import wulan.state.index.IndexState;

/**
 * A restored index that will replace a closed one. It is closed and hidden, and has a temporary
 * name, until all shards of its restore have ended. If one of its own has failed, it stays so.
 */
public record StagedIndex(
    BackupRun.Restore run, IndexState index, BackupRun.Replacement replacement) {

  public static String formatName(IndexUuid uuid) {
    return ".restore-" + uuid;
  }

  public static List<StagedIndex> listStaged(ClusterState state) {
    return state.backups().listRuns(BackupRun.Restore.class).stream()
        .flatMap(run -> listStaged(state, run).stream())
        .toList();
  }

  public static List<StagedIndex> listStaged(ClusterState state, BackupRun.Restore run) {
    List<StagedIndex> staged = new ArrayList<>();
    run.indices()
        .forEach(
            (uuid, restored) -> {
              IndexState index = state.getIndex(uuid);
              BackupRun.Replacement replacement = restored.replacement();
              if (replacement != null
                  && index != null
                  && index.metadata().name().equals(formatName(uuid))) {
                staged.add(new StagedIndex(run, index, replacement));
              }
            });
    return staged;
  }

  /** Returns {@code indices}, and the staged indices that are to replace one of them. */
  public static List<IndexState> addStaged(ClusterState state, List<IndexState> indices) {
    List<StagedIndex> staged = listStaged(state);
    if (staged.isEmpty()) {
      return indices;
    }
    Set<IndexUuid> uuids =
        indices.stream().map(index -> index.metadata().uuid()).collect(Collectors.toSet());
    return Stream.concat(
            indices.stream(),
            staged.stream()
                .filter(other -> uuids.contains(other.replacement.closedIndex()))
                .filter(other -> !uuids.contains(other.getUuid()))
                .map(StagedIndex::index))
        .toList();
  }

  public IndexUuid getUuid() {
    return index.metadata().uuid();
  }

  public String getFinalName() {
    return requireNonNull(run.indices().get(getUuid())).name();
  }

  /** Returns whether a shard was restored from local files with a later term than its snapshot. */
  public boolean hasLaterWrites(BackupState backups) {
    Map<ShardId, ShardOutcome> outcomes = backups.getOutcomes(run.id());
    List<ShardOutcome> stored = requireNonNull(run.indices().get(getUuid())).shards();
    for (ShardId shardId : run.listShardIds(getUuid())) {
      ShardOutcome outcome = outcomes.get(shardId);
      if (outcome != null && outcome.lastTerm() > stored.get(shardId.number()).lastTerm()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a shard has failed. One that a partial snapshot lacks does not count. */
  public boolean hasFailed(BackupState backups) {
    Map<ShardId, ShardOutcome> outcomes = backups.getOutcomes(run.id());
    List<ShardOutcome> stored = requireNonNull(run.indices().get(getUuid())).shards();
    for (ShardId shardId : run.listShardIds(getUuid())) {
      ShardOutcome outcome = outcomes.get(shardId);
      if (outcome != null && outcome.isFailed() && !outcome.equals(stored.get(shardId.number()))) {
        return true;
      }
    }
    return false;
  }
}
