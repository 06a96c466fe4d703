package wulan.coordinator.search.phase;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.api.search.SearchBody;
import wulan.api.search.SearchResponse;
import wulan.coordinator.search.SearchCaller;
import wulan.coordinator.search.SearchRequest;
import wulan.coordinator.search.SearchScope;
import wulan.coordinator.search.SearchServices;
import wulan.coordinator.search.SearchTask;
import wulan.coordinator.search.routing.SearchTargets;
import wulan.coordinator.search.scatter.RetryPolicy;
import wulan.coordinator.search.scatter.RoundOutcome;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.runtime.Callback;
import wulan.runtime.WulanException;
import wulan.runtime.task.Scheduler;

/**
 * One search on its coordinator: a {@link SearchAttempt}, and further ones if the {@link
 * RetryPolicy} restarts the search. Search loop only.
 */
public final class SearchExecution {
  /**
   * {@code targets} use the readers that {@code outcome} has opened, and lack its failed shards'
   * peers.
   */
  public record PinnedReaders(SearchTargets targets, RoundOutcome outcome) {}

  /** Holds the readers of {@code targets} until {@code task} ends. */
  @FunctionalInterface
  public interface ReaderPinner {
    void pinReaders(
        SearchTask task,
        SearchScope scope,
        SearchTargets targets,
        long timeoutNanos,
        Consumer<PinnedReaders> listener);
  }

  final SearchServices services;
  final ReaderPinner pinner;
  final SearchTask task;
  final SearchTargets targets;
  final SearchRequest request;
  final RetryPolicy retryPolicy;
  final long startNanos;
  final long deadlineNanos;
  final boolean isSubsearch;

  private final Scheduler scheduler;
  private final ShardSearchRequest shardRequest;
  private final Callback<SearchResponse> callback;
  private long attemptStartNanos;

  /** Null until the first serial restart. */
  private RestartQueue.@Nullable Entry queueEntry;

  private SearchExecution(
      SearchServices services,
      ReaderPinner pinner,
      SearchTask task,
      SearchTargets targets,
      SearchRequest request,
      ShardSearchRequest shardRequest,
      boolean isSubsearch,
      Callback<SearchResponse> callback) {
    this.services = services;
    this.scheduler = services.lane().scheduler();
    this.pinner = pinner;
    this.task = task;
    this.targets = targets;
    this.request = request;
    this.shardRequest = shardRequest;
    this.isSubsearch = isSubsearch;
    this.callback = callback;
    this.startNanos = scheduler.getNanos();
    this.deadlineNanos = startNanos + request.timeoutNanos();
    this.retryPolicy = new RetryPolicy(startNanos, request.timeoutNanos());
  }

  /**
   * Runs {@code request} until {@code task} ends. {@code nowMillis} is {@code now} in date math.
   */
  public static void executeSearch(
      SearchServices services,
      ReaderPinner pinner,
      SearchTask task,
      SearchTargets targets,
      SearchRequest request,
      long nowMillis,
      Callback<SearchResponse> callback) {
    SearchCaller caller = request.caller();
    if (caller != null && caller.profiled()) {
      task.getTrace().enableProfile();
    }
    int formatVersion = services.lane().network().getFormatVersion();
    ShardSearchRequest shardRequest =
        new ShardSearchRequest(
                SortWidening.widenKeys(request.body(), targets, formatVersion), nowMillis, null)
            .withFormatVersion(formatVersion);
    new SearchExecution(services, pinner, task, targets, request, shardRequest, false, callback)
        .startAttempt();
  }

  /**
   * Runs {@code body} on the remaining shards of {@code parent}, with its statistics and its {@code
   * now}. A failed shard fails the subsearch, because the response would not report it.
   */
  static void executeSubsearch(
      SearchAttempt parent, SearchBody body, long timeoutNanos, Callback<SearchResponse> callback) {
    new SearchExecution(
            parent.services,
            parent.execution.pinner,
            parent.task,
            parent.targets.withShards(parent.getRemainingShards()),
            new SearchRequest(parent.request.scope(), body, timeoutNanos, false, false),
            parent.shardRequest.withBody(
                SortWidening.widenKeys(
                    body, parent.targets, parent.services.lane().network().getFormatVersion())),
            true,
            callback)
        .startAttempt();
  }

  void startAttempt() {
    attemptStartNanos = scheduler.getNanos();
    new SearchAttempt(this, targets, shardRequest).startAttempt();
  }

  void handleResponse(SearchResponse response) {
    leaveQueue();
    callback.onSuccess(response);
  }

  /** A subsearch is restarted with its parent, whose memory it would otherwise wait for. */
  void handleFailure(WulanException failure) {
    if (isSubsearch
        || retryPolicy.handleSearchFailure(failure.getFailure(), scheduler.getNanos())
            != RetryPolicy.Action.RESTART_SERIALLY) {
      failSearch(failure);
    } else if (queueEntry != null) {
      scheduleRestart();
    } else {
      queueEntry =
          services
              .restartQueue()
              .createEntry(task, Callback.createCallback(_ -> scheduleRestart(), this::failSearch));
      queueEntry.awaitTurn(retryPolicy.getSerialRestartDeadlineNanos(), failure);
    }
  }

  /** The delay is random, so that the searches of two coordinators do not collide again. */
  private void scheduleRestart() {
    long nowNanos = scheduler.getNanos();
    long maxDelayNanos =
        retryPolicy.computeMaxRestartDelayNanos(nowNanos - attemptStartNanos, nowNanos);
    scheduler.scheduleTask(scheduler.getRandom().nextLong(maxDelayNanos), this::startAttempt);
  }

  private void failSearch(WulanException failure) {
    leaveQueue();
    callback.onFailure(failure);
  }

  private void leaveQueue() {
    if (queueEntry != null) {
      queueEntry.leaveQueue();
    }
  }
}
