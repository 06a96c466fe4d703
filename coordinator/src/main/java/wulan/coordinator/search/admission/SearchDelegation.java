package wulan.coordinator.search.admission;

import java.util.function.BooleanSupplier;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchResponse;
import wulan.coordinator.search.SearchFailures;
import wulan.coordinator.search.SearchRequest;
import wulan.coordinator.search.SearchServices;
import wulan.coordinator.search.SearchTask;
import wulan.coordinator.search.protocol.DelegationMessages.CoordinateSearch;
import wulan.coordinator.search.routing.Preference;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.FailureKind;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.memory.ResponseBudget;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.network.Rpc;

/**
 * Lets a healthy node coordinate the searches that clients send to a {@linkplain StarvationDetector
 * starved} one, which then handles one response for each instead of those of all nodes and rounds.
 * If the delegate is unavailable, overloaded or slow, this node coordinates the search after all.
 * Search loop only, unless noted. See journal/decisions/starved-coordinators.md.
 */
public final class SearchDelegation {
  /** Coordinates a search on this node. */
  @FunctionalInterface
  public interface LocalCoordinator {
    /** Calls {@code callback} on the search loop. */
    void coordinateSearch(
        SearchRequest request, BooleanSupplier isAbandoned, Callback<SearchResponse> callback);
  }

  private static final long MAX_WAIT_NANOS = Nanos.ofSeconds(1);

  /** Extends that wait, because a response can be unread in this node's own socket. */
  private static final int OWN_LAG_MULTIPLE = 8;

  /** Decoding a larger page costs about as much as coordinating its search. */
  private static final int MAX_HIT_COUNT = 100;

  /** Further searches pass the admission of this node. */
  private static final int MAX_RUNNING_COUNT = 1000;

  private final SearchServices services;
  private final Lane lane;
  private final StarvationDetector detector;
  private final LocalCoordinator localCoordinator;
  private int runningCount;

  public SearchDelegation(
      SearchServices services, StarvationDetector detector, LocalCoordinator localCoordinator) {
    this.services = services;
    this.lane = services.lane();
    this.detector = detector;
    this.localCoordinator = localCoordinator;
    lane.rpc()
        .registerAbortableHandler(
            CoordinateSearch.class,
            (sender, request, isAborted, reply) ->
                localCoordinator.coordinateSearch(
                    request.request(),
                    isAborted,
                    reply.onResult(response -> sendResponse(sender.address(), response, reply))));
  }

  /** Returns whether {@code request} should go to {@link #delegateSearch}. Thread-safe. */
  public boolean shouldDelegate(SearchRequest request) {
    if (!detector.isStarved()) {
      return false;
    }
    Preference.Rule rule = request.scope().preference().rule();
    HitsRequest hits = request.body().hits();
    return request.caller() != null
        && (rule == Preference.Rule.NONE || rule == Preference.Rule.STICKY)
        && hits.size() <= MAX_HIT_COUNT
        && request.timeoutNanos() >= 2 * MAX_WAIT_NANOS;
  }

  /** Runs {@code request} on another node if one is healthy, and otherwise on this one. */
  public void delegateSearch(
      SearchRequest request, BooleanSupplier isAbandoned, Callback<SearchResponse> callback) {
    NodeAddress delegate = runningCount < MAX_RUNNING_COUNT ? detector.selectHealthyNode() : null;
    if (delegate == null) {
      localCoordinator.coordinateSearch(request, isAbandoned, callback);
    } else {
      new DelegatedSearch(delegate, request, isAbandoned, callback).sendRequest();
    }
  }

  /** The response counts toward the memory of this node until the starved one has read it. */
  private void sendResponse(
      NodeAddress caller, SearchResponse response, Callback<SearchResponse> reply) {
    ResponseBudget budget = services.memory().createResponseBudget();
    Callback<SearchResponse> releasingReply = budget.closeAfterReply(lane, caller, reply);
    try {
      budget.reserveBytes(response.estimateContentBytes());
    } catch (WulanException rejection) {
      releasingReply.onFailure(rejection);
      return;
    }
    releasingReply.onSuccess(response);
  }

  /** One search that another node coordinates, as the callback of that call. */
  private final class DelegatedSearch implements Callback<SearchResponse> {
    private final NodeAddress delegate;
    private final SearchRequest request;
    private final BooleanSupplier isAbandoned;
    private final Callback<SearchResponse> callback;
    private final long startNanos = lane.scheduler().getNanos();
    private Cancellable timer = () -> {};

    DelegatedSearch(
        NodeAddress delegate,
        SearchRequest request,
        BooleanSupplier isAbandoned,
        Callback<SearchResponse> callback) {
      this.delegate = delegate;
      this.request = request;
      this.isAbandoned = isAbandoned;
      this.callback = callback;
    }

    void sendRequest() {
      runningCount++;
      SearchTask task = new SearchTask();
      Callback<SearchResponse> tracked = services.tasks().trackTask(task, null, isAbandoned, this);
      Rpc.CallHandle call =
          lane.rpc()
              .callNode(delegate, new CoordinateSearch(request), request.timeoutNanos(), tracked);
      task.addCall(call);
      timer = lane.scheduler().scheduleTask(MAX_WAIT_NANOS, () -> checkWait(call, tracked));
    }

    private void checkWait(Rpc.CallHandle call, Callback<SearchResponse> tracked) {
      long maxWaitNanos =
          Math.min(
              MAX_WAIT_NANOS + OWN_LAG_MULTIPLE * detector.getMeanLagNanos(),
              request.timeoutNanos() / 2);
      long remainingNanos = startNanos + maxWaitNanos - lane.scheduler().getNanos();
      if (remainingNanos > 0) {
        timer = lane.scheduler().scheduleTask(remainingNanos, () -> checkWait(call, tracked));
      } else {
        call.abortCall();
        call.cancelTask();
        tracked.onFailure(
            SearchFailures.createNoCopy("the delegate has not answered").toException());
      }
    }

    @Override
    public void onSuccess(SearchResponse response) {
      finishCall();
      callback.onSuccess(response);
    }

    @Override
    public void onFailure(WulanException failure) {
      finishCall();
      if (failure.getKind() != FailureKind.UNAVAILABLE
          && failure.getKind() != FailureKind.REJECTED) {
        callback.onFailure(failure);
        return;
      }
      detector.removeHealthyNode(delegate);
      long remainingNanos = request.timeoutNanos() - (lane.scheduler().getNanos() - startNanos);
      localCoordinator.coordinateSearch(
          request.withTimeout(Math.max(MAX_WAIT_NANOS, remainingNanos)), isAbandoned, callback);
    }

    private void finishCall() {
      runningCount--;
      timer.cancelTask();
    }
  }
}
