package wulan.rest.cat;

import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.Health;
import wulan.rest.admin.Nodes;
import wulan.rest.http.RestRequest;
import wulan.state.ClusterState;

/** {@code _cat/health}. */
record HealthTable(AdminContext context) implements CatTable<HealthTable.Row> {
  record Row(ClusterState state, Health health) {}

  @Override
  public List<CatColumn<Row>> listColumns(RestRequest request) {
    return CatValues.prependTimeColumns(
        context,
        request,
        List.of(
            CatColumn.createColumn("cluster,cl", "cluster name", _ -> context.getClusterName()),
            CatColumn.createColumn(
                "status,st", "health status", row -> row.health().status().getLabel()),
            defineFigure(
                "node.total,nt,nodeTotal",
                "online nodes",
                row -> Nodes.listOnlineNodes(row.state()).size()),
            defineFigure(
                "node.data,nd,nodeData",
                "online data nodes",
                row -> Nodes.listOnlineDataNodes(row.state()).size()),
            defineFigure(
                "discovered_cluster_manager,dcm,dm,discovered_master",
                "whether a master is known",
                _ -> context.hasMaster()),
            defineFigure(
                "shards,sh,shards.total,shardsTotal",
                "active copies",
                row -> row.health().activeCount()),
            defineFigure(
                "pri,p,shards.primary,shardsPrimary",
                "active primaries",
                row -> row.health().activePrimaryCount()),
            defineFigure(
                "relo,r,shards.relocating,shardsRelocating",
                "relocating copies",
                row -> row.health().relocatingCount()),
            defineFigure(
                "init,i,shards.initializing,shardsInitializing",
                "recovering copies",
                row -> row.health().initializingCount()),
            defineFigure(
                "unassign,u,shards.unassigned,shardsUnassigned",
                "unassigned copies",
                row -> row.health().unassignedCount()),
            defineFigure("pending_tasks,pt,pendingTasks", "always 0", _ -> 0),
            defineFigure("max_task_wait_time,mtwt,maxTaskWaitTime", "not measured", _ -> "-"),
            defineFigure(
                "active_shards_percent,asp,activeShardsPercent",
                "active share of the copies",
                row -> String.format(Locale.ROOT, "%.1f%%", row.health().getActivePercent()))));
  }

  @Override
  public RowLoader<Row> prepareRows(RestRequest request) {
    return (state, _, callback) ->
        callback.onSuccess(
            List.of(
                new Row(
                    state,
                    context.qualifyClusterHealth(
                        state, Health.ofIndices(state, state.indices().values())))));
  }

  @Override
  public boolean isMasterRequired() {
    return true;
  }

  private static CatColumn<Row> defineFigure(
      String names, String description, Function<Row, @Nullable Object> getter) {
    return CatColumn.createColumn(names, description, getter).alignRight();
  }
}
