package wulan.dsl.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Json;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.state.index.IndexState;

/**
 * Reads the fields of administrative request bodies. A wrong type is a 400 that names the field.
 */
public final class JsonFields {
  private JsonFields() {}

  /** Returns {@code json} if it is an object, and an empty object if it is missing or null. */
  public static ObjectNode requireObject(JsonNode json, String name) {
    if (isAbsent(json)) {
      return Json.createObject();
    }
    if (json instanceof ObjectNode object) {
      return object;
    }
    throw createTypeFailure(name, "an object", json);
  }

  public static void checkKeys(JsonNode object, String context, Collection<String> knownKeys) {
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      if (!knownKeys.contains(field.getKey())) {
        throw new WulanException(
            400, "parse_exception", "unknown key [" + field.getKey() + "] for " + context);
      }
    }
  }

  /** Returns the only field of an object such as {@code {"add": {...}}}. */
  public static Map.Entry<String, JsonNode> requireSingleField(JsonNode json, String name) {
    if (!json.isObject() || json.size() != 1) {
      throw createTypeFailure(name, "an object with one field", json);
    }
    return json.properties().iterator().next();
  }

  public static @Nullable String findString(JsonNode object, String name) {
    JsonNode value = object.path(name);
    if (value.isContainerNode()) {
      throw createTypeFailure(name, "a string", value);
    }
    return isAbsent(value) ? null : value.asText();
  }

  public static String requireString(JsonNode object, String name) {
    String value = findString(object, name);
    if (value == null) {
      throw WulanException.createValidationError("[" + name + "] is required");
    }
    return value;
  }

  public static @Nullable Boolean findBoolean(JsonNode object, String name) {
    return switch (findString(object, name)) {
      case null -> null;
      case "true" -> true;
      case "false" -> false;
      default -> throw createTypeFailure(name, "true or false", object.path(name));
    };
  }

  /** Returns the shard of {@code index} that the field {@code shard} numbers. */
  public static ShardId requireShardId(JsonNode object, IndexState index) {
    String text = requireString(object, "shard");
    if (!text.matches("\\d{1,9}") || Integer.parseInt(text) >= index.shards().size()) {
      throw createTypeFailure(
          "shard", "from 0 to " + (index.shards().size() - 1), object.path("shard"));
    }
    return new ShardId(index.metadata().uuid(), Integer.parseInt(text));
  }

  /** Returns the scalars of an array, a scalar as one element, or nothing for an absent value. */
  public static List<String> parseStrings(JsonNode json, String name) {
    if (isAbsent(json)) {
      return List.of();
    }
    List<String> values = new ArrayList<>();
    for (JsonNode element : json.isArray() ? json : List.of(json)) {
      if (element.isContainerNode() || element.isNull()) {
        throw createTypeFailure(name, "a string or an array of strings", json);
      }
      values.add(element.asText());
    }
    return values;
  }

  private static boolean isAbsent(JsonNode json) {
    return json.isMissingNode() || json.isNull();
  }

  private static WulanException createTypeFailure(String name, String expected, JsonNode actual) {
    return WulanException.createParsingError(
        "["
            + name
            + "] must be "
            + expected
            + ", but was ["
            + (actual.isContainerNode() ? actual.getNodeType() : actual.asText())
            + "]");
  }
}
