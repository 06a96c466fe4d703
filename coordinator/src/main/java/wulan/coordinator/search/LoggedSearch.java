package wulan.coordinator.search;

import static wulan.runtime.LogLimiter.MAX_TEXT_LENGTH;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import wulan.runtime.LogLimiter;
import wulan.state.mapping.Mapping;

/**
 * The JSON of a search for the slow-query log. It runs on an event loop, so it stops once it has
 * the {@link LogLimiter#MAX_TEXT_LENGTH} characters that are logged; the text after them is
 * arbitrary.
 */
final class LoggedSearch {
  private static final JsonNode MASK = TextNode.valueOf("?");
  private static final Pattern BOOST = Pattern.compile("\\^[0-9.]+$");

  /** A list is replaced by its size if this many of its first elements are masked. */
  private static final int MAX_INSPECTED_ELEMENT_COUNT = 100;

  /** The keys whose values name fields. */
  private static final Set<String> FIELD_KEYS =
      Set.of(
          "field",
          "fields",
          "default_field",
          "path",
          "sort",
          "_source",
          "includes",
          "excludes",
          "docvalue_fields",
          "stored_fields");

  /** The keys of objects whose own keys are names that the client has chosen. */
  private static final Set<String> NAMING_KEYS =
      Set.of("aggs", "aggregations", "filters", "sources", "script_fields", "suggest");

  /** The keys of objects whose own keys are fields, or else paths of the client's aggregations. */
  private static final Set<String> ORDER_KEYS = Set.of("order", "sort");

  /** The keys of objects that have no fixed structure. */
  private static final Set<String> OPAQUE_KEYS =
      Set.of("meta", "doc", "after", "buckets_path", "params", "document", "documents");

  /** Null if values are not masked. */
  private final @Nullable Mapping mapping;

  private final StringBuilder text = new StringBuilder();

  private LoggedSearch(@Nullable Mapping mapping) {
    this.mapping = mapping;
  }

  static String formatValues(JsonNode source) {
    return new LoggedSearch(null).formatRoot(source);
  }

  /**
   * Replaces each value but {@code from}, {@code size} and the names of fields by "?", a list of
   * such values by its size, and each key that the client has chosen by a number.
   */
  static String formatShape(Mapping mapping, JsonNode source) {
    return new LoggedSearch(mapping).formatRoot(source);
  }

  private String formatRoot(JsonNode root) {
    appendNode("", root);
    return text.toString();
  }

  /** {@code parentKey} is the key of {@code node}. */
  private void appendNode(String parentKey, JsonNode node) {
    if (node.isObject()) {
      appendObject(parentKey, node);
    } else if (node.isArray()) {
      appendArray(parentKey, node);
    } else if (isMaskedValue(parentKey, node)) {
      text.append(MASK);
    } else {
      text.append(node.isTextual() ? LogLimiter.quoteText(node.asText()) : node.toString());
    }
  }

  private void appendObject(String parentKey, JsonNode object) {
    boolean isRoot = text.isEmpty();
    text.append('{');
    int index = 0;
    for (Map.Entry<String, JsonNode> entry : object.properties()) {
      if (text.length() >= MAX_TEXT_LENGTH) {
        return;
      }
      String key = entry.getKey();
      JsonNode value = entry.getValue();
      boolean isOpaque = mapping != null && OPAQUE_KEYS.contains(key);
      boolean isKeyMasked = !isOpaque && isMaskedKey(parentKey, key);
      text.append(index == 0 ? "" : ",")
          .append(LogLimiter.quoteText(isKeyMasked ? "?" + index : key))
          .append(':');
      index++;
      if (isOpaque) {
        text.append(MASK);
      } else if (isRoot && (key.equals("from") || key.equals("size")) && value.isNumber()) {
        text.append(value);
      } else {
        appendNode(isKeyMasked ? "" : key, value);
      }
    }
    text.append('}');
  }

  private void appendArray(String parentKey, JsonNode array) {
    if (mapping != null
        && array
            .valueStream()
            .limit(MAX_INSPECTED_ELEMENT_COUNT)
            .allMatch(element -> isMaskedValue(parentKey, element))) {
      text.append('"').append(array.size()).append(" values\"");
      return;
    }
    text.append('[');
    for (int index = 0; index < array.size() && text.length() < MAX_TEXT_LENGTH; index++) {
      text.append(index == 0 ? "" : ",");
      appendNode(parentKey, array.get(index));
    }
    text.append(']');
  }

  private boolean isMaskedKey(String parentKey, String key) {
    return mapping != null
        && ((NAMING_KEYS.contains(parentKey)
                && !(key.equals("filters") && parentKey.equals("filters")))
            || (ORDER_KEYS.contains(parentKey)
                && !key.startsWith("_")
                && mapping.getField(key) == null));
  }

  private boolean isMaskedValue(String parentKey, JsonNode node) {
    return mapping != null
        && !node.isContainerNode()
        && !(FIELD_KEYS.contains(parentKey)
            && mapping.getField(parentKey) == null
            && node.asText().length() <= MAX_TEXT_LENGTH
            && mapping.getField(BOOST.matcher(node.asText()).replaceFirst("")) != null);
  }
}
