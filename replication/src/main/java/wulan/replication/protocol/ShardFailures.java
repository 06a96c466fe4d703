package wulan.replication.protocol;

import wulan.runtime.Failure;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;

/** The failures by which a primary tells a coordinator whether it can retry. */
public final class ShardFailures {
  /**
   * This attempt executed nothing, because the node is not the primary for the term. Retry after
   * the next cluster state or a short backoff.
   */
  public static final String NOT_PRIMARY = "unavailable_shards_exception";

  /**
   * The write may or may not take effect. Treat it like a transport failure: retry with {@code
   * retry} set, and report this type to the client if no attempt gives a result.
   */
  public static final String UNKNOWN_OUTCOME = "unknown_write_outcome_exception";

  private static final String QUEUE_DELAY_DETAIL = "queue_delay_millis";

  /** One document is corrupt, and the copy can serve the others. */
  public static final String CORRUPT_RECORD = "corrupt_index_exception";

  /**
   * A read of the last active copy has failed, and the copy may be able to serve other documents.
   */
  public static final String READ_FAILED = "read_failed_exception";

  private ShardFailures() {}

  /** Returns the 429 of a write that has waited {@code delayMillis} on an overloaded primary. */
  public static Failure createOverloaded(ShardId shardId, long delayMillis) {
    return WulanException.createRejection(
            "[" + shardId + "] the primary is overloaded; see [cluster.write.max_queue_delay]")
        .getFailure()
        .withDetail(QUEUE_DELAY_DETAIL, Long.toString(delayMillis));
  }

  public static boolean isOverloaded(Failure failure) {
    return failure.details().containsKey(QUEUE_DELAY_DETAIL);
  }

  public static Failure createNotPrimary(ShardId shardId, String reason) {
    return new Failure(
        503, NOT_PRIMARY, "[" + shardId + "] primary shard is not active: " + reason);
  }

  public static Failure createUnknownOutcome(ShardId shardId, String reason) {
    return new Failure(
        503, UNKNOWN_OUTCOME, "[" + shardId + "] the write may or may not take effect: " + reason);
  }
}
