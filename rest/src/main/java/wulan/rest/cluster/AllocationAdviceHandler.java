package wulan.rest.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Json;
import wulan.state.ClusterState;
import wulan.state.admin.ReplicaAdviceRequest;
import wulan.state.index.IndexState;

/** {@code GET /_cluster/allocation/advice}. */
public record AllocationAdviceHandler(AdminContext context) implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    long timeoutNanos = AdminContext.parseMasterTimeout(request);
    return context.prepareAction(
        request,
        (state, callback) -> {
          context
              .masterClient()
              .queryMaster(
                  new ReplicaAdviceRequest(),
                  timeoutNanos,
                  AdminContext.continueWith(
                      callback,
                      response ->
                          callback.onSuccess(
                              RestResponse.ofJson(200, renderAdvice(state, response)))));
        });
  }

  private static ObjectNode renderAdvice(
      ClusterState state, ReplicaAdviceRequest.Response response) {
    ObjectNode json = Json.createObject().put("load_measured", response.measured());
    ArrayNode indices = json.putArray("indices");
    for (ReplicaAdviceRequest.Advice advice : response.advice()) {
      IndexState index = state.getIndex(advice.index());
      if (index != null) {
        indices
            .addObject()
            .put("index", index.metadata().name())
            .put("relative_node_load", Math.round(100 * advice.relativeLoad()) / 100.0)
            .put("number_of_replicas", index.metadata().replicaCount())
            .put("recommended_number_of_replicas", advice.recommendedReplicaCount());
      }
    }
    return json;
  }
}
