package wulan.engine.search;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourceFilter;
import wulan.api.page.DocumentKey;
import wulan.api.page.HitHashes;
import wulan.api.page.Rankings;
import wulan.api.query.Query;
import wulan.api.search.FetchOptions;
import wulan.api.search.Hit;
import wulan.api.search.Hits;
import wulan.api.search.HitsRequest;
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
  private interface SearchRunner {
    @Nullable PartialResult runSearch(PreparedSearch search) throws IOException;
  }

  private static final SearchBody ID_SEARCH =
      SearchBody.createBody(
          Query.MATCH_ALL,
          new HitsRequest(
              0, 0, List.of(), false, FetchOptions.DEFAULT.withSource(SourceFilter.NONE)));

  private final NodeSearcher searcher;
  private final ShardSearchRequest idRequest;
  private final Rankings rankings;

  /** One for each ranking, and then the summary search if there is one. */
  private final List<PreparedSearch> searches = new ArrayList<>();

  private final int summaryIndex;

  ComposedSearch(NodeSearcher searcher, ShardSearchRequest request) {
    this.searcher = searcher;
    idRequest = new ShardSearchRequest(ID_SEARCH, request.nowMillis(), null);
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
    try {
      return runSearches(
          search -> search.trySearchPart(shards, part, partCount, checkDeadline),
          shards,
          checkDeadline);
    } catch (IOException _) {
      return null; // The search of whole shards then attributes the failure to its shard.
    }
  }

  @Override
  public PartialResult searchShards(List<Shard> shards, Runnable checkDeadline) throws IOException {
    return requireNonNull(
        runSearches(search -> search.searchShards(shards, checkDeadline), shards, checkDeadline));
  }

  /** Returns null if one search does. Each result is reserved while the later searches run. */
  private @Nullable PartialResult runSearches(
      SearchRunner runner, List<Shard> shards, Runnable checkDeadline) throws IOException {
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
      return combineResults(results, shards, checkDeadline);
    }
  }

  private PartialResult combineResults(
      List<PartialResult> results, List<Shard> shards, Runnable checkDeadline) throws IOException {
    List<Hits> rankedHits =
        results.stream().limit(rankings.listSearches().size()).map(PartialResult::hits).toList();
    Map<DocumentKey, Long> documentHashes =
        hashDocuments(rankings.selectHashedHits(rankedHits), shards, checkDeadline);

    return results.get(summaryIndex).withHits(rankings.combineRankings(rankedHits, documentHashes));
  }

  private Map<DocumentKey, Long> hashDocuments(
      List<Hit> rankedHits, List<Shard> shards, Runnable checkDeadline) throws IOException {
    if (rankedHits.isEmpty()) {
      return Map.of();
    }
    List<Hit> hits = rankedHits.stream().map(hit -> hit.withSortValues(List.of())).toList();

    Map<DocumentKey, Long> hashes = new HashMap<>();
    for (Hit hit : searcher.fetchHits(idRequest, shards, hits, checkDeadline)) {
      hashes.put(
          new DocumentKey(hit),
          HitHashes.hashDocument(
              LuceneNodeSearcher.findShard(shards, hit).id(),
              requireNonNull(requireNonNull(hit.content()).id())));
    }
    return hashes;
  }
}
