package wulan.rest.snapshot;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.function.Predicate;
import wulan.dsl.json.JsonFields;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Callback;
import wulan.runtime.Json;
import wulan.snapshot.repository.SnapshotEntry;
import wulan.snapshot.service.SnapshotService;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.backup.BackupChange;
import wulan.state.backup.BackupFailures;
import wulan.state.backup.BackupRequest;
import wulan.state.backup.BackupRun;
import wulan.state.backup.SnapshotSpec;

/**
 * {@code PUT /_snapshot/{repository}/{snapshot}}. It answers once the repository has accepted the
 * name, or with {@code wait_for_completion} once the snapshot has ended.
 */
record CreateSnapshotHandler(AdminContext context, SnapshotService service) implements RestHandler {
  private static final List<String> KEYS =
      List.of("indices", "ignore_unavailable", "partial", "include_global_state", "metadata");

  @Override
  public Action prepareAction(RestRequest request) {
    String name = SnapshotRoutes.requireNewName(request, "snapshot", BackupFailures.INVALID_NAME);
    ObjectNode body = request.getJsonBody();
    String repository = request.getRequiredString("repository");
    ObjectNode impliedValues =
        Json.createObject().put("repository", repository).put("snapshot", name);
    impliedValues.putObject("settings");
    SnapshotRoutes.removeImpliedKeys(body, impliedValues);
    SnapshotRoutes.removeExpandWildcards(body, true);
    JsonFields.checkKeys(body, "a snapshot", KEYS);
    SnapshotSpec spec = SnapshotRoutes.parseSpec(body, repository);
    boolean waits = request.getBoolean("wait_for_completion", false);
    long timeoutNanos = AdminContext.parseMasterTimeout(request);
    return context.prepareAction(
        request,
        (_, callback) -> {
          long runId = context.generateId();
          Predicate<ClusterState> isAnswerable =
              state ->
                  !(state.backups().runs().get(runId) instanceof BackupRun.Snapshot run)
                      || (!waits && run.sequence() > 0);
          Callback<ClusterState> respond =
              AdminContext.continueWith(
                  callback,
                  state -> sendResponse(state, spec.repository(), name, runId, waits, callback));
          context
              .bindCredential(request)
              .masterClient()
              .submitRequest(
                  new BackupRequest.StartSnapshot(runId, name, spec),
                  MasterClient.Completion.APPLIED_LOCALLY,
                  timeoutNanos,
                  callback.onResult(
                      _ ->
                          SnapshotRoutes.awaitState(
                              context, service, request, isAnswerable, respond)));
        });
  }

  private void sendResponse(
      ClusterState state,
      String repositoryName,
      String name,
      long runId,
      boolean waits,
      Callback<RestResponse> callback) {
    BackupChange.EndRun end = state.backups().findEnd(runId);
    if (end != null && end.failure() != null) {
      throw end.failure().toException();
    } else if (!waits) {
      callback.onSuccess(RestResponse.ofJson(200, Json.createObject().put("accepted", true)));
      return;
    }
    service
        .getClient()
        .runTask(
            state.backups().getRepository(repositoryName),
            repository -> {
              SnapshotEntry entry = repository.readRoot().findRun(runId);
              if (entry == null || entry.isDeleted()) {
                throw BackupFailures.createMissingSnapshot(repositoryName, name);
              }
              return RestResponse.ofJson(
                  200,
                  Json.createObject()
                      .<JsonNode>set("snapshot", GetSnapshotsHandler.renderSnapshot(entry, true)));
            },
            callback);
  }
}
