package wulan.state.backup;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.PVector;
import org.pcollections.TreePMap;
import org.pcollections.TreePVector;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.backup.BackupChange.EndRun;
import wulan.state.index.IndexMetadata;
import wulan.state.shard.ShardRouting;

/**
 * The part of the cluster state that describes repositories, policies, and running snapshots and
 * restores. The finished snapshots are listed only in their repositories.
 *
 * @param outcomes the finished shards of each run
 * @param endedRuns the latest ends, oldest first, for the requests that wait for them
 * @param droppedSnapshots the latest deletions, oldest first
 */
public record BackupState(
    PSortedMap<String, RepositoryDefinition> repositories,
    PSortedMap<String, SnapshotPolicy> policies,
    PSortedMap<Long, BackupRun> runs,
    PSortedMap<Long, PSortedMap<ShardId, ShardOutcome>> outcomes,
    PVector<EndRun> endedRuns,
    PVector<BackupChange.DropSnapshot> droppedSnapshots,
    RetentionState retention) {
  public static final BackupState EMPTY =
      new BackupState(
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          TreePVector.empty(),
          TreePVector.empty(),
          RetentionState.EMPTY);

  private static final int MAX_ENDED_RUN_COUNT = 64;

  /** Far more than are deleted between a restore's read of the repository and its start. */
  private static final int MAX_DROPPED_COUNT = 4096;

  public BackupState applyChange(BackupChange change) {
    return switch (change) {
      case BackupChange.PutRepository(String name, RepositoryDefinition definition, boolean _) ->
          new BackupState(
              replaceEntry(repositories, name, definition),
              policies,
              runs,
              outcomes,
              endedRuns,
              droppedSnapshots,
              retention.withContested(name, false));
      case BackupChange.PutMarker _ -> this;
      case BackupChange.PutOwner(SnapshotOwner owner) ->
          withRetention(retention.withOwnerId(owner.id()));
      case BackupChange.PutRetentionToken put -> withRetention(retention.addToken(put));
      case BackupChange.SetContested(String name, boolean contested) ->
          withRetention(retention.withContested(name, contested));
      case BackupChange.PutPolicy(String name, SnapshotPolicy policy) ->
          new BackupState(
              repositories,
              replaceEntry(policies, name, policy),
              runs,
              outcomes,
              endedRuns,
              droppedSnapshots,
              retention);
      case BackupChange.PutRun(BackupRun run) ->
          new BackupState(
              repositories,
              policies,
              runs.plus(run.id(), run),
              outcomes,
              endedRuns,
              droppedSnapshots,
              retention);
      case BackupChange.PutOutcome(long runId, ShardId shardId, ShardOutcome outcome) ->
          new BackupState(
              repositories,
              policies,
              runs,
              outcomes.plus(runId, getOutcomes(runId).plus(shardId, outcome)),
              endedRuns,
              droppedSnapshots,
              retention);
      case EndRun end ->
          new BackupState(
              repositories,
              policies,
              runs.minus(end.runId()),
              outcomes.minus(end.runId()),
              StateBuilder.appendBounded(endedRuns, end, MAX_ENDED_RUN_COUNT),
              droppedSnapshots,
              retention);
      case BackupChange.DropSnapshot drop ->
          new BackupState(
              repositories,
              policies,
              runs,
              outcomes,
              endedRuns,
              StateBuilder.appendBounded(removeDrop(drop), drop, MAX_DROPPED_COUNT),
              retention);
    };
  }

  /** Returns the changes that lead from {@link #EMPTY} to this state. */
  public List<BackupChange> listChanges() {
    List<BackupChange> changes = new ArrayList<>(endedRuns);
    changes.addAll(droppedSnapshots);
    repositories.forEach(
        (name, value) -> changes.add(new BackupChange.PutRepository(name, value, true)));
    changes.addAll(retention.listChanges());
    policies.forEach((name, policy) -> changes.add(new BackupChange.PutPolicy(name, policy)));
    for (BackupRun run : runs.values()) {
      changes.add(new BackupChange.PutRun(run));
      getOutcomes(run.id())
          .forEach(
              (shardId, outcome) ->
                  changes.add(new BackupChange.PutOutcome(run.id(), shardId, outcome)));
    }
    return changes;
  }

  /** Returns the repository {@code name}, or throws a 404. */
  public RepositoryDefinition getRepository(String name) {
    RepositoryDefinition definition = repositories.get(name);
    if (definition == null) {
      throw BackupFailures.createMissingRepository(name);
    }
    return definition;
  }

  public PSortedMap<ShardId, ShardOutcome> getOutcomes(long runId) {
    return outcomes.getOrDefault(runId, TreePMap.empty());
  }

  /** Returns whether every shard of {@code run} has an outcome. */
  public boolean isFinished(BackupRun run) {
    return getOutcomes(run.id()).size() == run.countShards();
  }

  public <R extends BackupRun> List<R> listRuns(Class<R> type) {
    return runs.values().stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Returns the run IDs of the snapshots that the root of {@code repository} has yet to drop. */
  public Set<Long> listPendingDeletions(String repository) {
    return droppedSnapshots.stream()
        .filter(drop -> drop.isPending() && drop.repository().equals(repository))
        .map(BackupChange.DropSnapshot::runId)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /**
   * Returns a restore that still reads the snapshot of {@code snapshotRunId}, or has yet to replace
   * a closed index by it, or null. That ID identifies the snapshot under every name of its
   * repository.
   */
  public static BackupRun.@Nullable Restore findRunningRestore(
      ClusterState state, long snapshotRunId) {
    BackupState backups = state.backups();
    return backups.listRuns(BackupRun.Restore.class).stream()
        .filter(run -> run.snapshotRunId() == snapshotRunId)
        .filter(
            run ->
                !backups.isFinished(run)
                    || StagedIndex.listStaged(state, run).stream()
                        .anyMatch(staged -> !staged.hasFailed(backups)))
        .findFirst()
        .orElse(null);
  }

  /** Returns a running snapshot that would fail if the index {@code uuid} were deleted, or null. */
  public BackupRun.@Nullable Snapshot findProtectingSnapshot(IndexUuid uuid) {
    return listRuns(BackupRun.Snapshot.class).stream()
        .filter(run -> run.indices().containsKey(uuid) && !run.spec().partial())
        .findFirst()
        .orElse(null);
  }

  /** Throws a 400 if deleting {@code index} would fail a running snapshot. */
  public void checkDeletable(IndexMetadata index) {
    BackupRun.Snapshot run = findProtectingSnapshot(index.uuid());
    if (run != null) {
      throw new WulanException(
          400,
          "snapshot_in_progress_exception",
          "cannot delete index [%s] while snapshot [%s:%s] reads it; wait for the snapshot, or delete it"
              .formatted(index.name(), run.repository(), run.snapshotName()));
    }
  }

  public @Nullable EndRun findEnd(long runId) {
    return endedRuns.stream().filter(end -> end.runId() == runId).findAny().orElse(null);
  }

  /**
   * Returns the restore that must supply the first store of a shard, or null. Such a shard gets no
   * primary, and its copies open no store. A shard that a partial snapshot lacks starts empty.
   */
  public BackupRun.@Nullable Restore findAwaitedRestore(ShardId shardId, ShardRouting routing) {
    if (routing.primaryTerm() == 0) {
      for (BackupRun.Restore restore : listRuns(BackupRun.Restore.class)) {
        BackupRun.RestoredIndex index = restore.indices().get(shardId.index());
        if (index != null && !index.shards().get(shardId.number()).isFailed()) {
          return restore;
        }
      }
    }
    return null;
  }

  /** Returns whether a shard stays without a store, because its restore has failed. */
  public boolean hasFailedRestore(ShardId shardId, ShardRouting routing) {
    BackupRun restore = findAwaitedRestore(shardId, routing);
    return restore != null && getOutcomes(restore.id()).containsKey(shardId);
  }

  private BackupState withRetention(RetentionState newRetention) {
    return new BackupState(
        repositories, policies, runs, outcomes, endedRuns, droppedSnapshots, newRetention);
  }

  private PVector<BackupChange.DropSnapshot> removeDrop(BackupChange.DropSnapshot drop) {
    for (BackupChange.DropSnapshot earlier : droppedSnapshots) {
      if (earlier.runId() == drop.runId() && earlier.repository().equals(drop.repository())) {
        return droppedSnapshots.minus(earlier);
      }
    }
    return droppedSnapshots;
  }

  private static <V> PSortedMap<String, V> replaceEntry(
      PSortedMap<String, V> map, String key, @Nullable V value) {
    return value == null ? map.minus(key) : map.plus(key, value);
  }
}
