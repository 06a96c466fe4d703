package wulan.coordinator.search.phase;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationReducer;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.CountingRounds;
import wulan.api.aggregation.ZeroCountTerms;
import wulan.api.search.Hits;
import wulan.api.search.SearchBody;
import wulan.coordinator.search.SearchFailures;
import wulan.coordinator.search.scatter.RoundOutcome;
import wulan.engineapi.search.PartialResult;
import wulan.runtime.FailureKind;
import wulan.runtime.WulanException;
import wulan.runtime.memory.ResponseBudget;

/**
 * Merges the nodes' aggregations. While a terms aggregation is not exact, it repeats the whole
 * query with refined aggregations. The hits, the total and all aggregations of a response thus come
 * from one reader of each shard, with the same scores.
 */
final class RefinementPhase implements SearchPhase {
  private sealed interface Reduction {}

  /**
   * {@code timedOut} says whether the timeout has left {@code results} empty or with an error
   * bound.
   */
  private record Finished(List<AggregationResult> results, boolean timedOut) implements Reduction {}

  private record Refined(List<Aggregation> aggregations) implements Reduction {}

  /** Two {@link CountingRounds} have read different documents. */
  private record CountsChanged() implements Reduction {}

  /**
   * Which further rounds are possible. It is computed on the loop, for a reduction off the loop.
   */
  private record Options(
      boolean mayRefine, boolean mayCount, boolean mayRestartCounting, long deadlineNanos) {}

  private final SearchAttempt attempt;
  private final CountingRounds countingRounds = new CountingRounds();

  /** The number of failed shards when the counting rounds last restarted. */
  private int restartFailureCount;

  RefinementPhase(SearchAttempt attempt) {
    this.attempt = attempt;
  }

  @Override
  public void runPhase() {
    long nowNanos = attempt.getNanos();
    boolean mayRefine =
        nowNanos < attempt.execution.deadlineNanos + attempt.getMinRoundTimeoutNanos();
    // A round that times out loses the buckets, so it needs at least the time of the latest one.
    boolean fitsRound =
        nowNanos - attempt.queryPhase.getFullQueryStartNanos()
            < attempt.computeRoundDeadlineNanos() - nowNanos;
    Options options =
        new Options(
            mayRefine,
            mayRefine && fitsRound,
            attempt.targets.contextId() == 0 || attempt.getFailureCount() > restartFailureCount,
            attempt.computeRoundDeadlineNanos());
    SearchBody body = attempt.shardRequest.body();
    attempt.reduceResults(
        attempt.hasLargeResults()
            || fillsEmptyChildren(body.aggregations())
            || hasBucketScript(body.aggregations()),
        results -> reduceAggregations(body, results, options),
        this::applyReduction);
  }

  private static boolean hasBucketScript(List<Aggregation> aggregations) {
    for (Aggregation aggregation : aggregations) {
      if (aggregation.type() instanceof AggregationType.BucketScript
          || hasBucketScript(aggregation.children())) {
        return true;
      }
    }
    return false;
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

  /** Can run off the loop. */
  private Reduction reduceAggregations(
      SearchBody body, List<NodeResult> nodeResults, Options options) {
    List<PartialResult> parts = new ArrayList<>(nodeResults.size());
    nodeResults.forEach(result -> parts.add(result.getResult()));
    ZeroCountTerms zeroCountTerms = new ZeroCountTerms(body.aggregations());
    List<AggregationResult> merged =
        PartialResult.combineResults(
                body.withAggregations(zeroCountTerms.listNodeAggregations()), Hits.EMPTY, parts)
            .aggregations();
    if (merged.isEmpty()) {
      return new Finished(List.of(), false);
    }
    List<AggregationResult> results = zeroCountTerms.completeResults(merged);
    List<Aggregation> refined = AggregationReducer.planRefinement(body.aggregations(), results);
    boolean fitsTimeout = refined == null ? options.mayCount() : options.mayRefine();
    if (refined == null) {
      refined = countingRounds.planRound(body.aggregations(), results);
    }
    boolean restartsCounting = options.mayRestartCounting() && countingRounds.hasChangedCounts();
    if (fitsTimeout && restartsCounting) {
      return new CountsChanged();
    } else if (fitsTimeout && refined != null) {
      return new Refined(refined);
    }
    try {
      return new Finished(
          countingRounds.finishResults(
              body.aggregations(),
              results,
              attempt.services.keyFormatter(),
              () -> checkDeadline(options.deadlineNanos())),
          refined != null || restartsCounting);
    } catch (WulanException exception) {
      if (SearchFailures.isTimeout(exception.getFailure())) {
        return new Finished(List.of(), true);
      }
      throw exception;
    }
  }

  /** Stops a bucket script at {@code deadlineNanos}, or once the search has been cancelled. */
  private void checkDeadline(long deadlineNanos) {
    if (attempt.task.isEnded() || attempt.getNanos() >= deadlineNanos) {
      throw SearchFailures.createTimeout().toException();
    }
  }

  private void applyReduction(Reduction reduction) {
    switch (reduction) {
      case Finished(List<AggregationResult> results, boolean timedOut) -> {
        attempt.aggregations = results;
        attempt.refinementTimedOut = timedOut;
        attempt.completePhase();
      }
      case Refined(List<Aggregation> aggregations) -> refineAggregations(aggregations);
      case CountsChanged _ -> restartCounting();
    }
  }

  private void refineAggregations(List<Aggregation> aggregations) {
    requestQuery(aggregations);
    attempt.completePhase();
  }

  private void requestQuery(List<Aggregation> aggregations) {
    attempt.shardRequest =
        attempt.shardRequest.withBody(attempt.shardRequest.body().withAggregations(aggregations));
    attempt.queryPhase.requestFullQuery(this::tryCountInSmallerPartitions);
  }

  /** Restarts the counting rounds if the round of {@code outcome} has exceeded a memory limit. */
  private boolean tryCountInSmallerPartitions(RoundOutcome outcome) {
    boolean exceedsMemory =
        outcome.hasFailure(FailureKind.REJECTED)
            || outcome.failures().stream()
                .anyMatch(failure -> ResponseBudget.isSizeFailure(failure.reason()));
    List<Aggregation> aggregations =
        exceedsMemory ? countingRounds.restartWithSmallerPartitions() : null;
    if (aggregations != null) {
      requestQuery(aggregations);
    }
    return aggregations != null;
  }

  /**
   * Repeats the counting rounds after a write or a shard failure between two of them. Readers are
   * pinned only now, because the failure of a pinned copy restarts the whole search.
   */
  private void restartCounting() {
    List<Aggregation> aggregations = requireNonNull(countingRounds.restartRounds());
    attempt.pinReaders(
        () -> {
          restartFailureCount = attempt.getFailureCount();
          refineAggregations(aggregations);
        });
  }
}
