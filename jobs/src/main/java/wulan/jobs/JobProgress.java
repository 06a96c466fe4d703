package wulan.jobs;

import org.jspecify.annotations.Nullable;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;

/**
 * How far a running job is.
 *
 * @param phase a word for the current step, such as {@code copying}
 * @param remainingMillis the estimated time until {@code doneCount} reaches {@code totalCount}, or
 *     -1
 * @param waitingFor what keeps the job from advancing, or null
 */
@TypeId(7364)
public record JobProgress(
    String phase,
    long doneCount,
    long totalCount,
    long remainingMillis,
    @Nullable String waitingFor,
    JobSummary summary)
    implements Message {}
