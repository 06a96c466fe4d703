package wulan.rest.cluster;

import java.util.List;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.Nodes;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.runtime.WulanException;
import wulan.state.node.ForgetNodeRequest;

/** {@code DELETE /_nodes/{nodes}}: removes offline nodes from the cluster state. */
public record ForgetNodeHandler(AdminContext context) implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    List<String> namesOrIds = request.getList("node");
    if (namesOrIds.isEmpty()) {
      throw WulanException.createIllegalArgument("[node] must list at least one node name or ID");
    }
    boolean acceptDataLoss = request.getBoolean("accept_data_loss", false);
    return context.prepareUpdate(
        request,
        state ->
            new ForgetNodeRequest(
                namesOrIds.stream()
                    .map(nameOrId -> Nodes.resolveNode(state, nameOrId, false).getId())
                    .toList(),
                acceptDataLoss));
  }
}
