package wulan.rest.cat;

import static wulan.rest.cat.CatValues.computePercent;

import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.NodeStats;
import wulan.rest.admin.Nodes;
import wulan.rest.cluster.InfoHandler;
import wulan.rest.http.RestRequest;
import wulan.runtime.Nanos;
import wulan.state.node.NodeInfo;

/** {@code _cat/nodes}. */
record NodesTable(AdminContext context) implements CatTable<NodesTable.Row> {
  private static final int SHORT_ID_LENGTH = 4;

  record Row(NodeInfo node, boolean elected, @Nullable NodeStats stats) {}

  @Override
  public List<CatColumn<Row>> listColumns(RestRequest request) {
    boolean fullId = request.getBoolean("full_id", false);
    return List.of(
        defineColumn(
                "id,nodeId",
                "node ID",
                node ->
                    fullId ? node.getId() : node.getId().toString().substring(0, SHORT_ID_LENGTH))
            .asOptional(),
        defineStatistic("pid,p", "process ID", NodeStats::processId).asOptional(),
        defineColumn("ip,i", "transport host", node -> node.getAddress().host()),
        defineColumn("port,po", "transport port", node -> node.getAddress().port()).asOptional(),
        defineColumn("http_address,http", "HTTP address", NodeInfo::httpAddress).asOptional(),
        defineColumn("version,v", "REST API version", _ -> InfoHandler.API_VERSION).asOptional(),
        defineStatistic("jdk,j", "JDK version", NodeStats::jdkVersion).asOptional(),
        defineStatistic(
                "disk.total,dt,diskTotal",
                "disk size",
                stats -> Quantity.ofBytes(stats.diskUsage().totalBytes()))
            .asOptional(),
        defineStatistic(
                "disk.used,du,diskUsed",
                "used disk space",
                stats -> Quantity.ofBytes(stats.getDiskUsedBytes()))
            .asOptional(),
        defineStatistic(
                "disk.avail,d,da,disk,diskAvail",
                "free disk space",
                stats -> Quantity.ofBytes(stats.diskUsage().freeBytes()))
            .asOptional(),
        defineStatistic(
                "disk.used_percent,dup,diskUsedPercent",
                "used share of the disk",
                stats ->
                    computePercent(stats.getDiskUsedBytes(), stats.diskUsage().totalBytes(), 2))
            .asOptional(),
        defineStatistic(
                "heap.current,hc,heapCurrent",
                "used heap",
                stats -> Quantity.ofBytes(stats.heapUsedBytes()))
            .asOptional(),
        defineStatistic(
            "heap.percent,hp,heapPercent",
            "used share of the heap",
            stats -> computePercent(stats.heapUsedBytes(), stats.heapMaxBytes(), 0)),
        defineStatistic(
                "heap.max,hm,heapMax",
                "heap limit",
                stats -> Quantity.ofBytes(stats.heapMaxBytes()))
            .asOptional(),
        defineStatistic(
                "ram.current,rc,ramCurrent",
                "used machine memory",
                stats -> Quantity.ofBytes(stats.memoryUsedBytes()))
            .asOptional(),
        defineStatistic(
            "ram.percent,rp,ramPercent",
            "used share of machine memory",
            stats -> computePercent(stats.memoryUsedBytes(), stats.memoryTotalBytes(), 0)),
        defineStatistic(
                "ram.max,rm,ramMax",
                "machine memory",
                stats -> Quantity.ofBytes(stats.memoryTotalBytes()))
            .asOptional(),
        defineStatistic(
                "file_desc.current,fdc,fileDescriptorCurrent",
                "open files",
                NodeStats::openFileCount)
            .asOptional(),
        defineStatistic(
                "file_desc.percent,fdp,fileDescriptorPercent",
                "used share of the open file limit",
                stats -> computePercent(stats.openFileCount(), stats.maxFileCount(), 0))
            .asOptional(),
        defineStatistic(
                "file_desc.max,fdm,fileDescriptorMax", "open file limit", NodeStats::maxFileCount)
            .asOptional(),
        defineStatistic("cpu", "recent machine CPU use in percent", NodeStats::cpuPercent),
        defineStatistic(
            "load_1m,l", "load average over 1 minute", stats -> findLoadAverage(stats, 0)),
        defineStatistic(
            "load_5m", "load average over 5 minutes", stats -> findLoadAverage(stats, 1)),
        defineStatistic(
            "load_15m", "load average over 15 minutes", stats -> findLoadAverage(stats, 2)),
        defineStatistic(
                "uptime,u",
                "process uptime",
                stats -> Quantity.ofNanos(Nanos.ofMillis(stats.uptimeMillis())))
            .asOptional(),
        defineColumn(
            "node.role,r,role,nodeRole",
            "d: data, m: master-eligible",
            node -> (node.dataNode() ? "d" : "") + (node.masterEligible() ? "m" : "")),
        defineColumn(
            "node.roles,rs", "role names", node -> String.join(",", Nodes.listRoles(node))),
        CatColumn.createColumn(
            "cluster_manager,cm,m,master",
            "*: the elected master",
            row -> row.elected() ? "*" : "-"),
        defineColumn("name,n", "node name", NodeInfo::name),
        defineColumn("zone", "failure domain", NodeInfo::zone).asOptional());
  }

  @Override
  public RowLoader<Row> prepareRows(RestRequest request) {
    return (state, includeRemote, callback) -> {
      List<NodeInfo> nodes = Nodes.listOnlineNodes(state);
      NodeStats.fetchStats(
          context,
          includeRemote ? nodes : List.of(),
          callback.onResult(
              stats ->
                  callback.onSuccess(
                      nodes.stream()
                          .map(
                              node ->
                                  new Row(
                                      node,
                                      node.getId().equals(state.masterId()) && context.hasMaster(),
                                      stats.get(node.getId())))
                          .toList())));
    };
  }

  private static @Nullable Object findLoadAverage(NodeStats stats, int position) {
    return position < stats.loadAverages().size()
        ? new BigDecimal(stats.loadAverages().get(position))
        : null;
  }

  private static CatColumn<Row> defineColumn(
      String names, String description, Function<NodeInfo, @Nullable Object> getter) {
    return CatColumn.createColumn(names, description, row -> getter.apply(row.node()));
  }

  private static CatColumn<Row> defineStatistic(
      String names, String description, Function<NodeStats, @Nullable Object> getter) {
    return CatColumn.<Row>createColumn(
            names, description, row -> CatValues.mapNullable(row.stats(), getter))
        .asStatistic();
  }
}
