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
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.mapping.DateFormat;
import wulan.state.mapping.DynamicTemplate;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.FieldNames;
import wulan.state.mapping.Mapping;

/**
 * Infers the mappings of one document's new fields. They take effect at once for the rest of the
 * document, so that a document that contradicts itself changes no mapping. Single use.
 */
final class DynamicFields {
  private static final List<DateFormat> DEFAULT_DATE_FORMATS =
      List.of(
          DateFormat.DEFAULT,
          DateFormat.compilePattern("yyyy/MM/dd HH:mm:ss||yyyy/MM/dd||epoch_millis"));
  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d{1,18}");
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?");

  private final IndexSchema schema;
  private final Map<String, SchemaField> newFields = new HashMap<>();
  private final Map<String, JsonNode> definitions = new LinkedHashMap<>();
  private int addedFieldCount;

  DynamicFields(IndexSchema schema) {
    this.schema = schema;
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
    return addField(parent, name, "object", Json.createObject().put("type", "object"));
  }

  /**
   * Maps a field by the parser's current token, which is neither null nor an array. Returns null if
   * the parent ignores the field because no template matches.
   */
  @Nullable SchemaField addField(SchemaField parent, String name, JsonParser parser)
      throws IOException {
    return switch (parser.currentToken()) {
      case START_OBJECT -> addObject(parent, name);
      case VALUE_NUMBER_INT ->
          addField(parent, name, "long", Json.createObject().put("type", "long"));
      case VALUE_NUMBER_FLOAT ->
          addField(parent, name, "double", Json.createObject().put("type", "float"));
      case VALUE_TRUE, VALUE_FALSE ->
          addField(parent, name, "boolean", Json.createObject().put("type", "boolean"));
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

  private @Nullable SchemaField addString(SchemaField parent, String name, String text) {
    FieldMapping root = schema.getMapping().root();
    boolean number = DECIMAL.matcher(text).matches();
    if (number && root.getBoolean("numeric_detection", false)) {
      boolean integer = INTEGER.matcher(text).matches();
      return addField(
          parent,
          name,
          integer ? "long" : "double",
          Json.createObject().put("type", integer ? "long" : "float"));
    }
    if (!number && root.getBoolean("date_detection", true)) {
      for (DateFormat format :
          root.findParameter("dynamic_date_formats") == null
              ? DEFAULT_DATE_FORMATS
              : root.getList("dynamic_date_formats").stream()
                  .map(DateFormat::compilePattern)
                  .toList()) {
        if (format.matchesText(text)) {
          return addField(
              parent,
              name,
              "date",
              Json.createObject().put("type", "date").put("format", format.getPattern()));
        }
      }
    }
    ObjectNode definition = Json.createObject().put("type", "text");
    definition
        .putObject("fields")
        .putObject("keyword")
        .put("type", "keyword")
        .put("ignore_above", 256);
    return addField(parent, name, "string", definition);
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
    JsonNode templates = schema.getMapping().root().findParameter("dynamic_templates");
    for (DynamicTemplate template :
        templates == null
            ? List.<DynamicTemplate>of()
            : DynamicTemplate.parseTemplates(templates)) {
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
}
