package wulan.state.backup;

import org.jspecify.annotations.Nullable;

/**
 * How the transfer of one shard has ended.
 *
 * @param manifestName the blob that describes the shard's snapshot; empty after a failure
 * @param lastTerm the primary term of the last operation in that snapshot
 * @param total the size of the shard's snapshot
 * @param transferred the part of it that was not at the destination already
 * @param startMillis the wall time at which the successful attempt started, or 0
 */
public record ShardOutcome(
    String manifestName,
    long lastTerm,
    Size total,
    Size transferred,
    long startMillis,
    long elapsedMillis,
    @Nullable String failure) {
  /** Bounds the state of a run in which every shard fails. */
  private static final int MAX_FAILURE_LENGTH = 400;

  /** A number of blobs, and the bytes of them that count. */
  public record Size(int blobCount, long bytes) {
    public static final Size ZERO = new Size(0, 0);

    public Size addSize(Size other) {
      return new Size(blobCount + other.blobCount, bytes + other.bytes);
    }
  }

  public static ShardOutcome createFailure(String reason) {
    String bounded = reason.substring(0, Math.min(reason.length(), MAX_FAILURE_LENGTH));
    return new ShardOutcome("", 0, Size.ZERO, Size.ZERO, 0, 0, bounded);
  }

  public boolean isFailed() {
    return failure != null;
  }

  public ShardOutcome withTimes(long newStartMillis, long newElapsedMillis) {
    return new ShardOutcome(
        manifestName, lastTerm, total, transferred, newStartMillis, newElapsedMillis, failure);
  }
}
