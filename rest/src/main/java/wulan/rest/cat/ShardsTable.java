package wulan.rest.cat;

import static wulan.rest.cat.CatValues.mapNullable;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wulan.replication.protocol.CopyStats;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.CopyView;
import wulan.rest.http.RestRequest;
import wulan.rest.indices.IndexParameters;
import wulan.state.index.IndexOptions;
import wulan.state.node.NodeInfo;

/** {@code _cat/shards}. */
record ShardsTable(AdminContext context) implements CatTable<ShardsTable.Row> {
  record Row(CopyView view, @Nullable CopyStats stats) {}

  @Override
  public List<CatColumn<Row>> listColumns(RestRequest request) {
    return List.of(
        defineColumn("index,i,idx", "index name", view -> view.index().name()),
        defineColumn("shard,s,sh", "shard number", CopyView::shardNumber),
        defineColumn(
            "prirep,p,pr,primaryOrReplica",
            "primary or replica",
            view -> view.primary() ? "p" : "r"),
        defineColumn("state,st", "routing state", CopyView::state),
        defineStatistic("docs,d,dc", "documents", stats -> stats.store().documentCount()),
        defineStatistic(
            "store,sto", "size on disk", stats -> Quantity.ofBytes(stats.store().sizeBytes())),
        defineColumn(
            "ip",
            "node address",
            view -> mapNullable(view.getAssignedNode(), node -> node.getAddress().host())),
        defineColumn("id", "node ID", view -> mapNullable(view.getAssignedNode(), NodeInfo::getId))
            .asOptional(),
        defineColumn("node,n", "node name", ShardsTable::formatNode),
        defineColumn(
                "unassigned.reason,ur", "why the copy is unassigned", CopyView::unassignedReason)
            .asOptional(),
        defineStatistic("seq_no.max,sqm,maxSeqNo", "highest sequence number", CopyStats::lastSeqNo)
            .asOptional(),
        defineStatistic(
                "seq_no.local_checkpoint,sql,localCheckpoint",
                "end of the contiguous log",
                CopyStats::lastSeqNo)
            .asOptional(),
        defineStatistic(
                "seq_no.global_checkpoint,sqg,globalCheckpoint",
                "commit point",
                CopyStats::commitPoint)
            .asOptional(),
        defineStatistic(
                "docs.deleted,dd,docsDeleted",
                "deleted documents",
                stats -> stats.store().deletedCount())
            .asOptional());
  }

  @Override
  public RowLoader<Row> prepareRows(RestRequest request) {
    var resolveIndices = IndexParameters.parseIndices(request, IndexOptions.STRICT_WITH_HIDDEN);
    return (state, includeRemote, callback) -> {
      List<CopyView> copies = CopyView.listCopies(state, resolveIndices.apply(state));
      CatValues.loadWithCopyStats(
          context,
          copies,
          includeRemote,
          stats -> copies.stream().map(view -> new Row(view, stats.findStats(view))).toList(),
          callback);
    };
  }

  private static @Nullable Object formatNode(CopyView view) {
    NodeInfo target = view.relocationTarget();
    String suffix =
        target == null
            ? ""
            : " -> " + target.getAddress().host() + " " + target.getId() + " " + target.name();
    return mapNullable(view.getAssignedNode(), node -> node.name() + suffix);
  }

  private static CatColumn<Row> defineColumn(
      String names, String description, Function<CopyView, @Nullable Object> getter) {
    return CatColumn.createColumn(names, description, row -> getter.apply(row.view()));
  }

  private static CatColumn<Row> defineStatistic(
      String names, String description, Function<CopyStats, @Nullable Object> getter) {
    return CatColumn.<Row>createColumn(names, description, row -> mapNullable(row.stats(), getter))
        .asStatistic();
  }
}
