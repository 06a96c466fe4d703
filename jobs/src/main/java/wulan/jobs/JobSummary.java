package wulan.jobs;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.job.ItemFailure;
import wulan.api.job.JobCounts;
import wulan.runtime.Failure;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;

/**
 * What a {@link DocumentJob} has done so far, or its outcome.
 *
 * @param slices the counts of each slice
 * @param retryCount the batches that have been repeated
 * @param throttledMillis the time for which the throttle has delayed batches
 * @param delayMillis the time until the throttle permits the next batch
 * @param failures the writes that ended the job
 * @param abortCause any other failure that ended the job, or that kept it from starting
 * @param swapped whether a live reindex has moved its alias
 */
@TypeId(7365)
public record JobSummary(
    boolean started,
    long tookMillis,
    long totalCount,
    int batchSize,
    List<JobCounts> slices,
    int retryCount,
    long throttledMillis,
    long delayMillis,
    List<ItemFailure> failures,
    @Nullable Failure abortCause,
    boolean swapped)
    implements Message {
  /** A reason can quote a whole field, and the cluster state keeps the outcomes of many jobs. */
  private static final int MAX_REASON_LENGTH = 1000;

  public JobSummary {
    failures =
        failures.stream()
            .map(
                item ->
                    new ItemFailure(
                        item.index(), item.id(), item.failure().truncateTexts(MAX_REASON_LENGTH)))
            .toList();
    abortCause = abortCause == null ? null : abortCause.truncateTexts(MAX_REASON_LENGTH);
  }

  /**
   * Returns the outcome of a job that had nothing to do, or that {@code failure} kept from
   * starting.
   */
  static JobSummary createEmpty(
      JobParameters parameters, long tookMillis, @Nullable Failure failure) {
    return new JobSummary(
        failure == null,
        tookMillis,
        0,
        parameters.batchSize(),
        Collections.nCopies(parameters.sliceCount(), JobCounts.ZERO),
        0,
        0,
        0,
        List.of(),
        failure,
        false);
  }
}
