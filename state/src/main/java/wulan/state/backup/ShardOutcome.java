package wulan.state.backup;

import org.jspecify.annotations.Nullable;

/**
 * How the transfer of one shard has ended.
 *
 * @param manifestName the blob that describes the shard's snapshot; empty after a failure
 * @param lastTerm the primary term of the last operation in that snapshot
 * @param totalBytes the size of the shard's snapshot
 * @param transferredBytes the part of it that was not in the repository already
 */
public record ShardOutcome(
    String manifestName,
    long lastTerm,
    long totalBytes,
    long transferredBytes,
    @Nullable String failure) {
  /** Bounds the state of a run in which every shard fails. */
  private static final int MAX_FAILURE_LENGTH = 400;

  public static ShardOutcome createFailure(String reason) {
    return new ShardOutcome(
        "", 0, 0, 0, reason.substring(0, Math.min(reason.length(), MAX_FAILURE_LENGTH)));
  }

  public boolean isFailed() {
    return failure != null;
  }
}
