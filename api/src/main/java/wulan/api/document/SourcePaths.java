package wulan.api.document;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import wulan.runtime.ExactJson;

/** Finds values in a parsed source, whether it nests objects or uses dotted keys. */
public final class SourcePaths {
  private SourcePaths() {}

  /** Returns the values at a dotted path in source order, with nulls, and with arrays flattened. */
  public static List<JsonNode> findValues(JsonNode source, String path) {
    return findValues(source, path, _ -> false);
  }

  /**
   * As {@link #findValues(JsonNode, String)}, but keeps the arrays that {@code isValue} accepts.
   */
  public static List<JsonNode> findValues(
      JsonNode source, String path, Predicate<JsonNode> isValue) {
    List<JsonNode> values = new ArrayList<>();
    collectValues(source, path, isValue, values);
    return values;
  }

  /** Returns the scalars at {@code paths} as text. */
  public static List<String> findTexts(JsonNode source, List<String> paths) {
    List<String> texts = new ArrayList<>();
    for (String path : paths) {
      for (JsonNode value : findValues(source, path)) {
        if (value.isValueNode() && !value.isNull()) {
          texts.add(Objects.requireNonNullElseGet(ExactJson.findLiteral(value), value::asText));
        }
      }
    }
    return texts;
  }

  private static void collectValues(
      JsonNode node, String path, Predicate<JsonNode> isValue, List<JsonNode> values) {
    if (node.isArray() && !(path.isEmpty() && isValue.test(node))) {
      node.forEach(element -> collectValues(element, path, isValue, values));
    } else if (path.isEmpty()) {
      values.add(node);
    } else {
      node.forEachEntry(
          (key, value) -> {
            if (path.startsWith(key)
                && (path.length() == key.length() || path.charAt(key.length()) == '.')) {
              collectValues(
                  value,
                  path.substring(Math.min(key.length() + 1, path.length())),
                  isValue,
                  values);
            }
          });
    }
  }
}
