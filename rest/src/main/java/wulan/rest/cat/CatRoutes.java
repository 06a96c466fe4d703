package wulan.rest.cat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import wulan.coordinator.search.SearchCoordinator;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.Access;
import wulan.rest.http.RestResponse;
import wulan.rest.http.RestRouter;
import wulan.snapshot.service.RepositoryClient;

/** The {@code _cat} endpoints. */
public final class CatRoutes {
  private CatRoutes() {}

  public static void registerRoutes(
      RestRouter router,
      AdminContext context,
      SearchCoordinator searches,
      RepositoryClient repositories) {
    Map<List<String>, CatTable<?>> tables = new LinkedHashMap<>();
    tables.put(List.of("/_cat/aliases", "/_cat/aliases/{name}"), new AliasesTable());
    tables.put(List.of("/_cat/allocation"), new AllocationTable(context));
    tables.put(List.of("/_cat/cluster_manager", "/_cat/master"), new MasterTable(context));
    tables.put(List.of("/_cat/count", "/_cat/count/{index}"), new CountTable(context, searches));
    tables.put(List.of("/_cat/health"), new HealthTable(context));
    tables.put(List.of("/_cat/indices", "/_cat/indices/{index}"), new IndicesTable(context));
    tables.put(List.of("/_cat/nodes"), new NodesTable(context));
    tables.put(List.of("/_cat/recovery", "/_cat/recovery/{index}"), new RecoveryTable(context));
    tables.put(List.of("/_cat/repositories"), new RepositoriesTable());
    tables.put(List.of("/_cat/snapshots/{repository}"), new SnapshotsTable(context, repositories));
    tables.put(List.of("/_cat/shards", "/_cat/shards/{index}"), new ShardsTable(context));
    tables.forEach(
        (paths, table) ->
            router.registerRoute(
                "GET",
                table instanceof AliasesTable || table instanceof CountTable
                    ? Access.READ
                    : Access.MONITOR,
                new CatHandler<>(context, table),
                paths.toArray(String[]::new)));
    RestResponse listing =
        RestResponse.ofText(
            200,
            tables.keySet().stream()
                .flatMap(List::stream)
                .collect(Collectors.joining("\n", "", "\n")));
    router.registerRoute("GET", null, _ -> callback -> callback.onSuccess(listing), "/_cat");
  }
}
