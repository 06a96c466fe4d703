package wulan.rest.ui;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.replication.protocol.CopyStatsRequest;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.Health;
import wulan.rest.admin.NodeStats;
import wulan.rest.admin.Nodes;
import wulan.rest.http.RestResponse;
import wulan.runtime.Callback;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeRuntime;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;
import wulan.runtime.task.BlockingExecutor;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/**
 * Collects the data of the status page, at most once a second however many pages are open. It needs
 * no master and no state lease, because the page matters most when those are missing. Data loop
 * only; whatever grows with the number of copies runs in a pool.
 */
final class StatusCollector {
  private static final String JSON_TYPE = "application/json; charset=UTF-8";
  private static final long MAX_AGE_NANOS = Nanos.ofSeconds(1);
  private static final long MAX_NODE_STATS_AGE_NANOS = Nanos.ofSeconds(10);
  private static final long NODE_TIMEOUT_NANOS = Nanos.ofSeconds(1);

  /** Nodes are polled in batches, between which the data loop serves other requests. */
  private static final int POLL_BATCH_SIZE = 20;

  private static final long POLL_BATCH_INTERVAL_NANOS = Nanos.ofMillis(5);

  /** Asks a node for its applied state version. */
  @TypeId(806)
  record VersionQuery() implements Request<AppliedVersion> {}

  @TypeId(805)
  record AppliedVersion(long version) implements Message {}

  private final AdminContext context;
  private final BlockingExecutor executor;
  private final SharedResult<ShardMap> shardMaps;
  private final SharedResult<byte[]> statuses;
  private final SharedResult<Map<NodeId, NodeStats>> nodeStats;
  private @Nullable ShardMap latestShardMap;

  /** Whether this node held the state lease when it last read the state for a shard map. */
  private boolean shardMapConfirmed;

  private Map<NodeId, NodeStats> latestNodeStats = Map.of();

  StatusCollector(AdminContext context) {
    this.context = context;
    executor = context.runtime().getExecutor(NodeRuntime.Pool.WRITE, context.getScheduler());
    shardMaps = new SharedResult<>(context.getScheduler(), MAX_AGE_NANOS, this::loadShardMap);
    statuses = new SharedResult<>(context.getScheduler(), MAX_AGE_NANOS, this::loadStatus);
    nodeStats =
        new SharedResult<>(context.getScheduler(), MAX_NODE_STATS_AGE_NANOS, this::loadNodeStats);
    context
        .getLane()
        .rpc()
        .registerHandler(
            VersionQuery.class,
            (_, _, reply) ->
                reply.onSuccess(new AppliedVersion(context.clusterView().getState().version())));
  }

  void sendStatus(Callback<RestResponse> callback) {
    statuses.fetchResult(callback.onResult(json -> sendJson(json, callback)));
  }

  void sendShardMap(Callback<RestResponse> callback) {
    shardMaps.fetchResult(callback.onResult(map -> sendJson(map.json(), callback)));
  }

  private static void sendJson(byte[] json, Callback<RestResponse> callback) {
    callback.onSuccess(new RestResponse.RawBody(200, JSON_TYPE, json));
  }

  private void loadShardMap(Callback<ShardMap> callback) {
    shardMapConfirmed = context.hasStateLease();
    ClusterState state = context.clusterView().getState();
    if (latestShardMap != null && latestShardMap.state().version() == state.version()) {
      callback.onSuccess(latestShardMap);
      return;
    }
    executor.submitTask(
        () -> ShardMap.buildMap(state),
        callback.onResult(
            map -> {
              latestShardMap = map;
              callback.onSuccess(map);
            }));
  }

  private void loadNodeStats(Callback<Map<NodeId, NodeStats>> callback) {
    pollNodes(
        Nodes.listOnlineNodes(context.clusterView().getState()),
        new NodeStats.Query(),
        callback::onSuccess);
  }

  private void loadStatus(Callback<byte[]> callback) {
    // The status does not wait for this poll, because a stalled disk delays its response.
    nodeStats.fetchResult(Callback.createCallback(stats -> latestNodeStats = stats, _ -> {}));
    shardMaps.fetchResult(
        callback.onResult(
            map -> {
              boolean confirmed = shardMapConfirmed;
              List<NodeInfo> nodes =
                  map.state().nodes().values().stream().filter(NodeInfo::online).toList();
              pollNodes(
                  nodes,
                  new VersionQuery(),
                  versions -> pollRecoveries(map, confirmed, versions, callback));
            }));
  }

  private void pollRecoveries(
      ShardMap map,
      boolean confirmed,
      Map<NodeId, AppliedVersion> versions,
      Callback<byte[]> callback) {
    List<ShardMap.Recovery> recoveries = map.recoveries();
    pollNodes(
        recoveries.stream()
            .flatMap(
                recovery ->
                    Stream.concat(
                        Stream.of(recovery.target()), Stream.ofNullable(recovery.source())))
            .filter(node -> versions.containsKey(node.getId()))
            .distinct()
            .toList(),
        new CopyStatsRequest(
            recoveries.stream()
                .map(recovery -> recovery.view().index().uuid())
                .distinct()
                .toList()),
        copyStats -> {
          StatusReport report =
              new StatusReport(
                  map,
                  context.runtime().getIdentity().id(),
                  context.hasMaster(),
                  describeIsolation(confirmed),
                  context.qualifyClusterHealth(
                      map.state(),
                      confirmed ? map.health() : map.health().addHealth(Health.UNAVAILABLE)),
                  context.findWriteStalls(map.state(), map.state().indices().values()),
                  versions,
                  copyStats,
                  latestNodeStats,
                  context.getScheduler().getWallMillis());
          executor.submitTask(() -> Json.toBytes(report.renderJson()), callback);
        });
  }

  /** A map can be seconds old, and so can predate the node's join or the end of its isolation. */
  private @Nullable String describeIsolation(boolean confirmed) {
    if (!context.hasMaster() || !context.hasStateLease()) {
      return context.describeIsolation();
    }
    return confirmed ? null : "it had no confirmed cluster state when this report began";
  }

  /** Passes on the responses of those {@code nodes} that answer in time. */
  private <R extends Message> void pollNodes(
      List<NodeInfo> nodes, Request<R> request, Consumer<Map<NodeId, R>> listener) {
    Map<NodeId, R> responses = new TreeMap<>();
    Set<Integer> pendingOffsets = new HashSet<>();
    for (int start = 0; start < Math.max(1, nodes.size()); start += POLL_BATCH_SIZE) {
      int offset = start;
      List<NodeInfo> batch =
          nodes.subList(offset, Math.min(nodes.size(), offset + POLL_BATCH_SIZE));
      Consumer<Map<NodeId, R>> addResponses =
          batchResponses -> {
            responses.putAll(batchResponses);
            if (pendingOffsets.remove(offset) && pendingOffsets.isEmpty()) {
              listener.accept(responses);
            }
          };
      pendingOffsets.add(offset);
      context
          .getScheduler()
          .scheduleTask(
              offset / POLL_BATCH_SIZE * POLL_BATCH_INTERVAL_NANOS,
              () ->
                  context.collectResponses(
                      batch,
                      request,
                      NODE_TIMEOUT_NANOS,
                      Callback.createCallback(addResponses, _ -> addResponses.accept(Map.of()))));
    }
  }
}
