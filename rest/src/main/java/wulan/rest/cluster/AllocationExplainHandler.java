package wulan.rest.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import wulan.dsl.json.JsonFields;
import wulan.master.shard.ShardDescriptions;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.CopyView;
import wulan.rest.admin.Nodes;
import wulan.rest.admin.StoredShards;
import wulan.rest.cat.Quantity;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Callback;
import wulan.runtime.Json;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.runtime.disk.Disk;
import wulan.state.ClusterState;
import wulan.state.admin.AllocationExplanation;
import wulan.state.admin.ExplainAllocationRequest;
import wulan.state.index.IndexOptions;
import wulan.state.index.IndexResolver;
import wulan.state.index.IndexState;
import wulan.state.node.NodeInfo;
import wulan.state.settings.ClusterSettings;

/** {@code GET /_cluster/allocation/explain}. */
public record AllocationExplainHandler(AdminContext context) implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    ObjectNode body = request.getJsonBody();
    JsonFields.checkKeys(
        body, "allocation explain", List.of("index", "shard", "primary", "current_node"));
    boolean includeYes = request.getBoolean("include_yes_decisions", false);
    boolean includeDisks = request.getBoolean("include_disk_info", false);
    boolean human = request.getBoolean("human", false);
    long timeoutNanos = AdminContext.parseMasterTimeout(request);
    return context.prepareAction(
        request,
        (state, callback) -> {
          CopyView view = selectCopy(state, body);
          NodeInfo node = view.getAssignedNode();
          context
              .masterClient()
              .queryMaster(
                  new ExplainAllocationRequest(
                      view.getShardId(), node == null ? null : node.getId()),
                  timeoutNanos,
                  AdminContext.continueWith(
                      callback,
                      explanation -> {
                        ObjectNode json = renderExplanation(state, view, explanation);
                        renderNodes(json, state, explanation, includeYes);
                        if (includeDisks) {
                          renderDisks(json.putObject("cluster_info"), state, explanation, human);
                        }
                        respondWithFiles(state, view.getShardId(), json, callback);
                      }));
        });
  }

  private void respondWithFiles(
      ClusterState state, ShardId shardId, ObjectNode json, Callback<RestResponse> callback) {
    String retainedFiles = ShardDescriptions.explainRetainedFiles(state, shardId);
    if (retainedFiles != null) {
      json.put("retained_files_explanation", retainedFiles);
    }
    StoredShards.fetchShards(
        context,
        Nodes.listOnlineDataNodes(state),
        List.of(shardId.index()),
        AdminContext.continueWith(
            callback,
            stored -> {
              json.set("store_copies", StoreCopiesJson.renderCopies(state, shardId, stored));
              callback.onSuccess(RestResponse.ofJson(200, json));
            }));
  }

  private static CopyView selectCopy(ClusterState state, ObjectNode body) {
    if (body.isEmpty()) {
      return CopyView.listCopies(
              state, IndexResolver.resolveIndices(state, List.of(), IndexOptions.LENIENT))
          .stream()
          .filter(
              copy ->
                  copy.state() == CopyView.State.UNASSIGNED
                      || ShardDescriptions.explainRetainedFiles(state, copy.getShardId()) != null)
          .min(
              Comparator.comparing((CopyView copy) -> copy.state() != CopyView.State.UNASSIGNED)
                  .thenComparing(copy -> !copy.primary()))
          .orElseThrow(
              () ->
                  WulanException.createIllegalArgument(
                      "unable to find any unassigned shards to explain; name one with [index], [shard] and [primary]"));
    }
    IndexState index =
        IndexResolver.resolveReadTarget(state, JsonFields.requireString(body, "index"), null)
            .index();
    int number = JsonFields.requireShardId(body, index).number();
    JsonFields.requireString(body, "primary");
    boolean primary = Boolean.TRUE.equals(JsonFields.findBoolean(body, "primary"));
    String nodeName = JsonFields.findString(body, "current_node");
    NodeInfo node = nodeName == null ? null : Nodes.resolveNode(state, nodeName, true);
    return CopyView.listCopies(state, index, number).stream()
        .filter(copy -> copy.primary() == primary && (node == null || node.equals(copy.node())))
        .min(Comparator.comparing(copy -> copy.state() != CopyView.State.UNASSIGNED))
        .orElseThrow(
            () ->
                WulanException.createIllegalArgument(
                    "unable to find a shard copy that matches " + body));
  }

  private static ObjectNode renderExplanation(
      ClusterState state, CopyView view, AllocationExplanation explanation) {
    ObjectNode json =
        Json.createObject()
            .put("index", view.index().name())
            .put("shard", view.shardNumber())
            .put("primary", view.primary())
            .put("current_state", view.state().name().toLowerCase(Locale.ROOT));
    NodeInfo node = view.getAssignedNode();
    if (node == null) {
      json.putObject("unassigned_info")
          .put(
              "reason",
              explanation.failureCount() > 0 ? "ALLOCATION_FAILED" : view.unassignedReason())
          .put("at", Instant.ofEpochMilli(explanation.lastChangeMillis()).toString())
          .put("failed_allocation_attempts", explanation.failureCount())
          .put("last_allocation_status", explanation.decision());
      return json.put("can_allocate", explanation.decision())
          .put("allocate_explanation", explanation.explanation());
    }
    Nodes.renderNode(json.putObject("current_node").put("id", node.getId().toString()), node);
    if (view.state() != CopyView.State.STARTED) {
      NodeInfo target = view.relocationTarget();
      return json.put(
          "explanation",
          target == null
              ? "the copy is recovering"
              : "the copy is relocating to node [" + target.name() + "]");
    }
    AllocationExplanation.Rejection eviction = explanation.evictionReason();
    json.put("can_remain_on_current_node", eviction == null ? "yes" : "no");
    if (eviction != null) {
      renderRejection(json.putArray("can_remain_decisions"), eviction);
      return json.put("can_move_to_other_node", explanation.decision())
          .put("move_explanation", explanation.explanation());
    }
    boolean enabled = ClusterSettings.REBALANCE_ENABLE.getValue(state).equals("all");
    return json.put("can_rebalance_cluster", enabled ? "yes" : "no")
        .put(
            "can_rebalance_to_other_node",
            enabled && explanation.decision().equals("yes") ? "yes" : "no")
        .put("rebalance_explanation", explanation.explanation());
  }

  private static void renderNodes(
      ObjectNode json, ClusterState state, AllocationExplanation explanation, boolean includeYes) {
    ArrayNode decisions = json.putArray("node_allocation_decisions");

    for (AllocationExplanation.NodeDecision decision : explanation.nodes()) {
      NodeInfo node = state.getNode(decision.nodeId());
      if (node == null) {
        continue;
      }
      ObjectNode nodeJson =
          decisions
              .addObject()
              .put("node_id", node.getId().toString())
              .put("node_name", node.name())
              .put("transport_address", node.getAddress().toString())
              .put("node_decision", decision.rejection() == null ? "yes" : "no");
      nodeJson.set(
          "node_attributes", Nodes.renderNode(Json.createObject(), node).get("attributes"));
      ArrayNode deciders = nodeJson.putArray("deciders");
      if (decision.rejection() != null) {
        renderRejection(deciders, decision.rejection());
      } else if (includeYes) {
        deciders
            .addObject()
            .put("decider", "all")
            .put("decision", "YES")
            .put("explanation", "no rule rejects this node");
      }
      nodeJson.put("weight_ranking", decisions.size());
      if (json.path("current_node").path("id").asText().equals(node.getId().toString())) {
        json.withObjectProperty("current_node").put("weight_ranking", decisions.size());
      }
    }
  }

  /** The master knows no paths or shard sizes, but clients require those fields. */
  private static void renderDisks(
      ObjectNode json, ClusterState state, AllocationExplanation explanation, boolean human) {
    ObjectNode nodes = json.putObject("nodes");
    json.putObject("shard_sizes");
    json.putObject("shard_paths");
    json.putArray("reserved_sizes");
    for (AllocationExplanation.NodeDecision decision : explanation.nodes()) {
      NodeInfo node = state.getNode(decision.nodeId());
      Disk.Usage usage = decision.diskUsage();
      if (node != null && usage != null) {
        double freePercent = 100.0 * usage.freeBytes() / Math.max(1, usage.totalBytes());
        ObjectNode disk =
            Json.createObject()
                .put("path", "")
                .put("total_bytes", usage.totalBytes())
                .put("used_bytes", usage.totalBytes() - usage.freeBytes())
                .put("free_bytes", usage.freeBytes())
                .put("free_disk_percent", freePercent)
                .put("used_disk_percent", 100 - freePercent);
        if (human) {
          for (String name : List.of("total", "used", "free")) {
            disk.put(name, Quantity.formatBytes(disk.path(name + "_bytes").asLong()));
          }
        }
        nodes
            .putObject(node.getId().toString())
            .put("node_name", node.name())
            .<ObjectNode>set("least_available", disk)
            .set("most_available", disk);
      }
    }
  }

  private static void renderRejection(ArrayNode json, AllocationExplanation.Rejection rejection) {
    json.addObject()
        .put("decider", rejection.rule())
        .put("decision", "NO")
        .put("explanation", rejection.explanation());
  }
}
