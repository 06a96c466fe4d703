package wulan.rest.cluster;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Objects;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.CopyView;
import wulan.rest.admin.IndexJson;
import wulan.rest.admin.Nodes;
import wulan.rest.admin.SettingsJson;
import wulan.rest.http.Access;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.rest.indices.IndexParameters;
import wulan.rest.indices.TemplateJson;
import wulan.runtime.Callback;
import wulan.runtime.Ids;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexOptions;
import wulan.state.index.IndexState;
import wulan.state.index.IndexTemplates;
import wulan.state.index.Template;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/** {@code GET /_cluster/state/{metric}/{index}}. */
public record ClusterStateHandler(AdminContext context) implements RestHandler {
  private static final List<String> METRICS =
      List.of(
          "version",
          "master_node",
          "cluster_manager_node",
          "blocks",
          "nodes",
          "metadata",
          "routing_table",
          "routing_nodes",
          "customs");

  @Override
  public Action prepareAction(RestRequest request) {
    List<String> metrics = request.getList("metric");
    for (String metric : metrics) {
      if (!metric.equals("_all") && !METRICS.contains(metric)) {
        throw WulanException.createIllegalArgument(
            "[metric] must be among " + METRICS + ", but was [" + metric + "]");
      }
    }
    List<String> selected = metrics.isEmpty() || metrics.contains("_all") ? METRICS : metrics;
    var resolveIndices = IndexParameters.parseIndices(request, IndexOptions.LENIENT);
    boolean flat = request.getBoolean("flat_settings", false);
    boolean showsTemplates = request.getAuthorizer().permitsRequest(Access.READ, "*");
    long minVersion = request.getLong("wait_for_metadata_version", -1);
    long waitNanos = request.getNanos("wait_for_timeout", Nanos.ofSeconds(60));
    return context.prepareAction(
        request,
        (_, callback) -> {
          Callback<ClusterState> respond =
              AdminContext.continueWith(
                  callback,
                  state -> {
                    List<IndexState> indices = resolveIndices.apply(state);
                    // The state is immutable, so a large response is built off the data loop.
                    callback.onSuccess(
                        RestResponse.ofJson(
                            200,
                            generator -> {
                              ObjectNode json = renderState(state, indices, selected, flat);
                              if (!showsTemplates && json.has("metadata")) {
                                json.withObjectProperty("metadata").putObject("templates");
                              }
                              generator.writeTree(
                                  minVersion < 0
                                      ? json
                                      : json.put(
                                          "wait_for_timed_out", state.version() < minVersion));
                            }));
                  });
          AdminContext.awaitUnlessCancelled(
              request,
              waitNanos,
              (nanos, done) ->
                  context
                      .clusterView()
                      .awaitState(state -> state.version() >= minVersion, nanos, done),
              Callback.createCallback(
                  respond::onSuccess, _ -> respond.onSuccess(context.clusterView().getState())));
        });
  }

  private ObjectNode renderState(
      ClusterState state, List<IndexState> indices, List<String> metrics, boolean flat) {
    ObjectNode json =
        Json.createObject()
            .put("cluster_name", context.getClusterName())
            .put("cluster_uuid", IndexJson.formatUuid(state.clusterUuid()));
    for (String metric : metrics) {
      switch (metric) {
        case "version" ->
            json.put("version", state.version())
                .put("state_uuid", IndexJson.formatUuid(state.hash()));
        case "master_node", "cluster_manager_node" ->
            json.put(metric, Objects.toString(state.masterId(), null));
        case "blocks" -> renderBlocks(json.putObject(metric), indices);
        case "nodes" -> {
          renderNodes(json.putObject("nodes"), state, true);
          renderNodes(json.putObject("offline_nodes"), state, false);
        }
        case "metadata" -> renderMetadata(json.putObject(metric), state, indices, flat);
        case "routing_table" ->
            renderRoutingTable(json.putObject(metric).putObject("indices"), state, indices);
        case "routing_nodes" -> renderRoutingNodes(json.putObject(metric), state, indices);
        default -> {} // There are no customs.
      }
    }
    return json;
  }

  private static void renderBlocks(ObjectNode json, List<IndexState> indices) {
    for (IndexState index : indices) {
      for (IndexBlock block : IndexBlock.values()) {
        if (block.isSet(index.metadata())) {
          ArrayNode levels =
              json.withObjectProperty("indices")
                  .withObjectProperty(index.metadata().name())
                  .putObject(Integer.toString(block.getId()))
                  .put("description", block.getDescription())
                  .put("retryable", false)
                  .putArray("levels");
          block.listLevels().forEach(levels::add);
        }
      }
    }
  }

  private static void renderNodes(ObjectNode json, ClusterState state, boolean online) {
    for (NodeInfo node : state.nodes().values()) {
      if (node.online() == online) {
        Nodes.renderNode(json.putObject(node.getId().toString()), node)
            .put("ephemeral_id", IndexJson.formatUuid(node.identity().bootId()));
      }
    }
  }

  private static void renderMetadata(
      ObjectNode json, ClusterState state, List<IndexState> indices, boolean flat) {
    json.put("cluster_uuid", IndexJson.formatUuid(state.clusterUuid()))
        .put("cluster_uuid_committed", state.clusterUuid() != 0);
    json.putObject("cluster_coordination").put("term", state.term());
    json.set(
        "templates",
        TemplateJson.renderTemplates(
            Template.Kind.LEGACY, IndexTemplates.listTemplates(state, Template.Kind.LEGACY), flat));
    ObjectNode indicesJson = json.putObject("indices");
    for (IndexState index : indices) {
      IndexMetadata metadata = index.metadata();
      ObjectNode indexJson =
          indicesJson
              .putObject(metadata.name())
              .put("state", IndexBlock.CLOSED.isSet(metadata) ? "close" : "open")
              .put("routing_num_shards", DocumentRouting.getRoutingShardCount(metadata))
              .put("mapping_version", metadata.mapping().version());
      indexJson.set(
          "settings", SettingsJson.renderSettings(IndexJson.listSettings(metadata), flat));
      ObjectNode mappings = indexJson.putObject("mappings");
      if (!metadata.mapping().toJson().isEmpty()) {
        mappings.set("_doc", metadata.mapping().toJson());
      }
      metadata.aliases().keySet().forEach(indexJson.putArray("aliases")::add);
      for (int number = 0; number < metadata.shardCount(); number++) {
        ShardRouting routing = index.shards().get(number);
        String key = Integer.toString(number);
        indexJson.withObjectProperty("primary_terms").put(key, routing.primaryTerm());
        routing.copies().stream()
            .filter(ShardCopy::isInSync)
            .map(copy -> Ids.formatId(copy.allocationId()))
            .forEach(indexJson.withObjectProperty("in_sync_allocations").putArray(key)::add);
      }
    }
  }

  private static void renderRoutingTable(
      ObjectNode json, ClusterState state, List<IndexState> indices) {
    for (CopyView view : CopyView.listCopies(state, indices)) {
      json.withObjectProperty(view.index().name())
          .withObjectProperty("shards")
          .withArrayProperty(Integer.toString(view.shardNumber()))
          .add(renderCopy(view));
    }
  }

  private static void renderRoutingNodes(
      ObjectNode json, ClusterState state, List<IndexState> indices) {
    ArrayNode unassigned = json.putArray("unassigned");
    ObjectNode nodes = json.putObject("nodes");
    Nodes.listOnlineDataNodes(state).forEach(node -> nodes.putArray(node.getId().toString()));
    for (CopyView view : CopyView.listCopies(state, indices)) {
      NodeInfo node = view.getAssignedNode();
      (node == null ? unassigned : nodes.withArrayProperty(node.getId().toString()))
          .add(renderCopy(view));
    }
  }

  private static ObjectNode renderCopy(CopyView view) {
    NodeInfo node = view.getAssignedNode();
    NodeInfo target = view.relocationTarget();
    ObjectNode json =
        Json.createObject()
            .put("state", view.state().name())
            .put("primary", view.primary())
            .put("node", node == null ? null : node.getId().toString())
            .put("relocating_node", target == null ? null : target.getId().toString())
            .put("shard", view.shardNumber())
            .put("index", view.index().name());
    if (node == null) {
      json.putObject("unassigned_info").put("reason", view.unassignedReason());
    } else {
      json.putObject("allocation_id")
          .put("id", Ids.formatId(requireNonNull(view.copy()).allocationId()));
    }
    return json;
  }
}
