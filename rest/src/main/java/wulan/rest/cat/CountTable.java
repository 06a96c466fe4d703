package wulan.rest.cat;

import java.util.List;
import wulan.replication.ShardStore;
import wulan.replication.protocol.ShardFailures;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.CopyStatsTable;
import wulan.rest.admin.CopyView;
import wulan.rest.http.RestRequest;
import wulan.rest.indices.IndexParameters;
import wulan.runtime.WulanException;
import wulan.state.IndexOptions;

/** {@code _cat/count}. */
record CountTable(AdminContext context) implements CatTable<Long> {
  @Override
  public List<CatColumn<Long>> listColumns(RestRequest request) {
    return CatValues.prependTimeColumns(
        context,
        request,
        List.of(
            CatColumn.of("count,dc,docs.count,docsCount", "searchable documents", count -> count)));
  }

  @Override
  public RowLoader<Long> prepareRows(RestRequest request) {
    var resolveIndices = IndexParameters.parseIndices(request, IndexOptions.DEFAULT);
    return (state, _, callback) -> {
      List<CopyView> primaries =
          CopyView.listCopies(state, resolveIndices.apply(state)).stream()
              .filter(CopyView::primary)
              .toList();
      CopyStatsTable.fetchStats(
          context,
          primaries,
          callback.onResult(
              stats -> {
                Long documentCount = stats.sumMetric(primaries, ShardStore.Stats::documentCount);
                if (documentCount == null) {
                  callback.onFailure(
                      new WulanException(
                          503,
                          ShardFailures.NOT_PRIMARY,
                          "a primary shard did not report its document count"));
                } else {
                  callback.onSuccess(List.of(documentCount));
                }
              }));
    };
  }
}
