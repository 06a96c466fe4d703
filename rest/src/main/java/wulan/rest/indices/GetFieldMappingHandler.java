package wulan.rest.indices;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.runtime.Json;
import wulan.runtime.Wildcards;
import wulan.state.index.IndexOptions;
import wulan.state.index.IndexState;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.Mapping;

/** {@code GET _mapping/field/{fields}}. */
public record GetFieldMappingHandler(AdminContext context) implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    var resolveIndices = IndexParameters.parseIndices(request, IndexOptions.DEFAULT);
    List<String> patterns = request.getList("fields");
    return context.prepareRead(
        request,
        state -> {
          ObjectNode response = Json.createObject();
          for (IndexState index : resolveIndices.apply(state)) {
            response
                .putObject(index.metadata().name())
                .set("mappings", renderFields(index.metadata().mapping(), patterns));
          }
          return response;
        });
  }

  private static ObjectNode renderFields(Mapping mapping, List<String> patterns) {
    ObjectNode fields = Json.createObject();
    Map<String, JsonNode> definitions = new HashMap<>(Map.of("", mapping.toJson()));
    for (FieldMapping field : mapping.fields().values()) {
      JsonNode definition =
          requireNonNull(definitions.get(field.getParentPath()))
              .path(field.multiField() ? "fields" : "properties")
              .path(field.getName());
      definitions.put(field.path(), definition);
      if (!field.type().isContainer() && Wildcards.matchesAny(patterns, field.path())) {
        fields
            .putObject(field.path())
            .put("full_name", field.path())
            .putObject("mapping")
            .set(field.getName(), definition);
      }
    }
    return fields;
  }
}
