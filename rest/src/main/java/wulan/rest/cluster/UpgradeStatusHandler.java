package wulan.rest.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.runtime.Json;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/** {@code GET /_cluster/upgrade}: the cluster's format version, and what each node supports. */
public record UpgradeStatusHandler(AdminContext context) implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    return context.prepareRead(request, UpgradeStatusHandler::renderStatus);
  }

  private static ObjectNode renderStatus(ClusterState state) {
    ObjectNode json = Json.createObject().put("format_version", state.formatVersion());
    ObjectNode nodes = json.putObject("nodes");
    for (NodeInfo node : state.nodes().values()) {
      nodes
          .putObject(node.getId().toString())
          .put("name", node.name())
          .put("online", node.online())
          .put("max_format_version", node.maxFormatVersion());
    }
    return json;
  }
}
