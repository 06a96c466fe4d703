package wulan.dsl.json;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Json;
import wulan.runtime.NumberLiteralNode;
import wulan.runtime.OptionLimits;
import wulan.runtime.WildcardLimits;
import wulan.runtime.WulanException;

/**
 * Reads the keys of one JSON object, with OpenSearch's coercion of strings to numbers and booleans,
 * and rejects the keys that were not read. A JSON null counts as absent.
 */
public final class JsonOptions {
  private final String context;
  private final JsonNode object;
  private final String errorType;
  private final List<String> readKeys = new ArrayList<>(4);

  /**
   * @param context the name of the object in error messages, such as {@code bool}
   */
  public JsonOptions(String context, JsonNode object) {
    this(context, object, "parsing_exception");
  }

  public JsonOptions(String context, JsonNode object, String errorType) {
    if (!object.isObject()) {
      throw WulanException.createParsingError(
          "[" + context + "] must be an object, but was [" + object.getNodeType() + "]");
    }
    this.context = context;
    this.object = object;
    this.errorType = errorType;
  }

  /** Converts a scalar to a {@code String}, {@code Long}, {@code Double} or {@code Boolean}. */
  public static Object toScalar(String name, JsonNode value) {
    if (!value.isValueNode() || value.isNull()) {
      throw WulanException.createParsingError(
          "[" + name + "] must be a string, number or boolean, but was [" + value + "]");
    } else if (value.isBoolean()) {
      return value.booleanValue();
    } else if (value.isIntegralNumber() && value.canConvertToLong()) {
      return value.longValue();
    } else if (value.isFloatingPointNumber()) {
      return value.doubleValue();
    }
    return value.asText();
  }

  /** Converts a scalar to a string, and a number to the text that the client sent. */
  public static String toText(String name, JsonNode value) {
    return value instanceof NumberLiteralNode number
        ? number.getLiteral()
        : toScalar(name, value).toString();
  }

  /** Converts an array, or a single value as an array of one, with {@code parser}. */
  public static <T> List<T> toList(@Nullable JsonNode value, Function<JsonNode, T> parser) {
    if (value == null) {
      return List.of();
    }
    List<T> elements = new ArrayList<>();
    for (JsonNode element : value.isArray() ? value : List.of(value)) {
      elements.add(parser.apply(element));
    }
    return elements;
  }

  public @Nullable JsonNode findNode(String key) {
    JsonNode value = object.get(key);
    if (value != null && !readKeys.contains(key)) {
      readKeys.add(key);
    }
    return value == null || value.isNull() ? null : value;
  }

  public boolean hasNull(String key) {
    return object.path(key).isNull();
  }

  public JsonNode getNode(String key) {
    JsonNode value = findNode(key);
    if (value == null) {
      throw createFailure("requires [" + key + "]");
    }
    return value;
  }

  public @Nullable Object findScalar(String key) {
    JsonNode value = findNode(key);
    if (value != null && !value.isValueNode()) {
      throw createFailure("[" + key + "] does not support values of type " + value.getNodeType());
    }
    return value == null ? null : toScalar(key, value);
  }

  /** Returns a name or another option within {@link OptionLimits}; a number as it was sent. */
  public @Nullable String findString(String key) {
    String text = findText(key);
    OptionLimits.checkLength(key, text == null ? 0 : text.length());
    return text;
  }

  /** As {@link #findString}, for data of any length, whose reader must bound its own work. */
  public @Nullable String findText(String key) {
    return findScalar(key) == null ? null : toText(key, object.get(key));
  }

  public String getText(String key) {
    getNode(key);
    return requireNonNull(findText(key));
  }

  public String getText(String key, String defaultValue) {
    return Objects.requireNonNullElse(findText(key), defaultValue);
  }

  public List<String> getTexts(String key) {
    return toList(findNode(key), value -> toText(key, value));
  }

  /** A floating-point number is printed from its double, as in a {@code term} query. */
  public String getScalarText(String key) {
    getNode(key);
    return String.valueOf(findScalar(key));
  }

  public String getString(String key) {
    getNode(key);
    return requireNonNull(findString(key));
  }

  public String getString(String key, String defaultValue) {
    return Objects.requireNonNullElse(findString(key), defaultValue);
  }

  public List<String> getStrings(String key) {
    List<String> texts = getTexts(key);
    texts.forEach(text -> OptionLimits.checkLength(key, text.length()));
    return texts;
  }

  /** As {@link #getStrings}, for names and patterns within {@link WildcardLimits}. */
  public List<String> getPatterns(String key) {
    return WildcardLimits.checkList(key, getStrings(key));
  }

  public @Nullable Boolean findBoolean(String key) {
    String text = findString(key);
    if (text != null && !text.equals("true") && !text.equals("false")) {
      throw createValueFailure(key, "[true] or [false]", text);
    }
    return text == null ? null : Boolean.valueOf(text);
  }

  public boolean getBoolean(String key, boolean defaultValue) {
    return Objects.requireNonNullElse(findBoolean(key), defaultValue);
  }

  /** Returns a finite number, or null if the key is absent. */
  public @Nullable Double findDouble(String key) {
    Object value = findScalar(key);
    return value == null ? null : parseDouble(key, value);
  }

  private double parseDouble(String key, Object value) {
    try {
      double number =
          value instanceof Number parsed
              ? parsed.doubleValue()
              : Double.parseDouble(value.toString());
      if (Double.isFinite(number)) {
        return number;
      }
    } catch (NumberFormatException _) {
      // Reported below.
    }
    throw createValueFailure(key, "a finite number", value);
  }

  public double getDouble(String key, double defaultValue) {
    return Objects.requireNonNullElse(findDouble(key), defaultValue);
  }

  /** Returns a float from 0 to {@code max}. */
  public float getFloat(String key, float defaultValue, float max) {
    double value = getDouble(key, defaultValue);
    if (value < 0 || (float) value > max) {
      throw createValueFailure(key, "between 0 and " + max, value);
    }
    return (float) value;
  }

  /** Returns an int of at least {@code min}; a fraction is truncated. */
  public int getInt(String key, int defaultValue, int min) {
    return getInt(key, defaultValue, min, Integer.MAX_VALUE);
  }

  public int getInt(String key, int defaultValue, int min, int max) {
    double value = getDouble(key, defaultValue);
    if (value < min || value > max) {
      throw createValueFailure(
          key,
          "an integer of " + (value < min ? "at least " + min : "at most " + max),
          (long) value);
    }
    return (int) value;
  }

  public List<Double> getDoubles(String key) {
    return toList(findNode(key), value -> parseDouble(key, toScalar(key, value)));
  }

  /** Returns the options of an inner object, which is empty if the key is absent. */
  public JsonOptions getObject(String key) {
    return new JsonOptions(
        key, Objects.requireNonNullElseGet(findNode(key), Json::createObject), errorType);
  }

  /** Returns the constant whose name equals the value, ignoring case. */
  public <E extends Enum<E>> E getEnum(String key, E defaultValue) {
    String text = findString(key);
    if (text == null) {
      return defaultValue;
    }
    E[] constants = defaultValue.getDeclaringClass().getEnumConstants();
    for (E constant : constants) {
      if (constant.name().equalsIgnoreCase(text)) {
        return constant;
      }
    }
    throw createValueFailure(
        key, "one of " + Arrays.toString(constants).toLowerCase(Locale.ROOT), text);
  }

  /**
   * Returns the one of {@code choices} that equals the value, ignoring case; the first if absent.
   */
  public String getChoice(String key, String... choices) {
    String value = findString(key);
    if (value == null) {
      return choices[0];
    }
    String text = value.toLowerCase(Locale.ROOT);
    if (!Arrays.asList(choices).contains(text)) {
      throw createValueFailure(key, "one of " + Arrays.toString(choices), text);
    }
    return text;
  }

  /** Parses the only key that has not been read, which is the name of a document field. */
  public <T> T parseField(BiFunction<String, JsonNode, T> parser) {
    List<String> keys =
        readKeys.isEmpty() && object.size() == 1
            ? List.of(object.fieldNames().next())
            : listUnreadKeys();
    if (keys.size() > 1) {
      throw createFailure("query doesn't support multiple fields, found " + keys);
    } else if (keys.isEmpty() || keys.getFirst().isEmpty()) {
      throw WulanException.createIllegalArgument("[" + context + "] field name is null or empty");
    }
    readKeys.add(keys.getFirst());
    return parser.apply(keys.getFirst(), object.get(keys.getFirst()));
  }

  /** Throws a 400 that names the first key that has not been read. */
  public void checkFullyRead() {
    if (readKeys.size() < object.size()) {
      String key = listUnreadKeys().getFirst();
      throw UnknownNames.addUnknownName(
          createFailure("unknown or unsupported field [" + key + "]"), key);
    }
  }

  public WulanException createFailure(String reason) {
    return new WulanException(400, errorType, "[" + context + "] " + reason);
  }

  private WulanException createValueFailure(String key, String expected, Object actual) {
    String reason = "[" + key + "] must be " + expected + ", but was [" + actual + "]";
    return errorType.equals("parsing_exception")
        ? WulanException.createIllegalArgument("[" + context + "] " + reason)
        : createFailure(reason);
  }

  /** Returns all keys in the order of the request, without marking them as read. */
  public List<String> listKeys() {
    List<String> keys = new ArrayList<>();
    object.fieldNames().forEachRemaining(keys::add);
    return keys;
  }

  private List<String> listUnreadKeys() {
    List<String> keys = listKeys();
    keys.removeAll(readKeys);
    return keys;
  }
}
