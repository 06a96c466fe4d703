package wulan.rest.snapshot;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Predicate;
import wulan.dsl.json.JsonFields;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.Access;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestRouter;
import wulan.rest.indices.IndexParameters;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.WildcardLimits;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.snapshot.repository.SnapshotEntry;
import wulan.snapshot.service.SnapshotService;
import wulan.state.ClusterState;
import wulan.state.backup.BackupFailures;
import wulan.state.backup.SnapshotSpec;
import wulan.state.index.IndexNames;
import wulan.state.index.IndexOptions;

/** The endpoints of repositories, snapshots, restores and snapshot policies. */
public final class SnapshotRoutes {
  private static final int MAX_METADATA_BYTES = 1024;

  /** Below the time for which a stopping node waits for the responses to released clients. */
  private static final long RELEASE_CHECK_NANOS = Nanos.ofMillis(200);

  private SnapshotRoutes() {}

  /** A snapshot can hold every index, so each route needs its privilege on all of them. */
  public static void registerRoutes(
      RestRouter router, AdminContext context, SnapshotService service) {
    new RepositoryRoutes(context, service).registerRoutes(router);
    new PolicyRoutes(context).registerRoutes(router);
    String snapshotPath = "/_snapshot/{repository}/{snapshot}";
    router.registerRoute(
        "PUT,POST", Access.ADMIN, new CreateSnapshotHandler(context, service), snapshotPath);
    router.registerRoute(
        "GET", Access.MONITOR, new GetSnapshotsHandler(context, service), snapshotPath);
    router.registerRoute(
        "DELETE", Access.ADMIN, request -> prepareDelete(context, service, request), snapshotPath);
    router.registerRoute(
        "POST", Access.ADMIN, new RestoreHandler(context, service), snapshotPath + "/_restore");
    router.registerRoute(
        "GET",
        Access.MONITOR,
        new SnapshotStatusHandler(context, service),
        "/_snapshot/_status",
        "/_snapshot/{repository}/_status",
        snapshotPath + "/_status");
    router.registerRoute(
        "GET", Access.MONITOR, new ProgressHandler(context), "/_snapshot/_progress");
  }

  /** Returns the snapshots that names and wildcards select. A missing name is a 404 if required. */
  public static List<SnapshotEntry> selectSnapshots(
      String repository, List<SnapshotEntry> snapshots, List<String> patterns, boolean required) {
    for (String name : listNames(patterns)) {
      if (required && snapshots.stream().noneMatch(entry -> entry.name().equals(name))) {
        throw BackupFailures.createMissingSnapshot(repository, name);
      }
    }
    return snapshots.stream()
        .filter(
            entry ->
                IndexParameters.matchName(patterns, entry.name())
                    || (patterns.contains("_current")
                        && entry.getState() == SnapshotEntry.State.IN_PROGRESS))
        .toList();
  }

  /** Returns those of {@code patterns} that are neither wildcards nor exclusions nor keywords. */
  static List<String> listNames(List<String> patterns) {
    return patterns.stream()
        .filter(pattern -> !Wildcards.isPattern(pattern) && !pattern.matches("_all|_current|-.*"))
        .toList();
  }

  /**
   * Returns the excluded names. A mistyped one must fail, or it would select what it should keep.
   */
  static List<String> listExcludedNames(List<String> patterns) {
    return patterns.stream()
        .filter(pattern -> pattern.startsWith("-") && !Wildcards.isPattern(pattern))
        .map(pattern -> pattern.substring(1))
        .toList();
  }

  /** Returns the path variable {@code key}, which names something new, or throws a 400. */
  static String requireNewName(RestRequest request, String key, String failureType) {
    String name = request.getRequiredString(key);
    String violation = IndexNames.findViolation(name);
    if (violation == null
        && key.equals("snapshot")
        && !name.equals(name.toLowerCase(Locale.ROOT))) {
      violation = "must be lowercase";
    }
    if (violation != null) {
      throw new WulanException(
          400, failureType, "Invalid %s name [%s], %s".formatted(key, name, violation));
    }
    return name;
  }

  /** Parses the body of a new snapshot, or the same fields in a policy. */
  static SnapshotSpec parseSpec(JsonNode body, String repository) {
    ObjectNode metadata = JsonFields.requireObject(body.path("metadata"), "metadata");
    if (Json.toBytes(metadata).length > MAX_METADATA_BYTES) {
      throw WulanException.createValidationError(
          "[metadata] must have at most " + MAX_METADATA_BYTES + " bytes");
    }
    return new SnapshotSpec(
        repository,
        parseIndices(body),
        getBoolean(body, "ignore_unavailable", false),
        getBoolean(body, "partial", false),
        getBoolean(body, "include_global_state", true),
        metadata);
  }

  /** Parses {@code indices}. Only commas, as from unset shell variables, must not select all. */
  static List<String> parseIndices(JsonNode body) {
    List<String> patterns = parseList(body, "indices");
    if (patterns.isEmpty() && !JsonFields.parseStrings(body.path("indices"), "indices").isEmpty()) {
      throw WulanException.createValidationError(
          "[indices] names no index; omit it, or set it to [*], to select all");
    }
    return patterns;
  }

  /**
   * Removes the keys that the high-level REST client adds to the body of a snapshot or a restore.
   * Each may only have a value that describes what the request does anyway.
   *
   * @param impliedValues those values, by key
   */
  static void removeImpliedKeys(ObjectNode body, ObjectNode impliedValues) {
    getBoolean(body, "ignore_throttled", false); // No index is throttled.
    body.remove("ignore_throttled");
    impliedValues
        .put("allow_no_indices", true)
        .forEachEntry(
            (key, implied) -> {
              JsonNode value = body.remove(key);
              if (value != null && !value.equals(implied)) {
                throw WulanException.createIllegalArgument(
                    "[%s] can only be %s, but was %s".formatted(key, implied, value));
              }
            });
  }

  /** Removes {@code expand_wildcards}, which must not ask for fewer open indices than all. */
  static void removeExpandWildcards(ObjectNode body, boolean requiresHidden) {
    if (body.has("expand_wildcards")) {
      IndexOptions options =
          IndexOptions.DEFAULT.withExpandWildcards(parseList(body, "expand_wildcards"));
      if (!options.expandVisible() || (requiresHidden && !options.expandHidden())) {
        throw WulanException.createIllegalArgument(
            "[expand_wildcards] must include %s, because a wildcard matches every index here, but was %s"
                .formatted(
                    requiresHidden ? "[open] and [hidden]" : "[open]",
                    body.get("expand_wildcards")));
      }
      body.remove("expand_wildcards");
    }
  }

  /** Parses an array, or text with commas. */
  static List<String> parseList(JsonNode body, String key) {
    return WildcardLimits.checkList(
        key,
        JsonFields.parseStrings(body.path(key), key).stream()
            .flatMap(text -> Arrays.stream(text.split(",")))
            .map(String::strip)
            .filter(text -> !text.isEmpty())
            .toList());
  }

  static boolean getBoolean(JsonNode body, String key, boolean defaultValue) {
    return Objects.requireNonNullElse(JsonFields.findBoolean(body, key), defaultValue);
  }

  /**
   * Waits for as long as the client stays connected. A stopping node answers with a status that
   * clients do not retry, because the run continues.
   */
  static void awaitState(
      AdminContext context,
      SnapshotService service,
      RestRequest request,
      Predicate<ClusterState> condition,
      Callback<ClusterState> callback) {
    context
        .clusterView()
        .awaitState(
            condition,
            RELEASE_CHECK_NANOS,
            Callback.createCallback(
                callback::onSuccess,
                timeout -> {
                  if (service.isReleasingClients()) {
                    callback.onFailure(
                        new WulanException(
                            Failure.CONTINUING_STATUS,
                            "node_closed_exception",
                            "this node is stopping, and the snapshot or restore continues; do not repeat the request, but get its progress from /_snapshot/_progress"));
                  } else if (request.isCancelled()) {
                    callback.onFailure(timeout);
                  } else {
                    awaitState(context, service, request, condition, callback);
                  }
                }));
  }

  private static RestHandler.Action prepareDelete(
      AdminContext context, SnapshotService service, RestRequest request) {
    String repository = request.getRequiredString("repository");
    List<String> patterns = request.getList("snapshot");
    if (patterns.isEmpty()) {
      throw WulanException.createValidationError("[snapshot] must name a snapshot");
    }
    long timeoutNanos = AdminContext.parseMasterTimeout(request);
    return context.prepareAction(
        request,
        (state, callback) ->
            service
                .bindCredential(request.getAuthorizer().findCredentialId())
                .deleteSnapshots(
                    state,
                    repository,
                    snapshots -> {
                      selectSnapshots(repository, snapshots, listExcludedNames(patterns), true);
                      return selectSnapshots(repository, snapshots, patterns, true);
                    },
                    timeoutNanos,
                    callback.onResult(
                        _ ->
                            callback.onSuccess(
                                AdminContext.createAcknowledgement(true, Json.createObject())))));
  }
}
