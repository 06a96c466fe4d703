package wulan.rest.cat;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.replication.protocol.CopyStats;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.CopyStatsTable;
import wulan.rest.admin.CopyView;
import wulan.rest.http.RestRequest;
import wulan.rest.indices.IndexParameters;
import wulan.state.ClusterState;
import wulan.state.IndexOptions;
import wulan.state.NodeInfo;
import wulan.state.ShardCopy;
import wulan.state.ShardRouting;

/** {@code _cat/recovery}: the running or latest recovery of each shard copy that had one. */
record RecoveryTable(AdminContext context) implements CatTable<RecoveryTable.Row> {
  record Row(
      String indexName,
      CopyStats stats,
      CopyStats.Recovery recovery,
      @Nullable NodeInfo source,
      NodeInfo target) {
    String getStage() {
      return switch (stats.phase()) {
        case OPENING -> "init";
        case COPYING_FILES -> "index";
        case CATCHING_UP -> "translog";
        case FAILED, RETAINED, CORRUPT -> "failed";
        case PRIMARY, REPLICA -> "done";
      };
    }
  }

  @Override
  public List<CatColumn<Row>> listColumns(RestRequest request) {
    return List.of(
        CatColumn.createColumn("index,i,idx", "index name", Row::indexName),
        CatColumn.createColumn("shard,s,sh", "shard number", row -> row.stats().shardId().number()),
        CatColumn.createColumn(
            "time,t,ti",
            "duration of the transfers",
            row -> Quantity.ofNanos(row.recovery().elapsedNanos())),
        CatColumn.createColumn("type,ty", "always peer", _ -> "peer"),
        CatColumn.createColumn("stage,st", "recovery stage", Row::getStage),
        CatColumn.createColumn(
            "source_node,snode",
            "source node name",
            row -> CatValues.mapNullable(row.source(), NodeInfo::name)),
        CatColumn.createColumn("target_node,tnode", "target node name", row -> row.target().name()),
        CatColumn.createColumn(
            "bytes_recovered,br",
            "bytes copied or reused",
            row -> Quantity.ofBytes(row.recovery().copiedBytes())),
        CatColumn.createColumn(
            "bytes_percent,bp",
            "progress",
            row ->
                CatValues.computePercent(
                        row.recovery().copiedBytes(), row.recovery().totalBytes(), 1)
                    + "%"),
        CatColumn.createColumn(
            "bytes_total,bt,bytes,b",
            "size of the files and the changes",
            row -> Quantity.ofBytes(row.recovery().totalBytes())));
  }

  @Override
  public RowLoader<Row> prepareRows(RestRequest request) {
    var resolveIndices = IndexParameters.parseIndices(request, IndexOptions.STRICT_WITH_HIDDEN);
    boolean activeOnly = request.getBoolean("active_only", false);
    return (state, _, callback) -> {
      List<CopyView> copies = CopyView.listCopies(state, resolveIndices.apply(state));
      CatValues.loadWithCopyStats(
          context,
          copies,
          true,
          stats ->
              buildRows(state, copies, stats).stream()
                  .filter(row -> !activeOnly || !row.getStage().equals("done"))
                  .toList(),
          callback);
    };
  }

  private static List<Row> buildRows(
      ClusterState state, List<CopyView> copies, CopyStatsTable table) {
    List<Row> rows = new ArrayList<>();
    for (CopyView view : copies) {
      NodeInfo target =
          view.relocationTarget() != null ? view.relocationTarget() : view.getAssignedNode();
      ShardRouting routing = requireNonNull(state.getShard(view.getShardId()));
      ShardCopy copy = target == null ? null : routing.findCopy(target.getId());
      CopyStats stats = copy == null ? null : table.findStats(view.getShardId(), copy);
      if (target == null || copy == null || stats == null) {
        continue;
      }
      CopyStats.Recovery recovery = stats.recovery();
      ShardCopy primary = routing.findActivePrimary(state);
      if (recovery == null && primary != null && !copy.isActive(state)) {
        recovery = new CopyStats.Recovery(primary.nodeId(), 0, 0, 0); // Nothing has arrived yet.
      }
      if (recovery != null) {
        rows.add(
            new Row(
                view.index().name(), stats, recovery, state.getNode(recovery.source()), target));
      }
    }
    return rows;
  }
}
