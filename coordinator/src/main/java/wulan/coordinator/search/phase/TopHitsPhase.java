package wulan.coordinator.search.phase;

import wulan.coordinator.search.protocol.SearchMessages.FetchTopHits;
import wulan.runtime.Nanos;

/** Fetches the hits of {@code top_hits} that the nodes have deferred and the response includes. */
final class TopHitsPhase implements SearchPhase {
  /** A node may take this long for many hits before it counts as silent. */
  private static final long MIN_SILENCE_NANOS = Nanos.ofSeconds(1);

  private final SearchAttempt attempt;

  TopHitsPhase(SearchAttempt attempt) {
    this.attempt = attempt;
  }

  @Override
  public void runPhase() {
    FetchRound round = new FetchRound(attempt, MIN_SILENCE_NANOS, this::insertContents);
    new DeferredHits(attempt.nodeResults, attempt.aggregations)
        .listMissingHits()
        .forEach(
            (result, hits) ->
                round.sendFetch(
                    result,
                    new FetchTopHits(result.fetchId, hits, attempt.getMinRoundTimeoutNanos()),
                    fetchedHits -> result.addTopHits(hits, fetchedHits)));
    round.awaitFetches();
  }

  private void insertContents() {
    if (!attempt.queryPhase.hasRequestedQueries()) {
      attempt.aggregations =
          new DeferredHits(attempt.nodeResults, attempt.aggregations).insertContents();
    }
    attempt.completePhase();
  }
}
