package wulan.rest.cat;

import java.util.List;
import wulan.coordinator.search.SearchCoordinator;
import wulan.coordinator.search.SearchRequest;
import wulan.dsl.search.SearchBodyParser;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.RestRequest;
import wulan.runtime.Json;

/** {@code _cat/count}. Fails rather than count only some of the shards. */
record CountTable(AdminContext context, SearchCoordinator searches) implements CatTable<Long> {
  @Override
  public List<CatColumn<Long>> listColumns(RestRequest request) {
    return CatValues.prependTimeColumns(
        context,
        request,
        List.of(
            CatColumn.createColumn(
                "count,dc,docs.count,docsCount", "searchable documents", count -> count)));
  }

  @Override
  public RowLoader<Long> prepareRows(RestRequest request) {
    SearchRequest search =
        SearchRequest.createRequest(
            request.getList("index"),
            SearchBodyParser.parseBody(Json.createObject().put("size", 0), null, true).body());
    return (_, _, callback) ->
        searches.executeSearch(
            search,
            callback.onResult(
                response -> callback.onSuccess(List.of(response.hits().totalCount()))));
  }
}
