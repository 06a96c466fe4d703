package wulan.replication.protocol;

import java.util.List;
import wulan.api.write.WriteResult;
import wulan.runtime.Failure;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;

/**
 * One outcome for each shard of a {@link WriteRequest}, in the same order.
 *
 * @param latestRequestTime the highest request time that those shards have seen, or 0
 * @param queueNanos the longest time that one of those shards has waited for its first batch
 */
@TypeId(619)
public record WriteResponse(
    List<Outcome> shards,
    @Since(value = 4, droppable = true) long latestRequestTime,
    @Since(value = 4, droppable = true) long queueNanos)
    implements Message {
  /** What happened to the items of one shard. */
  public sealed interface Outcome {}

  /** One final result for each item, in order. */
  @TypeId(1)
  public record Completed(List<WriteResult> results) implements Outcome {}

  /**
   * This attempt wrote nothing. Retry if the type is {@link ShardFailures#NOT_PRIMARY}; any other
   * failure, such as a 429, is final. After an earlier attempt with an unknown outcome, the outcome
   * is still unknown.
   */
  @TypeId(2)
  public record NotExecuted(Failure failure) implements Outcome {}

  /** See {@link ShardFailures#UNKNOWN_OUTCOME}. */
  @TypeId(3)
  public record Unknown(Failure failure) implements Outcome {}

  /**
   * A retry was not executed, because the primary can have forgotten an operation of the request up
   * to the committed {@code seqNo}. Only the response to an earlier attempt can still tell the
   * outcome.
   *
   * @param ageNanos 0; only release 0.2.0 read it
   */
  @TypeId(4)
  public record RetryUnverified(long seqNo, long ageNanos) implements Outcome {}
}
