package wulan.jobs;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.api.job.ItemFailure;
import wulan.api.job.JobCounts;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Nanos;
import wulan.runtime.Unit;
import wulan.state.ClusterState;
import wulan.state.job.Job;

/**
 * Drives one job through its phases on its owner, and reports on it. Another owner can have run a
 * part of the job, and can still be running it without knowing that it has been replaced. Data loop
 * only.
 */
final class JobDriver {
  /** Bounds the size of the outcomes that the cluster state retains for a long time. */
  private static final int MAX_DETACHED_FAILURE_COUNT = 10;

  private final JobContext context;
  private final Job record;
  private final DocumentJob job;
  private final StreamScheduler streams;
  private final @Nullable AliasSwapper swapper;

  /** The start of the job on this node's monotonic clock. */
  private final long startNanos;

  private String phase = "writing";

  /** The progress when this driver started or the throttle last changed, for the time left. */
  private long baselineCount;

  private long baselineNanos;

  JobDriver(JobContext context, Job record, DocumentJob job, long startNanos) {
    this.context = context;
    this.record = record;
    this.job = job;
    this.startNanos = startNanos;
    streams = new StreamScheduler(context, record, job, startNanos);
    swapper = record.header().swap() == null ? null : new AliasSwapper(context, record, streams);
  }

  /** Starts or resumes the job, and passes on its outcome unless the driver is stopped first. */
  void startJob(Consumer<JobSummary> onOutcome) {
    Consumer<@Nullable Failure> finish =
        cause -> onOutcome.accept(createSummary(selectAbortCause(cause), true));
    Callback<Unit> done =
        Callback.createCallback(
            _ -> refreshIndices(null, finish),
            failure -> refreshIndices(failure.getFailure(), finish));
    if (swapper != null && swapper.hasMovedAlias()) {
      swapper.awaitOpening(done);
      return;
    }
    streams.syncLedger(
        done.onResult(
            _ -> {
              resetBaseline();
              if (swapper != null) {
                swapper.swapAlias(done);
              } else {
                streams.runPass(
                    StreamScheduler.Pass.DOCUMENTS, done.onResult(_ -> copyTombstones(done)));
              }
            }));
  }

  /** Takes over a new throttle or a cancellation. */
  void updateJob(Job record) {
    if (streams.updateJob(record)) {
      resetBaseline();
    }
  }

  /** Abandons the job, which has ended or has another owner. */
  void stopJob() {
    streams.stopStreams();
  }

  JobProgress getProgress() {
    JobSummary summary = createSummary(null, false);
    long doneCount = countDone();
    long totalCount = Math.max(job.totalCount(), doneCount);
    long elapsedMillis =
        Nanos.toMillis(
            context.scheduler().getNanos() - baselineNanos + streams.throttle.getDelayNanos());
    long remainingMillis =
        baselineNanos == 0 || doneCount <= baselineCount
            ? -1
            : (long)
                ((double) (totalCount - doneCount) * elapsedMillis / (doneCount - baselineCount));
    CatchUpTracker catchUp = streams.catchUp;
    if (catchUp != null && (!catchUp.copiesFirstVersions() || doneCount == totalCount)) {
      remainingMillis = catchUp.estimateRemainingMillis();
    }
    return new JobProgress(
        swapper == null ? phase : swapper.getPhase(),
        doneCount,
        totalCount,
        remainingMillis,
        streams.retrier.findProblem(),
        summary,
        catchUp == null ? null : catchUp.computeLag());
  }

  /**
   * Tombstones follow all documents, so that one of a source does not refuse a document of another.
   */
  private void copyTombstones(Callback<Unit> callback) {
    if (job.destination() == null || streams.isAborted()) {
      callback.onSuccess(Unit.INSTANCE);
    } else {
      new SecondPassRounds(context, job, streams, callback)
          .runRounds(() -> phase = "copying tombstones");
    }
  }

  private void refreshIndices(@Nullable Failure cause, Consumer<@Nullable Failure> finish) {
    // A swap has refreshed its destination, whose writes now wait for the end of the job.
    if (!job.parameters().refreshes() || swapper != null) {
      finish.accept(cause);
      return;
    }
    phase = "refreshing";
    streams.retrier.<Unit>runStep(
        reply ->
            context
                .documents()
                .refreshShardsById(job.listWrittenShards(context.clusterView().getState()), reply),
        () -> cause != null || streams.isCancelled(),
        Callback.createCallback(
            _ -> finish.accept(cause),
            failure -> finish.accept(requireNonNullElse(cause, failure.getFailure()))));
  }

  /** A cancelled job repeats no step, so its {@code failure} can be only a result of that. */
  private @Nullable Failure selectAbortCause(@Nullable Failure failure) {
    ClusterState state = context.clusterView().getState();
    Failure cancellation =
        streams.isCancelled()
            ? state
                .jobs()
                .running()
                .getOrDefault(record.getId(), record)
                .findCancellationCause(state)
            : null;
    return cancellation != null ? cancellation : failure;
  }

  /** A live reindex writes an edited document several times. */
  private long countDone() {
    JobCounts counts = streams.ledger.getTotalCounts();
    return swapper == null ? counts.countProcessed() : counts.createdCount();
  }

  private void resetBaseline() {
    baselineCount = countDone();
    baselineNanos = context.scheduler().getNanos();
  }

  private JobSummary createSummary(@Nullable Failure abortCause, boolean ended) {
    List<ItemFailure> failures = streams.ledger.listFailures();
    long processedCount = streams.ledger.getTotalCounts().countProcessed();
    boolean complete = ended && abortCause == null && failures.isEmpty() && !streams.isCancelled();
    return new JobSummary(
        true,
        Nanos.toMillis(context.scheduler().getNanos() - startNanos),
        Math.min(
            job.parameters().maxDocumentCount(),
            complete ? processedCount : Math.max(job.totalCount(), processedCount)),
        job.parameters().batchSize(),
        streams.ledger.listSliceCounts(),
        streams.getDelays().retryCount(),
        streams.getDelays().throttledMillis(),
        ended ? 0 : Nanos.toMillis(streams.throttle.getDelayNanos()),
        failures.stream()
            .limit(record.header().detached() ? MAX_DETACHED_FAILURE_COUNT : Long.MAX_VALUE)
            .toList(),
        abortCause,
        swapper != null && swapper.hasMovedAlias());
  }
}
