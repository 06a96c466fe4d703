package wulan.state.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Json;
import wulan.runtime.WulanException;

/**
 * Combines the mappings of templates and of a create request into one, in OpenSearch's JSON form.
 * Fields are matched by path, whether their names are dotted or nested. Objects and {@code _meta}
 * are merged, and a later leaf field or parameter replaces an earlier one. A malformed part is
 * kept, so that {@link Mapping#mergePatch} reports it. Single use.
 */
public final class MappingLayers {
  private static final String PROPERTIES = "properties";

  private final ObjectNode combined = Json.createObject();
  private final boolean composable;

  /** In {@code composable} templates, unlike legacy ones, dynamic templates are merged by name. */
  public MappingLayers(boolean composable) {
    this.composable = composable;
  }

  /**
   * Adds a layer over the earlier ones. With {@code refusesConflicts}, composable layers that
   * disagree on whether a path is an object, nested or a leaf are a 400; otherwise the later wins.
   */
  public void addLayer(JsonNode mapping, boolean refusesConflicts) {
    mergeObject(combined, "", mapping, composable && refusesConflicts);
  }

  public JsonNode getMapping() {
    return combined;
  }

  private void mergeObject(ObjectNode target, String path, JsonNode layer, boolean strict) {
    for (Map.Entry<String, JsonNode> entry : layer.properties()) {
      String key = entry.getKey();
      JsonNode value = entry.getValue();
      // PHP writes an empty map as an empty array.
      if (key.equals(PROPERTIES) && (value.isObject() || (value.isArray() && value.isEmpty()))) {
        value.forEachEntry((name, field) -> mergeField(target, path, name, field, strict));
      } else if (composable
          && key.equals("dynamic_templates")
          && value instanceof ArrayNode added
          && target.get(key) instanceof ArrayNode existing) {
        mergeDynamicTemplates(existing, added);
      } else {
        mergeParameter(target, key, value);
      }
    }
  }

  private void mergeField(
      ObjectNode object, String objectPath, String name, JsonNode definition, boolean strict) {
    List<String> segments = FieldNames.splitName(name);
    String fullPath = FieldNames.joinPath(objectPath, String.join(".", segments));
    FieldNames.checkDepth(fullPath);
    ObjectNode parent = object;
    String path = objectPath;
    for (String segment : segments.subList(0, segments.size() - 1)) {
      path = FieldNames.joinPath(path, segment);
      parent = openObject(parent, path, segment, Json.createObject(), strict);
    }

    if (isContainer(definition)) {
      mergeObject(
          openObject(parent, fullPath, segments.getLast(), definition, strict),
          fullPath,
          definition,
          strict);
    } else {
      JsonNode replaced = getProperties(parent).replace(segments.getLast(), definition.deepCopy());
      checkConflict(fullPath, replaced, definition, strict);
    }
  }

  /** Returns the object {@code name} of {@code parent}, which is created if there is none. */
  private static ObjectNode openObject(
      ObjectNode parent, String path, String name, JsonNode definition, boolean strict) {
    JsonNode existing = getProperties(parent).get(name);
    checkConflict(path, existing, definition, strict);
    if (existing instanceof ObjectNode object && isContainer(object)) {
      return object;
    }
    return getProperties(parent).putObject(name);
  }

  private static ObjectNode getProperties(ObjectNode object) {
    JsonNode properties = object.path(PROPERTIES);
    if (!properties.isMissingNode() && !properties.isObject()) {
      throw MappingErrors.createParsingError(
          "[properties] must be an object, but was [" + properties + "]");
    }
    return object.withObjectProperty(PROPERTIES);
  }

  /** An object that names no type takes that of the earlier layer. */
  private static void checkConflict(
      String path, @Nullable JsonNode earlier, JsonNode later, boolean strict) {
    if (strict
        && earlier != null
        && (isContainer(earlier) != isContainer(later)
            || (isContainer(later)
                && later.has("type")
                && !getTypeName(earlier).equals(getTypeName(later))))) {
      throw WulanException.createIllegalArgument(
          "field ["
              + path
              + "] has type ["
              + getTypeName(earlier)
              + "] in a template, which cannot be merged with type ["
              + getTypeName(later)
              + "]");
    }
  }

  private static String getTypeName(JsonNode definition) {
    return definition.path("type").asText(FieldType.OBJECT.getTypeName());
  }

  private static boolean isContainer(JsonNode definition) {
    FieldType type = FieldType.findByName(getTypeName(definition));
    return definition.isObject() && type != null && type.isContainer();
  }

  private static void mergeParameter(ObjectNode target, String key, JsonNode value) {
    if (value.isObject() && target.get(key) instanceof ObjectNode existing) {
      value.forEachEntry((name, member) -> mergeParameter(existing, name, member));
    } else {
      target.set(key, value.deepCopy());
    }
  }

  /** A template replaces the one of its name, in that one's position. */
  private static void mergeDynamicTemplates(ArrayNode existing, ArrayNode added) {
    Map<String, JsonNode> templatesByName = new LinkedHashMap<>();
    for (JsonNode named : existing.addAll(added)) {
      templatesByName.put(
          named.propertyStream().map(Map.Entry::getKey).collect(Collectors.joining()), named);
    }
    existing.removeAll().addAll(templatesByName.values());
  }
}
