package wulan.rest.snapshot;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import wulan.dsl.json.JsonFields;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.SettingsJson;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.rest.indices.IndexParameters;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.runtime.regex.BoundedPattern;
import wulan.runtime.regex.StepBudget;
import wulan.snapshot.service.RestoreSpec;
import wulan.snapshot.service.SnapshotService;
import wulan.state.ClusterState;
import wulan.state.backup.BackupRun;
import wulan.state.backup.ShardOutcome;
import wulan.state.backup.StagedIndex;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardRouting;

/** {@code POST /_snapshot/{repository}/{snapshot}/_restore}. */
record RestoreHandler(AdminContext context, SnapshotService service) implements RestHandler {
  private static final long FAILOVER_TIMEOUT_NANOS = Nanos.ofSeconds(10);
  private static final long ACKNOWLEDGEMENT_TIMEOUT_NANOS = Nanos.ofSeconds(30);
  private static final List<String> KEYS =
      List.of(
          "indices",
          "ignore_unavailable",
          "partial",
          "include_global_state",
          "include_aliases",
          "rename_pattern",
          "rename_replacement",
          "rename_alias_pattern",
          "rename_alias_replacement",
          "index_settings",
          "ignore_index_settings");

  @Override
  public Action prepareAction(RestRequest request) {
    String repository = request.getRequiredString("repository");
    RestoreSpec spec = parseSpec(request.getRequiredString("snapshot"), request.getJsonBody());
    boolean waits = request.getBoolean("wait_for_completion", false);
    long timeoutNanos = AdminContext.parseMasterTimeout(request);
    return context.prepareAction(
        request,
        (state, callback) ->
            service
                .bindCredential(request.getAuthorizer().findCredentialId())
                .startRestore(
                    state,
                    repository,
                    spec,
                    timeoutNanos,
                    callback.onResult(
                        run -> {
                          if (waits) {
                            awaitEnd(request, run, callback);
                          } else {
                            callback.onSuccess(
                                RestResponse.ofJson(
                                    200, Json.createObject().put("accepted", true)));
                          }
                        })));
  }

  private void awaitEnd(
      RestRequest request, BackupRun.Restore run, Callback<RestResponse> callback) {
    Consumer<ClusterState> respond = state -> sendResult(state, run, callback);
    SnapshotRoutes.awaitState(
        context,
        service,
        request,
        state ->
            hasEnded(state, run.id())
                || (state.backups().isFinished(run) && hasLostPrimary(state, run)),
        callback.onResult(
            state -> {
              if (!hasLostPrimary(state, run)) {
                respond.accept(state);
                return;
              }
              context
                  .clusterView()
                  .awaitState(
                      later -> !hasLostPrimary(later, run),
                      FAILOVER_TIMEOUT_NANOS,
                      Callback.createCallback(
                          _ -> awaitEnd(request, run, callback),
                          _ -> respond.accept(context.clusterView().getState())));
            }));
  }

  /**
   * Waits until no node serves from a state in which the shards have no primary. The result is
   * final, so it is sent after a timeout too.
   */
  private void sendResult(
      ClusterState state, BackupRun.Restore run, Callback<RestResponse> callback) {
    Runnable send = () -> callback.onSuccess(RestResponse.ofJson(200, renderResult(state, run)));
    context
        .masterClient()
        .awaitAcknowledgement(
            state.version(),
            ACKNOWLEDGEMENT_TIMEOUT_NANOS,
            Callback.createCallback(_ -> send.run(), _ -> send.run()));
  }

  private static boolean hasLostPrimary(ClusterState state, BackupRun.Restore run) {
    return run.listShardIds().stream().anyMatch(shardId -> hasLostPrimary(state, shardId));
  }

  /** The node of a restored shard can fail before the shard has a replica. */
  private static boolean hasLostPrimary(ClusterState state, ShardId shardId) {
    ShardRouting routing = state.getShard(shardId);
    return routing != null && routing.primaryTerm() > 0 && routing.findActivePrimary(state) == null;
  }

  private static boolean hasEnded(ClusterState state, long runId) {
    return !(state.backups().runs().get(runId) instanceof BackupRun.Restore run)
        || (state.backups().isFinished(run) && listPendingReplacements(state, runId).isEmpty());
  }

  /** Returns the staged indices of {@code runId} that can still replace their closed ones. */
  private static Set<IndexUuid> listPendingReplacements(ClusterState state, long runId) {
    return StagedIndex.listStaged(state).stream()
        .filter(staged -> staged.run().id() == runId && !staged.hasFailed(state.backups()))
        .map(StagedIndex::getUuid)
        .collect(Collectors.toSet());
  }

  private static JsonNode renderResult(ClusterState state, BackupRun.Restore run) {
    ObjectNode json = Json.createObject();
    ObjectNode snapshot = json.putObject("snapshot").put("snapshot", run.snapshotName());
    ArrayNode indices = snapshot.putArray("indices");
    run.indices().values().stream()
        .map(BackupRun.RestoredIndex::name)
        .sorted()
        .forEach(indices::add);
    Set<IndexUuid> pendingIndices = listPendingReplacements(state, run.id());
    ArrayNode failures = Json.MAPPER.createArrayNode();
    for (ShardId shardId : run.listShardIds()) {
      BackupRun.RestoredIndex index = requireNonNull(run.indices().get(shardId.index()));
      // A run that has left the state has no shard that failed during the restore itself.
      ShardOutcome outcome =
          state
              .backups()
              .getOutcomes(run.id())
              .getOrDefault(shardId, index.shards().get(shardId.number()));
      String reason = state.getShard(shardId) == null ? "the index was deleted" : outcome.failure();
      if (reason == null && pendingIndices.contains(shardId.index())) {
        reason =
            "the closed index is not replaced yet, because the node of a restored shard has failed; the restore continues, and replaces it once that node returns; to abort the restore and keep the closed index, delete index [%s]"
                .formatted(StagedIndex.formatName(shardId.index()));
      } else if (reason == null && hasLostPrimary(state, shardId)) {
        reason =
            "the shard was restored, but its node has failed since; wait for that node, or restore the index again";
      }
      if (reason != null) {
        failures
            .addObject()
            .put("index", index.name())
            .put("shard", shardId.number())
            .put("reason", reason);
      }
    }
    ObjectNode shards =
        snapshot
            .putObject("shards")
            .put("total", run.countShards())
            .put("failed", failures.size())
            .put("successful", run.countShards() - failures.size());
    if (!failures.isEmpty()) {
      shards.set("failures", failures);
    }
    return json;
  }

  private static RestoreSpec parseSpec(String snapshotName, ObjectNode body) {
    SnapshotRoutes.removeImpliedKeys(body, Json.createObject().put("storage_type", "local"));
    SnapshotRoutes.removeExpandWildcards(body, false);
    JsonFields.checkKeys(body, "a restore", KEYS);
    List<String> listed = SnapshotRoutes.parseIndices(body);
    List<String> patterns =
        !listed.isEmpty() && listed.getFirst().startsWith("-")
            ? Stream.concat(Stream.of("*"), listed.stream()).toList()
            : listed;
    SortedMap<String, JsonNode> settingChanges = new TreeMap<>();
    SnapshotRoutes.parseList(body, "ignore_index_settings")
        .forEach(key -> settingChanges.put(key, NullNode.getInstance()));
    settingChanges.putAll(
        SettingsJson.parseSettings(body.path("index_settings"), "index.").values());
    return new RestoreSpec(
        snapshotName,
        name -> IndexParameters.matchName(patterns, name),
        Stream.concat(
                SnapshotRoutes.listExcludedNames(patterns).stream(),
                SnapshotRoutes.getBoolean(body, "ignore_unavailable", false)
                    ? Stream.of()
                    : SnapshotRoutes.listNames(patterns).stream())
            .toList(),
        SnapshotRoutes.getBoolean(body, "partial", false),
        SnapshotRoutes.getBoolean(body, "include_global_state", false),
        JsonFields.findBoolean(body, "include_aliases"),
        parseRenaming(body, "rename"),
        parseRenaming(body, "rename_alias"),
        new Settings(settingChanges));
  }

  private static UnaryOperator<String> parseRenaming(ObjectNode body, String prefix) {
    String pattern = JsonFields.findString(body, prefix + "_pattern");
    String replacement = JsonFields.findString(body, prefix + "_replacement");
    if (pattern == null && replacement == null) {
      return UnaryOperator.identity();
    } else if (pattern == null || replacement == null) {
      throw WulanException.createValidationError(
          "[%s_pattern] and [%s_replacement] need each other".formatted(prefix, prefix));
    }
    BoundedPattern.checkLength(pattern);
    StepBudget budget = StepBudget.createForText();
    return name -> {
      try {
        return BoundedPattern.compilePattern(pattern, 0)
            .applyMatcher(name, budget, matcher -> matcher.replaceAll(replacement));
      } catch (IllegalArgumentException | IndexOutOfBoundsException exception) {
        throw WulanException.createIllegalArgument(
            "invalid [%s_pattern] or [%s_replacement]: %s"
                .formatted(prefix, prefix, exception.getMessage()));
      }
    };
  }
}
