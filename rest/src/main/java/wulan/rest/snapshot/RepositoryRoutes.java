package wulan.rest.snapshot;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.function.Function;
import wulan.dsl.json.JsonFields;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.SettingsJson;
import wulan.rest.http.Access;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.rest.http.RestRouter;
import wulan.rest.indices.IndexParameters;
import wulan.runtime.Callback;
import wulan.runtime.Json;
import wulan.runtime.OptionLimits;
import wulan.snapshot.repository.Repository;
import wulan.snapshot.service.SnapshotService;
import wulan.state.ClusterState;
import wulan.state.backup.BackupFailures;
import wulan.state.backup.BackupRequest;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.settings.Settings;

/** Registers, lists, verifies, cleans up, claims and unregisters repositories. */
record RepositoryRoutes(AdminContext context, SnapshotService service) {
  void registerRoutes(RestRouter router) {
    String path = "/_snapshot/{repository}";
    router.registerRoute("PUT,POST", Access.ADMIN, this::preparePut, path);
    router.registerRoute("GET", Access.MONITOR, this::prepareGet, "/_snapshot", path);
    router.registerRoute("DELETE", Access.ADMIN, this::prepareDelete, path);
    router.registerRoute("POST", Access.ADMIN, this::prepareVerify, path + "/_verify");
    router.registerRoute("POST", Access.ADMIN, this::prepareCleanup, path + "/_cleanup");
    router.registerRoute("POST", Access.ADMIN, this::prepareClaim, path + "/_claim");
  }

  private RestHandler.Action preparePut(RestRequest request) {
    String name = SnapshotRoutes.requireNewName(request, "repository", BackupFailures.REPOSITORY);
    ObjectNode body = request.getJsonBody();
    JsonFields.checkKeys(body, "a repository", List.of("name", "type", "settings", "verify"));
    RepositoryDefinition definition =
        new RepositoryDefinition(
            name,
            JsonFields.requireString(body, "type"),
            Settings.EMPTY.applyChanges(SettingsJson.parseSettings(body.path("settings"), "")));
    definition
        .settings()
        .values()
        .forEach((key, value) -> OptionLimits.checkLength(key, value.asText().length()));
    boolean verify = request.getBoolean("verify", SnapshotRoutes.getBoolean(body, "verify", true));
    RestHandler.Action register =
        context.prepareUpdate(
            request, _ -> new BackupRequest.PutRepository(context.generateId(), name, definition));
    return context.prepareAction(
        request,
        (state, callback) ->
            service
                .bindCredential(request.getAuthorizer().findCredentialId())
                .getRegistrationCheck()
                .prepareRegistration(
                    state,
                    definition,
                    verify,
                    callback.onResult(_ -> register.executeAction(callback))));
  }

  private RestHandler.Action prepareClaim(RestRequest request) {
    String name = request.getRequiredString("repository");
    long timeoutNanos = AdminContext.parseMasterTimeout(request);
    return context.prepareAction(
        request,
        (state, callback) ->
            service
                .bindCredential(request.getAuthorizer().findCredentialId())
                .claimRepository(
                    state,
                    name,
                    timeoutNanos,
                    callback.onResult(
                        _ ->
                            callback.onSuccess(
                                RestResponse.ofJson(
                                    200, Json.createObject().put("acknowledged", true))))));
  }

  private RestHandler.Action prepareGet(RestRequest request) {
    List<String> patterns = request.getList("repository");
    return context.prepareRead(
        request,
        state -> {
          SnapshotRoutes.listNames(patterns).forEach(state.backups()::getRepository);
          ObjectNode json = Json.createObject();
          for (RepositoryDefinition definition : state.backups().repositories().values()) {
            if (IndexParameters.matchName(patterns, definition.name())) {
              json.putObject(definition.name())
                  .put("type", definition.type())
                  .set("settings", SettingsJson.renderSettings(definition.settings(), false));
            }
          }
          return json;
        });
  }

  private RestHandler.Action prepareDelete(RestRequest request) {
    String name = request.getRequiredString("repository");
    return context.prepareUpdate(
        request,
        state ->
            new BackupRequest.PutRepository(
                context.generateId(), state.backups().getRepository(name).name(), null));
  }

  /**
   * Runs the action that {@code createAction} returns for the repository's name, if that is
   * mounted.
   */
  private RestHandler.Action prepareMounted(
      RestRequest request, Function<String, AdminContext.StateAction> createAction) {
    String name = request.getRequiredString("repository");
    AdminContext.parseTimeout(
        request); // It bounds the acknowledgement of a change, and none is made.
    return context.prepareAction(
        request,
        (state, callback) ->
            service
                .getClient()
                .runTask(
                    state.backups().getRepository(name),
                    Repository::readRoot,
                    callback.onResult(
                        _ -> createAction.apply(name).executeAction(state, callback))));
  }

  private RestHandler.Action prepareVerify(RestRequest request) {
    return prepareMounted(request, name -> (state, callback) -> verifyNodes(state, name, callback));
  }

  private void verifyNodes(ClusterState state, String name, Callback<RestResponse> callback) {
    service
        .getVerifier()
        .verifyRepository(
            state,
            state.backups().getRepository(name),
            callback.onResult(
                nodes -> {
                  ObjectNode json = Json.createObject();
                  ObjectNode nodesJson = json.putObject("nodes");
                  nodes.forEach(
                      node ->
                          nodesJson.putObject(node.getId().toString()).put("name", node.name()));
                  callback.onSuccess(RestResponse.ofJson(200, json));
                }));
  }

  private RestHandler.Action prepareCleanup(RestRequest request) {
    return prepareMounted(
        request,
        name ->
            (state, callback) ->
                service
                    .getClient()
                    .bindCredential(request.getAuthorizer().findCredentialId())
                    .sweepRepository(
                        state.backups().getRepository(name),
                        true,
                        callback.onResult(
                            sweep -> {
                              ObjectNode json = Json.createObject();
                              json.putObject("results")
                                  .put("deleted_bytes", sweep.getDeletedBytes())
                                  .put("deleted_blobs", sweep.getDeletedBlobCount());
                              callback.onSuccess(RestResponse.ofJson(200, json));
                            })));
  }
}
