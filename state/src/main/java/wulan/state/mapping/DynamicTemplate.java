package wulan.state.mapping;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Json;
import wulan.runtime.WildcardLimits;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.runtime.regex.BoundedPattern;
import wulan.runtime.regex.StepBudget;

/**
 * One entry of {@code dynamic_templates}: the mapping of new fields that match its conditions.
 *
 * @param conditions the entry's JSON object
 */
public record DynamicTemplate(JsonNode conditions) {
  private static final List<String> KEYS =
      List.of(
          "match",
          "unmatch",
          "path_match",
          "path_unmatch",
          "match_mapping_type",
          "match_pattern",
          "mapping");
  private static final List<String> PATTERN_KEYS = KEYS.subList(0, 4);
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

  /** Throws a 400 if {@code templates} are too costly to compare with each new field. */
  static void checkLimits(JsonNode templates) {
    if (templates.size() > WildcardLimits.MAX_COUNT_PER_LIST) {
      throw WulanException.createIllegalArgument(
          "[dynamic_templates] can have at most %d templates, but had %d"
              .formatted(WildcardLimits.MAX_COUNT_PER_LIST, templates.size()));
    }
    WildcardLimits.checkTotal(
        "dynamic_templates",
        parseTemplates(templates).stream()
            .flatMap(template -> PATTERN_KEYS.stream().map(template.conditions::path))
            .map(JsonNode::asText)
            .filter(Wildcards::isPattern)
            .map(List::of)
            .toList());
  }

  /** Returns the definition of a string that no template matches. */
  public static ObjectNode createStringDefault() {
    ObjectNode definition = Json.createObject().put("type", "text");
    definition
        .putObject("fields")
        .putObject("keyword")
        .put("type", "keyword")
        .put("ignore_above", 256);
    return definition;
  }

  /** Returns the definition that the first matching one of {@code templates} gives, or null. */
  public static @Nullable ObjectNode applyFirstMatch(
      List<DynamicTemplate> templates,
      String path,
      String name,
      String jsonType,
      ObjectNode defaultDefinition) {
    for (DynamicTemplate template : templates) {
      if (template.matchesField(path, name, jsonType)) {
        ObjectNode definition =
            template.createDefinition(name, defaultDefinition.path("type").asText());
        if (defaultDefinition.has("format") && definition.path("type").asText().equals("date")) {
          definition.putIfAbsent("format", defaultDefinition.get("format"));
        }
        return definition;
      }
    }
    return null;
  }

  public boolean matchesField(String path, String name, String jsonType) {
    return matchesCondition("match", name, true)
        && !matchesCondition("unmatch", name, false)
        && matchesCondition("path_match", path, true)
        && !matchesCondition("path_unmatch", path, false)
        && Wildcards.matchesPattern(conditions.path("match_mapping_type").asText("*"), jsonType);
  }

  /**
   * Returns the field's definition, with {@code {name}} and {@code {dynamic_type}} replaced. A
   * template that names no type serves many, so the parameters that only other types have are left
   * out, such as {@code index} for an object.
   */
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
    if (conditions.path("mapping").path("type").asText("{dynamic_type}").equals("{dynamic_type}")) {
      FieldType type = requireNonNull(FieldType.findByName(dynamicType));
      definition.properties().removeIf(entry -> appliesOnlyToOtherTypes(type, entry));
      definition.put("type", dynamicType);
    }
    return definition;
  }

  private static boolean appliesOnlyToOtherTypes(
      FieldType type, Map.Entry<String, JsonNode> entry) {
    Predicate<FieldType> accepts =
        candidate -> MappingParameter.isAccepted(candidate, entry.getKey(), entry.getValue());
    return !accepts.test(type) && Stream.of(FieldType.values()).anyMatch(accepts);
  }

  /** Throws a 400 if a new template's patterns are invalid. */
  void checkPatterns() {
    String syntax = conditions.path("match_pattern").asText("simple");
    if (syntax.equals("regex")) {
      for (String key : PATTERN_KEYS) {
        try {
          BoundedPattern.checkLength(conditions.path(key).asText());
          BoundedPattern.compilePattern(conditions.path(key).asText(), 0);
        } catch (PatternSyntaxException exception) {
          throw WulanException.createIllegalArgument(
              "[" + key + "] is not a valid regular expression: " + exception.getMessage());
        }
      }
    } else if (!syntax.equals("simple")) {
      throw WulanException.createIllegalArgument(
          "[match_pattern] must be [simple] or [regex], but was [" + syntax + "]");
    }
  }

  private boolean matchesCondition(String key, String text, boolean resultIfAbsent) {
    if (!conditions.has(key)) {
      return resultIfAbsent;
    }
    String pattern = conditions.path(key).asText();
    return conditions.path("match_pattern").asText().equals("regex")
        ? BoundedPattern.compilePattern(pattern, 0).matchesText(text, StepBudget.createForText())
        : Wildcards.matchesPattern(pattern, text);
  }
}
