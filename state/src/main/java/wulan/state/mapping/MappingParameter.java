package wulan.state.mapping;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Json;
import wulan.runtime.WulanException;

/**
 * A supported parameter of a mapping.
 *
 * @param parser returns the canonical form of a value, or null for the default; throws a 400
 */
record MappingParameter(String name, Update update, Parser parser) {
  /** What a later mapping may do to the parameter. */
  enum Update {
    /** Nothing: existing documents were indexed with it. */
    FIXED,
    /** Change it for later operations. */
    VERSIONED,
    /** Change it; it has no effect on indexing. */
    UNVERSIONED
  }

  @FunctionalInterface
  interface Parser {
    @Nullable JsonNode parseValue(JsonNode value);
  }

  private static final MappingParameter DYNAMIC =
      new MappingParameter(
          "dynamic",
          Update.VERSIONED,
          parseChoice(
              "", "true", "false", "strict", "strict_allow_templates", "false_allow_templates"));
  private static final MappingParameter ENABLED =
      new MappingParameter("enabled", Update.FIXED, parseFlag(true));
  private static final MappingParameter DOC_VALUES =
      new MappingParameter("doc_values", Update.FIXED, parseFlag(true));
  private static final MappingParameter NO_DOC_VALUES =
      new MappingParameter("doc_values", Update.FIXED, parseChoice("false"));
  private static final MappingParameter INDEX =
      new MappingParameter("index", Update.FIXED, parseFlag(true));
  private static final MappingParameter NULL_VALUE =
      new MappingParameter(
          "null_value", Update.FIXED, value -> value.isNull() ? null : value.deepCopy());
  // An explicit value is kept, because it overrides the index setting of the same name.
  private static final MappingParameter IGNORE_MALFORMED =
      new MappingParameter("ignore_malformed", Update.VERSIONED, MappingParameter::parseBoolean);
  private static final MappingParameter GLOBAL_ORDINALS =
      new MappingParameter("eager_global_ordinals", Update.UNVERSIONED, parseFlag(false));
  private static final MappingParameter SIMILARITY =
      new MappingParameter("similarity", Update.FIXED, MappingParameter::parseString);

  private static final List<MappingParameter> ROOT_PARAMETERS =
      List.of(
          DYNAMIC,
          ENABLED,
          new MappingParameter("_meta", Update.UNVERSIONED, MappingParameter::parseObject),
          new MappingParameter("_routing", Update.FIXED, parseSingleFlag("required", false)),
          new MappingParameter("_source", Update.FIXED, MappingParameter::parseSource),
          new MappingParameter(
              "date_detection", Update.UNVERSIONED, MappingParameter::parseBoolean),
          new MappingParameter(
              "numeric_detection", Update.UNVERSIONED, MappingParameter::parseBoolean),
          new MappingParameter(
              "dynamic_date_formats", Update.UNVERSIONED, MappingParameter::parseDateFormats),
          new MappingParameter(
              "dynamic_templates",
              Update.UNVERSIONED,
              value -> {
                DynamicTemplate.parseTemplates(value).forEach(DynamicTemplate::checkPatterns);
                return value.deepCopy();
              }));

  private static final Map<FieldType, List<MappingParameter>> FIELD_PARAMETERS =
      new EnumMap<>(FieldType.class);

  static {
    for (FieldType type : FieldType.values()) {
      List<MappingParameter> parameters = new ArrayList<>(listTypeParameters(type));
      if (!type.isContainer() && type != FieldType.ALIAS) {
        parameters.add(new MappingParameter("store", Update.FIXED, parseFlag(false)));
        parameters.add(
            new MappingParameter("copy_to", Update.VERSIONED, MappingParameter::parseStrings));
        parameters.add(
            new MappingParameter("meta", Update.UNVERSIONED, MappingParameter::parseObject));
      }
      if (type == FieldType.DOUBLE) {
        parameters.add(
            new MappingParameter("scaling_factor", Update.FIXED, MappingParameter::parseFactor));
      }
      FIELD_PARAMETERS.put(type, parameters);
    }
  }

  static List<MappingParameter> listParameters(
      String path, FieldType type, @Nullable TypeVariant variant) {
    if (variant == null) {
      return path.isEmpty() ? ROOT_PARAMETERS : requireNonNull(FIELD_PARAMETERS.get(type));
    }
    List<MappingParameter> parameters = new ArrayList<>(listParameters(path, type, null));
    parameters.removeIf(
        parameter ->
            variant == TypeVariant.SEARCH_AS_YOU_TYPE
                ? List.of("fielddata", "index_prefixes").contains(parameter.name())
                : !parameter.name().equals("meta"));
    parameters.add(new MappingParameter("type", Update.FIXED, MappingParameter::parseString));
    parameters.addAll(listVariantParameters(variant));
    return parameters;
  }

  private static List<MappingParameter> listVariantParameters(TypeVariant variant) {
    return switch (variant) {
      case CONSTANT_KEYWORD ->
          List.of(new MappingParameter("value", Update.FIXED, MappingParameter::parseString));
      case FLAT_OBJECT, PERCOLATOR -> List.of();
      case RANK_FEATURE ->
          List.of(new MappingParameter("positive_score_impact", Update.FIXED, parseFlag(true)));
      case SEARCH_AS_YOU_TYPE ->
          List.of(
              new MappingParameter(
                  "max_shingle_size", Update.FIXED, MappingParameter::parseShingleSize));
    };
  }

  /** Returns whether a field of {@code type} can have the key {@code name} with {@code value}. */
  static boolean isAccepted(FieldType type, String name, JsonNode value) {
    if (name.equals("properties") || name.equals("fields")) {
      return type.isContainer() == name.equals("properties");
    }
    try {
      for (MappingParameter parameter : requireNonNull(FIELD_PARAMETERS.get(type))) {
        if (parameter.name().equals(name)) {
          parameter.parser().parseValue(value);
          return true;
        }
      }
    } catch (WulanException _) {
      // The type has the parameter, but not this value of it.
    }
    return false;
  }

  private static List<MappingParameter> listTypeParameters(FieldType type) {
    return switch (type) {
      case OBJECT -> List.of(DYNAMIC, ENABLED);
      case NESTED ->
          List.of(
              DYNAMIC,
              ENABLED,
              new MappingParameter("include_in_parent", Update.FIXED, parseFlag(false)),
              new MappingParameter("include_in_root", Update.FIXED, parseFlag(false)));
      case ALIAS ->
          List.of(new MappingParameter("path", Update.UNVERSIONED, MappingParameter::parseString));
      case TEXT ->
          List.of(
              INDEX,
              GLOBAL_ORDINALS,
              SIMILARITY,
              new MappingParameter(
                  "analyzer",
                  Update.FIXED,
                  value -> value.asText().equals("default") ? null : parseString(value)),
              NO_DOC_VALUES,
              // Highlighting analyzes the source again, so this only admits the [fvh] highlighter.
              new MappingParameter(
                  "term_vector",
                  Update.FIXED,
                  parseChoice(
                      "no", "yes", "with_positions", "with_offsets", "with_positions_offsets")),
              new MappingParameter(
                  "search_analyzer", Update.UNVERSIONED, MappingParameter::parseString),
              new MappingParameter(
                  "search_quote_analyzer", Update.UNVERSIONED, MappingParameter::parseString),
              new MappingParameter("norms", Update.FIXED, parseFlag(true)),
              new MappingParameter("fielddata", Update.FIXED, parseFlag(false)),
              new MappingParameter(
                  "index_prefixes", Update.UNVERSIONED, MappingParameter::parseObject),
              new MappingParameter(
                  "index_options",
                  Update.FIXED,
                  parseChoice("positions", "docs", "freqs", "offsets")),
              new MappingParameter(
                  "position_increment_gap", Update.FIXED, MappingParameter::parseCount));
      case KEYWORD ->
          List.of(
              INDEX,
              DOC_VALUES,
              NULL_VALUE,
              GLOBAL_ORDINALS,
              SIMILARITY,
              new MappingParameter(
                  "normalizer", Update.FIXED, value -> value.isNull() ? null : parseString(value)),
              new MappingParameter("norms", Update.FIXED, parseFlag(false)),
              new MappingParameter("index_options", Update.FIXED, parseChoice("docs", "freqs")),
              new MappingParameter(
                  "split_queries_on_whitespace", Update.UNVERSIONED, parseChoice("false")),
              new MappingParameter("ignore_above", Update.VERSIONED, MappingParameter::parseCount));
      case LONG, INTEGER, SHORT, BYTE, DOUBLE, FLOAT, HALF_FLOAT ->
          List.of(
              INDEX,
              DOC_VALUES,
              NULL_VALUE,
              IGNORE_MALFORMED,
              new MappingParameter("coerce", Update.VERSIONED, MappingParameter::parseBoolean));

      case DATE ->
          List.of(
              INDEX,
              DOC_VALUES,
              NULL_VALUE,
              IGNORE_MALFORMED,
              new MappingParameter("format", Update.FIXED, MappingParameter::parseDateFormat),
              new MappingParameter(
                  "print_format", Update.UNVERSIONED, MappingParameter::parsePrintFormat),
              new MappingParameter("locale", Update.FIXED, MappingParameter::parseString));
      case BOOLEAN, IP -> List.of(INDEX, DOC_VALUES, NULL_VALUE, IGNORE_MALFORMED);
      case GEO_POINT ->
          List.of(
              INDEX,
              DOC_VALUES,
              NULL_VALUE,
              IGNORE_MALFORMED,
              new MappingParameter(
                  "ignore_z_value", Update.VERSIONED, MappingParameter::parseBoolean));
      case BINARY -> List.of(NO_DOC_VALUES);
      case KNN_VECTOR ->
          List.of(
              new MappingParameter("dimension", Update.FIXED, MappingParameter::parseCount),
              new MappingParameter("space_type", Update.FIXED, VectorFormat::parseSpace),
              new MappingParameter("method", Update.FIXED, VectorFormat::parseMethod),
              new MappingParameter("data_type", Update.FIXED, parseChoice("float", "byte")),
              new MappingParameter("doc_values", Update.FIXED, parseChoice("true")),
              new MappingParameter("mode", Update.FIXED, parseChoice("", "in_memory", "on_disk")),
              new MappingParameter(
                  "compression_level",
                  Update.FIXED,
                  parseChoice("", "1x", "2x", "4x", "8x", "16x", "32x")));
    };
  }

  private static JsonNode parseBoolean(JsonNode value) {
    return switch (value.asText()) {
      case "true" -> BooleanNode.TRUE;
      case "false" -> BooleanNode.FALSE;
      default -> throw createMismatch("[true] or [false]", value);
    };
  }

  private static Parser parseFlag(boolean defaultValue) {
    return value ->
        parseBoolean(value).asBoolean() == defaultValue ? null : BooleanNode.valueOf(!defaultValue);
  }

  private static Parser parseSingleFlag(String key, boolean defaultValue) {
    return value -> {
      if (parseObject(value).size() != (value.has(key) ? 1 : 0)) {
        throw createMismatch("an object with only the key [" + key + "]", value);
      }
      return value.isEmpty() || parseFlag(defaultValue).parseValue(value.path(key)) == null
          ? null
          : Json.createObject().put(key, !defaultValue);
    };
  }

  private static @Nullable JsonNode parseSource(JsonNode value) {
    ObjectNode filter = Json.createObject();
    for (Map.Entry<String, JsonNode> entry : parseObject(value).properties()) {
      switch (entry.getKey()) {
        case "enabled" -> {
          if (!parseBoolean(entry.getValue()).asBoolean()) {
            throw WulanException.createIllegalArgument("disabling [_source] is not supported");
          }
        }
        case "includes", "excludes" -> {
          JsonNode patterns = parseStrings(entry.getValue());
          if (patterns != null) {
            filter.set(entry.getKey(), patterns);
          }
        }
        default ->
            throw createMismatch("an object with [enabled], [includes] or [excludes]", value);
      }
    }
    return filter.isEmpty() ? null : filter;
  }

  private static @Nullable JsonNode parseShingleSize(JsonNode value) {
    return parseChoice("3", "2", "4").parseValue(value) == null ? null : parseCount(value);
  }

  /** Accepts {@code defaultChoice}, unless it is empty, and {@code otherChoices}. */
  static Parser parseChoice(String defaultChoice, String... otherChoices) {
    List<String> choices =
        Stream.concat(Stream.of(defaultChoice), Stream.of(otherChoices))
            .filter(choice -> !choice.isEmpty())
            .toList();
    return value -> {
      if (!choices.contains(value.asText())) {
        throw createMismatch("one of " + choices, value);
      }
      return value.asText().equals(defaultChoice) ? null : TextNode.valueOf(value.asText());
    };
  }

  private static JsonNode parseString(JsonNode value) {
    if (!value.isValueNode() || value.isNull()) {
      throw createMismatch("a string", value);
    }
    return TextNode.valueOf(value.asText());
  }

  private static @Nullable JsonNode parseStrings(JsonNode value) {
    ArrayNode strings = Json.MAPPER.createArrayNode();
    (value.isArray() ? value.valueStream() : Stream.of(value))
        .forEach(element -> strings.add(parseString(element)));
    return strings.isEmpty() ? null : strings;
  }

  private static JsonNode parseFactor(JsonNode value) {
    if (!(value.asDouble() > 0 && Double.isFinite(value.asDouble()))) {
      throw createMismatch("a positive number", value);
    }
    return Json.MAPPER.getNodeFactory().numberNode(value.asDouble());
  }

  private static JsonNode parseCount(JsonNode value) {
    if (!value.asText().matches("\\d{1,10}") || value.asLong() > Integer.MAX_VALUE) {
      throw createMismatch("a non-negative 32-bit integer", value);
    }
    return IntNode.valueOf(value.asInt());
  }

  static JsonNode parseObject(JsonNode value) {
    if (!value.isObject()) {
      throw createMismatch("an object", value);
    }
    // The round trip gives numbers the node types that they have on every other node.
    return Json.parseJson(Json.toBytes(value));
  }

  private static @Nullable JsonNode parseDateFormat(JsonNode value) {
    JsonNode pattern = parsePrintFormat(value);
    return pattern.asText().equals(DateFormat.DEFAULT_PATTERN) ? null : pattern;
  }

  private static JsonNode parsePrintFormat(JsonNode value) {
    JsonNode pattern = parseString(value);
    DateFormat.compilePattern(pattern.asText());
    return pattern;
  }

  private static JsonNode parseDateFormats(JsonNode value) {
    JsonNode patterns =
        Objects.requireNonNullElseGet(parseStrings(value), Json.MAPPER::createArrayNode);
    patterns.forEach(MappingParameter::parseDateFormat);
    return patterns;
  }

  private static WulanException createMismatch(String expected, JsonNode actual) {
    return WulanException.createIllegalArgument(
        "expected " + expected + ", but was [" + actual + "]");
  }
}
