package wulan.jobs;

import org.jspecify.annotations.Nullable;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;

/**
 * How far a running job is.
 *
 * @param phase a word for the current step, such as {@code copying}
 * @param remainingMillis the estimated time until {@code doneCount} reaches {@code totalCount}, and
 *     then until a live reindex has caught up; -1 if it is unknown
 * @param waitingFor what keeps the job from advancing, or null
 * @param lag null unless the job is a live reindex
 */
@TypeId(7364)
public record JobProgress(
    String phase,
    long doneCount,
    long totalCount,
    long remainingMillis,
    @Nullable String waitingFor,
    JobSummary summary,
    @Since(value = 4, droppable = true) @Nullable Lag lag)
    implements Message {
  /**
   * How far a live reindex is behind the writes since its start.
   *
   * @param millis every earlier write has been copied
   * @param writeLimit the operations a second to which each source shard is slowed, or 0
   */
  public record Lag(long operationCount, long millis, long writeLimit) {}
}
