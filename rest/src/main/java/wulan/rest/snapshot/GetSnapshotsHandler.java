package wulan.rest.snapshot;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Ids;
import wulan.runtime.Json;
import wulan.runtime.disk.CorruptDataException;
import wulan.snapshot.repository.Repository;
import wulan.snapshot.repository.RetentionRegister;
import wulan.snapshot.repository.SnapshotEntry;
import wulan.snapshot.service.RepositoryClient;
import wulan.snapshot.service.SnapshotService;
import wulan.state.ClusterState;
import wulan.state.backup.SnapshotOwner;

/** {@code GET /_snapshot/{repository}/{snapshot}}. */
record GetSnapshotsHandler(AdminContext context, SnapshotService service) implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    String repositoryName = request.getRequiredString("repository");
    List<String> patterns = request.getList("snapshot");
    boolean required = !request.getBoolean("ignore_unavailable", false);
    boolean verbose = request.getBoolean("verbose", true);
    Function<ClusterState, RepositoryClient.Task<RestResponse>> createRead =
        state ->
            repository -> {
              ObjectNode json = Json.createObject();
              ArrayNode snapshots = json.putArray("snapshots");
              List<RetentionRegister.Mark> marks =
                  verbose ? readMarks(repository, state) : List.of();
              SnapshotRoutes.selectSnapshots(
                      repositoryName, repository.readRoot().listSnapshots(), patterns, required)
                  .forEach(
                      entry ->
                          snapshots.add(
                              addDeletionTime(renderSnapshot(entry, verbose), entry, marks)));
              return RestResponse.ofJson(200, json);
            };
    return context.prepareAction(
        request,
        (state, callback) ->
            service
                .getClient()
                .runTask(
                    state.backups().getRepository(repositoryName),
                    createRead.apply(state),
                    callback));
  }

  /** A corrupt retention record hides no snapshot, and its policies report it. */
  private static List<RetentionRegister.Mark> readMarks(Repository repository, ClusterState state)
      throws IOException {
    try {
      RetentionRegister.Stored stored =
          new RetentionRegister(repository, SnapshotOwner.getId(state)).readContent();
      return stored == null ? List.of() : stored.content().marks();
    } catch (CorruptDataException _) {
      return List.of();
    }
  }

  private static ObjectNode addDeletionTime(
      ObjectNode json, SnapshotEntry entry, List<RetentionRegister.Mark> marks) {
    for (RetentionRegister.Mark mark : marks) {
      if (mark.runId() == entry.runId()) {
        json.withObject("/metadata")
            .put("sm_deletion_time", Instant.ofEpochMilli(mark.deletionMillis()).toString());
      }
    }
    return json;
  }

  static ObjectNode renderSnapshot(SnapshotEntry entry, boolean verbose) {
    ObjectNode json =
        Json.createObject().put("snapshot", entry.name()).put("uuid", Ids.formatId(entry.runId()));
    ArrayNode indices = json.putArray("indices");
    entry.indices().stream().map(SnapshotEntry.Index::name).sorted().forEach(indices::add);
    json.putArray("data_streams");
    json.put("state", entry.getState().name());
    if (!verbose) {
      return json;
    }
    json.put("include_global_state", entry.includesGlobalState());
    ObjectNode metadata = entry.metadata().deepCopy();
    if (entry.policyName() != null) {
      metadata.put("sm_policy", entry.policyName());
    }
    if (!metadata.isEmpty()) {
      json.set("metadata", metadata);
    }
    json.put("start_time", Instant.ofEpochMilli(entry.startMillis()).toString())
        .put("start_time_in_millis", entry.startMillis());
    ArrayNode failures = json.putArray("failures");
    SnapshotEntry.Result result = entry.result();
    if (result != null) {
      json.put("end_time", Instant.ofEpochMilli(result.endMillis()).toString())
          .put("end_time_in_millis", result.endMillis())
          .put("duration_in_millis", Math.max(0, result.endMillis() - entry.startMillis()));
      if (result.reason() != null) {
        json.put("reason", result.reason());
      }
      String reason = "";
      for (SnapshotEntry.ShardFailure failure : result.failures()) {
        reason = failure.reason().isEmpty() ? reason : failure.reason();
        failures
            .addObject()
            .put("index", requireNonNull(entry.findIndex(failure.shardId().index())).name())
            .put("index_uuid", failure.shardId().index().toString())
            .put("shard_id", failure.shardId().number())
            .put("reason", reason)
            .put("status", "INTERNAL_SERVER_ERROR");
      }
    }
    json.putObject("shards")
        .put("total", entry.countShards())
        .put("failed", result == null ? 0 : result.failedShardCount())
        .put("successful", result == null ? 0 : entry.countShards() - result.failedShardCount());
    return json;
  }
}
