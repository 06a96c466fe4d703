package wulan.rest.cluster;

import java.util.List;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.MasterClient;
import wulan.state.node.ConfirmStoppedRequest;

/**
 * {@code POST /_nodes/{nodes}/_confirm_stopped}. It needs a master but no state lease, because
 * after a move of the whole cluster no node can join before it.
 */
public record ConfirmStoppedHandler(AdminContext context) implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    List<String> nodes = request.getList("node");
    if (nodes.isEmpty()) {
      throw WulanException.createIllegalArgument("[node] must list at least one node name or ID");
    }
    long timeoutNanos = AdminContext.parseMasterTimeout(request);
    return callback ->
        context
            .bindCredential(request)
            .masterClient()
            .submitRequest(
                new ConfirmStoppedRequest(nodes, context.clusterStats().get().appliedVersion()),
                MasterClient.Completion.COMMITTED,
                timeoutNanos,
                callback.onResult(
                    _ ->
                        callback.onSuccess(
                            AdminContext.createAcknowledgement(true, Json.createObject()))));
  }
}
