package wulan.coordinator.search;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationReducer;
import wulan.api.aggregation.AggregationResult;
import wulan.api.query.Query;
import wulan.api.search.Collapse;
import wulan.api.search.Hit;
import wulan.api.search.Hits;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;
import wulan.api.search.SearchResponse;
import wulan.api.search.ShardFailure;
import wulan.coordinator.search.SearchMessages.CollectStatistics;
import wulan.coordinator.search.SearchMessages.FetchRequest;
import wulan.coordinator.search.SearchMessages.QueryResult;
import wulan.coordinator.search.SearchMessages.RunQuery;
import wulan.coordinator.search.SearchMessages.StatisticsResult;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Lane;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;

/**
 * One search from scatter to response: statistics if requested, the query, the hits that the query
 * round did not fetch, and the rounds that make terms aggregations exact. Data loop only.
 */
final class SearchExecution {
  /** How far past its expected share of the page a node fetches, in standard deviations. */
  private static final double FETCH_MARGIN = 2;

  /** A fetch that takes longer is replaced by a new search of its shards. */
  private static final long FETCH_TIMEOUT_NANOS = Nanos.ofSeconds(5);

  /** One node's result, whose hits gain their content as they are fetched. */
  private static final class NodeResult {
    final ScatterRound.Part part;
    final long fetchId;
    PartialResult result;

    NodeResult(ScatterRound.Part part) {
      QueryResult queryResult = (QueryResult) part.result();
      this.part = part;
      this.fetchId = queryResult.fetchId();
      this.result = queryResult.result();
    }
  }

  private final Lane lane;
  private final CopyDirectory directory;
  private final SearchTargets targets;
  private final SearchRequest request;
  private final Callback<SearchResponse> callback;
  private final long startNanos;
  private final List<NodeResult> nodeResults = new ArrayList<>();
  private final List<ShardFailure> failures = new ArrayList<>();
  private SearchJob job;
  private int pendingFetchCount;
  private boolean completed;

  SearchExecution(
      Lane lane,
      CopyDirectory directory,
      SearchTargets targets,
      SearchRequest request,
      long nowMillis,
      Callback<SearchResponse> callback) {
    this.lane = lane;
    this.directory = directory;
    this.targets = targets;
    this.request = request;
    this.callback = callback;
    this.startNanos = lane.scheduler().getNanos();
    this.job = new SearchJob(request.body(), nowMillis, null);
  }

  void start() {
    if (!request.useGlobalStatistics() || targets.shards().size() < 2) {
      runQuery(targets.shards());
      return;
    }
    CollectStatistics operation = new CollectStatistics(job);
    scatter(
        targets.shards(),
        null,
        _ -> operation,
        parts -> {
          ScoreStatistics statistics =
              ScoreStatistics.sum(
                  parts.stream()
                      .map(part -> ((StatisticsResult) part.result()).statistics())
                      .toList());
          job = new SearchJob(job.body(), job.nowMillis(), statistics);
          runQuery(listShards(parts));
        });
  }

  private void runQuery(List<SearchTargets.Shard> shards) {
    scatter(
        shards,
        null,
        shardCount -> createQuery((double) shardCount / shards.size()),
        parts -> {
          parts.forEach(part -> nodeResults.add(new NodeResult(part)));
          mergeAndFetch();
        });
  }

  /**
   * Returns the query for a node with {@code share} of the shards. Documents are spread by hash, so
   * the number of its hits above a rank is binomial, and the ranks that are likely to reach the
   * page are fetched at once. That usually saves the second round trip.
   */
  private RunQuery createQuery(double share) {
    HitsRequest hits = job.body().hits();
    if (share < 1 && (hits.fetch().highlight() != null || hits.fetch().explain())) {
      return new RunQuery(job, 0, 0);
    }
    double variance = share * (1 - share);
    double start = hits.from() * share - FETCH_MARGIN * Math.sqrt(hits.from() * variance);
    double end = hits.getLimit() * share + FETCH_MARGIN * Math.sqrt(hits.getLimit() * variance);
    return new RunQuery(job, (int) Math.max(0, start), (int) Math.ceil(end));
  }

  private void mergeAndFetch() {
    SearchBody body = job.body();
    PartialResult merged =
        PartialResult.merge(
            body, nodeResults.stream().map(nodeResult -> nodeResult.result).toList());
    Hits page = merged.hits().slice(body.hits().from(), body.hits().size());
    Set<Hit> unfetchedHits = Collections.newSetFromMap(new IdentityHashMap<>(4));
    for (Hit hit : page.hits()) {
      if (hit.content() == null) {
        unfetchedHits.add(hit);
      }
    }
    if (unfetchedHits.isEmpty()) {
      refineAggregations(
          new PartialResult(page, merged.aggregations(), merged.terminatedEarly()),
          body.aggregations(),
          () -> listShards(nodeResults.stream().map(nodeResult -> nodeResult.part).toList()));
      return;
    }
    for (NodeResult nodeResult : nodeResults) {
      List<Hit> hits = nodeResult.result.hits().hits();
      int[] ranks =
          IntStream.range(0, hits.size())
              .filter(rank -> unfetchedHits.contains(hits.get(rank)))
              .toArray();
      if (ranks.length > 0) {
        pendingFetchCount++;
        new Fetch(nodeResult).send(ranks);
      }
    }
  }

  /**
   * One fetch request. If it fails or its node falls silent, the node's shards are searched again.
   */
  private final class Fetch {
    private final NodeResult nodeResult;
    private Cancellable silenceTimer = () -> {};
    private boolean settled;

    Fetch(NodeResult nodeResult) {
      this.nodeResult = nodeResult;
    }

    void send(int[] ranks) {
      watchSilence();
      nodeResult
          .part
          .peer()
          .call(
              lane,
              new FetchRequest(nodeResult.fetchId, ranks),
              Math.min(FETCH_TIMEOUT_NANOS, request.timeoutNanos()),
              Callback.of(
                  response ->
                      settle(
                          () -> {
                            List<Hit> hits = new ArrayList<>(nodeResult.result.hits().hits());
                            for (int i = 0; i < ranks.length; i++) {
                              hits.set(
                                  ranks[i],
                                  hits.get(ranks[i]).withContent(response.contents().get(i)));
                            }
                            nodeResult.result = nodeResult.result.withHits(hits);
                            completeFetch();
                          }),
                  _ -> settle(this::searchAgain)));
    }

    private void watchSilence() {
      silenceTimer =
          lane.scheduler()
              .schedule(
                  SearchPeer.SILENCE_NANOS,
                  () -> {
                    if (nodeResult.part.peer().isSilent(lane.scheduler().getNanos())) {
                      settle(this::searchAgain);
                    } else {
                      watchSilence();
                    }
                  });
    }

    private void settle(Runnable nextStep) {
      if (!settled) {
        settled = true;
        silenceTimer.cancel();
        runStep(nextStep);
      }
    }

    private void searchAgain() {
      nodeResults.remove(nodeResult);
      RunQuery query = new RunQuery(job, 0, job.body().hits().getLimit());
      scatter(
          listShards(List.of(nodeResult.part)),
          nodeResult.part.peer(),
          _ -> query,
          parts -> {
            parts.forEach(part -> nodeResults.add(new NodeResult(part)));
            completeFetch();
          });
    }

    private void completeFetch() {
      if (--pendingFetchCount == 0) {
        mergeAndFetch();
      }
    }
  }

  private void refineAggregations(
      PartialResult result,
      List<Aggregation> aggregations,
      Supplier<List<SearchTargets.Shard>> shards) {
    List<Aggregation> refined =
        result.aggregations().isEmpty()
            ? null
            : AggregationReducer.planRefinement(aggregations, result.aggregations());
    if (refined == null) {
      respond(result, aggregations);
      return;
    }
    SearchBody body = job.body().toAggregationsOnly(refined);
    RunQuery query = new RunQuery(job.withBody(body), 0, 0);
    scatter(
        shards.get(),
        null,
        _ -> query,
        parts -> {
          PartialResult merged =
              PartialResult.merge(
                  body,
                  parts.stream().map(part -> ((QueryResult) part.result()).result()).toList());
          refineAggregations(
              new PartialResult(result.hits(), merged.aggregations(), result.terminatedEarly()),
              refined,
              () -> listShards(parts));
        });
  }

  private void respond(PartialResult result, List<Aggregation> aggregations) {
    List<AggregationResult> finished =
        result.aggregations().isEmpty()
            ? List.of()
            : AggregationReducer.finish(aggregations, result.aggregations());
    Collapse collapse = job.body().collapse();
    List<Map<String, Hits>> innerHits = new ArrayList<>();
    if (collapse != null && !collapse.innerHits().isEmpty()) {
      result.hits().hits().forEach(_ -> innerHits.add(new TreeMap<>()));
    }
    Runnable sendResponse =
        () -> {
          failures.sort(
              Comparator.comparing(ShardFailure::index).thenComparingInt(ShardFailure::shard));
          boolean timedOut =
              failures.stream().anyMatch(failure -> SearchFailures.isTimeout(failure.reason()));
          completed = true;
          callback.onSuccess(
              new SearchResponse(
                  request.body(),
                  Nanos.toMillis(lane.scheduler().getNanos() - startNanos),
                  timedOut,
                  result.terminatedEarly(),
                  targets.shards().size(),
                  failures,
                  result.hits(),
                  innerHits,
                  finished,
                  null));
        };
    if (collapse == null || innerHits.isEmpty()) {
      sendResponse.run();
    } else {
      new GroupExpansion(collapse, result.hits().hits(), innerHits, sendResponse).start();
    }
  }

  /** Searches the inner hits of each collapsed hit, a few at a time. */
  private final class GroupExpansion {
    private static final int MAX_CONCURRENT_SEARCHES = 16;

    private record Group(Hit hit, String name, HitsRequest innerHits, Map<String, Hits> results) {}

    private final Collapse collapse;
    private final ArrayDeque<Group> waitingGroups = new ArrayDeque<>();
    private final Runnable listener;
    private int unfinishedCount;

    GroupExpansion(
        Collapse collapse, List<Hit> hits, List<Map<String, Hits>> results, Runnable listener) {
      this.collapse = collapse;
      this.listener = listener;
      for (int i = 0; i < hits.size(); i++) {
        for (Map.Entry<String, HitsRequest> entry : collapse.innerHits().entrySet()) {
          waitingGroups.add(
              new Group(hits.get(i), entry.getKey(), entry.getValue(), results.get(i)));
        }
      }
      unfinishedCount = waitingGroups.size();
    }

    void start() {
      for (int i = 0;
          i < Math.min(collapse.maxConcurrentSearches(), MAX_CONCURRENT_SEARCHES);
          i++) {
        searchNextGroup();
      }
    }

    private void searchNextGroup() {
      Group group = waitingGroups.poll();
      if (group == null) {
        return;
      }
      String field = collapse.field();
      Object key = group.hit().collapseKey();
      Query filter =
          key != null
              ? new Query.Term(field, key, false)
              : new Query.Bool(
                  List.of(), List.of(), List.of(), List.of(new Query.Exists(field)), null);
      // A partial group would not show in _shards, so it fails the search.
      SearchRequest groupRequest =
          new SearchRequest(
              request.scope(),
              job.body().toGroupSearch(filter, group.innerHits()),
              computeDeadlineNanos() - lane.scheduler().getNanos(),
              false,
              false);
      SearchTargets answeredTargets =
          targets.withShards(
              listShards(nodeResults.stream().map(nodeResult -> nodeResult.part).toList()));
      SearchExecution execution =
          new SearchExecution(
              lane,
              directory,
              answeredTargets,
              groupRequest,
              job.nowMillis(),
              Callback.of(
                  response ->
                      runStep(
                          () -> {
                            group.results().put(group.name(), response.hits());
                            if (--unfinishedCount == 0) {
                              listener.run();
                            } else {
                              searchNextGroup();
                            }
                          }),
                  SearchExecution.this::fail));
      execution.job = job.withBody(groupRequest.body());
      execution.start();
    }
  }

  /**
   * Runs a round, records its failures, and continues with its parts unless the search has failed.
   */
  private void scatter(
      List<SearchTargets.Shard> shards,
      @Nullable SearchPeer lastResortPeer,
      ScatterRound.OperationFactory operationFactory,
      Consumer<List<ScatterRound.Part>> nextStep) {
    new ScatterRound(
            lane,
            directory,
            targets,
            computeDeadlineNanos(),
            operationFactory,
            outcome ->
                runStep(
                    () -> {
                      failures.addAll(outcome.failures());
                      checkFailures();
                      nextStep.accept(outcome.parts());
                    }))
        .start(shards, lastResortPeer);
  }

  private void checkFailures() {
    if (failures.isEmpty()) {
      return;
    }
    boolean noShardAnswered =
        failures.size() == targets.shards().size()
            && !failures.stream().allMatch(failure -> SearchFailures.isTimeout(failure.reason()));
    if (noShardAnswered || !request.allowPartialResults()) {
      throw SearchFailures.createSearchFailure(failures, targets.shards().size());
    }
  }

  /**
   * A round that starts near the timeout gets extra time, so that the shards that answered count.
   */
  private long computeDeadlineNanos() {
    return Math.max(
        startNanos + request.timeoutNanos(),
        lane.scheduler().getNanos() + Math.min(FETCH_TIMEOUT_NANOS, request.timeoutNanos()));
  }

  private static List<SearchTargets.Shard> listShards(List<ScatterRound.Part> parts) {
    return parts.stream()
        .flatMap(part -> part.shards().stream())
        .sorted(Comparator.comparingInt(SearchTargets.Shard::getOrdinal))
        .toList();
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
      fail(WulanException.from(exception));
    }
  }

  private void fail(WulanException failure) {
    if (!completed) {
      completed = true;
      callback.onFailure(failure);
    }
  }
}
