package wulan.replication.protocol;

import java.util.List;
import wulan.api.job.JobCursor;
import wulan.runtime.ShardId;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;

/**
 * Asks a primary what its shard holds of a job. The answer includes every write that was
 * acknowledged before the request. Sent over the data lane, and safe to repeat.
 */
@TypeId(7343)
public record SummaryRequest(long stateVersion, long timeoutNanos, ShardId shardId, long jobId)
    implements Request<SummaryRequest.Summary> {
  /**
   * The response.
   *
   * @param lastSeqNo the shard's last operation when the request arrived, or -1
   * @param documentCount the live documents as of the last refresh
   */
  @TypeId(7344)
  public record Summary(List<JobCursor> cursors, long lastSeqNo, long documentCount)
      implements Message {}
}
