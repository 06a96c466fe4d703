package wulan.coordinator.search.phase;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationResult;
import wulan.api.search.Hits;
import wulan.api.search.SearchBody;
import wulan.api.search.SearchResponse;
import wulan.api.search.ShardFailure;
import wulan.api.suggest.Suggestion;
import wulan.coordinator.search.SearchFailures;
import wulan.coordinator.search.SearchRequest;
import wulan.coordinator.search.SearchServices;
import wulan.coordinator.search.SearchTask;
import wulan.coordinator.search.SearchTrace;
import wulan.coordinator.search.routing.CopyChooser;
import wulan.coordinator.search.routing.SearchTargets;
import wulan.coordinator.search.scatter.RetryPolicy;
import wulan.coordinator.search.scatter.RoundOutcome;
import wulan.coordinator.search.scatter.ScatterRound;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Invariants;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.memory.ResponseBudget;

/**
 * Runs the {@linkplain SearchPhase phases} of a search once, and holds the state that they share.
 * Its end aborts its calls and releases its memory. Search loop only.
 */
final class SearchAttempt {
  /** The least time that a round or a fetch gets, unless the search's timeout is shorter. */
  private static final long MIN_ROUND_TIMEOUT_NANOS = Nanos.ofSeconds(5);

  /** Results of this size are reduced in about a millisecond, and larger ones off the loop. */
  private static final long MAX_INLINE_REDUCTION_BYTES = 256 << 10;

  final SearchExecution execution;
  final SearchServices services;
  final SearchRequest request;
  final SearchTask task;
  final ResponseBudget budget;
  final QueryPhase queryPhase = new QueryPhase(this);

  /** After the {@link QueryPhase}, each of {@link #remainingShards} is in exactly one result. */
  final List<NodeResult> nodeResults = new ArrayList<>();

  SearchTargets targets;

  /** What the next query sends to the nodes. */
  ShardSearchRequest shardRequest;

  // The parts of the response.
  Hits page = Hits.EMPTY;
  List<AggregationResult> aggregations = List.of();
  List<Map<String, Hits>> innerHits = List.of();
  List<Suggestion> suggestions = List.of();
  @Nullable String nextCursor;
  boolean terminatedEarly;
  boolean refinementTimedOut;
  boolean expansionTimedOut;

  private final List<ShardFailure> failures = new ArrayList<>();
  private final Consumer<WulanException> cancellationListener = this::failSearch;
  private final List<SearchPhase> phases;

  /** The shards that have not failed, in ascending ordinal order. */
  private List<SearchTargets.Shard> remainingShards;

  private int phaseIndex;

  SearchAttempt(SearchExecution execution, SearchTargets targets, ShardSearchRequest shardRequest) {
    this.execution = execution;
    this.task = execution.task.createAttemptTask();
    this.services = execution.services;
    this.budget = services.memory().createResponseBudget();
    this.request = execution.request;
    this.targets = targets;
    this.shardRequest = shardRequest;
    this.remainingShards = targets.shards();
    this.phases = createPhases();
  }

  /** Returns the phases that {@link #request} needs, in their order. */
  private List<SearchPhase> createPhases() {
    SearchBody body = request.body();
    List<SearchPhase> requiredPhases = new ArrayList<>();
    PageComposition composition = body.composition() == null ? null : new PageComposition(this);
    if (composition != null) {
      requiredPhases.add(composition::planRankings);
    }
    boolean expandsGroups = body.collapse() != null && !body.collapse().innerHits().isEmpty();
    if (expandsGroups && body.hits().size() > 0) {
      // The inner hits must come from the readers that have supplied their hits.
      requiredPhases.add(() -> pinReaders(this::completePhase));
    }
    if (request.useGlobalStatistics() && remainingShards.size() > 1) {
      requiredPhases.add(new StatisticsPhase(this));
    }
    requiredPhases.add(queryPhase);
    if (composition != null) {
      requiredPhases.add(composition::selectHits);
    }
    // The page is fetched before a long reduction, during which the nodes would release its
    // readers.
    requiredPhases.add(new FetchPhase(this));
    if (composition != null) {
      requiredPhases.add(composition::finishHits);
    }
    if (!body.aggregations().isEmpty()) {
      requiredPhases.add(new RefinementPhase(this));
      requiredPhases.add(new TopHitsPhase(this));
    }
    if (expandsGroups) {
      requiredPhases.add(new ExpandPhase(this, requireNonNull(body.collapse())));
    }
    if (!body.suggesters().isEmpty()) {
      requiredPhases.add(new SuggestPhase(this));
    }
    return requiredPhases;
  }

  void startAttempt() {
    execution.task.addEndListener(cancellationListener);
    runStep(this::runPhase);
  }

  /**
   * Continues with the {@link QueryPhase} if a query is requested, and else with the next phase.
   */
  void completePhase() {
    phaseIndex = queryPhase.hasRequestedQueries() ? phases.indexOf(queryPhase) : phaseIndex + 1;
    if (phaseIndex < phases.size()) {
      runPhase();
    } else {
      sendResponse();
    }
  }

  /** The time of a subsearch belongs to the phase of its parent. */
  private void runPhase() {
    SearchPhase phase = phases.get(phaseIndex);
    if (!execution.isSubsearch) {
      task.getTrace()
          .enterPhase(
              switch (phase) {
                case FetchPhase _, TopHitsPhase _, ExpandPhase _ -> SearchTrace.Phase.FETCH;
                case RefinementPhase _ -> SearchTrace.Phase.AGGREGATION;
                default -> SearchTrace.Phase.QUERY;
              },
              getNanos());
    }
    phase.runPhase();
  }

  long getNanos() {
    return services.lane().scheduler().getNanos();
  }

  List<SearchTargets.Shard> getRemainingShards() {
    return remainingShards;
  }

  int getFailureCount() {
    return failures.size();
  }

  /** Returns the timeout of a fetch, which a round gets too if the search has less time left. */
  long getMinRoundTimeoutNanos() {
    return Math.min(MIN_ROUND_TIMEOUT_NANOS, request.timeoutNanos());
  }

  /** Returns the deadline of a round that starts now. */
  long computeRoundDeadlineNanos() {
    return Math.max(execution.deadlineNanos, getNanos() + getMinRoundTimeoutNanos());
  }

  /**
   * Starts a round on {@code shards}. {@code nextStep} passes its outcome to {@link
   * #acceptOutcome}.
   */
  void startRound(
      List<SearchTargets.Shard> shards,
      CopyChooser.@Nullable PeerHint hint,
      ScatterRound.OperationFactory operationFactory,
      Consumer<RoundOutcome> nextStep) {
    ScatterRound.startRound(
        services,
        task,
        new ScatterRound.Plan(targets, shards, hint, operationFactory, computeRoundDeadlineNanos()),
        budget,
        outcome -> runStep(() -> nextStep.accept(outcome)));
  }

  /**
   * Makes all later rounds search the same reader of each shard, and then runs {@code nextStep}.
   */
  void pinReaders(Runnable nextStep) {
    if (targets.contextId() != 0) {
      nextStep.run();
      return;
    }
    List<SearchTargets.Shard> shards = remainingShards;
    execution.pinner.pinReaders(
        task,
        request.scope(),
        targets.withShards(shards),
        computeRoundDeadlineNanos() - getNanos(),
        pinned ->
            runStep(
                () -> {
                  if (acceptOutcome(shards, pinned.outcome())) {
                    targets = pinned.targets().withShards(targets.shards());
                    nextStep.run();
                  }
                }));
  }

  /**
   * Records the failures of a round on {@code shards}, and throws if they fail the search. Returns
   * false if they have restarted the search, which ends this attempt.
   */
  boolean acceptOutcome(List<SearchTargets.Shard> shards, RoundOutcome outcome) {
    if (outcome.failures().isEmpty()) {
      return true;
    }
    if (tryRestartUnpinned(outcome.failures().getFirst().reason())) {
      return false;
    }
    failures.addAll(outcome.failures());
    SearchFailures.checkFailures(failures, targets.shards().size(), request);
    BitSet failedOrdinals = new BitSet();
    shards.forEach(shard -> failedOrdinals.set(shard.getOrdinal()));
    outcome
        .parts()
        .forEach(part -> part.shards().forEach(shard -> failedOrdinals.clear(shard.getOrdinal())));
    remainingShards =
        remainingShards.stream().filter(shard -> !failedOrdinals.get(shard.getOrdinal())).toList();
    return true;
  }

  /** Replaces this attempt if it has pinned readers, and other copies can avoid {@code reason}. */
  boolean tryRestartUnpinned(Failure reason) {
    boolean hasPinnedReaders = targets.contextId() != execution.targets.contextId();
    if (!hasPinnedReaders
        || execution.retryPolicy.handlePinnedReaderFailure(reason) != RetryPolicy.Action.RESTART) {
      return false;
    }
    endAttempt();
    execution.startAttempt();
    return true;
  }

  /** Returns whether decoding and merging {@link #nodeResults} would take too long for the loop. */
  boolean hasLargeResults() {
    long byteCount = 0;
    for (NodeResult result : nodeResults) {
      byteCount +=
          result.reservedBytes + Hits.BYTES_PER_RANKED_HIT * request.body().hits().getLimit();
    }
    return byteCount > MAX_INLINE_REDUCTION_BYTES;
  }

  /** Applies {@code reducer} to {@link #nodeResults}, in a pool if {@code isLarge}. */
  <T> void reduceResults(
      boolean isLarge, Function<List<NodeResult>, T> reducer, Consumer<T> nextStep) {
    if (isLarge) {
      List<NodeResult> results = List.copyOf(nodeResults);
      services
          .reductionExecutor()
          .submitTask(
              () -> reducer.apply(results),
              Callback.createCallback(
                  result -> runStep(() -> nextStep.accept(result)), this::failSearch));
    } else {
      nextStep.accept(reducer.apply(nodeResults));
    }
  }

  /**
   * Runs {@code step} unless this attempt has ended. An exception fails the search, not the node.
   */
  void runStep(Runnable step) {
    if (task.isEnded()) {
      return;
    }
    try {
      step.run();
    } catch (RuntimeException | StackOverflowError exception) {
      if (task.isEnded()) {
        throw exception; // It is from the callback of the search.
      }
      failSearch(WulanException.convertException(exception));
    }
  }

  void failSearch(WulanException failure) {
    if (!task.isEnded()) {
      endAttempt();
      execution.handleFailure(failure);
    }
  }

  private void sendResponse() {
    boolean timedOut = refinementTimedOut || expansionTimedOut;
    if (timedOut && !request.allowPartialResults() && !request.allowTimeout()) {
      throw SearchFailures.createTimeout().toException();
    }
    if (!failures.isEmpty()) {
      failures.sort(
          Comparator.comparing(ShardFailure::index).thenComparingInt(ShardFailure::shard));
      timedOut |= failures.stream().anyMatch(failure -> SearchFailures.isTimeout(failure.reason()));
    }
    int includedCount = 0;
    for (NodeResult result : nodeResults) {
      includedCount += result.shards.size();
    }
    Invariants.checkInvariant(
        includedCount + failures.size() == targets.shards().size(),
        "the response includes %s shards and %s have failed, but the search has %s",
        includedCount,
        failures.size(),
        targets.shards().size());
    SearchResponse response =
        new SearchResponse(
            request.body(),
            Nanos.toMillis(getNanos() - execution.startNanos),
            timedOut,
            terminatedEarly,
            targets.shards().size(),
            failures,
            page,
            innerHits,
            aggregations,
            null,
            task.getTrace().isProfiled() && !execution.isSubsearch
                ? task.getTrace().createProfile(getNanos())
                : null,
            suggestions,
            nextCursor);
    endAttempt();
    execution.handleResponse(response);
  }

  /**
   * Drops the results too, because an aborted call to a stalled node keeps this object reachable.
   */
  private void endAttempt() {
    execution.task.removeEndListener(cancellationListener);
    task.endSearch();
    budget.close();
    nodeResults.clear();
    page = Hits.EMPTY;
    aggregations = List.of();
    innerHits = List.of();
  }
}
