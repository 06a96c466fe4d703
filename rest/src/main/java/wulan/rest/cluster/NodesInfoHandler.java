package wulan.rest.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.stream.Stream;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.Nodes;
import wulan.rest.cat.Quantity;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.indices.IndexParameters;
import wulan.runtime.Json;
import wulan.runtime.Release;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/** {@code GET /_nodes/{node}/{metric}}: the addresses that clients sniff. */
public record NodesInfoHandler(AdminContext context, long maxBodyBytes) implements RestHandler {
  private static final List<String> METRICS = List.of("_all", "http", "transport");
  private static final List<String> ABSENT_METRICS =
      List.of(
          "stats",
          "usage",
          "hot_threads",
          "settings",
          "os",
          "process",
          "jvm",
          "thread_pool",
          "plugins",
          "ingest",
          "indices",
          "aggregations",
          "search_pipelines");

  @Override
  public Action prepareAction(RestRequest request) {
    List<String> firstSegment = request.getList("node");
    boolean metricsOnly = request.getString("metric") == null && METRICS.containsAll(firstSegment);
    List<String> filters = metricsOnly ? List.of() : firstSegment;
    List<String> metrics = metricsOnly ? firstSegment : request.getList("metric");
    if (!METRICS.containsAll(metrics) || filters.stream().anyMatch(ABSENT_METRICS::contains)) {
      throw WulanException.createIllegalArgument(
          "only the node metrics " + METRICS + " are supported; see /_metrics and /_cat/nodes");
    }
    // No node is contacted and no setting is shown, so neither parameter has anything to change.
    AdminContext.parseTimeout(request);
    request.getBoolean("flat_settings", false);
    boolean human = request.getBoolean("human", false);
    return context.prepareRead(
        request,
        state -> {
          List<NodeInfo> nodes = selectNodes(context, state, filters);
          ObjectNode json = Json.createObject();
          json.putObject("_nodes")
              .put("total", nodes.size())
              .put("successful", nodes.size())
              .put("failed", 0);
          ObjectNode nodesJson =
              json.put("cluster_name", context.getClusterName()).putObject("nodes");
          nodes.forEach(
              node ->
                  renderNode(nodesJson.putObject(node.getId().toString()), node, metrics, human));
          return json;
        });
  }

  /** Returns the online nodes that {@code filters} select; all of them if there is no filter. */
  public static List<NodeInfo> selectNodes(
      AdminContext context, ClusterState state, List<String> filters) {
    return Nodes.listOnlineNodes(state).stream()
        .filter(node -> matchFilters(context, state, node, filters))
        .toList();
  }

  private static boolean matchFilters(
      AdminContext context, ClusterState state, NodeInfo node, List<String> filters) {
    boolean selected = filters.isEmpty();
    for (String filter : filters) {
      selected =
          switch (filter) {
            case "_all" -> true;
            case "_local" -> selected || node.getId().equals(context.runtime().getIdentity().id());
            case "_master", "_cluster_manager" -> selected || node.getId().equals(state.masterId());
            case "data:true" -> selected || node.dataNode();
            case "data:false" -> selected && !node.dataNode();
            case "master:true", "cluster_manager:true" -> selected || node.masterEligible();
            case "master:false", "cluster_manager:false" -> selected && !node.masterEligible();
            default ->
                selected
                    || Stream.of(
                            node.getId().toString(),
                            node.name(),
                            node.getAddress().host(),
                            "zone:" + node.zone())
                        .anyMatch(label -> Wildcards.matchesPattern(filter, label));
          };
    }
    return selected;
  }

  private void renderNode(ObjectNode json, NodeInfo node, List<String> metrics, boolean human) {
    Nodes.renderNode(json, node)
        .put("host", node.getAddress().host())
        .put("ip", node.getAddress().host())
        .put("version", InfoHandler.API_VERSION)
        .put("build_type", "wulan")
        .put("build_hash", Release.BUILD_NAME);
    Nodes.listRoles(node).forEach(json.putArray("roles")::add);
    if (IndexParameters.matchName(metrics, "http")) {
      Quantity.putBytes(
          renderAddress(json.putObject("http"), node.httpAddress()),
          "max_content_length",
          maxBodyBytes,
          human);
    }
    if (IndexParameters.matchName(metrics, "transport")) {
      renderAddress(json.putObject("transport"), node.getAddress()).putObject("profiles");
    }
  }

  private static ObjectNode renderAddress(ObjectNode json, NodeAddress address) {
    json.putArray("bound_address").add(address.toString());
    return json.put("publish_address", address.toString());
  }
}
