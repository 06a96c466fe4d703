package wulan.coordinator.search.phase;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;
import wulan.api.search.Hit;
import wulan.coordinator.search.protocol.SearchMessages.FetchRequest;

/** Fetches the hits of the page whose content their nodes have not sent with the query's result. */
final class FetchPhase implements SearchPhase {
  private final SearchAttempt attempt;

  FetchPhase(SearchAttempt attempt) {
    this.attempt = attempt;
  }

  @Override
  public void runPhase() {
    if (!hasUnfetchedHit(attempt.page.hits())) {
      attempt.completePhase();
      return;
    }
    List<Hit> page = new ArrayList<>(attempt.page.hits());
    attempt.page = attempt.page.withHits(page);
    IdentityHashMap<Hit, Integer> pageIndices = new IdentityHashMap<>(page.size());
    for (int i = 0; i < page.size(); i++) {
      if (page.get(i).content() == null) {
        pageIndices.put(page.get(i), i);
      }
    }
    FetchRound round = new FetchRound(attempt, 0, attempt::completePhase);
    for (NodeResult result : attempt.nodeResults) {
      List<Hit> rankedHits = result.getHits().hits();
      int[] ranks =
          IntStream.range(0, rankedHits.size())
              .filter(rank -> pageIndices.containsKey(rankedHits.get(rank)))
              .toArray();
      if (ranks.length > 0) {
        int[] indices =
            Arrays.stream(ranks)
                .map(rank -> requireNonNull(pageIndices.get(rankedHits.get(rank))))
                .toArray();
        round.sendFetch(
            result,
            new FetchRequest(result.fetchId, ranks, attempt.getMinRoundTimeoutNanos()),
            fetchedHits -> {
              // The result keeps the content in case another node's new query changes the page.
              result.addPageHits(ranks, fetchedHits);
              List<Hit> pageHits = attempt.page.hits();
              for (int i = 0; i < indices.length; i++) {
                pageHits.set(indices[i], fetchedHits.get(i));
              }
            });
      }
    }
    round.awaitFetches();
  }

  private static boolean hasUnfetchedHit(List<Hit> hits) {
    for (Hit hit : hits) {
      if (hit.content() == null) {
        return true;
      }
    }
    return false;
  }
}
