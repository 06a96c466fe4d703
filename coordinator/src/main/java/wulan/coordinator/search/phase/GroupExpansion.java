package wulan.coordinator.search.phase;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import wulan.api.query.Query;
import wulan.api.search.Collapse;
import wulan.api.search.Hit;
import wulan.api.search.Hits;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;
import wulan.api.search.SearchResponse;
import wulan.coordinator.search.SearchFailures;
import wulan.runtime.Callback;
import wulan.runtime.WulanException;
import wulan.runtime.memory.ResponseBudget;

/** Searches the inner hits of each collapsed hit, a few at a time. Search loop only. */
final class GroupExpansion {
  private static final int MAX_CONCURRENT_SEARCHES = 16;

  /** A map entry with a result that has no hits. */
  private static final long BYTES_PER_GROUP = 100;

  /**
   * @param innerHits the inner hits of each hit by name, or empty if none are requested
   * @param timedOut whether groups are missing because a search of one has timed out
   */
  record Result(List<Map<String, Hits>> innerHits, boolean timedOut) {}

  private final SearchBody body;
  private final Collapse collapse;
  private final BiConsumer<SearchBody, Callback<SearchResponse>> searcher;
  private final Callback<Result> callback;
  private final List<Map<String, Hits>> results = new ArrayList<>();
  private final List<Hit> hits;
  private final List<Map.Entry<String, HitsRequest>> requests;
  private final ResponseBudget budget = new ResponseBudget();
  private long startedCount;
  private long finishedCount;
  private boolean completed;

  private GroupExpansion(
      SearchBody body,
      Collapse collapse,
      List<Hit> hits,
      BiConsumer<SearchBody, Callback<SearchResponse>> searcher,
      Callback<Result> callback) {
    this.body = body;
    this.collapse = collapse;
    this.hits = hits;
    this.requests = List.copyOf(collapse.innerHits().entrySet());
    this.searcher = searcher;
    this.callback = budget.closeBefore(callback);
  }

  /** Searches the groups of {@code hits}, until {@code searcher} fails with a timeout. */
  static void expandHits(
      SearchBody body,
      List<Hit> hits,
      BiConsumer<SearchBody, Callback<SearchResponse>> searcher,
      Callback<Result> callback) {
    Collapse collapse = body.collapse();
    if (collapse == null || collapse.innerHits().isEmpty() || hits.isEmpty()) {
      callback.onSuccess(new Result(List.of(), false));
    } else {
      new GroupExpansion(body, collapse, hits, searcher, callback).startExpansion();
    }
  }

  private void startExpansion() {
    hits.forEach(_ -> results.add(new TreeMap<>()));
    for (int i = 0; i < Math.min(collapse.maxConcurrentSearches(), MAX_CONCURRENT_SEARCHES); i++) {
      searchNextGroup();
    }
  }

  private void searchNextGroup() {
    long groupCount = (long) hits.size() * requests.size();
    if (completed || startedCount == groupCount) {
      return;
    }
    int hitIndex = (int) (startedCount / requests.size());
    Map.Entry<String, HitsRequest> request = requests.get((int) (startedCount++ % requests.size()));
    Object key = hits.get(hitIndex).collapseKey();
    Query filter =
        key != null
            ? new Query.Term(collapse.field(), key, false)
            : new Query.Bool(
                List.of(), List.of(), List.of(), List.of(new Query.Exists(collapse.field())), null);
    searcher.accept(
        body.toGroupSearch(
            filter, request.getValue(), collapse.innerCollapses().get(request.getKey())),
        Callback.createCallback(
            response -> {
              if (completed) {
                return;
              }
              try {
                budget.reserveBytes(BYTES_PER_GROUP + response.hits().estimateContentBytes());
              } catch (WulanException failure) {
                failExpansion(failure);
                return;
              }
              results.get(hitIndex).put(request.getKey(), response.hits());
              if (++finishedCount == groupCount) {
                completed = true;
                callback.onSuccess(new Result(results, false));
              } else {
                searchNextGroup();
              }
            },
            this::failExpansion));
  }

  private void failExpansion(WulanException failure) {
    if (completed) {
      return;
    }
    completed = true;
    if (SearchFailures.isTimeout(failure.getFailure())) {
      callback.onSuccess(new Result(results, true));
    } else {
      callback.onFailure(failure);
    }
  }
}
