package wulan.jobs;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.api.job.ItemFailure;
import wulan.api.job.JobCursor;
import wulan.api.job.JobDelays;
import wulan.api.job.JobPosition;
import wulan.replication.protocol.ScanRequest;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;

/** The messages between the nodes that take part in a job. Sent over the data lane. */
final class JobMessages {
  private JobMessages() {}

  /** Asks the owner of a job for its progress. */
  @TypeId(7361)
  record GetProgress(long stateVersion, long jobId) implements Request<JobProgress> {}

  /** Asks any node for the current time of a job. */
  @TypeId(7368)
  @Since(5)
  record GetTime(long jobId) implements Request<TimeReport> {}

  /** {@code millis} is the node's wall clock unless {@code isJobTime}. */
  @TypeId(7369)
  @Since(5)
  record TimeReport(long millis, boolean isJobTime) implements Message {}

  /**
   * Asks the node of a source primary to read and write the next batch of a stream. Safe to repeat.
   *
   * @param after every shard has executed the stream's writes up to here
   * @param quota the quota of the stream, less its deletes. Only nodes of release 0.2.0 read it
   * @param tombstones whether a reindex has copied its documents, and continues with tombstones
   * @param evictsUnrouted always false
   * @param copyLimit the most documents that a batch with {@code tombstones} can copy
   * @param writeLimit for the source shard of a live reindex, or null
   * @param jobMillis the job's start, plus its age by the owner's monotonic clock; 0 if unknown
   * @param startCount that of the sender's assignment as the owner; 0 if unknown
   */
  @TypeId(7362)
  record RunBatch(
      long stateVersion,
      long jobId,
      int streamIndex,
      JobPosition after,
      int maxCount,
      long quota,
      boolean tombstones,
      @Since(value = 3, droppable = true) boolean evictsUnrouted,
      @Since(value = 3, droppable = true) @Nullable JobDelays delays,
      @Since(value = 4, droppable = true) long copyLimit,
      @Since(value = 4, droppable = true) ScanRequest.@Nullable WriteLimit writeLimit,
      @Since(value = 5, droppable = true) long jobMillis,
      @Since(value = 5, droppable = true) int startCount)
      implements Request<BatchResult> {}

  /**
   * The outcome of a batch that every shard has executed.
   *
   * @param complete whether the stream had no more to read
   * @param cursors of the shards that the batch wrote to, by shard number
   * @param routed always false
   * @param lastSeqNo the end of the source shard's log, or {@link Long#MAX_VALUE} if unknown
   */
  @TypeId(7363)
  record BatchResult(
      JobPosition end,
      boolean complete,
      int itemCount,
      Map<Integer, JobCursor> cursors,
      List<ItemFailure> failures,
      @Since(value = 3, droppable = true) boolean routed,
      @Since(value = 4, defaultValue = "9223372036854775807", droppable = true) long lastSeqNo)
      implements Message {}
}
