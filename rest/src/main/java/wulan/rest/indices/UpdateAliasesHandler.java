package wulan.rest.indices;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import wulan.dsl.json.JsonFields;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.Access;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.runtime.WildcardLimits;
import wulan.runtime.WulanException;
import wulan.state.admin.AliasAction;
import wulan.state.admin.MetadataRequest;

/**
 * Changes aliases atomically. The three forms of the request differ only in how they are parsed.
 */
public record UpdateAliasesHandler(
    AdminContext context, Function<RestRequest, List<AliasAction>> parser) implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    List<AliasAction> actions = parser.apply(request);
    request.setAuditDetail(
        actions.stream()
            .map(UpdateAliasesHandler::describeAction)
            .collect(Collectors.joining("; ")));
    for (AliasAction action : actions) {
      request
          .getAuthorizer()
          .authorizeRequest(Access.ADMIN, String.join(",", action.indexExpression()));
      if (action instanceof AliasAction.Add add) {
        request.getAuthorizer().authorizeRequest(Access.ADMIN, add.alias().name());
      } else if (action instanceof AliasAction.Remove remove) {
        request
            .getAuthorizer()
            .authorizeRequest(Access.ADMIN, String.join(",", remove.aliasPatterns()));
      }
    }
    return context.prepareUpdate(
        request,
        state -> {
          actions.stream()
              .filter(AliasAction.RemoveIndex.class::isInstance)
              .forEach(action -> IndexParameters.checkDeletion(state, action.indexExpression()));
          return new MetadataRequest.UpdateAliases(context.generateId(), actions);
        });
  }

  private static String describeAction(AliasAction action) {
    return switch (action) {
      case AliasAction.Add add -> "add " + add.alias().name() + " to " + action.indexExpression();
      case AliasAction.Remove remove ->
          "remove " + remove.aliasPatterns() + " from " + action.indexExpression();
      case AliasAction.RemoveIndex _ -> "remove_index " + action.indexExpression();
    };
  }

  /** Parses {@code POST /_aliases}. */
  public static List<AliasAction> parseActionList(RestRequest request) {
    ObjectNode body = request.getJsonBody();
    JsonFields.checkKeys(body, "aliases", List.of("actions"));
    JsonNode elements = body.path("actions");
    if (!elements.isArray() || elements.isEmpty()) {
      throw WulanException.createIllegalArgument(
          "No action specified: [actions] must be a non-empty array");
    }
    List<AliasAction> actions = new ArrayList<>();
    for (JsonNode element : elements) {
      var action = JsonFields.requireSingleField(element, "actions");
      actions.addAll(AliasParser.parseAction(action.getKey(), action.getValue()));
    }
    List<List<String>> patternLists = new ArrayList<>();
    for (AliasAction action : actions) {
      patternLists.add(action.indexExpression());
      if (action instanceof AliasAction.Remove remove) {
        patternLists.add(remove.aliasPatterns());
      }
    }
    WildcardLimits.checkTotal("actions", patternLists);
    return actions;
  }

  /** Parses {@code PUT /{index}/_alias/{name}}. Names in the body override those in the path. */
  public static List<AliasAction> parsePut(RestRequest request) {
    ObjectNode fields = request.getJsonBody();
    List<String> indices = request.getList("index");
    String name = request.getString("name");
    if (!fields.has("index") && !fields.has("indices") && !indices.isEmpty()) {
      indices.forEach(fields.putArray("indices")::add);
    }
    if (!fields.has("alias") && !fields.has("aliases") && name != null) {
      fields.put("alias", name);
    }
    return AliasParser.parseAction("add", fields);
  }

  /** Parses {@code DELETE /{index}/_alias/{name}}. */
  public static List<AliasAction> parseDelete(RestRequest request) {
    if (request.getList("index").isEmpty()) {
      throw WulanException.createValidationError("index is missing");
    }
    if (request.getList("name").isEmpty()) {
      throw WulanException.createValidationError("alias is missing");
    }
    return List.of(new AliasAction.Remove(request.getList("index"), request.getList("name"), null));
  }
}
