package wulan.rest.indices;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Objects;
import wulan.engineapi.store.ShardStore;
import wulan.replication.protocol.CopyStats;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.CopyStatsTable;
import wulan.rest.admin.CopyView;
import wulan.rest.admin.IndexJson;
import wulan.rest.cat.Quantity;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.index.IndexOptions;
import wulan.state.index.IndexState;

/** {@code GET /{index}/_stats}. An active copy that does not report in time counts as failed. */
public record IndexStatsHandler(AdminContext context) implements RestHandler {
  private static final List<String> METRICS = List.of("_all", "docs", "store");

  @Override
  public Action prepareAction(RestRequest request) {
    var resolveIndices = IndexParameters.parseIndices(request, IndexOptions.DEFAULT);
    List<String> metrics = request.getList("metric");
    String level = request.getString("level", "indices");
    if (!METRICS.containsAll(metrics) || !level.matches("cluster|indices")) {
      throw WulanException.createIllegalArgument(
          "[_stats] supports the metrics "
              + METRICS
              + " at the [level] cluster or indices, but got "
              + metrics
              + " at ["
              + level
              + "]; see /_metrics and /_cat/shards");
    }
    boolean human = request.getBoolean("human", false);
    return context.prepareAction(
        request,
        (state, callback) -> {
          List<IndexState> indices = resolveIndices.apply(state);
          List<CopyView> copies = CopyView.listCopies(state, indices);
          CopyStatsTable.fetchStats(
              context,
              copies,
              AdminContext.continueWith(
                  callback,
                  table -> {
                    Totals totals = new Totals(table, metrics, human);
                    long reportedCount =
                        copies.stream().filter(copy -> table.findStats(copy) != null).count();
                    ObjectNode json = Json.createObject();
                    json.putObject("_shards")
                        .put("total", copies.size())
                        .put("successful", reportedCount)
                        .put(
                            "failed",
                            copies.stream()
                                    .filter(copy -> copy.isActive() || copy.primary())
                                    .count()
                                - reportedCount);
                    json.set("_all", totals.renderTotals(copies));
                    if (level.equals("indices")) {
                      ObjectNode indicesJson = json.putObject("indices");
                      indices.forEach(
                          index ->
                              indicesJson.set(
                                  index.metadata().name(),
                                  totals
                                      .renderTotals(CopyView.listCopies(state, List.of(index)))
                                      .put(
                                          "uuid",
                                          IndexJson.formatUuid(index.metadata().uuid().value()))));
                    }
                    callback.onSuccess(RestResponse.ofJson(200, json));
                  }));
        });
  }

  private record Totals(CopyStatsTable table, List<String> metrics, boolean human) {
    ObjectNode renderTotals(List<CopyView> copies) {
      ObjectNode json = Json.createObject();
      renderMetrics(
          json.putObject("primaries"), copies.stream().filter(CopyView::primary).toList());
      renderMetrics(json.putObject("total"), copies);
      return json;
    }

    private void renderMetrics(ObjectNode json, List<CopyView> copies) {
      List<ShardStore.Stats> stats =
          copies.stream()
              .map(table::findStats)
              .filter(Objects::nonNull)
              .map(CopyStats::store)
              .toList();
      if (IndexParameters.matchName(metrics, "docs")) {
        json.putObject("docs")
            .put("count", stats.stream().mapToLong(ShardStore.Stats::documentCount).sum())
            .put("deleted", stats.stream().mapToLong(ShardStore.Stats::deletedCount).sum());
      }
      if (IndexParameters.matchName(metrics, "store")) {
        Quantity.putBytes(
            json.putObject("store"),
            "size",
            stats.stream().mapToLong(ShardStore.Stats::sizeBytes).sum(),
            human);
        // Only a recovering copy reserves space, and none is counted. The Java client requires the
        // field.
        Quantity.putBytes(json.withObjectProperty("store"), "reserved", 0, human);
      }
    }
  }
}
