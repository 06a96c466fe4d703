package wulan.server;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.util.Version;
import org.jspecify.annotations.Nullable;
import wulan.coordinator.cluster.ClusterService;
import wulan.coordinator.document.DocumentCoordinator;
import wulan.coordinator.search.SearchCoordinator;
import wulan.engine.document.IndexSchemas;
import wulan.engine.document.SchemaTextAnalyzer;
import wulan.engine.document.SchemaValidator;
import wulan.master.allocation.Allocator;
import wulan.master.metadata.CredentialComponent;
import wulan.master.metadata.MetadataComponent;
import wulan.master.service.MasterService;
import wulan.master.shard.ShardSupervisor;
import wulan.rest.AdminRoutes;
import wulan.rest.admin.AdminContext;
import wulan.rest.document.AnalyzeHandler;
import wulan.rest.document.DocumentRoutes;
import wulan.rest.http.RestRouter;
import wulan.rest.query.QueryParser;
import wulan.rest.search.SearchRoutes;
import wulan.rest.security.CredentialRoutes;
import wulan.runtime.Lane;
import wulan.server.metrics.NodeMetrics;
import wulan.server.runtime.ProcessRuntime;
import wulan.state.ClusterView;
import wulan.state.MasterClient;
import wulan.state.NodeInfo;
import wulan.state.NodeReport;

/** Constructs a node's modules and connects them. */
final class NodeAssembly implements Closeable {
  private final RestRouter router = new RestRouter();
  private final NodeMetrics metrics;
  private final ClusterService clusterService;
  private final @Nullable MasterService masterService;
  private final @Nullable DataServices dataServices;

  NodeAssembly(ProcessRuntime runtime, NodeOptions options) throws IOException {
    IndexSchemas schemas = new IndexSchemas();
    NodeInfo localNode =
        new NodeInfo(
            runtime.getIdentity(),
            options.name,
            options.httpAddress,
            options.zone,
            options.isMasterEligible(),
            options.isDataNode(),
            true,
            false);
    masterService =
        options.isMasterEligible()
            ? new MasterService(
                runtime,
                options.getMasterAddresses(),
                context ->
                    List.of(
                        new MetadataComponent(context, new SchemaValidator(schemas)),
                        new CredentialComponent(),
                        new Allocator(context),
                        new ShardSupervisor(context)))
            : null;
    clusterService = new ClusterService(runtime, localNode, options.getMasterAddresses());
    registerRoutes(runtime, options, schemas);
    dataServices =
        options.isDataNode()
            ? new DataServices(
                runtime, clusterService.getClusterView(), clusterService.getMasterClient(), schemas)
            : null;
    metrics = new NodeMetrics(runtime);
    metrics.registerRoute(router);
    metrics.addClusterMetrics(clusterService::getStats);
    if (masterService != null) {
      metrics.addMasterMetrics(masterService::getStats);
    }
    if (dataServices != null) {
      metrics.addDataMetrics(dataServices.replication::getStats, dataServices.search);
    }
    NodeReport masterOnlyReport = new NodeReport(0, 0, runtime.getDisk().getUsage());
    clusterService.start(
        dataServices != null ? dataServices.replication::createNodeReport : () -> masterOnlyReport);
  }

  ClusterView getClusterView() {
    return clusterService.getClusterView();
  }

  NodeMetrics getMetrics() {
    return metrics;
  }

  RestRouter getRouter() {
    return router;
  }

  MasterClient getMasterClient() {
    return clusterService.getMasterClient();
  }

  @Nullable MasterService getMasterService() {
    return masterService;
  }

  @Override
  public void close() throws IOException {
    if (dataServices != null) {
      dataServices.close();
    }
  }

  private void registerRoutes(ProcessRuntime runtime, NodeOptions options, IndexSchemas schemas) {
    ClusterView view = clusterService.getClusterView();
    MasterClient masterClient = clusterService.getMasterClient();
    AdminContext adminContext =
        new AdminContext(
            runtime, view, masterClient, () -> clusterService.getStats().masterAddress() != null);
    SearchCoordinator searches = new SearchCoordinator(runtime, view, QueryParser::parseQuery);
    DocumentRoutes.register(
        router,
        runtime,
        view,
        new DocumentCoordinator(runtime, view, masterClient, Runtime.getRuntime().maxMemory() / 8),
        searches);
    AdminRoutes.register(
        router,
        adminContext,
        searches,
        options.name,
        Version.LATEST.toString(),
        options.getMaxBodyBytes());
    SearchRoutes.register(router, searches);
    AnalyzeHandler.register(router, runtime, view, new SchemaTextAnalyzer(schemas));
    if (options.securityDirectory != null) {
      new CredentialRoutes(view, masterClient, runtime.getScheduler(Lane.Kind.DATA))
          .register(router);
    }
  }
}
