package wulan.coordinator.search.phase;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationReducer;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.CountingRounds;
import wulan.api.aggregation.DeferredHit;
import wulan.api.aggregation.ZeroCountTerms;
import wulan.api.search.Hit;
import wulan.api.search.HitComparator;
import wulan.api.search.Hits;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;
import wulan.api.search.SearchResponse;
import wulan.api.search.ShardFailure;
import wulan.coordinator.search.SearchFailures;
import wulan.coordinator.search.SearchRequest;
import wulan.coordinator.search.SearchServices;
import wulan.coordinator.search.SearchTask;
import wulan.coordinator.search.context.SearchContexts;
import wulan.coordinator.search.protocol.EncodedShardRequest;
import wulan.coordinator.search.protocol.SearchMessages.CollectStatistics;
import wulan.coordinator.search.protocol.SearchMessages.FetchRequest;
import wulan.coordinator.search.protocol.SearchMessages.FetchResponse;
import wulan.coordinator.search.protocol.SearchMessages.FetchTopHits;
import wulan.coordinator.search.protocol.SearchMessages.RunQuery;
import wulan.coordinator.search.protocol.SearchMessages.StatisticsResult;
import wulan.coordinator.search.routing.SearchTargets;
import wulan.engineapi.search.PartialResult;
import wulan.engineapi.search.ScoreStatistics;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.FailureKind;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.memory.ResponseBudget;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Request;

/**
 * One search from scatter to response: statistics if requested, the query, what its {@link
 * HitQuota} left out, the rounds that make terms aggregations exact, and inner hits. Search loop
 * only, except that large results are decoded and reduced in a pool.
 */
public final class SearchExecution {
  /** A fetch that takes longer is replaced by a new search of its shards. */
  private static final long FETCH_TIMEOUT_NANOS = Nanos.ofSeconds(5);

  /** Results of this size are reduced in about a millisecond, and larger ones off the loop. */
  private static final long MAX_INLINE_REDUCTION_BYTES = 256 << 10;

  /** The first format version with {@link FetchTopHits}. */
  private static final int DEFERRAL_FORMAT_VERSION = 3;

  /** After this many failed fetches, nodes return the content of all their top hits. */
  private static final int MAX_DEFERRING_FETCH_FAILURES = 4;

  /** How often a search starts again because its pinned readers have failed. */
  private static final int MAX_PIN_FAILOVER_COUNT = 3;

  /** A node may take this long for many top hits before it counts as silent. */
  private static final long TOP_HITS_SILENCE_NANOS = Nanos.ofSeconds(1);

  /**
   * Merged aggregations: either {@code finished}, or to be {@code refined} in a further round.
   *
   * @param refinementSkipped whether the timeout has left {@code finished} with an error bound
   */
  private record Reduction(
      boolean terminatedEarly,
      @Nullable List<Aggregation> refined,
      List<AggregationResult> finished,
      boolean refinementSkipped) {}

  private final Lane lane;
  private final SearchServices services;
  private final SearchTask task;
  private final SearchContexts contexts;
  private final SearchRequest request;
  private final Callback<SearchResponse> callback;
  private final long startNanos;
  private final boolean hashesDoubles;
  private final List<NodeResult> nodeResults = new ArrayList<>();
  private final List<ShardFailure> failures = new ArrayList<>();
  private final ResponseBudget budget = new ResponseBudget();
  private final Consumer<WulanException> endListener = this::failSearch;
  private final CountingRounds countingRounds = new CountingRounds();
  private final SearchTargets initialTargets;
  private SearchTargets targets;
  private ShardSearchRequest job;

  /** The size of {@link #failures} when the counting rounds last restarted. */
  private int restartFailureCount;

  /** When the latest query of all shards started. */
  private long queryStartNanos;

  /** The fetches and repeated searches that the next merge waits for. */
  private int pendingRequestCount;

  /** That of {@link #nodeResults}, while its deferred hits are fetched. */
  private @Nullable Reduction reduction;

  private int pinFailoverCount;
  private int failedFetchCount;
  private boolean completed;

  private SearchExecution(
      SearchServices services,
      SearchContexts contexts,
      SearchTask task,
      SearchTargets targets,
      SearchRequest request,
      long nowMillis,
      long startNanos,
      Callback<SearchResponse> callback) {
    this.lane = services.lane();
    this.services = services;
    this.contexts = contexts;
    this.task = task;
    this.initialTargets = targets;
    this.targets = targets;
    this.request = request;
    // An aborted call to a stalled node keeps this object reachable after the response.
    this.callback =
        budget.closeBefore(
            callback.runBefore(
                () -> {
                  task.removeEndListener(endListener);
                  nodeResults.clear();
                  reduction = null;
                }));
    this.startNanos = startNanos;
    this.job = new ShardSearchRequest(request.body(), nowMillis, null);
    this.hashesDoubles = services.format().getVersion() >= 3;
  }

  /** Runs a search, and repeats it if {@link SearchRetries} says so. */
  public static void executeSearch(
      SearchServices services,
      SearchContexts contexts,
      SearchTask task,
      SearchTargets targets,
      SearchRequest request,
      long nowMillis,
      Callback<SearchResponse> callback) {
    long startNanos = services.lane().scheduler().getNanos();
    services
        .retries()
        .runSearch(
            task,
            request.timeoutNanos(),
            attemptCallback ->
                new SearchExecution(
                        services,
                        contexts,
                        task,
                        targets,
                        request,
                        nowMillis,
                        startNanos,
                        attemptCallback)
                    .startSearch(),
            callback);
  }

  private void startSearch() {
    task.addEndListener(endListener);
    runStep(this::runFirstRound);
  }

  private void runFirstRound() {
    if (!request.useGlobalStatistics() || targets.shards().size() < 2) {
      runQuery(targets.shards());
      return;
    }
    CollectStatistics operation = new CollectStatistics(EncodedShardRequest.wrapJob(job));
    scatterQuery(
        targets.shards(),
        null,
        _ -> operation,
        parts -> {
          ScoreStatistics statistics =
              ScoreStatistics.sumStatistics(
                  parts.stream()
                      .map(part -> ((StatisticsResult) part.result()).statistics())
                      .toList());
          job = new ShardSearchRequest(job.body(), job.nowMillis(), statistics);
          runQuery(sortShards(parts.stream().flatMap(part -> part.shards().stream())));
        });
  }

  private void runQuery(List<SearchTargets.Shard> shards) {
    EncodedShardRequest sharedJob = wrapJob();
    queryStartNanos = lane.scheduler().getNanos();
    pendingRequestCount = 1;
    scatterQuery(
        shards,
        null,
        shardCount ->
            new RunQuery(
                sharedJob,
                HitQuota.estimateQuota(
                    job.body(),
                    (double) shardCount / shards.size(),
                    targets.indices().size() == 1)),
        this::addParts);
  }

  private EncodedShardRequest wrapJob() {
    List<Aggregation> aggregations =
        new ZeroCountTerms(job.body().aggregations()).listNodeAggregations();
    return EncodedShardRequest.wrapJob(
        job.withBody(job.body().withAggregations(aggregations))
            .withOptions(
                services.format().getVersion() >= DEFERRAL_FORMAT_VERSION
                    && failedFetchCount < MAX_DEFERRING_FETCH_FAILURES
                    && DeferredHit.hasTopHits(job.body().aggregations()),
                hashesDoubles));
  }

  private void addParts(List<ScatterRound.Part> parts) {
    reduction = null;
    for (ScatterRound.Part part : parts) {
      nodeResults.add(new NodeResult(part));
    }
    completeRequest();
  }

  /**
   * After the last pending request, merges the results and asks for whatever the page still lacks.
   */
  private void completeRequest() {
    if (--pendingRequestCount > 0) {
      return;
    }
    List<NodeResult> results = List.copyOf(nodeResults);
    reduceResults(
        areLarge(results),
        () -> {
          List<Hits> nodeHits = new ArrayList<>(results.size());
          for (NodeResult nodeResult : results) {
            nodeHits.add(nodeResult.getHits());
          }
          return job.body().mergeHits(nodeHits);
        },
        this::completePage);
  }

  /** Runs {@code reducer}, off the loop if it is {@code large}, and then {@code nextStep}. */
  private <T> void reduceResults(boolean large, Supplier<T> reducer, Consumer<T> nextStep) {
    if (!large) {
      nextStep.accept(reducer.get());
    } else {
      services
          .reductionExecutor()
          .submitTask(
              reducer::get,
              Callback.createCallback(
                  result -> runStep(() -> nextStep.accept(result)), this::failSearch));
    }
  }

  private boolean areLarge(List<NodeResult> results) {
    long byteCount = 0;
    for (NodeResult result : results) {
      byteCount += result.reservedBytes + Hits.BYTES_PER_RANKED_HIT * job.body().hits().getLimit();
    }
    return byteCount > MAX_INLINE_REDUCTION_BYTES;
  }

  /** A histogram adds empty buckets, whose children can be far larger than the nodes' results. */
  private static boolean fillsEmptyChildren(List<Aggregation> aggregations) {
    for (Aggregation aggregation : aggregations) {
      if (!aggregation.children().isEmpty()
          && (aggregation.type() instanceof AggregationType.Histogram
              || fillsEmptyChildren(aggregation.children()))) {
        return true;
      }
    }
    return false;
  }

  private void completePage(Hits merged) {
    SearchBody body = job.body();
    List<Runnable> requests = new ArrayList<>();
    addRepeatedSearches(merged, requests);
    Hits page = merged.sliceHits(body.hits().from(), body.hits().size());
    if (requests.isEmpty()) {
      addFetches(page.hits(), requests);
    }
    pendingRequestCount = requests.size();
    if (requests.isEmpty() && reduction != null) {
      completeAggregations(page, reduction);
    } else if (requests.isEmpty()) {
      reduceAggregations(body, page, List.copyOf(nodeResults));
    }
    requests.forEach(Runnable::run);
  }

  /**
   * Searches again, without a quota, the nodes whose omitted hits could be among the merged ones,
   * or whose count is a lower bound although the total must be exact.
   */
  private void addRepeatedSearches(Hits merged, List<Runnable> requests) {
    List<Hit> mergedHits = merged.hits();
    boolean needsExactCount = merged.totalCount() <= job.body().totalHitsLimit();
    HitsRequest hits = job.body().hits();
    int limit = hits.getLimit();
    HitComparator order = new HitComparator(hits.sort());
    for (NodeResult nodeResult : nodeResults) {
      if ((needsExactCount && nodeResult.getHits().totalCount() > nodeResult.quota.countLimit())
          || (nodeResult.truncated
              && (mergedHits.size() < limit
                  || order.compare(nodeResult.getHits().hits().getLast(), mergedHits.getLast())
                      < 0))) {
        requests.add(
            () ->
                searchAgain(
                    nodeResult,
                    true,
                    HitQuota.createFullQuota(hits, hits.from() == 0 ? limit : 0)));
      }
    }
  }

  private void addFetches(List<Hit> page, List<Runnable> requests) {
    Set<Hit> unfetchedHits = Collections.newSetFromMap(new IdentityHashMap<>(2));
    for (Hit hit : page) {
      if (hit.content() == null) {
        unfetchedHits.add(hit);
      }
    }
    for (int i = 0; i < nodeResults.size() && !unfetchedHits.isEmpty(); i++) {
      NodeResult nodeResult = nodeResults.get(i);
      List<Hit> hits = nodeResult.getHits().hits();
      int[] ranks = new int[hits.size()];
      int rankCount = 0;
      for (int rank = 0; rank < ranks.length; rank++) {
        if (hits.get(rank).content() == null && unfetchedHits.remove(hits.get(rank))) {
          ranks[rankCount++] = rank;
        }
      }
      if (rankCount > 0) {
        int[] fetchedRanks = Arrays.copyOf(ranks, rankCount);
        requests.add(
            () ->
                sendFetch(
                    nodeResult,
                    timeoutNanos ->
                        new FetchRequest(nodeResult.fetchId, fetchedRanks, timeoutNanos),
                    0,
                    fetchedHits -> nodeResult.addPageHits(fetchedRanks, fetchedHits)));
      }
    }
  }

  /**
   * Replaces a node's result, its count and aggregations included, by a new search of its shards.
   *
   * @param prefersSameNode whether the node is tried first, for its scores, instead of last
   */
  private void searchAgain(NodeResult nodeResult, boolean prefersSameNode, HitQuota quota) {
    nodeResults.remove(nodeResult);
    budget.releaseBytes(nodeResult.reservedBytes);
    RunQuery query = new RunQuery(wrapJob(), quota);
    scatterQuery(
        nodeResult.shards,
        new ScatterRound.PeerHint(nodeResult.peer, prefersSameNode),
        _ -> query,
        this::addParts);
  }

  /**
   * Sends a fetch. If it fails or its node falls silent, the node's shards are searched again.
   *
   * @param addContents stores the fetched hits in {@code nodeResult}
   */
  private void sendFetch(
      NodeResult nodeResult,
      LongFunction<Request<FetchResponse>> requestFactory,
      long minSilenceNanos,
      Consumer<List<Hit>> addContents) {
    long timeoutNanos = getExtraNanos();
    new FetchCall(
            services,
            nodeResult.peer,
            minSilenceNanos,
            Callback.createCallback(
                hits ->
                    runStep(
                        () -> {
                          for (Hit hit : hits) {
                            budget.reserveBytes(hit.estimateContentBytes());
                            nodeResult.reservedBytes += hit.estimateContentBytes();
                          }
                          addContents.accept(hits);
                          completeRequest();
                        }),
                failure -> runStep(() -> replaceFetch(nodeResult, failure))))
        .sendRequest(task, requestFactory.apply(timeoutNanos), timeoutNanos);
  }

  /** Fetches every hit with the query, so that no shard is searched again and again. */
  private void replaceFetch(NodeResult nodeResult, WulanException failure) {
    if (ResponseBudget.isSizeFailure(failure.getFailure())) {
      throw failure;
    }
    failedFetchCount++;
    HitsRequest hits = job.body().hits();
    searchAgain(
        nodeResult,
        SearchFailures.isContextMissing(failure.getFailure()),
        HitQuota.createFullQuota(hits, hits.getLimit()));
  }

  /** Merges the aggregations of {@code body} in {@code results}, and completes or refines them. */
  private void reduceAggregations(SearchBody body, Hits page, List<NodeResult> results) {
    long nowNanos = lane.scheduler().getNanos();
    boolean mayRefine = nowNanos < startNanos + request.timeoutNanos() + getExtraNanos();
    boolean supportsCounting = services.format().getVersion() >= 3;
    // A round that times out loses the buckets, so it needs at least the time of the latest one.
    boolean mayCount = mayRefine && nowNanos - queryStartNanos < computeDeadlineNanos() - nowNanos;
    boolean mayRestartCounting = targets.contextId() == 0 || failures.size() > restartFailureCount;
    reduceResults(
        !body.aggregations().isEmpty()
            && (areLarge(results) || fillsEmptyChildren(body.aggregations())),
        () -> {
          List<PartialResult> parts = new ArrayList<>(results.size());
          results.forEach(result -> parts.add(result.getResult()));
          ZeroCountTerms zeroCountTerms = new ZeroCountTerms(body.aggregations());
          PartialResult merged =
              PartialResult.combineResults(
                  body.withAggregations(zeroCountTerms.listNodeAggregations()), page, parts);
          if (merged.aggregations().isEmpty()) {
            return new Reduction(merged.terminatedEarly(), null, List.of(), false);
          }
          List<AggregationResult> aggregations =
              zeroCountTerms.completeResults(merged.aggregations());
          List<Aggregation> refined =
              AggregationReducer.planRefinement(body.aggregations(), aggregations);
          boolean fitsTimeout = refined == null ? mayCount : mayRefine;
          if (refined == null && supportsCounting) {
            refined = countingRounds.planRound(body.aggregations(), aggregations);
            if (mayRestartCounting && countingRounds.hasChangedCounts()) {
              refined = body.aggregations();
            }
          }
          return refined != null && fitsTimeout
              ? new Reduction(merged.terminatedEarly(), refined, List.of(), false)
              : new Reduction(
                  merged.terminatedEarly(),
                  null,
                  countingRounds.finishResults(
                      body.aggregations(), aggregations, services.keyFormatter()),
                  refined != null);
        },
        result -> {
          if (result.refined() != null && mayRestartCounting && countingRounds.hasChangedCounts()) {
            restartCounting();
          } else if (result.refined() != null) {
            refineAggregations(result.refined());
          } else {
            reduction = result;
            completeAggregations(page, result);
          }
        });
  }

  /**
   * Repeats the counting rounds after a write or a shard failure between two of them. Readers are
   * pinned only now, because the failure of a pinned copy repeats the whole search.
   */
  private void restartCounting() {
    List<Aggregation> aggregations = requireNonNull(countingRounds.restartRounds());
    restartFailureCount = failures.size();
    if (targets.contextId() != 0) {
      refineAggregations(aggregations);
      return;
    }
    contexts.pinReaders(
        task,
        request.scope(),
        targets.withShards(listShardsOfResults(nodeResults)),
        Callback.createCallback(
            pinnedTargets ->
                runStep(
                    () -> {
                      targets = pinnedTargets.withShards(targets.shards());
                      refineAggregations(aggregations);
                    }),
            failure ->
                runStep(
                    () -> {
                      if (!tryRestartUnpinned(failure.getFailure())) {
                        throw failure;
                      }
                    })));
  }

  /**
   * Replaces this execution by one that can use other copies, if those could avoid {@code reason}.
   */
  private boolean tryRestartUnpinned(Failure reason) {
    if (pinFailoverCount == MAX_PIN_FAILOVER_COUNT
        || reason.getKind() == FailureKind.INVALID_REQUEST
        || reason.getKind() == FailureKind.REJECTED
        || SearchFailures.isTimeout(reason)) {
      return false;
    }
    completed = true;
    nodeResults.clear();
    budget.close();
    SearchExecution execution =
        new SearchExecution(
            services,
            contexts,
            task,
            initialTargets,
            request,
            job.nowMillis(),
            startNanos,
            callback);
    execution.pinFailoverCount = pinFailoverCount + 1;
    execution.startSearch();
    return true;
  }

  /** Fetches the deferred hits that {@code result} lacks, or else continues with inner hits. */
  private void completeAggregations(Hits page, Reduction result) {
    DeferredHits deferredHits = new DeferredHits(nodeResults, result.finished());
    Map<NodeResult, List<DeferredHit>> missingHits = deferredHits.listMissingHits();
    pendingRequestCount = missingHits.size();
    missingHits.forEach(
        (nodeResult, hits) ->
            sendFetch(
                nodeResult,
                timeoutNanos -> new FetchTopHits(nodeResult.fetchId, hits, timeoutNanos),
                TOP_HITS_SILENCE_NANOS,
                fetchedHits -> nodeResult.addTopHits(hits, fetchedHits)));
    if (!missingHits.isEmpty()) {
      return;
    }
    List<AggregationResult> aggregations = deferredHits.insertContents();
    long deadlineNanos = computeDeadlineNanos();
    GroupExpansion.expandHits(
        job.body(),
        page.hits(),
        (body, groupCallback) -> searchGroup(body, deadlineNanos, groupCallback),
        Callback.createCallback(
            groups -> runStep(() -> sendResponse(page, result, groups, aggregations)),
            this::failSearch));
  }

  /**
   * Repeats the whole search with {@code refined} aggregations. The hits, the total and all
   * aggregations of a response thus come from one reader of each shard, with the same scores.
   */
  private void refineAggregations(List<Aggregation> refined) {
    List<SearchTargets.Shard> shards = listShardsOfResults(nodeResults);
    nodeResults.forEach(nodeResult -> budget.releaseBytes(nodeResult.reservedBytes));
    nodeResults.clear();
    job = job.withBody(job.body().withAggregations(refined));
    runQuery(shards);
  }

  private void searchGroup(
      SearchBody body, long deadlineNanos, Callback<SearchResponse> groupCallback) {
    long timeoutNanos = deadlineNanos - lane.scheduler().getNanos();
    if (timeoutNanos <= 0) {
      groupCallback.onFailure(SearchFailures.createTimeout().toException());
      return;
    }
    // A partial group would not show in _shards, so only a timeout does not fail the search.
    SearchRequest groupRequest =
        new SearchRequest(request.scope(), body, timeoutNanos, false, false);
    SearchExecution execution =
        new SearchExecution(
            services,
            contexts,
            task,
            targets.withShards(listShardsOfResults(nodeResults)),
            groupRequest,
            job.nowMillis(),
            lane.scheduler().getNanos(),
            groupCallback);
    execution.job = job.withBody(body);
    execution.startSearch();
  }

  private void sendResponse(
      Hits page,
      Reduction result,
      GroupExpansion.Result groups,
      List<AggregationResult> aggregations) {
    boolean timedOut = result.refinementSkipped() || groups.timedOut();
    if (timedOut && !request.allowPartialResults()) {
      throw SearchFailures.createTimeout().toException();
    }
    if (!failures.isEmpty()) {
      failures.sort(
          Comparator.comparing(ShardFailure::index).thenComparingInt(ShardFailure::shard));
      timedOut |= failures.stream().anyMatch(failure -> SearchFailures.isTimeout(failure.reason()));
    }
    completed = true;
    callback.onSuccess(
        new SearchResponse(
            request.body(),
            Nanos.toMillis(lane.scheduler().getNanos() - startNanos),
            timedOut,
            result.terminatedEarly(),
            targets.shards().size(),
            failures,
            page,
            groups.innerHits(),
            aggregations,
            null));
  }

  /**
   * Runs a round, records its failures, and continues with its parts unless the search has failed.
   */
  private void scatterQuery(
      List<SearchTargets.Shard> shards,
      ScatterRound.@Nullable PeerHint peerHint,
      ScatterRound.OperationFactory operationFactory,
      Consumer<List<ScatterRound.Part>> nextStep) {
    new ScatterRound(
            services,
            task,
            targets,
            budget,
            computeDeadlineNanos(),
            operationFactory,
            outcome ->
                runStep(
                    () -> {
                      if (peerHint == null && tryCountInSmallerPartitions(shards, outcome)) {
                        return;
                      }
                      if (targets.contextId() != initialTargets.contextId()
                          && !outcome.failures().isEmpty()
                          && tryRestartUnpinned(outcome.failures().getFirst().reason())) {
                        return;
                      }
                      failures.addAll(outcome.failures());
                      checkFailures();
                      nextStep.accept(outcome.parts());
                    }))
        .startRound(shards, peerHint);
  }

  /** Restarts the counting rounds if one of them has exceeded a memory limit. */
  private boolean tryCountInSmallerPartitions(
      List<SearchTargets.Shard> shards, ScatterRound.Outcome outcome) {
    boolean exceedsMemory = false;
    for (ShardFailure failure : outcome.failures()) {
      exceedsMemory |=
          failure.reason().getKind() == FailureKind.REJECTED
              || ResponseBudget.isSizeFailure(failure.reason());
    }
    List<Aggregation> aggregations =
        exceedsMemory ? countingRounds.restartWithSmallerPartitions() : null;
    if (aggregations == null) {
      return false;
    }
    outcome.parts().forEach(part -> budget.releaseBytes(part.estimateBytes()));
    job = job.withBody(job.body().withAggregations(aggregations));
    runQuery(shards);
    return true;
  }

  private void checkFailures() {
    if (failures.isEmpty()) {
      return;
    }
    for (ShardFailure failure : failures) {
      // The limit is on the whole response, so no shard is at fault.
      if (ResponseBudget.isSizeFailure(failure.reason())) {
        throw failure.reason().toException();
      }
    }
    boolean noShardAnswered =
        failures.size() == targets.shards().size()
            && !failures.stream().allMatch(failure -> SearchFailures.isTimeout(failure.reason()));
    // A client can retry a 429, which serves it better than a page with holes.
    boolean rejected =
        failures.stream().anyMatch(failure -> failure.reason().getKind() == FailureKind.REJECTED);
    if (noShardAnswered || rejected || !request.allowPartialResults()) {
      throw SearchFailures.createSearchFailure(failures, targets.shards().size());
    }
  }

  /**
   * A round that starts near the timeout gets extra time, so that the shards that answered count.
   */
  private long computeDeadlineNanos() {
    return Math.max(
        startNanos + request.timeoutNanos(), lane.scheduler().getNanos() + getExtraNanos());
  }

  private long getExtraNanos() {
    return Math.min(FETCH_TIMEOUT_NANOS, request.timeoutNanos());
  }

  private static List<SearchTargets.Shard> listShardsOfResults(List<NodeResult> results) {
    return sortShards(results.stream().flatMap(nodeResult -> nodeResult.shards.stream()));
  }

  private static List<SearchTargets.Shard> sortShards(Stream<SearchTargets.Shard> shards) {
    return shards.sorted(Comparator.comparingInt(SearchTargets.Shard::getOrdinal)).toList();
  }

  /** Runs {@code step} unless the search is over; an exception fails the search, not the node. */
  private void runStep(Runnable step) {
    if (completed) {
      return;
    }
    try {
      step.run();
    } catch (RuntimeException exception) {
      if (completed) {
        throw exception;
      }
      failSearch(WulanException.convertException(exception));
    }
  }

  private void failSearch(WulanException failure) {
    if (!completed) {
      completed = true;
      callback.onFailure(failure);
    }
  }
}
