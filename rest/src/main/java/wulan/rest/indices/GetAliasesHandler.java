package wulan.rest.indices;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.IndexJson;
import wulan.rest.http.Access;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Json;
import wulan.runtime.Wildcards;
import wulan.state.index.Alias;
import wulan.state.index.IndexOptions;
import wulan.state.index.IndexState;

/** {@code GET} and {@code HEAD /{index}/_alias/{name}}. */
public record GetAliasesHandler(AdminContext context) implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    var resolveIndices = IndexParameters.parseIndices(request, IndexOptions.STRICT_WITH_HIDDEN);
    List<String> patterns = request.getList("name");
    request
        .getAuthorizer()
        .authorizeRequest(Access.READ, request.getString("index", String.join(",", patterns)));
    boolean existenceCheck = request.getMethod().equals("HEAD");
    return context.prepareAction(
        request,
        (state, callback) -> {
          Set<String> missingNames = new TreeSet<>(patterns);
          missingNames.removeIf(
              name ->
                  name.equals("_all")
                      || Wildcards.isPattern(name)
                      || name.startsWith("-")
                      || !IndexParameters.matchName(patterns, name));
          ObjectNode indices = Json.createObject();
          for (IndexState index : resolveIndices.apply(state)) {
            List<Alias> aliases =
                index.metadata().aliases().values().stream()
                    .filter(alias -> IndexParameters.matchName(patterns, alias.name()))
                    .toList();
            aliases.forEach(alias -> missingNames.remove(alias.name()));
            if (patterns.isEmpty() || !aliases.isEmpty()) {
              indices
                  .putObject(index.metadata().name())
                  .set("aliases", IndexJson.renderAliases(aliases));
            }
          }
          ObjectNode response = Json.createObject();
          if (!missingNames.isEmpty()) {
            String subject = missingNames.size() == 1 ? "alias [" : "aliases [";
            response
                .put("error", subject + String.join(",", missingNames) + "] missing")
                .put("status", 404);
          }
          boolean found = missingNames.isEmpty() && !(existenceCheck && indices.isEmpty());
          callback.onSuccess(
              RestResponse.ofJson(found ? 200 : 404, response.<JsonNode>setAll(indices)));
        });
  }
}
