package wulan.state.settings;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Units;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.index.IndexValidator;

/**
 * The definition of one setting.
 *
 * @param key the full key; one that ends with a dot defines every key under that prefix
 * @param defaultText the default, in the form that a client would send
 * @param dynamic whether the value can change after the index is created
 * @param parser converts a value to an immutable result, and throws a 400 if it is invalid
 * @param duration whether it is a time value, so that a new value must pass {@link
 *     Units#parseNanos}
 */
public record Setting<T>(
    String key,
    String defaultText,
    boolean dynamic,
    Function<JsonNode, T> parser,
    boolean duration) {
  public Setting {
    parser = parser instanceof CachingParser ? parser : new CachingParser<>(parser);
  }

  public Setting(String key, String defaultText, boolean dynamic, Function<JsonNode, T> parser) {
    this(key, defaultText, dynamic, parser, false);
  }

  /** Keeps its last result, so that a request can read a setting without parsing it. */
  private static final class CachingParser<T> implements Function<JsonNode, T> {
    private record Entry<T>(JsonNode value, T result) {}

    private final Function<JsonNode, T> delegate;
    private volatile @Nullable Entry<T> lastEntry;

    CachingParser(Function<JsonNode, T> delegate) {
      this.delegate = delegate;
    }

    @Override
    public T apply(JsonNode value) {
      Entry<T> entry = lastEntry;
      if (entry == null || !entry.value.equals(value)) {
        entry = new Entry<>(value, delegate.apply(value));
        lastEntry = entry;
      }
      return entry.result;
    }
  }

  /** Returns the parsed value in {@code settings}, or the default. */
  public T getValue(Settings settings) {
    JsonNode value = settings.values().get(key);
    return parser.apply(value != null ? value : TextNode.valueOf(defaultText));
  }

  /** Parses the value of a cluster setting: transient, else persistent, else the default. */
  public T getValue(ClusterState state) {
    return getValue(
        state.transientSettings().values().containsKey(key)
            ? state.transientSettings()
            : state.persistentSettings());
  }

  /** Returns whether an operator has given this cluster setting a value. */
  public boolean isSet(ClusterState state) {
    return state.transientSettings().values().containsKey(key)
        || state.persistentSettings().values().containsKey(key);
  }

  /** Returns this setting, but fixed when the index is created. */
  public Setting<T> asStatic() {
    return new Setting<>(key, defaultText, false, parser, duration);
  }

  /** Returns this setting, marked as a time value. */
  Setting<T> asDuration() {
    return new Setting<>(key, defaultText, dynamic, parser, true);
  }

  public static Setting<Integer> ofInt(String key, int defaultValue, int minimum, int maximum) {
    return ofScalar(
        key,
        Integer.toString(defaultValue),
        text -> {
          int value;
          try {
            value = Integer.parseInt(text);
          } catch (NumberFormatException _) {
            throw createParseFailure(key, text, "an integer");
          }
          if (value < minimum || value > maximum) {
            throw createParseFailure(
                key, text, value < minimum ? ">= " + minimum : "<= " + maximum);
          }
          return value;
        });
  }

  public static Setting<Integer> ofInt(String key, int defaultValue, int minimum) {
    return ofInt(key, defaultValue, minimum, Integer.MAX_VALUE);
  }

  public static Setting<Long> ofLong(String key, long defaultValue) {
    return ofScalar(
        key,
        Long.toString(defaultValue),
        text -> {
          try {
            return Long.parseLong(text);
          } catch (NumberFormatException _) {
            throw createParseFailure(key, text, "an integer");
          }
        });
  }

  public static Setting<Boolean> ofBoolean(String key, boolean defaultValue) {
    Setting<String> choice = ofChoice(key, Boolean.toString(defaultValue), "true", "false");
    return new Setting<>(key, choice.defaultText, true, choice.parser.andThen("true"::equals));
  }

  /** Defines a duration in nanoseconds, which is -1 for the value {@code -1}. */
  public static Setting<Long> ofNanos(String key, String defaultText) {
    return ofScalar(key, defaultText, text -> Units.parseStoredNanos(key, text)).asDuration();
  }

  /** Defines a size in bytes, which is -1 for the value {@code -1}. */
  public static Setting<Long> ofBytes(String key, String defaultText) {
    return ofScalar(key, defaultText, text -> Units.parseBytes(key, text));
  }

  public static Setting<String> ofChoice(String key, String defaultText, String... choices) {
    return ofScalar(
        key,
        defaultText,
        text -> {
          if (Arrays.stream(choices).noneMatch(text::equalsIgnoreCase)) {
            throw createParseFailure(key, text, "one of " + Arrays.toString(choices));
          }
          return text.toLowerCase(Locale.ROOT);
        });
  }

  /** Defines a list, sent as an array or as comma-separated text. */
  public static Setting<List<String>> ofList(String key, String defaultText) {
    return new Setting<>(
        key,
        defaultText,
        true,
        value ->
            value.isArray()
                ? value.valueStream().map(JsonNode::asText).toList()
                : Arrays.stream(value.asText().split(","))
                    .map(String::strip)
                    .filter(element -> !element.isEmpty())
                    .toList());
  }

  /** Defines every key under {@code prefix}; the {@link IndexValidator} checks their values. */
  public static Setting<JsonNode> ofGroup(String prefix) {
    return new Setting<>(prefix, "", true, value -> value);
  }

  public static <T> Setting<T> ofScalar(
      String key, String defaultText, Function<String, T> textParser) {
    return new Setting<>(
        key,
        defaultText,
        true,
        value -> {
          if (value.isArray()) {
            throw createParseFailure(key, value.toString(), "a single value");
          }
          return textParser.apply(value.asText());
        });
  }

  public static WulanException createParseFailure(String key, String text, String expected) {
    return WulanException.createIllegalArgument(
        "Failed to parse value [" + text + "] for setting [" + key + "] must be " + expected);
  }
}
