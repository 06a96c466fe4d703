package wulan.rest.cat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import wulan.rest.http.RestRequest;
import wulan.rest.indices.IndexParameters;
import wulan.state.index.Alias;
import wulan.state.index.IndexOptions;
import wulan.state.index.IndexResolver;
import wulan.state.index.IndexState;

/** {@code _cat/aliases}. */
record AliasesTable() implements CatTable<AliasesTable.Row> {
  record Row(String indexName, Alias alias) {}

  @Override
  public List<CatColumn<Row>> listColumns(RestRequest request) {
    return List.of(
        CatColumn.createColumn("alias,a", "alias name", row -> row.alias().name()),
        CatColumn.createColumn("index,i,idx", "index name", Row::indexName),
        CatColumn.createColumn(
            "filter,f,fi", "*: has a filter", row -> row.alias().filter() == null ? "-" : "*"),
        CatColumn.createColumn(
            "routing.index,ri,routingIndex",
            "routing of writes and gets",
            row -> Objects.toString(row.alias().indexRouting(), "-")),
        CatColumn.createColumn(
            "routing.search,rs,routingSearch",
            "routing of searches",
            row -> Objects.toString(row.alias().searchRouting(), "-")),
        CatColumn.createColumn(
            "is_write_index,w,isWriteIndex",
            "whether writes go to this index",
            row -> Objects.toString(row.alias().writeIndex(), "-")));
  }

  @Override
  public RowLoader<Row> prepareRows(RestRequest request) {
    List<String> patterns = request.getList("name");
    IndexOptions options = IndexParameters.parseOptions(request, IndexOptions.LENIENT);
    return (state, _, callback) -> {
      List<Row> rows = new ArrayList<>();
      for (IndexState index : IndexResolver.resolveIndices(state, List.of(), options)) {
        index.metadata().aliases().values().stream()
            .filter(alias -> IndexParameters.matchName(patterns, alias.name()))
            .forEach(alias -> rows.add(new Row(index.metadata().name(), alias)));
      }
      callback.onSuccess(rows);
    };
  }
}
