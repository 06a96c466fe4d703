package wulan.rest.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Locale;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.Health;
import wulan.rest.admin.Nodes;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.rest.indices.IndexParameters;
import wulan.runtime.Callback;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.Unit;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.backup.StagedIndex;
import wulan.state.index.IndexOptions;
import wulan.state.index.IndexResolver;
import wulan.state.index.IndexState;

/** {@code GET /_cluster/health}. */
public record HealthHandler(AdminContext context) implements RestHandler {
  /** Health takes time proportional to the cluster, so a wait samples states at this interval. */
  private static final long POLL_INTERVAL_NANOS = Nanos.ofMillis(25);

  private static final List<String> LEVELS = List.of("cluster", "indices", "shards");

  private record Query(
      RestRequest request,
      List<String> expression,
      IndexOptions options,
      HealthCondition condition,
      String level,
      boolean human,
      boolean local) {}

  @Override
  public Action prepareAction(RestRequest request) {
    String level = request.getString("level", "cluster");
    if (!LEVELS.contains(level)) {
      throw WulanException.createIllegalArgument(
          "[level] must be one of " + LEVELS + ", but was [" + level + "]");
    }
    Query query =
        new Query(
            request,
            request.getList("index"),
            IndexParameters.parseOptions(request, IndexOptions.LENIENT),
            HealthCondition.parseCondition(request),
            level,
            request.getBoolean("human", false),
            request.getBoolean("local", false));
    request.getBoolean("ensure_node_weighed_in", false); // No node has a routing weight of 0.

    long timeoutNanos = AdminContext.parseTimeout(request);
    // An explicit timeout also bounds the wait for a master.
    long masterTimeoutNanos =
        Math.min(
            AdminContext.parseMasterTimeout(request),
            request.getString("timeout") == null ? Long.MAX_VALUE : timeoutNanos);
    return callback -> {
      long deadlineNanos = context.getScheduler().getNanos() + timeoutNanos;
      Callback<ClusterState> start =
          AdminContext.continueWith(callback, _ -> pollHealth(query, -1, deadlineNanos, callback));
      if (query.local()) {
        start.onSuccess(context.clusterView().getState());
      } else {
        context.awaitMaster(request, masterTimeoutNanos, start);
      }
    };
  }

  private void pollHealth(
      Query query, long checkedVersion, long deadlineNanos, Callback<RestResponse> callback) {
    if (query.request().isCancelled()) {
      throw RestRequest.createCancellation();
    }
    ClusterState state = context.clusterView().getState();
    long remainingNanos = deadlineNanos - context.getScheduler().getNanos();
    if (!query.local() && !(context.hasMaster() && context.hasStateLease())) {
      context.awaitMaster(
          query.request(),
          remainingNanos,
          AdminContext.continueWith(callback, _ -> pollHealth(query, -1, deadlineNanos, callback)));
      return;
    }
    // What this node adds to the status can change while the version stays.
    long version =
        context.hasMaster()
                && !context.hasStalledVersion()
                && context.qualifyHealth(Health.EMPTY).equals(Health.EMPTY)
            ? state.version()
            : 0;
    if (version != checkedVersion || version == 0 || remainingNanos <= 0) {
      List<IndexState> indices =
          StagedIndex.addStaged(
              state, IndexResolver.resolveIndices(state, query.expression(), query.options()));
      boolean indexMissing = query.expression().stream().anyMatch(name -> isMissing(state, name));
      Health indexHealth =
          Health.ofIndices(state, indices)
              .addHealth(indexMissing ? Health.UNAVAILABLE : Health.EMPTY);
      Health health =
          query.expression().isEmpty()
              ? context.qualifyClusterHealth(state, indexHealth)
              : context.qualifyByWriteStalls(state, indices, context.qualifyHealth(indexHealth));
      boolean met =
          !indexMissing && query.condition().isMet(health, Nodes.listOnlineNodes(state).size());
      if (met || remainingNanos <= 0) {
        callback.onSuccess(
            RestResponse.ofJson(
                met ? 200 : 408, renderHealth(state, indices, health, !met, query)));
        return;
      }
    }
    Callback<Unit> nextPoll =
        AdminContext.continueWith(
            callback, _ -> pollHealth(query, version, deadlineNanos, callback));
    context
        .getScheduler()
        .scheduleTask(
            Math.min(POLL_INTERVAL_NANOS, remainingNanos), () -> nextPoll.onSuccess(Unit.INSTANCE));
  }

  private static boolean isMissing(ClusterState state, String name) {
    return !Wildcards.isPattern(name)
        && !name.equals("_all")
        && !name.startsWith("-")
        && state.getIndex(name) == null
        && !state.aliasIndices().containsKey(name);
  }

  private ObjectNode renderHealth(
      ClusterState state, List<IndexState> indices, Health health, boolean timedOut, Query query) {
    String level = query.level();
    ObjectNode json = Json.createObject().put("cluster_name", context.getClusterName());
    json.put("status", health.status().getLabel())
        .put("timed_out", timedOut)
        .put("number_of_nodes", Nodes.listOnlineNodes(state).size())
        .put("number_of_data_nodes", Nodes.listOnlineDataNodes(state).size())
        .put("discovered_master", context.hasMaster())
        .put("discovered_cluster_manager", context.hasMaster())
        .put("active_primary_shards", health.activePrimaryCount());
    renderCounts(json, health)
        .put("delayed_unassigned_shards", health.delayedCount())
        .put("number_of_pending_tasks", 0)
        .put("number_of_in_flight_fetch", 0)
        .put("task_max_waiting_in_queue_millis", 0)
        .put("active_shards_percent_as_number", health.getActivePercent());
    if (query.human()) {
      json.put("task_max_waiting_in_queue", "0s")
          .put(
              "active_shards_percent",
              String.format(Locale.ROOT, "%.1f%%", health.getActivePercent()));
    }
    new HealthExplanation(context, state, indices).renderReasons(json, health.status());
    if (!level.equals("cluster")) {
      ObjectNode indicesJson = json.putObject("indices");
      indices.forEach(
          index ->
              renderIndex(indicesJson.putObject(index.metadata().name()), state, index, level));
    }
    return json;
  }

  private void renderIndex(ObjectNode json, ClusterState state, IndexState index, String level) {
    Health health = context.qualifyHealth(Health.ofIndices(state, List.of(index)));
    renderCounts(json, health)
        .put("number_of_shards", index.metadata().shardCount())
        .put("number_of_replicas", index.metadata().replicaCount())
        .put("active_primary_shards", health.activePrimaryCount());
    for (int number = 0; level.equals("shards") && number < index.shards().size(); number++) {
      Health shardHealth = context.qualifyHealth(Health.ofShard(state, index, number));
      renderCounts(
              json.withObjectProperty("shards").putObject(Integer.toString(number)), shardHealth)
          .put("primary_active", shardHealth.activePrimaryCount() > 0);
    }
  }

  private static ObjectNode renderCounts(ObjectNode json, Health health) {
    return json.put("status", health.status().getLabel())
        .put("active_shards", health.activeCount())
        .put("relocating_shards", health.relocatingCount())
        .put("initializing_shards", health.initializingCount())
        .put("unassigned_shards", health.unassignedCount());
  }
}
