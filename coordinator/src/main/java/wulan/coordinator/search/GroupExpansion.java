package wulan.coordinator.search;

import java.util.ArrayDeque;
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
import wulan.runtime.Callback;
import wulan.runtime.ResponseBudget;
import wulan.runtime.WulanException;

/** Searches the inner hits of each collapsed hit, a few at a time. Search loop only. */
final class GroupExpansion {
  private static final int MAX_CONCURRENT_SEARCHES = 16;

  private record Group(Hit hit, String name, HitsRequest innerHits, Map<String, Hits> results) {}

  private final SearchBody body;
  private final Collapse collapse;
  private final BiConsumer<SearchBody, Callback<SearchResponse>> searcher;
  private final Callback<List<Map<String, Hits>>> callback;
  private final List<Map<String, Hits>> results = new ArrayList<>();
  private final ArrayDeque<Group> waitingGroups = new ArrayDeque<>();
  private final ResponseBudget budget = new ResponseBudget();
  private int unfinishedCount;

  private GroupExpansion(
      SearchBody body,
      Collapse collapse,
      BiConsumer<SearchBody, Callback<SearchResponse>> searcher,
      Callback<List<Map<String, Hits>>> callback) {
    this.body = body;
    this.collapse = collapse;
    this.searcher = searcher;
    this.callback = budget.closeBefore(callback);
  }

  /**
   * Calls back with the inner hits of each of {@code hits} by name, or with none if none are
   * requested.
   */
  static void expandHits(
      SearchBody body,
      List<Hit> hits,
      BiConsumer<SearchBody, Callback<SearchResponse>> searcher,
      Callback<List<Map<String, Hits>>> callback) {
    Collapse collapse = body.collapse();
    if (collapse == null || collapse.innerHits().isEmpty() || hits.isEmpty()) {
      callback.onSuccess(List.of());
    } else {
      new GroupExpansion(body, collapse, searcher, callback).startExpansion(hits);
    }
  }

  private void startExpansion(List<Hit> hits) {
    for (Hit hit : hits) {
      results.add(new TreeMap<>());
      collapse
          .innerHits()
          .forEach(
              (name, innerHits) ->
                  waitingGroups.add(new Group(hit, name, innerHits, results.getLast())));
    }
    unfinishedCount = waitingGroups.size();
    for (int i = 0; i < Math.min(collapse.maxConcurrentSearches(), MAX_CONCURRENT_SEARCHES); i++) {
      searchNextGroup();
    }
  }

  private void searchNextGroup() {
    Group group = waitingGroups.poll();
    if (group == null) {
      return;
    }
    Object key = group.hit().collapseKey();
    Query filter =
        key != null
            ? new Query.Term(collapse.field(), key, false)
            : new Query.Bool(
                List.of(), List.of(), List.of(), List.of(new Query.Exists(collapse.field())), null);
    searcher.accept(
        body.toGroupSearch(filter, group.innerHits(), collapse.innerCollapses().get(group.name())),
        Callback.createCallback(
            response -> {
              try {
                budget.reserveBytes(response.hits().estimateContentBytes());
              } catch (WulanException failure) {
                failExpansion(failure);
                return;
              }
              group.results().put(group.name(), response.hits());
              if (--unfinishedCount == 0) {
                callback.onSuccess(results);
              } else {
                searchNextGroup();
              }
            },
            this::failExpansion));
  }

  private void failExpansion(WulanException failure) {
    if (unfinishedCount > 0) {
      unfinishedCount = -1;
      waitingGroups.clear();
      callback.onFailure(failure);
    }
  }
}
