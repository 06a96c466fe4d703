package wulan.rest.document;

import wulan.coordinator.document.DocumentCoordinator;
import wulan.coordinator.document.RefreshedReader;
import wulan.coordinator.search.SearchCoordinator;
import wulan.rest.http.Access;
import wulan.rest.http.RestRouter;
import wulan.runtime.Lane;
import wulan.runtime.NodeRuntime;
import wulan.state.ClusterView;

/** The routes of the document API. */
public final class DocumentRoutes {
  private DocumentRoutes() {}

  public static void register(
      RestRouter router,
      NodeRuntime runtime,
      ClusterView clusterView,
      DocumentCoordinator coordinator,
      SearchCoordinator searchCoordinator) {
    WriteHandler indexHandler = new WriteHandler(coordinator, "index");
    router.register("PUT,POST", Access.WRITE, indexHandler, "/{index}/_doc/{id}");
    router.register("POST", Access.WRITE, indexHandler, "/{index}/_doc");
    router.register(
        "PUT,POST", Access.WRITE, new WriteHandler(coordinator, "create"), "/{index}/_create/{id}");
    router.register(
        "POST", Access.WRITE, new WriteHandler(coordinator, "update"), "/{index}/_update/{id}");
    router.register(
        "DELETE", Access.WRITE, new WriteHandler(coordinator, "delete"), "/{index}/_doc/{id}");
    router.register("PUT,POST", null, new BulkHandler(coordinator), "/_bulk", "/{index}/_bulk");

    DocumentReader reader =
        new DocumentReader(
            coordinator, new RefreshedReader(runtime, clusterView, searchCoordinator));
    router.register("GET,HEAD", Access.READ, new GetHandler(reader, false), "/{index}/_doc/{id}");
    router.register("GET,HEAD", Access.READ, new GetHandler(reader, true), "/{index}/_source/{id}");
    router.register("GET,POST", null, new MultiGetHandler(reader), "/_mget", "/{index}/_mget");

    ScrollJobs jobs =
        new ScrollJobs(runtime.getLane(Lane.Kind.DATA).scheduler(), searchCoordinator, coordinator);
    router.register(
        "POST", Access.WRITE, new WriteByQueryHandler(jobs, true), "/{index}/_delete_by_query");
    router.register(
        "POST", Access.WRITE, new WriteByQueryHandler(jobs, false), "/{index}/_update_by_query");
    router.register("POST", null, new ReindexHandler(jobs, clusterView), "/_reindex");
  }
}
