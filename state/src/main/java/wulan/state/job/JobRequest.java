package wulan.state.job;

import wulan.runtime.codec.EncodedMessage;
import wulan.runtime.codec.TypeId;
import wulan.state.MasterRequest;

/** A change of a {@link Job}. Each is safe to repeat, and none affects a job that has ended. */
public sealed interface JobRequest extends MasterRequest {
  /** The type of the 503 for a job that would write to an index which a swap has just replaced. */
  String INDEX_REPLACED = "index_replaced_exception";

  long jobId();

  @Override
  default boolean canActForClient() {
    return switch (this) {
      case Start _, Cancel _, Rethrottle _ -> true;
      case Finish _, HoldWrites _, MoveAlias _ -> false;
    };
  }

  /** Adds {@code job}, which has an outcome already if it could not start. */
  @TypeId(7350)
  record Start(Job job) implements JobRequest {
    @Override
    public long jobId() {
      return job.getId();
    }
  }

  /** Tells the owner to end the job. It has no effect once the job has moved its alias. */
  @TypeId(7351)
  record Cancel(long jobId) implements JobRequest {}

  /** Changes the throttle. */
  @TypeId(7352)
  record Rethrottle(long requestId, long jobId, double rate) implements JobRequest {}

  /**
   * Ends the job and opens or releases the indices of its swap. Only the owner of the assignment
   * {@code startCount} can.
   */
  @TypeId(7353)
  record Finish(long jobId, int startCount, EncodedMessage outcome) implements JobRequest {}

  /** Makes the source of the job's swap hold its writes, unless another job writes to it. */
  @TypeId(7354)
  record HoldWrites(long jobId) implements JobRequest {}

  /**
   * Moves the alias, if the source has held its writes since the state version {@code heldVersion}.
   */
  @TypeId(7355)
  record MoveAlias(long jobId, long heldVersion) implements JobRequest {}
}
