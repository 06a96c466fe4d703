package wulan.jobs;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourceFilter;
import wulan.api.query.Query;
import wulan.api.search.FetchOptions;
import wulan.api.search.Hit;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;
import wulan.api.search.SearchResponse;
import wulan.api.search.SortKey;
import wulan.coordinator.search.SearchCoordinator;
import wulan.coordinator.search.SearchRequest;
import wulan.coordinator.search.SearchScope;
import wulan.coordinator.search.context.ContextId;
import wulan.coordinator.search.protocol.ContextMessages;
import wulan.runtime.Callback;
import wulan.runtime.Unit;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;

/**
 * Passes the first hits of a search to a consumer, one page at a time. Single use; data loop only.
 */
final class HitScroller {
  private static final FetchOptions FETCH_OPTIONS =
      new FetchOptions(
          SourceFilter.NONE,
          true,
          false,
          true,
          false,
          List.of(),
          List.of(),
          null,
          List.of(),
          false,
          List.of());
  private static final int MAX_PAGE_SIZE = 10_000;

  private final SearchCoordinator searches;
  private final long keepAliveNanos;
  private final LongSupplier clock;
  private final Predicate<Hit> selector;
  private final BiConsumer<List<Hit>, Callback<Unit>> pageConsumer;
  private final Callback<Unit> callback;
  private @Nullable ContextId scrollId;
  private long unreadCount;
  private long remainingCount;

  /** {@code pageConsumer} completes its callback to get the next page. */
  HitScroller(
      SearchCoordinator searches,
      long keepAliveNanos,
      LongSupplier clock,
      Predicate<Hit> selector,
      BiConsumer<List<Hit>, Callback<Unit>> pageConsumer,
      Callback<Unit> callback) {
    this.searches = searches;
    this.keepAliveNanos = keepAliveNanos;
    this.clock = clock;
    this.selector = selector;
    this.pageConsumer = pageConsumer;
    this.callback =
        Callback.createCallback(
            done -> {
              closeScroll();
              callback.onSuccess(done);
            },
            failure -> {
              closeScroll();
              callback.onFailure(failure);
            });
  }

  /** Returns the largest page that {@code index} permits. */
  static int getPageSize(IndexMetadata index) {
    return Math.min(MAX_PAGE_SIZE, IndexSettings.MAX_RESULT_WINDOW.getValue(index.settings()));
  }

  /**
   * Passes on the first {@code maxCount} hits that the selector accepts. Fails unless every shard
   * answers. An empty {@code sort} is the order of the index.
   *
   * @param aliasFilter replaces the filters of the aliases in {@code scope}, unless it is null
   */
  void scrollHits(
      SearchScope scope,
      @Nullable Query aliasFilter,
      Query query,
      List<SortKey> sort,
      int pageSize,
      long maxCount) {
    remainingCount = maxCount;
    HitsRequest hits =
        new HitsRequest(
            0,
            pageSize,
            sort.isEmpty() ? List.of(new SortKey.Doc(false)) : sort,
            false,
            FETCH_OPTIONS);
    searches.openScroll(
        new SearchRequest(
            scope,
            SearchBody.createBody(query, hits),
            SearchRequest.DEFAULT_TIMEOUT_NANOS,
            false,
            false),
        aliasFilter,
        clock,
        keepAliveNanos,
        () -> false,
        callback.onResult(
            page -> {
              scrollId = page.contextId() == null ? null : ContextId.parseId(page.contextId());
              unreadCount = page.hits().totalCount();
              handlePage(page);
            }));
  }

  private void handlePage(SearchResponse page) {
    List<Hit> hits = page.hits().hits();
    List<Hit> selected = hits.stream().filter(selector).limit(remainingCount).toList();
    unreadCount -= hits.size();
    remainingCount -= selected.size();
    pageConsumer.accept(
        selected,
        callback.onResult(
            done -> {
              if (hits.isEmpty() || unreadCount <= 0 || remainingCount == 0 || scrollId == null) {
                callback.onSuccess(done);
              } else {
                searches.continueScroll(
                    scrollId,
                    ContextId.parsePageNumber(requireNonNull(page.contextId())),
                    keepAliveNanos,
                    () -> false,
                    callback.onResult(this::handlePage));
              }
            }));
  }

  /** A scroll that cannot be closed expires. */
  private void closeScroll() {
    if (scrollId != null) {
      searches.selectContexts(
          new ContextMessages.SelectContexts(true, List.of(scrollId), true),
          Callback.createCallback(_ -> {}, _ -> {}));
    }
  }
}
