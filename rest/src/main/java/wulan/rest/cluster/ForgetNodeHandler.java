package wulan.rest.cluster;

import wulan.rest.admin.AdminContext;
import wulan.rest.admin.Nodes;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.state.ForgetNodeRequest;

/** {@code DELETE /_nodes/{node}}: removes an offline node from the cluster state. */
public record ForgetNodeHandler(AdminContext context) implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    String nameOrId = request.getRequiredString("node");
    return context.prepareUpdate(
        request, state -> new ForgetNodeRequest(Nodes.resolveNode(state, nameOrId, false).getId()));
  }
}
