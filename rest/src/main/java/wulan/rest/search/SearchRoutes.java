package wulan.rest.search;

import wulan.coordinator.document.DocumentCoordinator;
import wulan.coordinator.search.SearchCoordinator;
import wulan.rest.http.Access;
import wulan.rest.http.RestRouter;

/** The routes of search, multi-search, count, scroll and point in time. */
public final class SearchRoutes {
  private SearchRoutes() {}

  public static void register(
      RestRouter router, SearchCoordinator coordinator, DocumentCoordinator documents) {
    TermsLookups lookups = new TermsLookups(documents);
    router.register(
        "GET,POST", null, new SearchHandler(coordinator, lookups), "/_search", "/{index}/_search");
    router.register(
        "GET,POST",
        null,
        new MultiSearchHandler(coordinator, lookups),
        "/_msearch",
        "/{index}/_msearch");
    router.register(
        "GET,POST",
        Access.READ,
        new CountHandler(coordinator, lookups),
        "/_count",
        "/{index}/_count");
    ContextHandlers contexts = new ContextHandlers(coordinator);
    String[] scrollPaths = {"/_search/scroll", "/_search/scroll/{scroll_id}"};
    router.register("GET,POST", null, contexts::prepareContinueScroll, scrollPaths);
    router.register("DELETE", null, contexts::prepareClearScroll, scrollPaths);
    router.register(
        "POST", Access.READ, contexts::prepareOpenPointInTime, "/{index}/_search/point_in_time");
    router.register("DELETE", null, contexts::prepareClosePointsInTime, "/_search/point_in_time");
    router.register(
        "GET",
        Access.ADMIN,
        _ -> contexts.prepareListPointsInTime(),
        "/_search/point_in_time/_all");
    router.register(
        "DELETE",
        Access.ADMIN,
        _ -> contexts.prepareCloseAllPointsInTime(),
        "/_search/point_in_time/_all");
  }
}
