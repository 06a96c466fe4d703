package wulan.rest.cat;

import static wulan.rest.cat.CatValues.mapNullable;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.ShardStore;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.CopyStatsTable;
import wulan.rest.admin.CopyView;
import wulan.rest.admin.NodeStats;
import wulan.rest.admin.Nodes;
import wulan.rest.http.RestRequest;
import wulan.runtime.NodeId;
import wulan.state.node.NodeInfo;

/** {@code _cat/allocation}. */
record AllocationTable(AdminContext context) implements CatTable<AllocationTable.Row> {
  /** The row of a data node, or with a null {@code node} that of the unassigned copies. */
  record Row(
      @Nullable NodeInfo node,
      int copyCount,
      @Nullable Long storeBytes,
      @Nullable NodeStats stats) {}

  @Override
  public List<CatColumn<Row>> listColumns(RestRequest request) {
    return List.of(
        CatColumn.createColumn("shards,s", "copies on the node", Row::copyCount).alignRight(),
        CatColumn.<Row>createColumn(
                "disk.indices,di,diskIndices",
                "size of the copies",
                row -> Quantity.ofBytes(row.storeBytes()))
            .asStatistic(),
        defineStatistic(
            "disk.used,du,diskUsed",
            "used disk space",
            stats -> Quantity.ofBytes(stats.getDiskUsedBytes())),
        defineStatistic(
            "disk.avail,da,diskAvail",
            "free disk space",
            stats -> Quantity.ofBytes(stats.diskUsage().freeBytes())),
        defineStatistic(
            "disk.total,dt,diskTotal",
            "disk size",
            stats -> Quantity.ofBytes(stats.diskUsage().totalBytes())),
        defineStatistic(
            "disk.percent,dp,diskPercent",
            "used share of the disk",
            stats ->
                CatValues.computePercent(
                    stats.getDiskUsedBytes(), stats.diskUsage().totalBytes(), 0)),
        CatColumn.createColumn(
            "host,h",
            "transport host",
            row -> mapNullable(row.node(), node -> node.getAddress().host())),
        CatColumn.createColumn(
            "ip",
            "transport host",
            row -> mapNullable(row.node(), node -> node.getAddress().host())),
        CatColumn.createColumn(
            "node,n", "node name", row -> row.node() == null ? "UNASSIGNED" : row.node().name()));
  }

  @Override
  public RowLoader<Row> prepareRows(RestRequest request) {
    return (state, includeRemote, callback) -> {
      List<NodeInfo> nodes = Nodes.listOnlineDataNodes(state);
      List<CopyView> copies = CopyView.listCopies(state, state.indices().values());
      NodeStats.fetchStats(
          context,
          includeRemote ? nodes : List.of(),
          callback.onResult(
              nodeStats ->
                  CatValues.loadWithCopyStats(
                      context,
                      copies,
                      includeRemote,
                      copyStats -> buildRows(nodes, copies, nodeStats, copyStats),
                      callback)));
    };
  }

  private static List<Row> buildRows(
      List<NodeInfo> nodes,
      List<CopyView> copies,
      Map<NodeId, NodeStats> nodeStats,
      CopyStatsTable copyStats) {
    Map<Optional<NodeInfo>, List<CopyView>> copiesByNode =
        copies.stream()
            .collect(Collectors.groupingBy(copy -> Optional.ofNullable(copy.getAssignedNode())));
    List<Row> rows = new ArrayList<>();
    for (NodeInfo node : nodes) {
      List<CopyView> nodeCopies = copiesByNode.getOrDefault(Optional.of(node), List.of());
      rows.add(
          new Row(
              node,
              nodeCopies.size(),
              copyStats.sumMetric(nodeCopies, ShardStore.Stats::sizeBytes),
              nodeStats.get(node.getId())));
    }
    List<CopyView> unassigned = copiesByNode.get(Optional.<NodeInfo>empty());
    if (unassigned != null) {
      rows.add(new Row(null, unassigned.size(), null, null));
    }
    return rows;
  }

  private static CatColumn<Row> defineStatistic(
      String names, String description, Function<NodeStats, @Nullable Object> getter) {
    return CatColumn.<Row>createColumn(names, description, row -> mapNullable(row.stats(), getter))
        .asStatistic();
  }
}
