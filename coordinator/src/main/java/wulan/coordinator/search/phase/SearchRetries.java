package wulan.coordinator.search.phase;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.api.search.SearchResponse;
import wulan.coordinator.search.SearchTask;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryPool;
import wulan.runtime.task.Scheduler;

/**
 * Searches reserve memory part by part, so concurrent large ones can all be rejected although each
 * fits alone. This class repeats such searches one at a time. Search loop only.
 */
public final class SearchRetries {
  private static final int MAX_QUEUE_LENGTH = 128;
  private static final int MAX_RETRY_COUNT = 5;
  private static final long MAX_WAIT_NANOS = Nanos.ofSeconds(5);

  /** Grows with each retry, and is randomized, so that coordinators do not collide again. */
  private static final long BACKOFF_NANOS = Nanos.ofMillis(20);

  private final Scheduler scheduler;
  private final Deque<Search> queue = new ArrayDeque<>();

  /** The search whose retry is running or due. */
  private @Nullable Search retriedSearch;

  public SearchRetries(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Calls {@code attempt} until it succeeds, fails for another cause, or may not be repeated. */
  void runSearch(
      SearchTask task,
      long timeoutNanos,
      Consumer<Callback<SearchResponse>> attempt,
      Callback<SearchResponse> callback) {
    new Search(
            task,
            scheduler.getNanos() + Math.min(MAX_WAIT_NANOS, timeoutNanos / 2),
            attempt,
            callback)
        .startAttempt();
  }

  private void retryNextSearch() {
    if (retriedSearch == null && !queue.isEmpty()) {
      Search search = queue.getFirst();
      retriedSearch = search;
      search.leaveQueue();
      search.scheduleRetry();
    }
  }

  private final class Search {
    private final SearchTask task;
    private final long retryDeadlineNanos;
    private final Consumer<Callback<SearchResponse>> attempt;
    private final Callback<SearchResponse> callback;
    private final Consumer<WulanException> endListener = this::failQueuedSearch;
    private Cancellable queueTimer = () -> {};
    private int retryCount;
    private long attemptStartNanos;

    Search(
        SearchTask task,
        long retryDeadlineNanos,
        Consumer<Callback<SearchResponse>> attempt,
        Callback<SearchResponse> callback) {
      this.task = task;
      this.retryDeadlineNanos = retryDeadlineNanos;
      this.attempt = attempt;
      this.callback = callback.runBefore(this::endSearch);
    }

    /** Each attempt has a task of its own, whose end aborts the calls that still hold memory. */
    void startAttempt() {
      attemptStartNanos = scheduler.getNanos();
      SearchTask attemptTask = new SearchTask();
      Consumer<WulanException> canceller = attemptTask::cancelSearch;
      task.addEndListener(canceller);
      attempt.accept(
          Callback.<SearchResponse>createCallback(callback::onSuccess, this::handleFailure)
              .runBefore(
                  () -> {
                    task.removeEndListener(canceller);
                    attemptTask.endSearch();
                  }));
    }

    private void handleFailure(WulanException failure) {
      long remainingNanos = retryDeadlineNanos - scheduler.getNanos();
      if (!MemoryPool.isTransientRejection(failure.getFailure())
          || remainingNanos <= 0
          || retryCount == MAX_RETRY_COUNT) {
        callback.onFailure(failure);
      } else if (retriedSearch == this) {
        scheduleRetry();
      } else if (queue.size() == MAX_QUEUE_LENGTH) {
        callback.onFailure(failure);
      } else {
        queue.add(this);
        queueTimer = scheduler.scheduleTask(remainingNanos, () -> failQueuedSearch(failure));
        task.addEndListener(endListener);
        retryNextSearch();
      }
    }

    void scheduleRetry() {
      retryCount++;
      long nowNanos = scheduler.getNanos();
      // A retry has collided with a search of another coordinator, which can take as long as this
      // one.
      long backoffNanos =
          Math.max(BACKOFF_NANOS, retryCount == 1 ? 0 : nowNanos - attemptStartNanos);
      long maxDelayNanos = Math.clamp(retryDeadlineNanos - nowNanos, 1, backoffNanos << retryCount);
      scheduler.scheduleTask(scheduler.getRandom().nextLong(maxDelayNanos), this::startAttempt);
    }

    void leaveQueue() {
      queue.remove(this);
      queueTimer.cancelTask();
      task.removeEndListener(endListener);
    }

    private void failQueuedSearch(WulanException failure) {
      leaveQueue();
      callback.onFailure(failure);
    }

    private void endSearch() {
      if (retriedSearch == this) {
        retriedSearch = null;
        retryNextSearch();
      }
    }
  }
}
