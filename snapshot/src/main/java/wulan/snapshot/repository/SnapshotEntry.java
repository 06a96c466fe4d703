package wulan.snapshot.repository;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.state.backup.BackupRun;

/**
 * A snapshot in the root of its repository.
 *
 * @param sequence the generation of the root that registered it
 * @param clusterUuid the {@link wulan.state.backup.SnapshotOwner#getId} of its cluster
 * @param startVersion the first version of the cluster {@code clusterUuid} that had its run
 * @param result null while it runs, and if it was deleted before it ended
 * @param deletedGeneration the generation of the root that dropped it, or 0. A dropped snapshot is
 *     listed until its blobs are deleted
 */
public record SnapshotEntry(
    long sequence,
    long runId,
    String name,
    long clusterUuid,
    long startVersion,
    long startMillis,
    @Nullable String policyName,
    boolean includesGlobalState,
    JsonNode metadata,
    List<Index> indices,
    @Nullable Result result,
    long deletedGeneration) {

  /** The states that OpenSearch gives a snapshot. */
  public enum State {
    IN_PROGRESS,
    SUCCESS,
    PARTIAL,
    FAILED
  }

  /**
   * An index of the snapshot. It refers only to its own blobs, and to those that the snapshot
   * {@code parentSequence} refers to. That is 0 if it has no parent.
   */
  public record Index(IndexUuid uuid, String name, int shardCount, long parentSequence) {}

  /** A shard that the snapshot lacks. */
  public record ShardFailure(ShardId shardId, String reason) {}

  /**
   * How a snapshot has ended.
   *
   * @param contentName starts the names of its index and global blobs; null if it failed
   * @param reason why it failed, or null
   * @param failures each failed shard; an empty reason repeats the one before it. Releases up to
   *     0.4.0 stored only the first of each index
   */
  public record Result(
      long endMillis,
      @Nullable String contentName,
      @Nullable String reason,
      int failedShardCount,
      List<ShardFailure> failures) {}

  /** Returns the entry of a snapshot that is running. */
  public static SnapshotEntry describeRun(
      BackupRun.Snapshot run, long sequence, long clusterUuid, List<Index> indices) {
    return new SnapshotEntry(
        sequence,
        run.id(),
        run.snapshotName(),
        clusterUuid,
        run.startVersion(),
        run.startMillis(),
        run.policyName(),
        run.spec().includeGlobalState(),
        run.spec().metadata(),
        indices,
        null,
        0);
  }

  public State getState() {
    if (result == null) {
      return State.IN_PROGRESS;
    } else if (result.contentName == null) {
      return State.FAILED;
    }
    return result.failedShardCount == 0 ? State.SUCCESS : State.PARTIAL;
  }

  public boolean isDeleted() {
    return deletedGeneration != 0;
  }

  /** Returns whether it can still be committed. */
  boolean isRunning() {
    return result == null && !isDeleted();
  }

  public int countShards() {
    return indices.stream().mapToInt(Index::shardCount).sum();
  }

  public @Nullable String findContentName() {
    return result == null ? null : result.contentName;
  }

  public @Nullable Index findIndex(IndexUuid uuid) {
    return indices.stream().filter(index -> index.uuid.equals(uuid)).findAny().orElse(null);
  }

  /** Returns whether it holds every shard of {@code uuid}. */
  public boolean hasWholeIndex(IndexUuid uuid) {
    return result != null
        && result.contentName != null
        && findIndex(uuid) != null
        && result.failures.stream().noneMatch(failure -> failure.shardId.index().equals(uuid));
  }

  SnapshotEntry withEnd(@Nullable Result newResult, long newDeletedGeneration) {
    return new SnapshotEntry(
        sequence,
        runId,
        name,
        clusterUuid,
        startVersion,
        startMillis,
        policyName,
        includesGlobalState,
        metadata,
        indices,
        newResult,
        newDeletedGeneration);
  }
}
