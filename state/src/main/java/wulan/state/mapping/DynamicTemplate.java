package wulan.state.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.ArrayList;
import java.util.List;
import wulan.runtime.Json;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;

/**
 * One entry of {@code dynamic_templates}: the mapping of new fields that match its conditions.
 *
 * @param conditions the entry's JSON object
 */
public record DynamicTemplate(JsonNode conditions) {
  private static final List<String> KEYS =
      List.of("match", "unmatch", "path_match", "path_unmatch", "match_mapping_type", "mapping");
  private static final List<String> JSON_TYPES =
      List.of("*", "object", "string", "long", "double", "boolean", "date", "binary");

  /** Parses the value of {@code dynamic_templates}; throws a 400 if it is malformed. */
  public static List<DynamicTemplate> parseTemplates(JsonNode templates) {
    if (!templates.isArray()) {
      throw WulanException.createIllegalArgument(
          "expected an array of named templates, but was [" + templates + "]");
    }
    List<DynamicTemplate> parsed = new ArrayList<>();
    for (JsonNode named : templates) {
      if (!named.isObject()
          || named.size() != 1
          || !named.elements().next().path("mapping").isObject()) {
        throw WulanException.createIllegalArgument(
            "a dynamic template must have one name and a [mapping] object, but was ["
                + named
                + "]");
      }
      JsonNode conditions = named.elements().next();
      conditions
          .fieldNames()
          .forEachRemaining(
              key -> {
                if (!KEYS.contains(key)) {
                  throw WulanException.createIllegalArgument(
                      "Illegal dynamic template parameter: [" + key + "]");
                }
              });
      String jsonType = conditions.path("match_mapping_type").asText("*");
      if (!JSON_TYPES.contains(jsonType)) {
        throw WulanException.createIllegalArgument(
            "No field type matched on [" + jsonType + "], possible values are " + JSON_TYPES);
      }
      parsed.add(new DynamicTemplate(conditions));
    }
    return parsed;
  }

  public boolean matchesField(String path, String name, String jsonType) {
    return matchesCondition("match", name, true)
        && !matchesCondition("unmatch", name, false)
        && matchesCondition("path_match", path, true)
        && !matchesCondition("path_unmatch", path, false)
        && matchesCondition("match_mapping_type", jsonType, true);
  }

  /** Returns the field's definition, with {@code {name}} and {@code {dynamic_type}} replaced. */
  public ObjectNode createDefinition(String name, String dynamicType) {
    String quotedName = TextNode.valueOf(name).toString();
    ObjectNode definition =
        (ObjectNode)
            Json.parseJson(
                conditions
                    .path("mapping")
                    .toString()
                    .replace("{dynamic_type}", dynamicType)
                    .replace("{name}", quotedName.substring(1, quotedName.length() - 1)));
    return definition.has("type") ? definition : definition.put("type", dynamicType);
  }

  private boolean matchesCondition(String key, String text, boolean resultIfAbsent) {
    return conditions.has(key)
        ? Wildcards.matchesPattern(conditions.path(key).asText(), text)
        : resultIfAbsent;
  }
}
