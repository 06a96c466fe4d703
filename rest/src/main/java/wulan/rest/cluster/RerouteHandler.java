package wulan.rest.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wulan.dsl.json.JsonFields;
import wulan.replication.protocol.CopyStats;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.Nodes;
import wulan.rest.admin.StoredShards;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Callback;
import wulan.runtime.Json;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.MasterRequest;
import wulan.state.admin.CancelCopyRequest;
import wulan.state.admin.MoveCopyRequest;
import wulan.state.index.IndexResolver;
import wulan.state.index.IndexState;
import wulan.state.node.NodeInfo;
import wulan.state.shard.AcceptDataLossRequest;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/** {@code POST /_cluster/reroute}. Commands are all parsed first, and then run one at a time. */
public record RerouteHandler(AdminContext context) implements RestHandler {
  /** A parsed command; {@code empty} is whether it is {@code allocate_empty_primary}. */
  private record Command(MasterRequest request, boolean empty) {}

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
            new RerouteHandler(context.bindCredential(request))
                .submitCommands(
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
      Iterator<Command> commands,
      boolean acknowledged,
      long timeoutNanos,
      Callback<RestResponse> callback) {
    if (!commands.hasNext()) {
      callback.onSuccess(AdminContext.createAcknowledgement(acknowledged, Json.createObject()));
      return;
    }
    Command command = commands.next();
    Runnable submit =
        () ->
            context.submitUpdate(
                command.request,
                timeoutNanos,
                AdminContext.continueWith(
                    callback,
                    result ->
                        submitCommands(commands, acknowledged && result, timeoutNanos, callback)));
    if (command.request instanceof AcceptDataLossRequest override) {
      checkChosenFiles(
          override, command.empty, AdminContext.continueWith(callback, _ -> submit.run()));
    } else {
      submit.run();
    }
  }

  /** Asks the chosen node whether it has operations of the shard, as the command presumes. */
  private void checkChosenFiles(
      AcceptDataLossRequest request, boolean empty, Callback<Unit> callback) {
    ClusterState state = context.clusterView().getState();
    NodeInfo node = state.getNode(request.nodeId());
    ShardRouting routing = state.getShard(request.shardId());
    ShardCopy copy = routing == null ? null : routing.findCopy(request.nodeId());
    if (node == null
        || !node.online()
        || !node.dataNode()
        || (copy != null && copy.isActive(state))) {
      callback.onSuccess(Unit.INSTANCE); // The master promotes no files in these cases.
      return;
    }
    StoredShards.fetchShards(
        context,
        List.of(node),
        List.of(request.shardId().index()),
        callback.onResult(
            stored -> {
              WulanException refusal = findRefusal(node, request.shardId(), empty, stored);
              if (refusal == null) {
                callback.onSuccess(Unit.INSTANCE);
              } else {
                callback.onFailure(refusal);
              }
            }));
  }

  private static @Nullable WulanException findRefusal(
      NodeInfo node, ShardId shardId, boolean empty, StoredShards stored) {
    String subject = "node [" + node.name() + "] ";
    CopyStats files = stored.findFiles(node.getId(), shardId);
    boolean hasOperations = files != null && files.lastSeqNo() >= 0;
    if (!stored.hasAnswered(node.getId())
        || (files != null && files.phase() == CopyStats.Phase.OPENING)) {
      return new WulanException(
          503,
          "node_not_available_exception",
          subject + "has not reported its files yet; try again");
    } else if (files != null && files.phase() == CopyStats.Phase.CORRUPT) {
      // As the primary, the node would delete these files, and the other copies would follow it.
      return empty
          ? null
          : WulanException.createIllegalArgument(
              subject
                  + "has corrupt or missing files of the shard; choose another node from"
                  + " [store_copies] in _cluster/allocation/explain, or give up all documents of"
                  + " the shard with [allocate_empty_primary] (--empty)");
    } else if (empty && hasOperations) {
      return WulanException.createIllegalArgument(
          subject
              + "has files of the shard, which [allocate_empty_primary] (--empty) would replace;"
              + " promote them with [allocate_stale_primary], or choose another node");
    } else if (!empty
        && !hasOperations
        && (files == null || files.phase() != CopyStats.Phase.FAILED)) {
      return WulanException.createIllegalArgument(
          subject
              + "has no operation of the shard; choose a node from [store_copies] in"
              + " _cluster/allocation/explain, or use [allocate_empty_primary] (--empty)");
    }
    return null;
  }

  private static Command parseCommand(ClusterState state, JsonNode json) {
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
        return new Command(
            new MoveCopyRequest(shardId, source.allocationId(), resolveNode.apply("to_node")),
            false);
      }
      case "cancel" -> {
        JsonFields.checkKeys(fields, type, List.of("index", "shard", "node", "allow_primary"));
        // Only an unfinished copy is removed, so cancelling the move of a primary is always safe.
        Boolean _ = JsonFields.findBoolean(fields, "allow_primary");
        ShardRouting routing = index.shards().get(shardId.number());
        ShardCopy copy = routing.findCopy(resolveNode.apply("node"));
        if (copy == null) {
          throw WulanException.createIllegalArgument(
              "[cancel] found no copy of the shard on [node]");
        }
        ShardCopy recovering =
            routing.copies().stream()
                .filter(other -> other.replacedAllocationId() == copy.allocationId())
                .findAny()
                .orElse(copy);
        return new Command(new CancelCopyRequest(shardId, recovering.allocationId()), false);
      }
      case "allocate_stale_primary", "allocate_empty_primary" -> {
        JsonFields.checkKeys(fields, type, List.of("index", "shard", "node", "accept_data_loss"));
        if (!Boolean.TRUE.equals(JsonFields.findBoolean(fields, "accept_data_loss"))) {
          throw WulanException.createIllegalArgument(
              "["
                  + type
                  + "] can lose acknowledged writes; confirm by setting [accept_data_loss] to true");
        }

        return new Command(
            AcceptDataLossRequest.createRequest(state, shardId, resolveNode.apply("node")),
            type.equals("allocate_empty_primary"));
      }
      default ->
          throw WulanException.createIllegalArgument(
              "command must be move, cancel, allocate_stale_primary or allocate_empty_primary, but was ["
                  + type
                  + "]");
    }
  }
}
