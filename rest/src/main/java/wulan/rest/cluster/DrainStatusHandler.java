package wulan.rest.cluster;

import java.util.List;
import wulan.coordinator.search.protocol.CountContexts;
import wulan.replication.protocol.CopyStatsResponse;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.Nodes;
import wulan.rest.admin.StoredShards;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Callback;
import wulan.runtime.Json;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.runtime.network.Lane;
import wulan.state.ClusterState;
import wulan.state.index.IndexState;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardRouting;

/**
 * {@code GET /_cluster/drain/{node}}: counts the search contexts that still need a node, and the
 * shards whose files it has yet to delete.
 */
public record DrainStatusHandler(AdminContext context) implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    String nameOrId = request.getString("node", "");
    long timeoutNanos = AdminContext.parseTimeout(request);
    return context.prepareAction(
        request,
        (state, callback) -> {
          NodeInfo node = Nodes.resolveNode(state, nameOrId, true);
          countContexts(
              node,
              timeoutNanos,
              callback.onResult(
                  counts ->
                      StoredShards.fetchShards(
                          context,
                          List.of(node),
                          List.of(),
                          callback.onResult(
                              stored -> sendResponse(state, node, counts, stored, callback)))));
        });
  }

  private void countContexts(
      NodeInfo node, long timeoutNanos, Callback<CountContexts.Response> callback) {
    Lane lane = context.runtime().getLane(Lane.Kind.SEARCH);
    lane.scheduler()
        .executeTask(
            () ->
                lane.rpc()
                    .callNode(
                        node.getAddress(),
                        new CountContexts(),
                        timeoutNanos,
                        callback.dispatchOn(context.getScheduler())));
  }

  private static void sendResponse(
      ClusterState state,
      NodeInfo node,
      CountContexts.Response counts,
      StoredShards stored,
      Callback<RestResponse> callback) {
    CopyStatsResponse files = stored.responses().get(node.getId());
    if (files == null && node.dataNode()) {
      callback.onFailure(
          new WulanException(
              503,
              "timeout_exception",
              "node [" + node.name() + "] has not listed its shard files"));
      return;
    }
    long storedCount =
        files == null
            ? 0
            : files.copies().stream()
                .filter(copy -> awaitsDeletion(state, node, copy.shardId()))
                .count();
    callback.onSuccess(
        RestResponse.ofJson(
            200,
            Json.createObject()
                .put("coordinated_contexts", counts.coordinatedCount())
                .put("reader_contexts", counts.readerCount())
                .put("stored_copies", storedCount)));
  }

  /** A node keeps the files of a dangling index, and of a shard that lacks a copy, indefinitely. */
  private static boolean awaitsDeletion(ClusterState state, NodeInfo node, ShardId shardId) {
    IndexState index = state.getIndex(shardId.index());
    if (index == null) {
      return state.isIndexDeleted(shardId.index());
    }
    ShardRouting routing = index.shards().get(shardId.number());
    return routing.findRetainedFiles(node.getId()) != null
        || routing.listActiveCopies(state).size() > index.metadata().replicaCount();
  }
}
