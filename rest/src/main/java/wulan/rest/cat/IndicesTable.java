package wulan.rest.cat;

import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.ShardStore;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.CopyStatsTable;
import wulan.rest.admin.CopyView;
import wulan.rest.admin.Health;
import wulan.rest.admin.IndexJson;
import wulan.rest.http.RestRequest;
import wulan.rest.indices.IndexParameters;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexOptions;
import wulan.state.index.IndexSettings;
import wulan.state.index.IndexState;

/** {@code _cat/indices}. A total is empty, rather than too low, when a copy's part is unknown. */
record IndicesTable(AdminContext context) implements CatTable<IndicesTable.Row> {
  record Row(
      IndexMetadata index, Health.Status status, List<CopyView> copies, CopyStatsTable stats) {
    @Nullable Long sumPrimaries(ToLongFunction<ShardStore.Stats> metric) {
      return stats.sumMetric(copies.stream().filter(CopyView::primary).toList(), metric);
    }

    long getCreationMillis() {
      return IndexSettings.CREATION_DATE.getValue(index.settings());
    }
  }

  @Override
  public List<CatColumn<Row>> listColumns(RestRequest request) {
    // The only primaries-only column is always shown, and all segments are loaded.
    request.getBoolean("pri", false);
    request.getBoolean("include_unloaded_segments", false);
    return List.of(
        defineColumn("health,h", "health status", row -> row.status().getLabel()),
        defineColumn(
            "status,s",
            "open or close",
            row -> IndexBlock.CLOSED.isSet(row.index()) ? "close" : "open"),
        defineColumn("index,i,idx", "index name", row -> row.index().name()),
        defineColumn(
            "uuid,id", "index UUID", row -> IndexJson.formatUuid(row.index().uuid().value())),
        defineColumn(
                "pri,p,shards.primary,shardsPrimary", "shards", row -> row.index().shardCount())
            .alignRight(),
        defineColumn(
                "rep,r,shards.replica,shardsReplica",
                "replicas of each shard",
                row -> row.index().replicaCount())
            .alignRight(),
        defineColumn(
                "docs.count,dc,docsCount",
                "documents",
                row -> row.sumPrimaries(ShardStore.Stats::documentCount))
            .asStatistic(),
        defineColumn(
                "docs.deleted,dd,docsDeleted",
                "deleted documents",
                row -> row.sumPrimaries(ShardStore.Stats::deletedCount))
            .asStatistic(),
        defineColumn(
                "creation.date,cd", "creation time in epoch milliseconds", Row::getCreationMillis)
            .asOptional(),
        defineColumn(
                "creation.date.string,cds",
                "creation time",
                row -> CatValues.formatDateTime(row.getCreationMillis()))
            .asOptional(),
        defineColumn(
                "store.size,ss,storeSize",
                "size of all copies",
                row ->
                    Quantity.ofBytes(
                        row.stats().sumMetric(row.copies(), ShardStore.Stats::sizeBytes)))
            .asStatistic(),
        defineColumn(
                "pri.store.size",
                "size of the primaries",
                row -> Quantity.ofBytes(row.sumPrimaries(ShardStore.Stats::sizeBytes)))
            .asStatistic());
  }

  @Override
  public RowLoader<Row> prepareRows(RestRequest request) {
    var resolveIndices =
        IndexParameters.parseIndices(
            request, IndexOptions.DEFAULT.withExpandWildcards(List.of("open", "closed")));
    String statusText = request.getString("health");
    Health.Status requiredStatus =
        statusText == null ? null : Health.Status.parseStatus(statusText);
    return (state, includeRemote, callback) -> {
      List<IndexState> indices = resolveIndices.apply(state);
      CatValues.loadWithCopyStats(
          context,
          CopyView.listCopies(state, indices),
          includeRemote,
          stats ->
              indices.stream()
                  .map(
                      index ->
                          new Row(
                              index.metadata(),
                              Health.ofIndices(state, List.of(index)).status(),
                              CopyView.listCopies(state, List.of(index)),
                              stats))
                  .filter(row -> requiredStatus == null || row.status() == requiredStatus)
                  .toList(),
          callback);
    };
  }

  private static CatColumn<Row> defineColumn(
      String names, String description, Function<Row, @Nullable Object> getter) {
    return CatColumn.createColumn(names, description, getter);
  }
}
