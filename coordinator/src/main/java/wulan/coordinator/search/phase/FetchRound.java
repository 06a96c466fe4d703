package wulan.coordinator.search.phase;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hit;
import wulan.coordinator.search.SearchFailures;
import wulan.coordinator.search.protocol.SearchMessages.FetchResponse;
import wulan.coordinator.search.routing.HedgePolicy;
import wulan.coordinator.search.scatter.RetryPolicy;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.WulanException;
import wulan.runtime.network.Request;
import wulan.runtime.network.Rpc;

/**
 * Concurrent fetches from the nodes of a search. If a fetch fails or its node falls silent, a new
 * query of that node's shards is requested. Search loop only.
 */
final class FetchRound {
  private final SearchAttempt attempt;
  private final long minSilenceNanos;
  private final Runnable listener;

  /** The fetches in flight, plus one until {@link #awaitFetches}. */
  private int pendingCount = 1;

  /**
   * @param minSilenceNanos how long a node may be silent, unless the {@link HedgePolicy} allows
   *     more
   * @param listener runs when every fetch has succeeded or has been replaced by a query
   */
  FetchRound(SearchAttempt attempt, long minSilenceNanos, Runnable listener) {
    this.attempt = attempt;
    this.minSilenceNanos = minSilenceNanos;
    this.listener = listener;
  }

  /**
   * Sends {@code request} to the node of {@code result}, and passes its hits to {@code
   * hitsConsumer}.
   */
  void sendFetch(
      NodeResult result, Request<FetchResponse> request, Consumer<List<Hit>> hitsConsumer) {
    pendingCount++;
    Fetch fetch = new Fetch(result, hitsConsumer);
    fetch.watchSilence();
    fetch.call =
        result.peer.callPeer(
            attempt.services.lane(),
            attempt.task,
            request,
            attempt.getMinRoundTimeoutNanos(),
            fetch);
  }

  /** Follows the last {@link #sendFetch}. Runs the listener inline if there was none. */
  void awaitFetches() {
    if (--pendingCount == 0) {
      listener.run();
    }
  }

  private final class Fetch implements Callback<FetchResponse> {
    private final NodeResult result;
    private final Consumer<List<Hit>> hitsConsumer;
    private Cancellable silenceTimer = () -> {};
    private Rpc.@Nullable CallHandle call;
    private boolean completed;

    Fetch(NodeResult result, Consumer<List<Hit>> hitsConsumer) {
      this.result = result;
      this.hitsConsumer = hitsConsumer;
    }

    @Override
    public void onSuccess(FetchResponse response) {
      completeFetch(
          () -> {
            for (Hit hit : response.hits()) {
              attempt.budget.reserveBytes(hit.estimateContentBytes());
              result.reservedBytes += hit.estimateContentBytes();
            }
            hitsConsumer.accept(response.hits());
          });
    }

    /** The new query fetches all of its hits at once, so that it needs no further page fetch. */
    @Override
    public void onFailure(WulanException failure) {
      completeFetch(
          () -> {
            RetryPolicy.Action action =
                attempt.execution.retryPolicy.handleFetchFailure(failure.getFailure());
            if (action == RetryPolicy.Action.FAIL) {
              throw failure;
            }
            attempt.queryPhase.requestNodeQuery(
                result, action == RetryPolicy.Action.SAME_COPY, Integer.MAX_VALUE);
          });
    }

    void watchSilence() {
      silenceTimer =
          attempt
              .services
              .lane()
              .scheduler()
              .scheduleTask(HedgePolicy.CHECK_INTERVAL_NANOS, this::checkSilence);
    }

    private void checkSilence() {
      long silenceNanos =
          Math.max(minSilenceNanos, attempt.services.hedgePolicy().getSilenceNanos());
      if (result.peer.isSilent(attempt.getNanos(), silenceNanos)
          && !requireNonNull(call).isAllocating()
          && attempt.services.hedgePolicy().tryChargeHedge(result.peer, attempt.getNanos())) {
        onFailure(SearchFailures.createTimeout().toException());
      } else {
        watchSilence();
      }
    }

    private void completeFetch(Runnable step) {
      if (!completed) {
        completed = true;
        silenceTimer.cancelTask();
        attempt.runStep(
            () -> {
              step.run();
              awaitFetches();
            });
      }
    }
  }
}
