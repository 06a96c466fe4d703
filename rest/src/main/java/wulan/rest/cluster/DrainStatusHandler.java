package wulan.rest.cluster;

import wulan.coordinator.search.CountContexts;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.Nodes;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Callback;
import wulan.runtime.Json;
import wulan.runtime.Lane;
import wulan.runtime.NodeAddress;

/** {@code GET /_cluster/drain/{node}}: counts the search contexts that still need a node. */
public record DrainStatusHandler(AdminContext context) implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    String nameOrId = request.getString("node", "");
    long timeoutNanos = AdminContext.parseTimeout(request);
    Lane lane = context.runtime().getLane(Lane.Kind.SEARCH);
    return context.prepareAction(
        request,
        (state, callback) -> {
          NodeAddress address = Nodes.resolveNode(state, nameOrId, true).getAddress();
          Callback<CountContexts.Response> respond =
              callback.onResult(
                  counts ->
                      callback.onSuccess(
                          RestResponse.ofJson(
                              200,
                              Json.createObject()
                                  .put("coordinated_contexts", counts.coordinatedCount())
                                  .put("reader_contexts", counts.readerCount()))));
          lane.scheduler()
              .executeTask(
                  () ->
                      lane.rpc()
                          .callNode(
                              address,
                              new CountContexts(),
                              timeoutNanos,
                              respond.dispatchOn(context.getScheduler())));
        });
  }
}
