package wulan.engine.document;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourcePaths;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.mapping.DateFormat;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.GeoPoint;

/** Reads one field of the search option {@code fields} from sources, as the mapping parses it. */
public final class SourceFieldReader {
  private final SchemaField field;
  private final List<String> sourcePaths;
  private final DateFormat dateFormat;

  /** A {@code format} on a field that is not a date is a 400. */
  public SourceFieldReader(IndexSchema schema, SchemaField field, @Nullable String format) {
    if (format != null && field.getType() != FieldType.DATE) {
      throw WulanException.createIllegalArgument(
          "Field ["
              + field.getPath()
              + "] of type ["
              + field.getType().getTypeName()
              + "] doesn't support formats.");
    }
    this.field = field;
    this.sourcePaths = schema.listSourcePaths(field);
    this.dateFormat = format == null ? field.getDateFormat() : DateFormat.compilePattern(format);
  }

  /** Returns the values in source order, without those that the field did not index. */
  public ArrayNode readValues(JsonNode source) {
    ArrayNode values = Json.MAPPER.createArrayNode();
    for (String path : sourcePaths) {
      for (JsonNode value :
          SourcePaths.findValues(
              source,
              path,
              array -> field.getType() == FieldType.GEO_POINT && array.path(0).isNumber())) {
        JsonNode effectiveValue = value.isNull() ? field.nullValue : value;
        try {
          if (effectiveValue != null && effectiveValue.asText().length() <= field.ignoreAbove) {
            addValue(values, effectiveValue);
          }
        } catch (WulanException _) {
          // The source was validated, so indexing skipped this value too, as with ignore_malformed.
        }
      }
    }
    return values;
  }

  private void addValue(ArrayNode values, JsonNode value) {
    String text = value.asText();
    switch (field.getType()) {
      case TEXT, BINARY -> values.add(text);
      case KEYWORD, IP -> values.add(field.formatValue(field.toTerm(text)));
      case DATE -> values.add(dateFormat.formatMillis(field.toSortableLong(text)));
      case BOOLEAN -> values.add(text.equals("true"));
      case FLOAT, HALF_FLOAT -> {
        field.toSortableLong(text); // Refuses the values that were not indexed.
        values.add(Float.parseFloat(text));
      }
      case DOUBLE -> values.add(field.toDouble(field.toSortableLong(text)));
      case GEO_POINT -> {
        GeoPoint point = GeoPoint.parsePoint(value);
        values
            .addObject()
            .put("type", "Point")
            .putArray("coordinates")
            .add(point.lon())
            .add(point.lat());
      }
      default -> values.add(field.toSortableLong(text));
    }
  }
}
