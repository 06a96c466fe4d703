package wulan.rest.search;

import wulan.coordinator.document.DocumentCoordinator;
import wulan.coordinator.search.SearchCoordinator;
import wulan.rest.http.Access;
import wulan.rest.http.RestRouter;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;

/** The routes of search, multi-search, count, explain, validation, scroll and point in time. */
public final class SearchRoutes {
  private SearchRoutes() {}

  public static void registerRoutes(
      RestRouter router,
      NodeRuntime runtime,
      SearchCoordinator coordinator,
      DocumentCoordinator documents) {
    SearchCoordinator searches = coordinator.bindToSearchLoop();
    DocumentLookups lookups =
        new DocumentLookups(
            documents,
            coordinator,
            runtime.getExecutor(
                NodeRuntime.Pool.REQUEST, runtime.getLane(Lane.Kind.DATA).scheduler()));
    router.registerRoute(
        "GET,POST", null, new SearchHandler(searches, lookups), "/_search", "/{index}/_search");
    router.registerRoute(
        "GET,POST",
        null,
        new MultiSearchHandler(searches, lookups),
        "/_msearch",
        "/{index}/_msearch");
    router.registerRoute(
        "GET,POST",
        Access.SEARCH,
        new CountHandler(searches, lookups),
        "/_count",
        "/{index}/_count");
    router.registerRoute(
        "GET,POST", Access.SEARCH, new ExplainHandler(searches, lookups), "/{index}/_explain/{id}");
    router.registerRoute(
        "GET,POST",
        Access.SEARCH,
        new ValidateQueryHandler(searches, lookups),
        "/_validate/query",
        "/{index}/_validate/query");
    ContextHandlers contexts = new ContextHandlers(searches);
    String[] scrollPaths = {"/_search/scroll", "/_search/scroll/{scroll_id}"};
    router.registerRoute("GET,POST", null, contexts::prepareContinueScroll, scrollPaths);
    router.registerRoute("DELETE", null, contexts::prepareClearScroll, scrollPaths);
    router.registerRoute(
        "POST", Access.SEARCH, contexts::prepareOpenPointInTime, "/{index}/_search/point_in_time");
    router.registerRoute(
        "DELETE", null, contexts::prepareClosePointsInTime, "/_search/point_in_time");
    router.registerRoute(
        "GET",
        Access.ADMIN,
        _ -> contexts.prepareListPointsInTime(),
        "/_search/point_in_time/_all");
    router.registerRoute(
        "DELETE",
        Access.ADMIN,
        _ -> contexts.prepareCloseAllPointsInTime(),
        "/_search/point_in_time/_all");
  }
}
