package wulan.coordinator.search.phase;

import java.util.List;
import wulan.api.search.Hit;
import wulan.coordinator.search.SearchFailures;
import wulan.coordinator.search.SearchServices;
import wulan.coordinator.search.SearchTask;
import wulan.coordinator.search.protocol.SearchMessages.FetchResponse;
import wulan.coordinator.search.routing.HedgeDelay;
import wulan.coordinator.search.routing.SearchPeer;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.network.Request;
import wulan.runtime.task.Scheduler;

/** One fetch request, which fails as soon as its node falls silent. Search loop only. */
final class FetchCall {
  private final SearchServices services;
  private final SearchPeer peer;
  private final long minSilenceNanos;
  private final Callback<List<Hit>> callback;
  private Cancellable silenceTimer = () -> {};
  private boolean settled;

  /**
   * The node is silent after the delay of a hedge, or {@code minSilenceNanos} if that is longer.
   */
  FetchCall(
      SearchServices services,
      SearchPeer peer,
      long minSilenceNanos,
      Callback<List<Hit>> callback) {
    this.services = services;
    this.peer = peer;
    this.minSilenceNanos = minSilenceNanos;
    this.callback = callback;
  }

  void sendRequest(SearchTask task, Request<FetchResponse> request, long timeoutNanos) {
    watchSilence();
    peer.callPeer(
        services.lane(),
        task,
        request,
        timeoutNanos,
        Callback.createCallback(
            response -> completeCall(() -> callback.onSuccess(response.hits())),
            failure -> completeCall(() -> callback.onFailure(failure))));
  }

  private void watchSilence() {
    Scheduler scheduler = services.lane().scheduler();
    silenceTimer =
        scheduler.scheduleTask(
            HedgeDelay.MIN_NANOS,
            () -> {
              long silenceNanos = Math.max(minSilenceNanos, services.hedgeDelay().getNanos());
              if (peer.isSilent(scheduler.getNanos(), silenceNanos)) {
                completeCall(
                    () -> callback.onFailure(SearchFailures.createTimeout().toException()));
              } else {
                watchSilence();
              }
            });
  }

  private void completeCall(Runnable nextStep) {
    if (!settled) {
      settled = true;
      silenceTimer.cancelTask();
      nextStep.run();
    }
  }
}
