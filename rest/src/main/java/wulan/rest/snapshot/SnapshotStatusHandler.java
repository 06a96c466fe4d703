package wulan.rest.snapshot;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.rest.indices.IndexParameters;
import wulan.runtime.Callback;
import wulan.runtime.Ids;
import wulan.runtime.Json;
import wulan.snapshot.repository.Repository;
import wulan.snapshot.repository.SnapshotEntry;
import wulan.snapshot.service.RepositoryClient;
import wulan.snapshot.service.ShardTransfers.Progress;
import wulan.snapshot.service.SnapshotService;
import wulan.state.backup.BackupRun;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.backup.ShardOutcome;
import wulan.state.backup.ShardOutcome.Size;

/** {@code GET /_snapshot/.../_status}. Without snapshot names, it lists the running snapshots. */
record SnapshotStatusHandler(AdminContext context, SnapshotService service) implements RestHandler {
  /** A shard, which has an outcome once it is done, and progress while it is uploaded. */
  private record Shard(@Nullable ShardOutcome outcome, @Nullable Progress progress) {
    String getStage() {
      if (outcome == null) {
        return progress == null ? "INIT" : "STARTED";
      }
      return outcome.isFailed() ? "FAILURE" : "DONE";
    }
  }

  @Override
  public Action prepareAction(RestRequest request) {
    String repositoryName = request.getString("repository", "_all");
    List<String> names = request.getList("snapshot");
    boolean required = !request.getBoolean("ignore_unavailable", false);
    return context.prepareAction(
        request,
        (state, callback) -> {
          RepositoryDefinition definition =
              repositoryName.equals("_all") && names.isEmpty()
                  ? null
                  : state.backups().getRepository(repositoryName);
          List<BackupRun.Snapshot> runs =
              state.backups().listRuns(BackupRun.Snapshot.class).stream()
                  .filter(run -> definition == null || run.repository().equals(repositoryName))
                  .filter(run -> IndexParameters.matchName(names, run.snapshotName()))
                  .toList();
          Callback<List<RunProgress>> respond =
              callback.onResult(
                  progress -> {
                    ObjectNode json = Json.createObject();
                    ArrayNode snapshots = json.putArray("snapshots");
                    progress.forEach(running -> snapshots.add(renderRunning(running)));
                    if (definition == null || names.isEmpty()) {
                      callback.onSuccess(RestResponse.ofJson(200, json));
                      return;
                    }
                    RepositoryClient.Task<RestResponse> addStored =
                        repository -> {
                          for (SnapshotEntry entry :
                              SnapshotRoutes.selectSnapshots(
                                  repositoryName,
                                  repository.readRoot().listSnapshots(),
                                  names,
                                  required)) {
                            if (runs.stream().noneMatch(run -> run.id() == entry.runId())) {
                              snapshots.add(renderStored(repository, entry));
                            }
                          }
                          return RestResponse.ofJson(200, json);
                        };
                    service.getClient().runTask(definition, addStored, callback);
                  });
          RunProgress.collectProgress(context, state, runs, respond);
        });
  }

  private ObjectNode renderRunning(RunProgress progress) {
    BackupRun.Snapshot run = (BackupRun.Snapshot) progress.run();
    SortedMap<String, List<Shard>> indices = new TreeMap<>();
    run.indices()
        .forEach(
            (uuid, index) ->
                indices.put(
                    index.name(),
                    run.listShardIds(uuid).stream()
                        .map(
                            id ->
                                new Shard(
                                    progress.outcomes().get(id), progress.transfers().get(id)))
                        .toList()));
    ObjectNode json =
        renderHeader(
            run.repository(),
            run.snapshotName(),
            run.id(),
            "STARTED",
            run.spec().includeGlobalState());
    return addIndices(json, indices, run.startMillis(), context.getScheduler().getWallMillis());
  }

  private static ObjectNode renderStored(Repository repository, SnapshotEntry entry)
      throws IOException {
    SortedMap<String, List<Shard>> indices = new TreeMap<>();
    String contentName = entry.findContentName();
    for (SnapshotEntry.Index index : entry.indices()) {
      if (contentName != null) {
        indices.put(
            index.name(),
            repository.readShards(contentName, index.uuid()).stream()
                .map(outcome -> new Shard(outcome, null))
                .toList());
      }
    }
    SnapshotEntry.Result result = entry.result();
    ObjectNode json =
        renderHeader(
            repository.definition().name(),
            entry.name(),
            entry.runId(),
            result == null ? "STARTED" : entry.getState().name(),
            entry.includesGlobalState());
    return addIndices(
        json,
        indices,
        entry.startMillis(),
        result == null ? entry.startMillis() : result.endMillis());
  }

  private static ObjectNode renderHeader(
      String repository, String name, long runId, String state, boolean includesGlobalState) {
    return Json.createObject()
        .put("snapshot", name)
        .put("repository", repository)
        .put("uuid", Ids.formatId(runId))
        .put("state", state)
        .put("include_global_state", includesGlobalState);
  }

  private static ObjectNode addIndices(
      ObjectNode json, SortedMap<String, List<Shard>> indices, long startMillis, long endMillis) {
    List<Shard> allShards = indices.values().stream().flatMap(List::stream).toList();
    addShardCounts(json, allShards);
    addStats(json, allShards)
        .put("start_time_in_millis", startMillis)
        .put("time_in_millis", Math.max(0, endMillis - startMillis));
    ObjectNode indicesJson = json.putObject("indices");
    indices.forEach(
        (name, shards) -> {
          ObjectNode indexJson = indicesJson.putObject(name);
          addShardCounts(indexJson, shards);
          addStats(indexJson, shards);
          ObjectNode shardsJson = indexJson.putObject("shards");
          for (int number = 0; number < shards.size(); number++) {
            Shard shard = shards.get(number);
            ObjectNode shardJson =
                shardsJson.putObject(Integer.toString(number)).put("stage", shard.getStage());
            addStats(shardJson, List.of(shard));
            if (shard.outcome != null && shard.outcome.isFailed()) {
              shardJson.put("reason", shard.outcome.failure());
            }
          }
        });
    return json;
  }

  private static void addShardCounts(ObjectNode json, List<Shard> shards) {
    Map<String, Long> counts =
        shards.stream().collect(Collectors.groupingBy(Shard::getStage, Collectors.counting()));
    json.putObject("shards_stats")
        .put("initializing", counts.getOrDefault("INIT", 0L))
        .put("started", counts.getOrDefault("STARTED", 0L))
        .put("finalizing", 0)
        .put("done", counts.getOrDefault("DONE", 0L))
        .put("failed", counts.getOrDefault("FAILURE", 0L))
        .put("total", shards.size());
  }

  /** Counts the blobs and the times of the finished shards, and the bytes of all. */
  private static ObjectNode addStats(ObjectNode json, List<Shard> shards) {
    List<ShardOutcome> done =
        shards.stream()
            .map(Shard::outcome)
            .filter(Objects::nonNull)
            .filter(outcome -> !outcome.isFailed())
            .toList();
    List<Progress> running = shards.stream().map(Shard::progress).filter(Objects::nonNull).toList();
    Size transferred =
        done.stream().map(ShardOutcome::transferred).reduce(Size.ZERO, Size::addSize);
    Size planned = new Size(0, running.stream().mapToLong(Progress::plannedBytes).sum());
    ObjectNode stats = json.putObject("stats");
    addSize(stats, "incremental", transferred.addSize(planned));
    addSize(
        stats,
        "processed",
        transferred.addSize(new Size(0, running.stream().mapToLong(Progress::movedBytes).sum())));
    addSize(stats, "total", done.stream().map(ShardOutcome::total).reduce(planned, Size::addSize));
    long startMillis = done.stream().mapToLong(ShardOutcome::startMillis).min().orElse(0);
    long endMillis =
        done.stream()
            .mapToLong(outcome -> outcome.startMillis() + outcome.elapsedMillis())
            .max()
            .orElse(0);
    return stats
        .put("start_time_in_millis", startMillis)
        .put("time_in_millis", endMillis - startMillis);
  }

  private static void addSize(ObjectNode stats, String name, Size size) {
    stats.putObject(name).put("file_count", size.blobCount()).put("size_in_bytes", size.bytes());
  }
}
