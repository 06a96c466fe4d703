package wulan.rest.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.rest.http.Access;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.rest.http.RestRouter;
import wulan.runtime.Callback;
import wulan.runtime.Ids;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterView;
import wulan.state.Credential;
import wulan.state.MasterClient;
import wulan.state.admin.PutCredentialRequest;

/** Creates, lists and deletes credentials under {@code /_security/credentials}. */
public record CredentialRoutes(
    ClusterView clusterView, MasterClient masterClient, Scheduler dataLoop) {
  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(30);
  private static final int MAX_BODY_BYTES = 4096;

  public void registerRoutes(RestRouter router) {
    router.registerRoute("PUT", Access.ADMIN, this::prepareCreate, "/_security/credentials/{name}");
    router.registerRoute(
        "DELETE", Access.ADMIN, this::prepareDelete, "/_security/credentials/{name}");
    router.registerRoute("GET", Access.ADMIN, _ -> this::listCredentials, "/_security/credentials");
  }

  private RestHandler.Action prepareCreate(RestRequest request) {
    String name = parseName(request);
    if (request.getBody().length > MAX_BODY_BYTES) {
      throw WulanException.createIllegalArgument(
          "the grants of a credential take at most " + MAX_BODY_BYTES + " bytes");
    }
    String secret = Secrets.generateSecret();
    Credential credential =
        new Credential(Secrets.hashSecret(secret), parseGrants(request.getJsonBody()));
    request.setAuditDetail(
        credential.grants().stream()
            .map(grant -> grant.role().name().toLowerCase(Locale.ROOT) + ":" + grant.indexPattern())
            .collect(Collectors.joining(",")));
    JsonNode response =
        Json.createObject()
            .put("name", name)
            .put("secret", secret)
            .put(
                "api_key",
                Base64.getEncoder().encodeToString((name + ":" + secret).getBytes(UTF_8)));
    return callback -> submitChange(request, name, credential, response, callback);
  }

  private RestHandler.Action prepareDelete(RestRequest request) {
    String name = parseName(request);
    return callback ->
        submitChange(request, name, null, Json.createObject().put("acknowledged", true), callback);
  }

  private void listCredentials(Callback<RestResponse> callback) {
    clusterView.awaitLease(
        TIMEOUT_NANOS,
        callback.onResult(
            state -> {
              ObjectNode response = Json.createObject();
              state
                  .credentials()
                  .forEach(
                      (name, credential) -> {
                        ObjectNode entry = response.putObject(name);
                        credential
                            .grants()
                            .forEach(
                                grant ->
                                    entry
                                        .withArrayProperty(
                                            grant.role().name().toLowerCase(Locale.ROOT))
                                        .add(grant.indexPattern()));
                      });
              callback.onSuccess(RestResponse.ofJson(200, response));
            }));
  }

  private void submitChange(
      RestRequest request,
      String name,
      @Nullable Credential credential,
      JsonNode response,
      Callback<RestResponse> callback) {
    masterClient
        .bindCredential(request.getAuthorizer().findCredentialId())
        .submitRequest(
            new PutCredentialRequest(Ids.generateId(dataLoop.getRandom()), name, credential),
            MasterClient.Completion.ACKNOWLEDGED,
            TIMEOUT_NANOS,
            callback.onResult(_ -> callback.onSuccess(RestResponse.ofJson(200, response))));
  }

  private static String parseName(RestRequest request) {
    String name = request.getRequiredString("name");
    if (!name.matches("[A-Za-z0-9_.@-]{1,64}") || name.equals(CredentialGuard.ADMIN_NAME)) {
      throw WulanException.createIllegalArgument(
          "a credential's name has 1 to 64 letters, digits or [_.@-] and is not [admin], but was ["
              + name
              + "]");
    }
    return name;
  }

  private static void checkPattern(String pattern) {
    if (pattern.startsWith("-") || pattern.startsWith("_")) {
      throw WulanException.createIllegalArgument(
          "a grant supports neither exclusions nor [_all], but had the pattern ["
              + pattern
              + "]; list names and wildcards, or use [*]");
    }
  }

  /** Parses {@code {"read": ["listings-*"], "write": [...], "admin": [...]}}. */
  private static List<Credential.Grant> parseGrants(ObjectNode body) {
    List<Credential.Grant> grants = new ArrayList<>();
    body.forEachEntry(
        (role, patterns) -> {
          if (!role.matches("monitor|read|write|admin")
              || !patterns.isArray()
              || !patterns
                  .valueStream()
                  .allMatch(
                      pattern -> pattern.isTextual() && pattern.asText().matches("[^,\\s]+"))) {
            throw WulanException.createParsingError(
                "["
                    + role
                    + "] must be monitor, read, write or admin, with an array of index patterns without commas or spaces");
          }
          patterns.forEach(pattern -> checkPattern(pattern.asText()));
          patterns.forEach(
              pattern ->
                  grants.add(
                      new Credential.Grant(
                          Credential.Role.valueOf(role.toUpperCase(Locale.ROOT)),
                          pattern.asText())));
        });
    if (grants.isEmpty()) {
      throw WulanException.createValidationError(
          "a credential needs at least one index pattern under monitor, read, write or admin");
    }
    return grants;
  }
}
