package wulan.rest.snapshot;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import wulan.dsl.json.JsonFields;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.SettingsJson;
import wulan.rest.http.Access;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.rest.http.RestRouter;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.Units;
import wulan.runtime.WulanException;
import wulan.snapshot.service.SnapshotSchedules;
import wulan.state.ClusterState;
import wulan.state.backup.BackupFailures;
import wulan.state.backup.BackupRequest;
import wulan.state.backup.SnapshotPolicy;
import wulan.state.backup.SnapshotSpec;
import wulan.state.settings.Setting;
import wulan.state.settings.Settings;

/** Snapshot policies, in the form of OpenSearch's snapshot management. */
record PolicyRoutes(AdminContext context) {
  private static final String PATH = "/_plugins/_sm/policies";

  void registerRoutes(RestRouter router) {
    router.registerRoute("POST,PUT", Access.ADMIN, this::preparePut, PATH + "/{policy}");
    router.registerRoute("DELETE", Access.ADMIN, this::prepareDelete, PATH + "/{policy}");
    router.registerRoute("GET", Access.MONITOR, this::prepareGet, PATH, PATH + "/{policy}");
  }

  /** {@code POST} creates a policy, and {@code PUT} also replaces one. */
  private RestHandler.Action preparePut(RestRequest request) {
    String name = SnapshotRoutes.requireNewName(request, "policy", "illegal_argument_exception");
    SnapshotPolicy policy = parsePolicy(name, request.getJsonBody());
    SnapshotSchedules.computeNextStartMillis(policy);
    boolean createOnly = request.getMethod().equals("POST");
    return context.prepareUpdate(
        request,
        _ -> new BackupRequest.PutPolicy(context.generateId(), name, policy, createOnly),
        (_, callback) ->
            callback.onSuccess(
                RestResponse.ofJson(
                    createOnly ? 201 : 200, renderPolicy(context.clusterView().getState(), name))));
  }

  private RestHandler.Action prepareDelete(RestRequest request) {
    String name = request.getRequiredString("policy");
    return context.prepareUpdate(
        request,
        state ->
            new BackupRequest.PutPolicy(
                context.generateId(), getPolicy(state, name).name(), null, false));
  }

  private RestHandler.Action prepareGet(RestRequest request) {
    String name = request.getString("policy");
    return context.prepareRead(
        request,
        state -> {
          if (name != null) {
            return renderPolicy(state, name);
          }
          ObjectNode json = Json.createObject();
          ArrayNode policies = json.putArray("policies");
          state
              .backups()
              .policies()
              .keySet()
              .forEach(key -> policies.add(renderPolicy(state, key)));
          return json.put("total_policies", policies.size());
        });
  }

  private static SnapshotPolicy getPolicy(ClusterState state, String name) {
    SnapshotPolicy policy = state.backups().policies().get(name);
    if (policy == null) {
      throw new WulanException(
          404, "resource_not_found_exception", "snapshot policy [" + name + "] is missing");
    }
    return policy;
  }

  private static SnapshotPolicy parsePolicy(String name, ObjectNode body) {
    JsonFields.checkKeys(
        body, "a policy", List.of("description", "creation", "deletion", "snapshot_config"));
    ObjectNode cron =
        requireSection(
            requireSection(requireSection(body, "creation", "schedule"), "schedule", "cron"),
            "cron",
            "expression",
            "timezone");
    if (body.path("deletion").has("schedule")) {
      throw WulanException.createIllegalArgument(
          "remove [deletion.schedule]; old snapshots are deleted after each new one");
    }
    ObjectNode condition =
        requireSection(
            requireSection(body, "deletion", "condition"),
            "condition",
            "max_age",
            "max_count",
            "min_count");
    ObjectNode config =
        requireSection(
            body,
            "snapshot_config",
            "repository",
            "indices",
            "ignore_unavailable",
            "partial",
            "include_global_state",
            "metadata");
    Settings limits = SettingsJson.parseSettings(condition, "");
    int maxCount = Setting.ofInt("max_count", Integer.MAX_VALUE, 1).getValue(limits);
    long maxAgeNanos =
        Units.parseNanos("max_age", Objects.requireNonNullElse(limits.getString("max_age"), "-1"));
    return new SnapshotPolicy(
        name,
        Objects.requireNonNullElse(JsonFields.findString(body, "description"), ""),
        SnapshotRoutes.parseSpec(config, JsonFields.requireString(config, "repository")),
        JsonFields.requireString(cron, "expression"),
        Objects.requireNonNullElse(JsonFields.findString(cron, "timezone"), "UTC"),
        Setting.ofInt("min_count", 1, 1, maxCount).getValue(limits),
        maxCount,
        maxAgeNanos < 0 ? Long.MAX_VALUE : Nanos.toMillis(maxAgeNanos),
        0,
        null);
  }

  private static ObjectNode requireSection(ObjectNode parent, String name, String... knownKeys) {
    ObjectNode section = JsonFields.requireObject(parent.path(name), name);
    JsonFields.checkKeys(section, "[" + name + "]", List.of(knownKeys));
    return section;
  }

  private static ObjectNode renderPolicy(ClusterState state, String name) {
    SnapshotPolicy policy = getPolicy(state, name);
    ObjectNode json = Json.createObject().put("_id", policy.name() + "-sm-policy");
    ObjectNode body =
        json.putObject("sm_policy")
            .put("name", policy.name())
            .put("description", policy.description());
    body.withObject("/creation/schedule/cron")
        .put("expression", policy.cron())
        .put("timezone", policy.timeZone());
    ObjectNode condition =
        body.withObject("/deletion/condition").put("min_count", policy.minCount());
    if (policy.maxCount() != Integer.MAX_VALUE) {
      condition.put("max_count", policy.maxCount());
    }
    if (policy.maxAgeMillis() != Long.MAX_VALUE) {
      condition.put("max_age", policy.maxAgeMillis() + "ms");
    }
    SnapshotSpec spec = policy.spec();
    body.putObject("snapshot_config")
        .put("repository", spec.repository())
        .put("indices", spec.indices().isEmpty() ? "*" : String.join(",", spec.indices()))
        .put("ignore_unavailable", spec.ignoreUnavailable())
        .put("partial", spec.partial())
        .put("include_global_state", spec.includeGlobalState())
        .set("metadata", spec.metadata());
    boolean contested =
        state.backups().retention().contestedRepositories().contains(spec.repository());
    return json.put(
            "next_start_time",
            Instant.ofEpochMilli(SnapshotSchedules.computeNextStartMillis(policy)).toString())
        .put("repository_contested", contested)
        .put(
            "last_failure",
            contested && policy.lastFailure() == null
                ? BackupFailures.describeContest(spec.repository())
                : policy.lastFailure());
  }
}
