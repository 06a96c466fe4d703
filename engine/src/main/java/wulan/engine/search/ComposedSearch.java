package wulan.engine.search;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.page.Rankings;
import wulan.api.search.Hit;
import wulan.api.search.Hits;
import wulan.api.search.SearchBody;
import wulan.engineapi.search.NodeSearcher;
import wulan.engineapi.search.NodeSearcher.PreparedSearch;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.PartialResult;
import wulan.engineapi.search.ScoreStatistics;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.runtime.memory.MemoryBudget;
import wulan.runtime.memory.MemoryBudgets;

/**
 * Runs the {@link Rankings} of a composed page as plain searches on the same readers. Thread-safe.
 */
final class ComposedSearch implements PreparedSearch {
  @FunctionalInterface
  private interface SearchRunner<X extends Exception> {
    @Nullable PartialResult runSearch(PreparedSearch search) throws X;
  }

  private final Rankings rankings;

  /** One for each ranking, and then the summary search if there is one. */
  private final List<PreparedSearch> searches = new ArrayList<>();

  private final int summaryIndex;

  ComposedSearch(NodeSearcher searcher, ShardSearchRequest request) {
    rankings = new Rankings(request.body());
    for (SearchBody body : rankings.listSearches()) {
      searches.add(searcher.prepareSearch(request.withBody(body)));
    }
    SearchBody summary = rankings.findSummarySearch();
    summaryIndex = summary == null ? 0 : searches.size();
    if (summary != null) {
      searches.add(searcher.prepareSearch(request.withBody(summary)));
    }
  }

  /** As {@link NodeSearcher#fetchHits}, for a request with a composition. */
  static List<Hit> fetchHits(
      NodeSearcher searcher,
      ShardSearchRequest request,
      List<Shard> shards,
      List<Hit> hits,
      Runnable checkDeadline)
      throws IOException {
    Rankings rankings = new Rankings(request.body());
    List<Hit> fetchedHits = new ArrayList<>(hits);
    for (boolean isPromoted : new boolean[] {false, true}) {
      List<Hit> selected =
          hits.stream()
              .filter(hit -> rankings.isPromoted(hit) == isPromoted)
              .map(Rankings::removeTag)
              .toList();
      if (selected.isEmpty()) {
        continue;
      }
      ShardSearchRequest plainRequest = request.withBody(rankings.getFetchSearch(isPromoted));
      Iterator<Hit> fetched =
          searcher.fetchHits(plainRequest, shards, selected, checkDeadline).iterator();
      for (int i = 0; i < hits.size(); i++) {
        if (rankings.isPromoted(hits.get(i)) == isPromoted) {
          fetchedHits.set(i, fetched.next().withSortValues(hits.get(i).sortValues()));
        }
      }
    }
    return fetchedHits;
  }

  /** As {@link NodeSearcher#collectStatistics}, for a request with a composition. */
  static ScoreStatistics collectStatistics(
      NodeSearcher searcher, ShardSearchRequest request, List<Shard> shards, Runnable checkDeadline)
      throws IOException {
    SearchBody body = new Rankings(request.body()).createStatisticsSearch();
    return searcher.collectStatistics(request.withBody(body), shards, checkDeadline);
  }

  @Override
  public void compileSearch(List<Shard> shards, Runnable checkDeadline) throws IOException {
    for (PreparedSearch search : searches) {
      search.compileSearch(shards, checkDeadline);
    }
  }

  /** Returns the lowest count, because a search that is not split can depend on whole shards. */
  @Override
  public int countParts(List<Shard> shards, int maxCount) {
    int partCount = maxCount;
    for (PreparedSearch search : searches) {
      partCount = Math.min(partCount, search.countParts(shards, maxCount));
    }
    return partCount;
  }

  @Override
  public @Nullable PartialResult trySearchPart(
      List<Shard> shards, int part, int partCount, Runnable checkDeadline) {
    return runSearches(search -> search.trySearchPart(shards, part, partCount, checkDeadline));
  }

  @Override
  public PartialResult searchShards(List<Shard> shards, Runnable checkDeadline) throws IOException {
    return requireNonNull(runSearches(search -> search.searchShards(shards, checkDeadline)));
  }

  /** Returns null if one search does. Each result is reserved while the later searches run. */
  private <X extends Exception> @Nullable PartialResult runSearches(SearchRunner<X> runner)
      throws X {
    List<PartialResult> results = new ArrayList<>(searches.size());
    try (MemoryBudget.Reservation memory =
        MemoryBudgets.getCurrent().responses.createReservation()) {
      for (PreparedSearch search : searches) {
        PartialResult result = runner.runSearch(search);
        if (result == null) {
          return null;
        }
        memory.reserveBytes(result.estimateBytes());
        results.add(result);
      }
      return combineResults(results);
    }
  }

  private PartialResult combineResults(List<PartialResult> results) {
    List<Hits> rankedHits =
        results.stream().limit(rankings.listSearches().size()).map(PartialResult::hits).toList();
    return results.get(summaryIndex).withHits(rankings.combineRankings(rankedHits));
  }
}
