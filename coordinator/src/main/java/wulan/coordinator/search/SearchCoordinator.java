package wulan.coordinator.search;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import wulan.api.query.Query;
import wulan.api.search.SearchResponse;
import wulan.coordinator.search.ContextMessages.ContextInfo;
import wulan.coordinator.search.ContextMessages.ContextList;
import wulan.coordinator.search.ContextMessages.ContinueScroll;
import wulan.coordinator.search.ContextMessages.SearchPointInTime;
import wulan.coordinator.search.ContextMessages.SelectContexts;
import wulan.runtime.Callback;
import wulan.runtime.Ids;
import wulan.runtime.Lane;
import wulan.runtime.Nanos;
import wulan.runtime.NodeAddress;
import wulan.runtime.NodeRuntime;
import wulan.runtime.Request;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.NodeInfo;

/**
 * Runs the searches that clients send to this node. Data loop only. Every outcome, a bad request
 * included, goes to the callback.
 */
public final class SearchCoordinator {

  private static final long LEASE_TIMEOUT_NANOS = Nanos.ofSeconds(5);
  private static final long SELECT_TIMEOUT_NANOS = Nanos.ofSeconds(10);

  private final Lane lane;
  private final ClusterView clusterView;
  private final Function<JsonNode, Query> filterParser;
  private final SearchServices services;
  private final SearchContexts contexts;
  private final PageDeliveries deliveries;
  private final SlowQueryLog slowQueryLog;

  /**
   * {@code filterParser} converts the JSON of an alias filter. {@code latencyListener} receives the
   * nanoseconds of each request to a node, the network included.
   */
  public SearchCoordinator(
      NodeRuntime runtime,
      ClusterView clusterView,
      BooleanSupplier masterKnown,
      Function<JsonNode, Query> filterParser,
      LongConsumer latencyListener) {
    this.lane = runtime.getLane(Lane.Kind.DATA);
    this.clusterView = clusterView;
    this.filterParser = filterParser;
    this.services =
        new SearchServices(
            lane,
            new CopyDirectory(runtime.getIdentity().id(), clusterView),
            new SearchAdmission(lane.scheduler()),
            new HedgeDelay(),
            latencyListener,
            masterKnown);
    this.contexts = new SearchContexts(runtime.getIdentity().id(), services, clusterView);
    this.deliveries = new PageDeliveries(lane);
    this.slowQueryLog = new SlowQueryLog(lane.scheduler());
  }

  public void executeSearch(SearchRequest request, Callback<SearchResponse> callback) {
    admitSearch(
        request.timeoutNanos(),
        callback,
        (state, done) -> {
          SearchTargets targets = resolveTargets(state, request, false);
          new SearchExecution(
                  services,
                  targets,
                  request,
                  lane.scheduler().getWallMillis(),
                  slowQueryLog.timeSearch(targets, request, done))
              .startSearch();
        });
  }

  /** Returns the first page of a scroll, whose ID is the response's {@code contextId}. */
  public void openScroll(
      SearchRequest request, long keepAliveNanos, Callback<SearchResponse> callback) {
    admitSearch(
        request.timeoutNanos(),
        callback,
        (state, done) -> {
          SearchTargets targets = resolveTargets(state, request, true);
          contexts.openScroll(
              request, targets, keepAliveNanos, slowQueryLog.timeSearch(targets, request, done));
        });
  }

  /** Returns the shards that a search of {@code scope} would use now. */
  public void resolveShards(SearchScope scope, Callback<List<SearchedShard>> callback) {
    admitSearch(
        LEASE_TIMEOUT_NANOS,
        callback,
        (state, done) ->
            done.onSuccess(
                SearchTargets.resolveTargets(state, scope, filterParser).shards().stream()
                    .map(
                        shard ->
                            new SearchedShard(
                                shard.index().metadata(), shard.number(), shard.index().filter()))
                    .toList()));
  }

  /** Returns the next page, which has no hits after the last one. A failed page can be retried. */
  public void continueScroll(ContextId id, long keepAliveNanos, Callback<SearchResponse> callback) {
    continueScroll(id, 0, keepAliveNanos, () -> false, callback);
  }

  /**
   * Returns the page after the last one that the client has received, so a failed call can be
   * repeated. {@code pageNumber} is that of the client's scroll ID.
   */
  public void continueScroll(
      ContextId id,
      long pageNumber,
      long keepAliveNanos,
      BooleanSupplier isCancelled,
      Callback<SearchResponse> callback) {
    ContinueScroll request =
        new ContinueScroll(
            id, pageNumber, Ids.generateId(lane.scheduler().getRandom()), keepAliveNanos);
    callHomeNode(
        id,
        request,
        SearchRequest.DEFAULT_TIMEOUT_NANOS,
        (node, done) -> deliveries.trackRequest(node, request, isCancelled, done),
        callback);
  }

  public void openPointInTime(
      SearchScope scope, long keepAliveNanos, Callback<ContextInfo> callback) {
    admitSearch(
        LEASE_TIMEOUT_NANOS,
        callback,
        (state, done) ->
            contexts.openPointInTime(
                scope,
                SearchTargets.resolveTargets(state, scope, filterParser),
                keepAliveNanos,
                done));
  }

  /** Searches the shards of the point in time; the request's scope is not used. */
  public void searchPointInTime(
      ContextId id, long keepAliveNanos, SearchRequest request, Callback<SearchResponse> callback) {
    callHomeNode(
        id,
        new SearchPointInTime(id, keepAliveNanos, request),
        request.timeoutNanos(),
        (_, done) -> done,
        callback);
  }

  /** Returns the selected contexts of all reachable nodes. The others' contexts expire. */
  public void selectContexts(SelectContexts request, Callback<List<ContextInfo>> callback) {
    admitSearch(
        LEASE_TIMEOUT_NANOS,
        callback,
        (state, done) -> {
          List<ContextId> ids = request.ids();
          List<NodeInfo> nodes =
              state.nodes().values().stream()
                  .filter(
                      node ->
                          node.online()
                              && (ids == null
                                  || ids.stream()
                                      .anyMatch(id -> id.homeNodeId().equals(node.getId()))))
                  .toList();
          List<ContextList> lists = new ArrayList<>();
          Consumer<ContextList> addList =
              list -> {
                lists.add(list);
                if (lists.size() > nodes.size()) {
                  done.onSuccess(
                      lists.stream()
                          .flatMap(each -> each.contexts().stream())
                          .sorted(Comparator.comparingLong(ContextInfo::creationMillis))
                          .toList());
                }
              };
          ContextList emptyList = new ContextList(List.of());
          nodes.forEach(
              node ->
                  lane.rpc()
                      .callNode(
                          node.getAddress(),
                          request,
                          SELECT_TIMEOUT_NANOS,
                          Callback.createCallback(addList, _ -> addList.accept(emptyList))));
          addList.accept(emptyList);
        });
  }

  private SearchTargets resolveTargets(ClusterState state, SearchRequest request, boolean scroll) {
    SearchTargets targets = SearchTargets.resolveTargets(state, request.scope(), filterParser);
    targets.checkResultWindow(request.body().hits(), scroll);
    return targets.withPreference(targets.preference().adaptToSearch(request.body()));
  }

  private void callHomeNode(
      ContextId id,
      Request<SearchResponse> request,
      long timeoutNanos,
      BiFunction<NodeAddress, Callback<SearchResponse>, Callback<SearchResponse>> wrapCallback,
      Callback<SearchResponse> callback) {
    admitSearch(
        timeoutNanos,
        callback,
        (state, done) -> {
          NodeInfo node = state.getNode(id.homeNodeId());
          if (node == null || !node.online()) {
            throw SearchContexts.createMissingFailure(id);
          }
          lane.rpc()
              .callNode(
                  node.getAddress(),
                  request,
                  timeoutNanos + SELECT_TIMEOUT_NANOS,
                  wrapCallback.apply(node.getAddress(), done));
        });
  }

  /** Runs {@code action} under the state lease. It throws only before it uses its callback. */
  private <T> void admitSearch(
      long timeoutNanos, Callback<T> callback, BiConsumer<ClusterState, Callback<T>> action) {
    WulanException rejection = services.admission().tryAdmit();
    if (rejection != null) {
      callback.onFailure(rejection);
      return;
    }
    Callback<T> done =
        Callback.createCallback(
            result -> {
              services.admission().releasePermit();
              callback.onSuccess(result);
            },
            failure -> {
              services.admission().releasePermit();
              callback.onFailure(failure);
            });
    clusterView.awaitLease(
        Math.min(timeoutNanos, LEASE_TIMEOUT_NANOS),
        done.onResult(
            state -> {
              try {
                action.accept(state, done);
              } catch (WulanException failure) {
                done.onFailure(failure);
              }
            }));
  }
}
