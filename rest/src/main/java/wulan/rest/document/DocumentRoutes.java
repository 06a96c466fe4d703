package wulan.rest.document;

import wulan.coordinator.document.DocumentCoordinator;
import wulan.coordinator.document.RefreshedReader;
import wulan.coordinator.document.StoredFieldExtractor;
import wulan.coordinator.search.SearchCoordinator;
import wulan.engineapi.document.TermVectorAnalyzer;
import wulan.rest.http.Access;
import wulan.rest.http.LeaseGate;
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
    RestRouter writes = router.withLeaseGate(LeaseGate.createForWrites(clusterView));
    WriteHandler indexHandler = new WriteHandler(coordinator, "index");
    writes.registerRoute("PUT,POST", Access.WRITE, indexHandler, "/{index}/_doc/{id}");
    writes.registerRoute("POST", Access.WRITE, indexHandler, "/{index}/_doc");
    writes.registerRoute(
        "PUT,POST", Access.WRITE, new WriteHandler(coordinator, "create"), "/{index}/_create/{id}");
    writes.registerRoute(
        "POST", Access.WRITE, new WriteHandler(coordinator, "update"), "/{index}/_update/{id}");
    writes.registerRoute(
        "DELETE", Access.WRITE, new WriteHandler(coordinator, "delete"), "/{index}/_doc/{id}");
    writes.registerRoute(
        "PUT,POST", null, new BulkHandler(coordinator), "/_bulk", "/{index}/_bulk");

    RestRouter reads = router.withLeaseGate(LeaseGate.createForReads(clusterView));
    DocumentReader reader =
        new DocumentReader(
            coordinator, new RefreshedReader(runtime, clusterView, searchCoordinator));
    reads.registerRoute(
        "GET,HEAD", Access.READ, new GetHandler(reader, extractor, false), "/{index}/_doc/{id}");
    reads.registerRoute(
        "GET,HEAD", Access.READ, new GetHandler(reader, extractor, true), "/{index}/_source/{id}");
    reads.registerRoute(
        "GET,POST", null, new MultiGetHandler(reader, extractor), "/_mget", "/{index}/_mget");
    TermVectorsHandler vectors =
        new TermVectorsHandler(runtime, clusterView, reader, searchCoordinator, analyzer);
    reads.registerRoute(
        "GET,POST",
        Access.READ,
        vectors::prepareSingle,
        "/{index}/_termvectors",
        "/{index}/_termvectors/{id}");
    reads.registerRoute(
        "GET,POST", null, vectors::prepareMultiple, "/_mtermvectors", "/{index}/_mtermvectors");
  }
}
