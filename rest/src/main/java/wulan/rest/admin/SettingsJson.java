package wulan.rest.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import wulan.dsl.json.JsonFields;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.settings.Settings;

/** Converts settings between their flat form and the JSON of requests and responses. */
public final class SettingsJson {
  private static final int MAX_KEY_DEPTH = 50;

  private SettingsJson() {}

  /** Flattens {@code json}, keeping nulls, and starts every key with {@code requiredPrefix}. */
  public static Settings parseSettings(JsonNode json, String requiredPrefix) {
    SortedMap<String, JsonNode> values = new TreeMap<>();
    flattenObject(JsonFields.requireObject(json, "settings"), "", requiredPrefix, values);
    return new Settings(values);
  }

  /** Renders {@code settings} with dotted keys if {@code flat}, and else as nested objects. */
  public static ObjectNode renderSettings(Settings settings, boolean flat) {
    return renderSettings(settings, flat, Set.of());
  }

  /**
   * As above, but nests no key below one of {@code scalarKeys}, where typed clients expect a value.
   */
  public static ObjectNode renderSettings(Settings settings, boolean flat, Set<String> scalarKeys) {
    ObjectNode root = Json.createObject();
    settings
        .values()
        .forEach(
            (key, value) -> {
              ObjectNode parent = root;
              String remainingKey = key;
              int dotIndex;
              while (!flat && (dotIndex = remainingKey.indexOf('.')) > 0) {
                String name = remainingKey.substring(0, dotIndex);
                String parentKey =
                    key.substring(0, key.length() - remainingKey.length() + dotIndex);
                if (scalarKeys.contains(parentKey)
                    || (parent.has(name) && !parent.get(name).isObject())) {
                  break;
                }
                parent = parent.withObjectProperty(name);
                remainingKey = remainingKey.substring(dotIndex + 1);
              }
              parent.set(remainingKey, value);
            });
    return root;
  }

  private static void flattenObject(
      JsonNode object, String path, String requiredPrefix, Map<String, JsonNode> values) {
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      String key = path + field.getKey();
      if (field.getValue().isObject()) {
        flattenObject(field.getValue(), key + ".", requiredPrefix, values);
        continue;
      }
      String fullKey = key.startsWith(requiredPrefix) ? key : requiredPrefix + key;
      if (fullKey.chars().filter(character -> character == '.').count() > MAX_KEY_DEPTH) {
        throw WulanException.createIllegalArgument(
            "setting [" + fullKey + "] has too many key segments");
      }
      if (values.put(fullKey, normalizeValue(fullKey, field.getValue())) != null) {
        throw WulanException.createIllegalArgument("duplicate settings key [" + fullKey + "]");
      }
    }
  }

  private static JsonNode normalizeValue(String key, JsonNode value) {
    if (!value.isArray()) {
      return value.isNull() ? value : TextNode.valueOf(value.asText());
    }
    ArrayNode elements = Json.MAPPER.createArrayNode();
    JsonFields.parseStrings(value, key).forEach(elements::add);
    return elements;
  }
}
