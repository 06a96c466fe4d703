package wulan.coordinator.search;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.KeyFormatter;
import wulan.api.query.Query;
import wulan.api.search.SearchResponse;
import wulan.coordinator.admission.AdmissionController;
import wulan.coordinator.admission.Permit;
import wulan.coordinator.admission.RequestKind;
import wulan.coordinator.search.admission.SearchDelegation;
import wulan.coordinator.search.admission.StarvationDetector;
import wulan.coordinator.search.context.ContextId;
import wulan.coordinator.search.context.PageDeliveries;
import wulan.coordinator.search.context.SearchContexts;
import wulan.coordinator.search.phase.ClientSortValues;
import wulan.coordinator.search.phase.RestartQueue;
import wulan.coordinator.search.phase.SearchExecution;
import wulan.coordinator.search.protocol.ContextMessages.ContextInfo;
import wulan.coordinator.search.protocol.ContextMessages.ContextList;
import wulan.coordinator.search.protocol.ContextMessages.ContinueScroll;
import wulan.coordinator.search.protocol.ContextMessages.SearchPointInTime;
import wulan.coordinator.search.protocol.ContextMessages.SelectContexts;
import wulan.coordinator.search.routing.CopyDirectory;
import wulan.coordinator.search.routing.HedgePolicy;
import wulan.coordinator.search.routing.OfflinePeers;
import wulan.coordinator.search.routing.SearchTargets;
import wulan.coordinator.search.routing.TargetCache;
import wulan.engineapi.search.ScoreStatistics;
import wulan.runtime.Callback;
import wulan.runtime.Ids;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.network.Rpc;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.node.NodeInfo;
import wulan.state.settings.ClusterSettings;

/**
 * Runs the searches that clients send to this node, on the search loop. Callable from any thread.
 * Every outcome, a bad request included, goes to the callback. Callbacks run on the data loop,
 * except those of {@link #bindToSearchLoop}.
 */
public final class SearchCoordinator {

  /** The timeout of a read of the cluster state from the master, which covers an election. */
  public static final long STATE_READ_TIMEOUT_NANOS = Nanos.ofSeconds(3);

  /** The most searches that one node coordinates at once. */
  static final int MAX_RUNNING_COUNT = 2_000;

  /** One index gets half of them, which is what the search queue of a data node takes. */
  private static final int SHARE_FACTOR = 1;

  /** The longest wait for admission, and for the state lease. */
  public static final long LEASE_TIMEOUT_NANOS = Nanos.ofSeconds(5);

  private static final long SELECT_TIMEOUT_NANOS = Nanos.ofSeconds(10);

  /** For admission, a search is as much work as this many written documents. */
  private static final int ITEMS_PER_SEARCH = 8;

  /** Runs on the search loop, under the state lease. It throws only before it uses {@code done}. */
  @FunctionalInterface
  private interface AdmittedAction<T> {
    void runAction(ClusterState state, Permit permit, Callback<T> done);
  }

  /** The part of a search that follows its admission. It does not throw. */
  @FunctionalInterface
  private interface SearchAction {
    void runSearch(SearchTask task, SearchTargets targets, Callback<SearchResponse> callback);
  }

  private final Lane lane;
  private final SearchLoopView clusterView;

  /** Null if callbacks run on the search loop. */
  private final @Nullable Scheduler callbackLoop;

  private final Function<JsonNode, Query> filterParser;
  private final TargetCache targetCache;
  private final SearchServices services;
  private final AdmissionController admission;
  private final StarvationDetector starvationDetector;
  private final SearchDelegation delegation;
  private final SearchContexts contexts;
  private final PageDeliveries deliveries;
  private final SlowQueryLog slowQueryLog;

  /**
   * {@code stateReader} is a linearizable read of the cluster state, on the data loop. {@code
   * filterParser} converts the JSON of an alias filter. {@code latencyListener} receives the
   * nanoseconds of each request to a node, the network included.
   */
  public SearchCoordinator(
      NodeRuntime runtime,
      ClusterView clusterView,
      BooleanSupplier masterKnown,
      Consumer<Callback<ClusterState>> stateReader,
      Function<JsonNode, Query> filterParser,
      KeyFormatter keyFormatter,
      LongConsumer latencyListener) {
    this.lane = runtime.getLane(Lane.Kind.SEARCH);
    this.callbackLoop = runtime.getLane(Lane.Kind.DATA).scheduler();
    this.clusterView = new SearchLoopView(clusterView, runtime);
    this.filterParser = filterParser;
    this.targetCache = new TargetCache(filterParser);
    OfflinePeers offlinePeers = new OfflinePeers(runtime, clusterView);
    this.services =
        new SearchServices(
            lane,
            runtime.getMemory(),
            new CopyDirectory(
                runtime.getIdentity().id(), clusterView, lane.scheduler(), offlinePeers),
            offlinePeers,
            new StateConfirmer(this.clusterView, stateReader),
            new SearchTasks(lane.scheduler(), runtime.getIdentity().bootId()),
            new RestartQueue(lane.scheduler()),
            runtime.getExecutor(NodeRuntime.Pool.REQUEST, lane.scheduler()),
            new HedgePolicy(),
            latencyListener,
            masterKnown,
            keyFormatter);
    this.contexts = new SearchContexts(runtime.getIdentity().id(), services, this.clusterView);
    this.deliveries = new PageDeliveries(lane);
    this.slowQueryLog = new SlowQueryLog(lane.scheduler());
    this.admission =
        new AdmissionController(lane, clusterView::getState, MAX_RUNNING_COUNT, SHARE_FACTOR);
    this.starvationDetector =
        new StarvationDetector(lane, clusterView, runtime.getIdentity().address());
    this.delegation =
        new SearchDelegation(
            services,
            starvationDetector,
            (request, isAbandoned, callback) ->
                bindToSearchLoop().coordinateSearch(request, isAbandoned, callback));
  }

  private SearchCoordinator(SearchCoordinator original) {
    lane = original.lane;
    callbackLoop = null;
    clusterView = original.clusterView;
    filterParser = original.filterParser;
    targetCache = original.targetCache;
    services = original.services;
    admission = original.admission;
    starvationDetector = original.starvationDetector;
    delegation = original.delegation;
    contexts = original.contexts;
    deliveries = original.deliveries;
    slowQueryLog = original.slowQueryLog;
  }

  /** Returns a view of this coordinator whose callbacks run on the search loop. */
  public SearchCoordinator bindToSearchLoop() {
    return new SearchCoordinator(this);
  }

  /**
   * Returns the number of scrolls and points in time opened through this node. Search loop only.
   */
  public int getContextCount() {
    return contexts.getCount();
  }

  public MemoryBudgets getMemory() {
    return services.memory();
  }

  /** Returns the loop on which searches are coordinated. */
  public Scheduler getSearchLoop() {
    return lane.scheduler();
  }

  /**
   * Returns the stored default of {@link SearchRequest#allowPartialResults} for clients' searches,
   * or null if the cluster has stored none. The caller has waited for the state lease.
   */
  public @Nullable Boolean findPartialResultsSetting() {
    ClusterState state = clusterView.view().getState();
    return ClusterSettings.DEFAULT_ALLOW_PARTIAL_RESULTS.isSet(state)
        ? ClusterSettings.DEFAULT_ALLOW_PARTIAL_RESULTS.getValue(state)
        : null;
  }

  /** As {@link StarvationDetector#shouldShedClients}. */
  public boolean shouldShedClients() {
    return starvationDetector.shouldShedClients();
  }

  /** Throws a 429 if a search of {@code indexExpression} is not worth parsing now. */
  public void precheckSearch(String indexExpression) {
    if (!starvationDetector.isStarved()) {
      admission.precheckRequest(RequestKind.SEARCH, indexExpression);
    }
  }

  public void executeSearch(SearchRequest request, Callback<SearchResponse> callback) {
    executeSearch(request, () -> false, callback);
  }

  /** Cancels the search once {@code isAbandoned} holds, which must be thread-safe. */
  public void executeSearch(
      SearchRequest request, BooleanSupplier isAbandoned, Callback<SearchResponse> callback) {
    if (delegation.shouldDelegate(request)) {
      lane.scheduler()
          .executeTask(
              () -> delegation.delegateSearch(request, isAbandoned, bindCallback(callback)));
    } else {
      coordinateSearch(request, isAbandoned, callback);
    }
  }

  private void coordinateSearch(
      SearchRequest request, BooleanSupplier isAbandoned, Callback<SearchResponse> callback) {
    startSearch(
        request,
        false,
        isAbandoned,
        callback,
        (task, targets, done) -> searchTargets(task, targets, request, done));
  }

  /** Calls back once this node has applied a mapping with every field of the hits. */
  public void searchAndAwaitMappings(SearchRequest request, Callback<SearchResponse> callback) {
    startSearch(
        request,
        false,
        () -> false,
        callback,
        (task, targets, done) ->
            searchTargets(
                task,
                targets,
                request,
                done.onResult(
                    response ->
                        clusterView.awaitVersion(
                            task.getTrace().getMaxStateVersion(),
                            LEASE_TIMEOUT_NANOS,
                            done.onResult(_ -> done.onSuccess(response))))));
  }

  private void searchTargets(
      SearchTask task,
      SearchTargets targets,
      SearchRequest request,
      Callback<SearchResponse> callback) {
    ClientSortValues converter =
        ClientSortValues.createConverter(targets, request, lane.network().getFormatVersion());
    SearchExecution.executeSearch(
        services,
        contexts::pinReaders,
        task,
        targets,
        converter.convertRequest(request),
        lane.scheduler().getWallMillis(),
        converter.convertResponses(callback));
  }

  public void openScroll(
      SearchRequest request, long keepAliveNanos, Callback<SearchResponse> callback) {
    openScroll(request, keepAliveNanos, () -> false, callback);
  }

  /** Returns the first page of a scroll, whose ID is the response's {@code contextId}. */
  public void openScroll(
      SearchRequest request,
      long keepAliveNanos,
      BooleanSupplier isAbandoned,
      Callback<SearchResponse> callback) {
    openScroll(
        request, null, lane.scheduler()::getWallMillis, keepAliveNanos, isAbandoned, callback);
  }

  /**
   * Searches as through an alias with {@code aliasFilter}, unless that is null. {@code clock}
   * supplies {@code now} on the search loop, once the readers are open.
   */
  public void openScroll(
      SearchRequest request,
      @Nullable Query aliasFilter,
      LongSupplier clock,
      long keepAliveNanos,
      BooleanSupplier isAbandoned,
      Callback<SearchResponse> callback) {
    startSearch(
        request,
        true,
        isAbandoned,
        callback,
        (task, targets, done) -> {
          try {
            contexts.openScroll(
                task,
                request,
                aliasFilter == null ? targets : targets.withFilter(aliasFilter),
                clock,
                keepAliveNanos,
                done);
          } catch (WulanException failure) {
            done.onFailure(failure);
          }
        });
  }

  /**
   * Returns the statistics of the terms that {@code request} scores with, summed over its shards.
   */
  public void collectStatistics(SearchRequest request, Callback<ScoreStatistics> callback) {
    admitSearch(
        request.scope().toIndexExpression(),
        request.timeoutNanos(),
        callback,
        (state, permit, done) ->
            StatisticsRound.startRound(
                services,
                new SearchTask(permit),
                targetCache.resolveTargets(state, request.scope()),
                request,
                done));
  }

  /** Returns the searches that this node coordinates. */
  public void listSearches(Callback<List<RunningSearch>> callback) {
    lane.scheduler()
        .executeTask(() -> bindCallback(callback).onSuccess(services.tasks().listSearches()));
  }

  /** Cancels this node's search {@code id} and returns it, or returns an empty list. */
  public void cancelSearch(long id, Callback<List<RunningSearch>> callback) {
    lane.scheduler()
        .executeTask(() -> bindCallback(callback).onSuccess(services.tasks().cancelSearch(id)));
  }

  /** Returns the shards that a search of {@code scope} would use now. */
  public void resolveShards(SearchScope scope, Callback<List<SearchedShard>> callback) {
    admitSearch(
        LEASE_TIMEOUT_NANOS,
        callback,
        (state, done) ->
            done.onSuccess(
                targetCache.resolveTargets(state, scope).shards().stream()
                    .map(
                        shard ->
                            new SearchedShard(
                                shard.index().metadata(), shard.number(), shard.index().filter()))
                    .toList()));
  }

  /** Converts the JSON of an alias filter, as {@link #resolveShards} does. */
  public Query parseAliasFilter(JsonNode filter) {
    return filterParser.apply(filter);
  }

  /**
   * Returns the page after {@code pageNumber}, which is that of the client's scroll ID. It has no
   * hits after the last page. A failed call can be repeated.
   */
  public void continueScroll(
      ContextId id,
      long pageNumber,
      long keepAliveNanos,
      BooleanSupplier isCancelled,
      Callback<SearchResponse> callback) {
    callHomeNode(
        id,
        isCancelled,
        SearchRequest.DEFAULT_TIMEOUT_NANOS,
        callback,
        (node, done) -> {
          ContinueScroll request =
              new ContinueScroll(
                  id, pageNumber, Ids.generateId(lane.scheduler().getRandom()), keepAliveNanos);
          return lane.rpc()
              .callNode(
                  node,
                  request,
                  SearchRequest.DEFAULT_TIMEOUT_NANOS + SELECT_TIMEOUT_NANOS,
                  deliveries.trackRequest(node, request, isCancelled, done));
        });
  }

  public void openPointInTime(
      SearchScope scope, long keepAliveNanos, Callback<ContextInfo> callback) {
    admitSearch(
        LEASE_TIMEOUT_NANOS,
        callback,
        (state, done) ->
            contexts.openPointInTime(
                scope, targetCache.resolveTargets(state, scope), keepAliveNanos, done));
  }

  /** Searches the shards of the point in time; the request's scope is not used. */
  public void searchPointInTime(
      ContextId id,
      long keepAliveNanos,
      SearchRequest request,
      BooleanSupplier isAbandoned,
      Callback<SearchResponse> callback) {
    callHomeNode(
        id,
        isAbandoned,
        request.timeoutNanos(),
        callback,
        (node, done) ->
            lane.rpc()
                .callNode(
                    node,
                    new SearchPointInTime(id, keepAliveNanos, request),
                    request.timeoutNanos() + SELECT_TIMEOUT_NANOS,
                    done));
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

  private void startSearch(
      SearchRequest request,
      boolean scroll,
      BooleanSupplier isAbandoned,
      Callback<SearchResponse> callback,
      SearchAction action) {
    long arrivalNanos = lane.scheduler().getNanos();
    admitSearch(
        request.scope().toIndexExpression(),
        request.timeoutNanos(),
        callback,
        (state, permit, done) -> {
          SearchTargets targets = targetCache.resolveTargets(state, request.scope());
          targets.checkResultWindow(request.body().hits(), scroll);
          SearchTask task = new SearchTask(permit);
          task.getTrace().enterPhase(SearchTrace.Phase.QUEUE, arrivalNanos);
          task.getTrace().enterPhase(SearchTrace.Phase.QUERY, lane.scheduler().getNanos());
          action.runSearch(
              task,
              targets.withPreference(targets.preference().adaptToSearch(request.source())),
              services
                  .tasks()
                  .trackTask(
                      task,
                      request.scope()::toIndexExpression,
                      isAbandoned,
                      slowQueryLog.timeSearch(
                          targets, request, task.getTrace(), arrivalNanos, done)));
        });
  }

  /** {@code caller} sends the call. A cancellation aborts it, and the home node then fails it. */
  private void callHomeNode(
      ContextId id,
      BooleanSupplier isAbandoned,
      long timeoutNanos,
      Callback<SearchResponse> callback,
      BiFunction<NodeAddress, Callback<SearchResponse>, Rpc.CallHandle> caller) {
    admitSearch(
        timeoutNanos,
        callback,
        (state, done) -> {
          NodeInfo node = state.getNode(id.homeNodeId());
          if (node == null) {
            throw SearchContexts.createMissingFailure(id);
          } else if (!node.online()) {
            // A node that was only paused or cut off still has the context when it returns.
            throw SearchFailures.createNoCopy(
                    "the node ["
                        + node.name()
                        + "], which keeps this scroll or point in time, is offline")
                .toException();
          }
          SearchTask task = new SearchTask();
          Callback<SearchResponse> tracked =
              services.tasks().trackTask(task, id::indexExpression, isAbandoned, done);
          task.addCall(
              caller.apply(
                  node.getAddress(),
                  Callback.createCallback(
                      tracked::onSuccess,
                      failure ->
                          tracked.onFailure(
                              Objects.requireNonNullElse(task.findCancellation(), failure)))));
        });
  }

  private <T> Callback<T> bindCallback(Callback<T> callback) {
    return callbackLoop == null ? callback : callback.dispatchOn(callbackLoop);
  }

  /** Admits a request that queries no shard from this node, or only those of a context. */
  private <T> void admitSearch(
      long timeoutNanos, Callback<T> callback, BiConsumer<ClusterState, Callback<T>> action) {
    admitSearch("", timeoutNanos, callback, (state, _, done) -> action.accept(state, done));
  }

  private <T> void admitSearch(
      String indexExpression, long timeoutNanos, Callback<T> callback, AdmittedAction<T> action) {
    long waitNanos = Math.min(timeoutNanos, LEASE_TIMEOUT_NANOS);
    AdmissionController.Request request =
        new AdmissionController.Request(
            RequestKind.SEARCH, indexExpression, ITEMS_PER_SEARCH, 1, 1, waitNanos);
    lane.scheduler()
        .executeTask(
            () ->
                admission.admitRequest(
                    request,
                    bindCallback(callback),
                    (permit, done) -> runUnderLease(waitNanos, permit, done, action)));
  }

  private <T> void runUnderLease(
      long timeoutNanos, Permit permit, Callback<T> done, AdmittedAction<T> action) {
    clusterView.awaitLease(
        timeoutNanos,
        done.onResult(
            state -> {
              try {
                action.runAction(state, permit, done);
              } catch (RuntimeException | StackOverflowError exception) {
                done.onFailure(WulanException.convertException(exception));
              }
            }));
  }
}
