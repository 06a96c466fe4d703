package wulan.rest.document;

import wulan.coordinator.document.DocumentCoordinator;
import wulan.coordinator.document.RefreshedReader;
import wulan.coordinator.document.StoredFieldExtractor;
import wulan.coordinator.search.SearchCoordinator;
import wulan.engineapi.document.TermVectorAnalyzer;
import wulan.rest.http.Access;
import wulan.rest.http.RestRouter;
import wulan.runtime.NodeRuntime;
import wulan.state.ClusterView;

/** The routes of the document API. */
public final class DocumentRoutes {
  private DocumentRoutes() {}

  public static void registerRoutes(
      RestRouter router,
      NodeRuntime runtime,
      ClusterView clusterView,
      DocumentCoordinator coordinator,
      SearchCoordinator searchCoordinator,
      StoredFieldExtractor extractor,
      TermVectorAnalyzer analyzer) {
    WriteHandler indexHandler = new WriteHandler(coordinator, "index");
    router.registerRoute("PUT,POST", Access.WRITE, indexHandler, "/{index}/_doc/{id}");
    router.registerRoute("POST", Access.WRITE, indexHandler, "/{index}/_doc");
    router.registerRoute(
        "PUT,POST", Access.WRITE, new WriteHandler(coordinator, "create"), "/{index}/_create/{id}");
    router.registerRoute(
        "POST", Access.WRITE, new WriteHandler(coordinator, "update"), "/{index}/_update/{id}");
    router.registerRoute(
        "DELETE", Access.WRITE, new WriteHandler(coordinator, "delete"), "/{index}/_doc/{id}");
    router.registerRoute(
        "PUT,POST", null, new BulkHandler(coordinator), "/_bulk", "/{index}/_bulk");

    DocumentReader reader =
        new DocumentReader(
            coordinator, new RefreshedReader(runtime, clusterView, searchCoordinator));
    router.registerRoute(
        "GET,HEAD", Access.READ, new GetHandler(reader, extractor, false), "/{index}/_doc/{id}");
    router.registerRoute(
        "GET,HEAD", Access.READ, new GetHandler(reader, extractor, true), "/{index}/_source/{id}");
    router.registerRoute(
        "GET,POST", null, new MultiGetHandler(reader, extractor), "/_mget", "/{index}/_mget");
    TermVectorsHandler vectors =
        new TermVectorsHandler(runtime, clusterView, reader, searchCoordinator, analyzer);
    router.registerRoute(
        "GET,POST",
        Access.READ,
        vectors::prepareSingle,
        "/{index}/_termvectors",
        "/{index}/_termvectors/{id}");
    router.registerRoute(
        "GET,POST", null, vectors::prepareMultiple, "/_mtermvectors", "/{index}/_mtermvectors");
  }
}
