package wulan.engine.document;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import wulan.engine.field.Numbers;
import wulan.runtime.Json;
import wulan.runtime.OptionLimits;
import wulan.runtime.WulanException;
import wulan.state.mapping.DateFormat;
import wulan.state.mapping.DynamicTemplate;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.FieldNames;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.Mapping;

/**
 * Infers the mappings of one document's new fields. They take effect at once for the rest of the
 * document, so that a document that contradicts itself changes no mapping. Single use.
 */
final class DynamicFields {
  private static final List<DateFormat> DEFAULT_DATE_FORMATS =
      DateFormat.DYNAMIC_PATTERNS.stream().map(DateFormat::compilePattern).toList();

  private final IndexSchema schema;
  private final Map<String, SchemaField> newFields = new HashMap<>();
  private final Map<String, JsonNode> definitions = new LinkedHashMap<>();
  private final NumberKinds numberKinds;

  /** The type that was inferred for each new field that started with a number. */
  private final Map<String, FieldType> inferredNumberTypes = new HashMap<>();

  private @Nullable List<DynamicTemplate> templates;
  private int addedFieldCount;

  DynamicFields(IndexSchema schema, NumberKinds numberKinds) {
    this.schema = schema;
    this.numberKinds = numberKinds;
  }

  /** Takes note of the parser's current token, if it is a value of a new numeric field. */
  void recordValue(SchemaField field, JsonParser parser) throws IOException {
    if (!inferredNumberTypes.isEmpty() && inferredNumberTypes.containsKey(field.getPath())) {
      String text = parser.getText();
      // A string that may have a thousands separator is refused, and must not make a fraction.
      if (parser.currentToken().isNumeric() || !Numbers.hasDigitGroups(text)) {
        numberKinds.recordValue(field.getPath(), text);
      }
    }
  }

  /** Returns whether a later value needs another type than was inferred from a field's first. */
  boolean isOutdated() {
    return !inferredNumberTypes.isEmpty()
        && inferredNumberTypes.entrySet().stream()
            .anyMatch(field -> field.getValue() != numberKinds.inferType(field.getKey()));
  }

  /**
   * Maps a field whose value is an array, if a template makes it a {@code geo_point} or a {@code
   * knn_vector}, for which an array can be one value. Otherwise returns null, and the elements
   * decide the type.
   */
  @Nullable SchemaField tryAddArrayField(SchemaField parent, String name) {
    ObjectNode definition =
        applyTemplates(
            FieldNames.joinPath(parent.getPath(), name),
            name,
            "object",
            createDefinition(FieldType.OBJECT));
    return definition != null
            && List.of(FieldType.GEO_POINT.getTypeName(), FieldType.KNN_VECTOR.getTypeName())
                .contains(definition.path("type").asText())
        ? addObject(parent, name)
        : null;
  }

  @Nullable SchemaField findField(SchemaField parent, String name) {
    return newFields.get(FieldNames.joinPath(parent.getPath(), name));
  }

  static WulanException createStrictFailure(SchemaField object, String name) {
    return new WulanException(
        400,
        "strict_dynamic_mapping_exception",
        "mapping set to "
            + object.dynamic
            + ", dynamic introduction of ["
            + name
            + "] within ["
            + (object.getPath().isEmpty() ? "_doc" : object.getPath())
            + "] is not allowed");
  }

  @Nullable SchemaField addObject(SchemaField parent, String name) {
    return addField(parent, name, "object", createDefinition(FieldType.OBJECT));
  }

  /**
   * Maps a field by the parser's current token, which is neither null nor an array. Returns null if
   * the parent ignores the field because no template matches.
   */
  @Nullable SchemaField addField(SchemaField parent, String name, JsonParser parser)
      throws IOException {
    return switch (parser.currentToken()) {
      case START_OBJECT -> addObject(parent, name);
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> addNumber(parent, name, parser.getText());
      case VALUE_TRUE, VALUE_FALSE ->
          addField(parent, name, "boolean", createDefinition(FieldType.BOOLEAN));
      default -> addString(parent, name, parser.getText());
    };
  }

  /**
   * Returns the new fields by full path, parents first, as a mapping patch; null if there are none.
   */
  @Nullable JsonNode createPatch() {
    if (definitions.isEmpty()) {
      return null;
    }
    ObjectNode patch = Json.createObject();
    patch.putObject("properties").setAll(definitions);
    MappingLimits.checkLimits(schema.getMapping().mergePatch(patch), schema.getSettings());
    return patch;
  }

  private static ObjectNode createDefinition(FieldType type) {
    return Json.createObject().put("type", type.getTypeName());
  }

  private @Nullable SchemaField addNumber(SchemaField parent, String name, String text) {
    String path = FieldNames.joinPath(parent.getPath(), name);
    numberKinds.recordValue(path, text);
    FieldType type = numberKinds.inferType(path);
    inferredNumberTypes.put(path, type);
    return addField(parent, name, type.isIntegral() ? "long" : "double", createDefinition(type));
  }

  private @Nullable SchemaField addString(SchemaField parent, String name, String text) {
    FieldMapping root = schema.getMapping().root();
    boolean number = NumberKinds.isNumber(text);
    if (number
        && root.getBoolean("numeric_detection", false)
        && !NumberKinds.isOversizedInteger(text)) {
      return addNumber(parent, name, text);
    }
    if (!number && root.getBoolean("date_detection", true)) {
      for (DateFormat format :
          root.findParameter("dynamic_date_formats") == null
              ? DEFAULT_DATE_FORMATS
              : root.getList("dynamic_date_formats").stream()
                  .map(
                      pattern ->
                          OptionLimits.parseAccepted(() -> DateFormat.compilePattern(pattern)))
                  .toList()) {
        if (format.matchesText(text)) {
          return addField(
              parent,
              name,
              "date",
              createDefinition(FieldType.DATE).put("format", format.getPattern()));
        }
      }
    }
    return addField(parent, name, "string", DynamicTemplate.createStringDefault());
  }

  private @Nullable SchemaField addField(
      SchemaField parent, String name, String jsonType, ObjectNode defaultDefinition) {
    String path = FieldNames.joinPath(parent.getPath(), name);
    ObjectNode definition = applyTemplates(path, name, jsonType, defaultDefinition);
    if (definition == null) {
      if (parent.dynamic.equals("strict_allow_templates")) {
        throw createStrictFailure(parent, name);
      } else if (parent.dynamic.equals("false_allow_templates")) {
        return null;
      }
      definition = defaultDefinition;
    }
    ObjectNode patch = Json.createObject();
    patch.putObject("properties").set(path, definition);
    SortedMap<String, FieldMapping> compiled =
        Mapping.EMPTY.mergePatch(patch).fields().tailMap(path);
    addedFieldCount += compiled.size();
    MappingLimits.checkFieldCount(
        schema.getMapping().fields().size() + addedFieldCount, schema.getSettings());
    for (FieldMapping mapping : compiled.values()) {
      boolean top = mapping.path().equals(path);
      SchemaField enclosing = top ? parent : requireNonNull(newFields.get(mapping.getParentPath()));
      SchemaField field =
          new SchemaField(mapping, enclosing, schema.getSettings(), schema.getAnalyzers());
      if (!top) {
        enclosing.addChild(field);
      }
      newFields.put(mapping.path(), field);
    }
    definitions.put(path, definition);
    return requireNonNull(newFields.get(path));
  }

  private @Nullable ObjectNode applyTemplates(
      String path, String name, String jsonType, ObjectNode defaultDefinition) {
    if (templates == null) {
      JsonNode json = schema.getMapping().root().findParameter("dynamic_templates");
      templates = json == null ? List.of() : DynamicTemplate.parseTemplates(json);
    }
    return DynamicTemplate.applyFirstMatch(templates, path, name, jsonType, defaultDefinition);
  }
}
