package wulan.replication.protocol;

import java.util.List;
import wulan.api.write.WriteResult;
import wulan.runtime.Failure;
import wulan.runtime.Nanos;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;

/** One outcome for each shard of a {@link WriteRequest}, in the same order. */
@TypeId(619)
public record WriteResponse(List<Outcome> shards) implements Message {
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
   * A retry was not executed, because the primary remembers only the request IDs after {@code
   * seqNo}, which is committed and above {@code knownCommitPoint}. Only the response to an earlier
   * attempt can still tell the outcome. Only a coordinator in format version 2, which cannot ask
   * for a {@link CommitPoint}, resends with {@code seqNo} as the known commit point if {@link
   * #precedesFirstAttempt} holds.
   *
   * @param ageNanos a lower bound on the time since {@code seqNo} was assigned
   */
  @TypeId(4)
  public record RetryUnverified(long seqNo, long ageNanos) implements Outcome {
    /** {@code elapsedNanos} runs from before the first attempt until this outcome arrived. */
    public boolean precedesFirstAttempt(long elapsedNanos) {
      return ageNanos > Nanos.addClockDrift(elapsedNanos);
    }
  }

  /** The answer for a shard without items: a sequence number that is committed, or -1. */
  @TypeId(5)
  @Since(3)
  public record CommitPoint(long seqNo) implements Outcome {}
}
