package wulan.rest;

import java.util.List;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.NodeStats;
import wulan.rest.cluster.AllocationAdviceHandler;
import wulan.rest.cluster.AllocationExplainHandler;
import wulan.rest.cluster.ClusterStateHandler;
import wulan.rest.cluster.ConfirmStoppedHandler;
import wulan.rest.cluster.DanglingIndexRoutes;
import wulan.rest.cluster.DrainNodeHandler;
import wulan.rest.cluster.DrainStatusHandler;
import wulan.rest.cluster.ForgetNodeHandler;
import wulan.rest.cluster.GetClusterSettingsHandler;
import wulan.rest.cluster.HealthHandler;
import wulan.rest.cluster.InfoHandler;
import wulan.rest.cluster.NodesInfoHandler;
import wulan.rest.cluster.PutClusterSettingsHandler;
import wulan.rest.cluster.ReadinessHandler;
import wulan.rest.cluster.RerouteHandler;
import wulan.rest.cluster.StopCheckHandler;
import wulan.rest.cluster.UpgradeStatusHandler;
import wulan.rest.http.Access;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRouter;
import wulan.rest.indices.BlockHandler;
import wulan.rest.indices.CreateIndexHandler;
import wulan.rest.indices.DeleteIndexHandler;
import wulan.rest.indices.FieldCapabilitiesHandler;
import wulan.rest.indices.GetAliasesHandler;
import wulan.rest.indices.GetFieldMappingHandler;
import wulan.rest.indices.GetIndexHandler;
import wulan.rest.indices.GetIndexHandler.Section;
import wulan.rest.indices.IndexStatsHandler;
import wulan.rest.indices.MaintenanceHandler;
import wulan.rest.indices.PutIndexSettingsHandler;
import wulan.rest.indices.PutMappingHandler;
import wulan.rest.indices.TemplateRoutes;
import wulan.rest.indices.UpdateAliasesHandler;
import wulan.rest.search.SearchPipelineRoutes;
import wulan.state.admin.FinalizeUpgradeRequest;
import wulan.state.index.Template;

/** The endpoints that manage indices and the cluster. */
public final class AdminRoutes {
  private AdminRoutes() {}

  /** Registers the routes, and the handler by which other nodes read this node's statistics. */
  public static void registerRoutes(
      RestRouter router,
      AdminContext context,
      String nodeName,
      String luceneVersion,
      long maxBodyBytes) {
    NodeStats.registerHandler(context);
    router.registerRoute(
        "GET,HEAD,OPTIONS", null, new ReadinessHandler(context), ReadinessHandler.PATH);
    router.registerRoute("GET,HEAD", null, new InfoHandler(context, nodeName, luceneVersion), "/");
    router.registerRoute(
        "GET",
        null,
        new NodesInfoHandler(context, maxBodyBytes),
        "/_nodes",
        "/_nodes/{node}",
        "/_nodes/{node}/{metric}");
    registerIndexRoutes(router, context);
    registerBlockRoutes(router, context);
    registerAliasRoutes(router, context);
    new TemplateRoutes(context, Template.Kind.INDEX).registerRoutes(router, "/_index_template");
    new TemplateRoutes(context, Template.Kind.COMPONENT)
        .registerRoutes(router, "/_component_template");
    new TemplateRoutes(context, Template.Kind.LEGACY).registerRoutes(router, "/_template");
    new SearchPipelineRoutes(context).registerRoutes(router);
    registerClusterRoutes(router, context);
    new DanglingIndexRoutes(context).registerRoutes(router);
  }

  private static void registerIndexRoutes(RestRouter router, AdminContext context) {
    router.registerRoute("PUT", Access.WRITE, new CreateIndexHandler(context), "/{index}");
    router.registerRoute(
        "GET,POST",
        Access.SEARCH,
        new FieldCapabilitiesHandler(context),
        "/_field_caps",
        "/{index}/_field_caps");
    router.registerRoute("DELETE", Access.ADMIN, new DeleteIndexHandler(context), "/{index}");
    router.registerRoute(
        "GET",
        Access.MONITOR,
        new IndexStatsHandler(context),
        "/_stats",
        "/_stats/{metric}",
        "/{index}/_stats",
        "/{index}/_stats/{metric}");
    router.registerRoute(
        "GET,HEAD",
        Access.READ,
        new GetIndexHandler(context, List.of(Section.values())),
        "/{index}");
    router.registerRoute(
        "GET",
        Access.SEARCH,
        new GetIndexHandler(context, List.of(Section.MAPPINGS)),
        "/_mapping",
        "/_mappings",
        "/{index}/_mapping",
        "/{index}/_mappings");
    router.registerRoute(
        "GET",
        Access.SEARCH,
        new GetFieldMappingHandler(context),
        "/_mapping/field/{fields}",
        "/{index}/_mapping/field/{fields}");
    router.registerRoute(
        "PUT,POST",
        Access.ADMIN,
        new PutMappingHandler(context),
        "/{index}/_mapping",
        "/{index}/_mappings");
    router.registerRoute(
        "GET",
        Access.MONITOR,
        new GetIndexHandler(context, List.of(Section.SETTINGS)),
        "/_settings",
        "/_settings/{name}",
        "/{index}/_settings",
        "/{index}/_settings/{name}");
    router.registerRoute(
        "PUT",
        Access.ADMIN,
        new PutIndexSettingsHandler(context),
        "/_settings",
        "/{index}/_settings");
    router.registerRoute(
        "GET,POST",
        Access.WRITE,
        new MaintenanceHandler(context, _ -> MaintenanceHandler.REFRESH),
        "/_refresh",
        "/{index}/_refresh");
    router.registerRoute(
        "GET,POST",
        Access.ADMIN,
        new MaintenanceHandler(context, MaintenanceHandler::planFlush),
        "/_flush",
        "/{index}/_flush");
    router.registerRoute(
        "POST",
        Access.ADMIN,
        new MaintenanceHandler(context, MaintenanceHandler::planForceMerge),
        "/_forcemerge",
        "/{index}/_forcemerge");
  }

  private static void registerBlockRoutes(RestRouter router, AdminContext context) {
    router.registerRoute(
        "POST",
        Access.ADMIN,
        new BlockHandler(context, BlockHandler.Operation.CLOSE),
        "/{index}/_close");
    router.registerRoute(
        "POST",
        Access.ADMIN,
        new BlockHandler(context, BlockHandler.Operation.OPEN),
        "/{index}/_open");
    router.registerRoute(
        "PUT",
        Access.ADMIN,
        new BlockHandler(context, BlockHandler.Operation.BLOCK),
        "/{index}/_block/{block}");
  }

  private static void registerAliasRoutes(RestRouter router, AdminContext context) {
    RestHandler putHandler = new UpdateAliasesHandler(context, UpdateAliasesHandler::parsePut);
    router.registerRoute(
        "GET,HEAD",
        Access.READ,
        new GetAliasesHandler(context),
        "/_alias",
        "/_aliases",
        "/{index}/_alias",
        "/{index}/_alias/{name}");
    router.registerRoute("GET,HEAD", null, new GetAliasesHandler(context), "/_alias/{name}");
    router.registerRoute(
        "POST",
        null,
        new UpdateAliasesHandler(context, UpdateAliasesHandler::parseActionList),
        "/_aliases");
    router.registerRoute(
        "PUT,POST",
        null,
        putHandler,
        "/_alias/{name}",
        "/_aliases/{name}",
        "/{index}/_alias/{name}",
        "/{index}/_aliases/{name}");
    router.registerRoute(
        "PUT", null, putHandler, "/_alias", "/{index}/_alias", "/{index}/_aliases");
    router.registerRoute(
        "DELETE",
        Access.ADMIN,
        new UpdateAliasesHandler(context, UpdateAliasesHandler::parseDelete),
        "/{index}/_alias/{name}",
        "/{index}/_aliases/{name}");
  }

  private static void registerClusterRoutes(RestRouter router, AdminContext context) {
    router.registerRoute(
        "GET",
        Access.MONITOR,
        RestHandler.markDiagnostic(new HealthHandler(context)),
        "/_cluster/health",
        "/_cluster/health/{index}");
    router.registerRoute(
        "GET",
        Access.READ,
        new ClusterStateHandler(context),
        "/_cluster/state",
        "/_cluster/state/{metric}",
        "/_cluster/state/{metric}/{index}");
    router.registerRoute(
        "GET", Access.MONITOR, new GetClusterSettingsHandler(context), "/_cluster/settings");
    router.registerRoute(
        "PUT", Access.ADMIN, new PutClusterSettingsHandler(context), "/_cluster/settings");
    router.registerRoute(
        "GET,POST",
        Access.MONITOR,
        new AllocationExplainHandler(context),
        "/_cluster/allocation/explain");
    router.registerRoute(
        "GET", Access.MONITOR, new AllocationAdviceHandler(context), "/_cluster/allocation/advice");
    router.registerRoute("POST", Access.ADMIN, new RerouteHandler(context), "/_cluster/reroute");

    router.registerRoute("DELETE", Access.ADMIN, new ForgetNodeHandler(context), "/_nodes/{node}");
    router.registerRoute(
        "POST",
        Access.ADMIN,
        new ConfirmStoppedHandler(context),
        "/_nodes/{node}/_confirm_stopped");
    router.registerRoute(
        "PUT,DELETE", Access.ADMIN, new DrainNodeHandler(context), "/_cluster/drain/{node}");
    router.registerRoute(
        "GET", Access.ADMIN, new DrainStatusHandler(context), "/_cluster/drain/{node}");
    router.registerRoute(
        "GET", Access.MONITOR, new StopCheckHandler(context), "/_cluster/stop_check");
    router.registerRoute(
        "GET", Access.MONITOR, new UpgradeStatusHandler(context), "/_cluster/upgrade");
    router.registerRoute(
        "POST",
        Access.ADMIN,
        request -> context.prepareUpdate(request, _ -> new FinalizeUpgradeRequest()),
        "/_cluster/upgrade/_finalize");
  }
}
