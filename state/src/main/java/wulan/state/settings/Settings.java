package wulan.state.settings;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Units;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;

/** Flat settings. Each value is a JSON string or an array of JSON strings. Immutable. */
public record Settings(SortedMap<String, JsonNode> values) {
  public static final Settings EMPTY = new Settings(Collections.emptySortedMap());

  public @Nullable String getString(String key) {
    JsonNode value = values.get(key);
    return value == null ? null : value.asText();
  }

  /** Returns the elements of an array, a single value as one element, or an empty list. */
  public List<String> getList(String key) {
    JsonNode value = values.get(key);
    if (value == null) {
      return List.of();
    }
    return value.isArray()
        ? value.valueStream().map(JsonNode::asText).toList()
        : List.of(value.asText());
  }

  /** As {@link #getList}, but splits a single value with {@link #splitList}. */
  public List<String> getCommaSeparatedList(String key) {
    JsonNode value = values.get(key);
    return value != null && value.isTextual() ? splitList(value.asText()) : getList(key);
  }

  /** Returns the comma-separated parts of {@code text}, stripped, without empty ones. */
  public static List<String> splitList(String text) {
    return Stream.of(text.split(",")).map(String::strip).filter(part -> !part.isEmpty()).toList();
  }

  public int getInt(String key, int defaultValue) {
    String text = getString(key);
    try {
      return text == null ? defaultValue : Integer.parseInt(text);
    } catch (NumberFormatException _) {
      throw WulanException.createIllegalArgument(
          "Failed to parse value [" + text + "] for setting [" + key + "]");
    }
  }

  public long getNanos(String key, long defaultNanos) {
    String text = getString(key);
    return text == null ? defaultNanos : Units.parseStoredNanos(key, text);
  }

  public Settings withSetting(String key, Object value) {
    SortedMap<String, JsonNode> updated = new TreeMap<>(values);
    updated.put(key, TextNode.valueOf(value.toString()));
    return new Settings(updated);
  }

  /**
   * Returns these settings with {@code changes}. In {@code changes} only, a value can be a JSON
   * null, which removes the keys that its key matches as a wildcard pattern.
   */
  public Settings applyChanges(Settings changes) {
    SortedMap<String, JsonNode> updated = new TreeMap<>(values);
    changes.values.forEach(
        (pattern, value) -> {
          if (value.isNull()) {
            updated.keySet().removeIf(key -> Wildcards.matchesPattern(pattern, key));
          }
        });
    changes.values.forEach(
        (key, value) -> {
          if (!value.isNull()) {
            updated.put(key, value);
          }
        });
    return new Settings(updated);
  }
}
