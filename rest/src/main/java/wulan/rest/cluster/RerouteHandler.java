package wulan.rest.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.JsonFields;
import wulan.rest.admin.Nodes;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Callback;
import wulan.runtime.Json;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.IndexResolver;
import wulan.state.IndexState;
import wulan.state.MasterRequest;
import wulan.state.ShardCopy;
import wulan.state.admin.MoveCopyRequest;
import wulan.state.shard.AcceptDataLossRequest;

/** {@code POST /_cluster/reroute}. Commands are all parsed first, and then run one at a time. */
public record RerouteHandler(AdminContext context) implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    ObjectNode body = request.getJsonBody();
    JsonFields.checkKeys(body, "reroute", List.of("commands"));
    if (body.has("commands") && !body.path("commands").isArray()) {
      throw WulanException.createParsingError("[commands] must be an array");
    }
    request.getBoolean("retry_failed", false); // Failed copies are always retried.
    long timeoutNanos = AdminContext.parseTimeout(request);
    return context.prepareAction(
        request,
        (state, callback) ->
            submitCommands(
                body.path("commands")
                    .valueStream()
                    .map(command -> parseCommand(state, command))
                    .toList()
                    .iterator(),
                true,
                timeoutNanos,
                callback));
  }

  private void submitCommands(
      Iterator<MasterRequest> commands,
      boolean acknowledged,
      long timeoutNanos,
      Callback<RestResponse> callback) {
    if (!commands.hasNext()) {
      callback.onSuccess(AdminContext.createAcknowledgement(acknowledged, Json.createObject()));
      return;
    }
    context.submitUpdate(
        commands.next(),
        timeoutNanos,
        callback.onResult(
            result -> submitCommands(commands, acknowledged && result, timeoutNanos, callback)));
  }

  private static MasterRequest parseCommand(ClusterState state, JsonNode json) {
    var command = JsonFields.requireSingleField(json, "commands");
    String type = command.getKey();
    ObjectNode fields = JsonFields.requireObject(command.getValue(), type);
    IndexState index =
        IndexResolver.resolveReadTarget(state, JsonFields.requireString(fields, "index"), null)
            .index();
    ShardId shardId = JsonFields.requireShardId(fields, index);
    Function<String, NodeId> resolveNode =
        key -> Nodes.resolveNode(state, JsonFields.requireString(fields, key), true).getId();
    switch (type) {
      case "move" -> {
        JsonFields.checkKeys(fields, type, List.of("index", "shard", "from_node", "to_node"));
        ShardCopy source =
            index.shards().get(shardId.number()).findCopy(resolveNode.apply("from_node"));
        if (source == null) {
          throw WulanException.createIllegalArgument(
              "[move] found no copy of the shard on [from_node]");
        }
        return new MoveCopyRequest(shardId, source.allocationId(), resolveNode.apply("to_node"));
      }
      case "allocate_stale_primary", "allocate_empty_primary" -> {
        JsonFields.checkKeys(fields, type, List.of("index", "shard", "node", "accept_data_loss"));
        if (!Boolean.TRUE.equals(JsonFields.findBoolean(fields, "accept_data_loss"))) {
          throw WulanException.createIllegalArgument(
              "["
                  + type
                  + "] can lose acknowledged writes; confirm by setting [accept_data_loss] to true");
        }
        NodeId nodeId = resolveNode.apply("node");
        boolean hasCopy = index.shards().get(shardId.number()).findCopy(nodeId) != null;
        if (hasCopy != type.equals("allocate_stale_primary")) {
          throw WulanException.createIllegalArgument(
              "["
                  + type
                  + "] needs a node that holds "
                  + (hasCopy ? "no" : "a")
                  + " copy of the shard");
        }
        return new AcceptDataLossRequest(
            shardId, nodeId, index.shards().get(shardId.number()).primaryTerm());
      }
      default ->
          throw WulanException.createIllegalArgument(
              "command must be move, allocate_stale_primary or allocate_empty_primary, but was ["
                  + type
                  + "]");
    }
  }
}
