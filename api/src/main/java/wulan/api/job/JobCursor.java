package wulan.api.job;

import org.jspecify.annotations.Nullable;
import wulan.runtime.codec.Since;

/**
 * What one shard has done for one stream of a job. The shard stores it with the writes themselves.
 *
 * @param position the shard ignores the stream's writes up to here
 * @param confirmed every shard has executed the stream's writes up to here
 * @param failure the first failure other than a conflict, or else the first conflict
 * @param delays of the whole job, when the stream's last batch started
 */
public record JobCursor(
    long jobId,
    int streamIndex,
    JobPosition position,
    JobPosition confirmed,
    JobCounts counts,
    @Nullable ItemFailure failure,
    @Since(value = 3, droppable = true) @Nullable JobDelays delays) {}
