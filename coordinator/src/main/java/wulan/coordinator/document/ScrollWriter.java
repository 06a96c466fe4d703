package wulan.coordinator.document;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.api.document.DocumentWrite;
import wulan.api.document.SourceFilter;
import wulan.api.document.WriteOptions;
import wulan.api.document.WriteOutcome;
import wulan.api.search.FetchOptions;
import wulan.api.search.SearchResponse;
import wulan.api.write.WriteResult;
import wulan.coordinator.search.ContextId;
import wulan.coordinator.search.ContextMessages;
import wulan.coordinator.search.SearchCoordinator;
import wulan.coordinator.search.SearchRequest;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Nanos;
import wulan.runtime.Scheduler;
import wulan.runtime.Units;
import wulan.runtime.WulanException;

/**
 * Turns every hit of a search into a write, one page at a time: {@code _reindex} and the writes by
 * query. Writes that were made before a failure stay. Single use; data loop only.
 */
public final class ScrollWriter {
  private static final long INITIAL_BACKOFF_NANOS = Nanos.ofMillis(100);
  private static final int MAX_RETRY_COUNT = 10;

  /**
   * What to do.
   *
   * @param maxDocumentCount stop after this many successful writes
   * @param documentsPerSecond the throttle, or infinity
   * @param tombstoneCopier runs after the last hit, unless {@code maxDocumentCount} ended the job
   */
  public record Job(
      SearchRequest search,
      HitConverter converter,
      WriteOptions options,
      long keepAliveNanos,
      long maxDocumentCount,
      boolean proceedOnConflict,
      double documentsPerSecond,
      @Nullable TombstoneCopier tombstoneCopier) {}

  /**
   * What was done.
   *
   * @param noopCount the hits whose document no longer matched
   * @param failedWrites the failures of the last page, which ended the job
   * @param abortCause the failure of a search or of a whole page, which ended the job
   */
  public record Summary(
      long tookMillis,
      long totalCount,
      long createdCount,
      long updatedCount,
      long deletedCount,
      long noopCount,
      int batchCount,
      long conflictCount,
      int retryCount,
      long throttledMillis,
      long remainingDelayMillis,
      List<WriteOutcome> failedWrites,
      @Nullable Failure abortCause) {}

  private final Scheduler scheduler;
  private final SearchCoordinator searchCoordinator;
  private final DocumentCoordinator documentCoordinator;
  private final Job job;
  private final Callback<Summary> callback;
  private final long startNanos;
  private final Deque<DocumentWrite> pendingWrites = new ArrayDeque<>();
  private final List<WriteOutcome> failedWrites = new ArrayList<>();
  private @Nullable ContextId scrollId;
  private long totalCount;
  private long createdCount;
  private long updatedCount;
  private long deletedCount;
  private long noopCount;
  private long conflictCount;
  private long throttledNanos;
  private long nextBatchNanos;
  private int batchCount;
  private int retryCount;
  private boolean cancelled;

  /** {@code callback} fails only if the search could not be started. */
  public ScrollWriter(
      Scheduler scheduler,
      SearchCoordinator searchCoordinator,
      DocumentCoordinator documentCoordinator,
      Job job,
      Callback<Summary> callback) {
    this.scheduler = scheduler;
    this.searchCoordinator = searchCoordinator;
    this.documentCoordinator = documentCoordinator;
    this.job = job;
    this.callback = callback;
    startNanos = scheduler.getNanos();
    nextBatchNanos = startNanos;
  }

  /** Returns fetch options with everything that a write needs to know of a hit. */
  public static FetchOptions createFetchOptions(SourceFilter source) {
    return new FetchOptions(
        source, true, true, true, false, List.of(), List.of(), null, List.of(), false);
  }

  public void startScroll() {
    job.converter().prepareSearch(job.search(), callback.onResult(_ -> openScroll()));
  }

  private void openScroll() {
    searchCoordinator.openScroll(
        job.search(),
        getKeepAliveNanos(),
        callback.onResult(
            page -> {
              scrollId = page.contextId() == null ? null : ContextId.parseId(page.contextId());
              totalCount = Math.min(page.hits().totalCount(), job.maxDocumentCount());
              handlePage(page);
            }));
  }

  private void handlePage(SearchResponse page) {
    try {
      page.hits().hits().forEach(hit -> pendingWrites.add(job.converter().convertHit(hit)));
    } catch (WulanException failure) {
      finishJob(failure.getFailure());
      return;
    }
    if (pendingWrites.isEmpty()) {
      copyTombstones();
    } else {
      continueJob();
    }
  }

  private void continueJob() {
    long remainingCount = job.maxDocumentCount() - createdCount - updatedCount - deletedCount;
    if (cancelled || remainingCount == 0 || !failedWrites.isEmpty()) {
      finishJob(null);
    } else if (!pendingWrites.isEmpty()) {
      List<DocumentWrite> batch = new ArrayList<>();
      while (batch.size() < remainingCount && !pendingWrites.isEmpty()) {
        batch.add(pendingWrites.remove());
      }
      batchCount++;
      writeBatch(batch, 0, scheduler.getNanos() + computeThrottleNanos(batch.size()));
    } else if (scrollId == null) {
      copyTombstones();
    } else {
      searchCoordinator.continueScroll(
          scrollId,
          getKeepAliveNanos(),
          Callback.createCallback(this::handlePage, failure -> finishJob(failure.getFailure())));
    }
  }

  /**
   * Writes {@code batch}, retries the items that were rejected, and continues at {@code
   * resumeNanos}.
   */
  private void writeBatch(List<DocumentWrite> batch, int attempt, long resumeNanos) {
    Consumer<List<DocumentWrite>> retry =
        rejected -> {
          retryCount++;
          scheduler.scheduleTask(
              INITIAL_BACKOFF_NANOS << attempt,
              () -> writeBatch(rejected, attempt + 1, resumeNanos));
        };
    documentCoordinator.writeDocuments(
        batch,
        job.options(),
        job.converter().getFilters(),
        Callback.createCallback(
            outcomes -> {
              List<DocumentWrite> rejected = new ArrayList<>();
              for (int i = 0; i < outcomes.size(); i++) {
                if (outcomes.get(i).result() instanceof WriteResult.Failed(Failure failure)
                    && isRetryable(failure, attempt)) {
                  rejected.add(batch.get(i));
                } else {
                  countOutcome(outcomes.get(i));
                }
              }
              if (rejected.isEmpty()) {
                long delayNanos = Math.max(0, resumeNanos - scheduler.getNanos());
                throttledNanos += delayNanos;
                nextBatchNanos = resumeNanos;
                scheduler.scheduleTask(delayNanos, this::continueJob);
              } else {
                retry.accept(rejected);
              }
            },
            failure -> {
              if (isRetryable(failure.getFailure(), attempt)) {
                retry.accept(batch);
              } else {
                finishJob(failure.getFailure());
              }
            }));
  }

  private void copyTombstones() {
    TombstoneCopier copier = job.tombstoneCopier();
    if (copier == null) {
      finishJob(null);
      return;
    }
    Consumer<@Nullable Failure> finish =
        failure -> {
          deletedCount += copier.getDeletedCount();
          totalCount += copier.getDeletedCount();
          finishJob(failure);
        };
    copier.copyTombstones(
        Callback.createCallback(
            _ -> finish.accept(null), failure -> finish.accept(failure.getFailure())));
  }

  private void countOutcome(WriteOutcome outcome) {
    switch (outcome.result()) {
      case WriteResult.Success success -> {
        switch (success.kind()) {
          case CREATED -> createdCount++;
          case UPDATED -> updatedCount++;
          case NOOP -> noopCount++;
          case DELETED, NOT_FOUND -> deletedCount++;
        }
      }
      case WriteResult.Failed(Failure failure) -> {
        // Only a concurrent delete makes the document of a hit missing.
        boolean conflict =
            failure.status() == 409 || failure.type().equals("document_missing_exception");
        conflictCount += conflict ? 1 : 0;
        if (!conflict || !job.proceedOnConflict()) {
          failedWrites.add(outcome);
        }
      }
    }
  }

  /** Ends the job before its next batch. */
  public void cancelJob() {
    cancelled = true;
    if (job.tombstoneCopier() != null) {
      job.tombstoneCopier().cancelCopy();
    }
  }

  /** Returns what has been done so far. */
  public Summary createSummary(@Nullable Failure abortCause) {
    return new Summary(
        Nanos.toMillis(scheduler.getNanos() - startNanos),
        totalCount,
        createdCount,
        updatedCount,
        deletedCount,
        noopCount,
        batchCount,
        conflictCount,
        retryCount,
        Nanos.toMillis(throttledNanos),
        Nanos.toMillis(Math.max(0, nextBatchNanos - scheduler.getNanos())),
        List.copyOf(failedWrites),
        abortCause);
  }

  private void finishJob(@Nullable Failure abortCause) {
    Summary summary = createSummary(abortCause);
    if (scrollId == null) {
      callback.onSuccess(summary);
      return;
    }
    // A scroll that cannot be closed expires.
    searchCoordinator.selectContexts(
        new ContextMessages.SelectContexts(true, List.of(scrollId), true),
        Callback.createCallback(
            _ -> callback.onSuccess(summary), _ -> callback.onSuccess(summary)));
  }

  private long getKeepAliveNanos() {
    return job.keepAliveNanos() + computeThrottleNanos(job.search().body().hits().size());
  }

  private long computeThrottleNanos(int documentCount) {
    return (long)
        Math.min(documentCount * 1e9 / job.documentsPerSecond(), (double) Units.MAX_NANOS);
  }

  private static boolean isRetryable(Failure failure, int attempt) {
    return failure.status() == 429 && attempt < MAX_RETRY_COUNT;
  }
}
