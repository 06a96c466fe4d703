package wulan.rest.snapshot;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Objects;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Json;
import wulan.state.backup.BackupRun;
import wulan.state.backup.ShardOutcome;

/**
 * {@code GET /_snapshot/_progress} lists the running snapshots and restores, with the time left.
 */
record ProgressHandler(AdminContext context) implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    return context.prepareAction(
        request,
        (state, callback) ->
            RunProgress.collectProgress(
                context,
                state,
                state.backups().listRuns(BackupRun.class),
                callback.onResult(
                    runs -> {
                      ObjectNode json = Json.createObject();
                      ArrayNode array = json.putArray("runs");
                      runs.forEach(progress -> renderRun(progress, array.addObject()));
                      callback.onSuccess(RestResponse.ofJson(200, json));
                    })));
  }

  private void renderRun(RunProgress progress, ObjectNode json) {
    BackupRun run = progress.run();
    long elapsedMillis = Math.max(0, context.getScheduler().getWallMillis() - run.startMillis());
    double doneShare = progress.computeDoneShare();
    List<String> failures =
        progress.outcomes().values().stream()
            .map(ShardOutcome::failure)
            .filter(Objects::nonNull)
            .toList();
    json.put("type", run instanceof BackupRun.Snapshot ? "snapshot" : "restore")
        .put("repository", run.repository())
        .put("snapshot", run.snapshotName())
        .put("total_shards", run.countShards())
        .put("done_shards", progress.outcomes().size() - failures.size())
        .put("failed_shards", failures.size())
        .put("first_failure", failures.isEmpty() ? null : failures.getFirst())
        .put("transferred_in_bytes", progress.sumMovedBytes())
        .put("percent", Math.floor(doneShare * 1000) / 10)
        .put("elapsed_in_millis", elapsedMillis)
        .put(
            "remaining_in_millis",
            doneShare == 0
                ? null
                : Long.valueOf(Math.round(elapsedMillis * (1 - doneShare) / doneShare)));
  }
}
