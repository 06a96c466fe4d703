package wulan.rest.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.function.Consumer;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.IndexJson;
import wulan.rest.admin.Nodes;
import wulan.rest.admin.StoredShards;
import wulan.rest.http.Access;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.rest.http.RestRouter;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.admin.MetadataRequest;

/** Lists and deletes the files of indices that data nodes hold, but the cluster state lacks. */
public record DanglingIndexRoutes(AdminContext context) {
  public void registerRoutes(RestRouter router) {
    router.registerRoute("GET", Access.ADMIN, this::prepareList, "/_dangling");
    router.registerRoute("DELETE", Access.ADMIN, this::prepareDelete, "/_dangling/{index_uuid}");
  }

  private RestHandler.Action prepareList(RestRequest request) {
    return context.prepareAction(
        request,
        (state, callback) ->
            fetchShards(
                state,
                callback,
                stored -> callback.onSuccess(RestResponse.ofJson(200, renderList(state, stored)))));
  }

  private RestHandler.Action prepareDelete(RestRequest request) {
    String uuidText = request.getRequiredString("index_uuid");
    if (!request.getBoolean("accept_data_loss", false)) {
      throw WulanException.createIllegalArgument(
          "the files can be the only copy of an index; confirm by setting [accept_data_loss] to true");
    }
    long timeoutNanos = AdminContext.parseTimeout(request);
    return context.prepareAction(
        request,
        (state, callback) ->
            fetchShards(
                state,
                callback,
                stored ->
                    context
                        .bindCredential(request)
                        .submitUpdate(
                            new MetadataRequest.DeleteDanglingIndex(resolveUuid(uuidText, stored)),
                            timeoutNanos,
                            callback.onResult(
                                acknowledged ->
                                    callback.onSuccess(
                                        RestResponse.ofJson(
                                            202,
                                            Json.createObject()
                                                .put("acknowledged", acknowledged)))))));
  }

  private void fetchShards(
      ClusterState state, Callback<RestResponse> callback, Consumer<StoredShards> nextStep) {
    StoredShards.fetchShards(
        context,
        Nodes.listOnlineDataNodes(state),
        List.of(),
        AdminContext.continueWith(callback, nextStep));
  }

  /** Accepts the UUID as the API shows it, and as nodes log it. */
  private IndexUuid resolveUuid(String text, StoredShards stored) {
    return stored.findDanglingIndices(context.clusterView().getState()).keySet().stream()
        .filter(
            uuid -> text.equals(IndexJson.formatUuid(uuid.value())) || text.equals(uuid.toString()))
        .findFirst()
        .orElseThrow(
            () ->
                WulanException.createIllegalArgument(
                    "No dangling index found for UUID [" + text + "]"));
  }

  private ObjectNode renderList(ClusterState state, StoredShards stored) {
    int nodeCount = Nodes.listOnlineDataNodes(state).size();
    ObjectNode json = Json.createObject();
    json.putObject("_nodes")
        .put("total", nodeCount)
        .put("successful", stored.responses().size())
        .put("failed", nodeCount - stored.responses().size());
    ArrayNode indices =
        json.put("cluster_name", context.getClusterName()).putArray("dangling_indices");
    // An index that was created during the request is only in the latest state.
    stored
        .findDanglingIndices(context.clusterView().getState())
        .forEach(
            (uuid, nodeIds) -> {
              // Data nodes store neither name nor date, but clients require those fields.
              ArrayNode nodes =
                  indices
                      .addObject()
                      .put("index_name", "")
                      .put("index_uuid", IndexJson.formatUuid(uuid.value()))
                      .put("creation_date_millis", 0)
                      .putArray("node_ids");
              nodeIds.forEach(nodeId -> nodes.add(nodeId.toString()));
            });
    return json;
  }
}
