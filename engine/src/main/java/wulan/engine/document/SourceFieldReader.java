package wulan.engine.document;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourcePaths;
import wulan.engine.field.FieldHandler;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.runtime.regex.StepBudget;
import wulan.state.mapping.DateFormat;
import wulan.state.mapping.FieldType;

/** Reads one field of the search option {@code fields} from sources, as the mapping parses it. */
public final class SourceFieldReader {
  private final SchemaField field;
  private final List<String> sourcePaths;
  private final DateFormat dateFormat;
  private final StepBudget.Origin textOrigin;

  /** A {@code format} on a field that is not a date is a 400. */
  public SourceFieldReader(IndexSchema schema, SchemaField field, @Nullable String format) {
    if (format != null && field.getType() != FieldType.DATE) {
      throw WulanException.createIllegalArgument(
          "Field ["
              + field.getPath()
              + "] of type ["
              + field.getMapping().getTypeName()
              + "] doesn't support formats.");
    }
    this.field = field;
    this.sourcePaths = schema.listSourcePaths(field);
    this.textOrigin = schema.getTextOrigin(field);
    this.dateFormat = field.getDateFormat().withRequestPattern(format);
  }

  public List<String> getSourcePaths() {
    return sourcePaths;
  }

  /** Returns the values in source order, without those that the field did not index. */
  public ArrayNode readValues(JsonNode source) {
    ArrayNode values = Json.MAPPER.createArrayNode();
    for (String path : sourcePaths) {
      for (JsonNode value :
          SourcePaths.findValues(
              source,
              path,
              array -> field.getHandler().isStructured() && array.path(0).isNumber())) {
        boolean emptyNumber =
            field.getType().isNumeric() && field.coerce && "".equals(value.textValue());
        JsonNode effectiveValue = value.isNull() || emptyNumber ? field.nullValue : value;
        try {
          boolean refusedString = field.getType().isNumeric() && !field.coerce && value.isTextual();
          if (effectiveValue != null
              && !refusedString
              && effectiveValue.asText().length() <= field.ignoreAbove) {
            JsonNode converted = convertValue(effectiveValue);
            if (field.getType() == FieldType.KNN_VECTOR) {
              converted.forEach(values::add);
            } else {
              values.add(converted);
            }
          }
        } catch (WulanException _) {
          // The source was validated, so indexing skipped this value too, as with ignore_malformed.
        }
      }
    }
    return values;
  }

  /** Throws a 400 for a value that was not indexed. */
  private JsonNode convertValue(JsonNode value) {
    FieldHandler handler = field.getHandler();
    if (value.isContainerNode() && !handler.isStructured()) {
      throw WulanException.createIllegalArgument("expected a value, but found an object");
    }
    return field.normalized
        ? StepBudget.runInStoredScope(
            textOrigin, () -> handler.readSourceValue(field, value, dateFormat))
        : handler.readSourceValue(field, value, dateFormat);
  }
}
