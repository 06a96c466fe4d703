package wulan.engine.document;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.FloatNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourcePaths;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.runtime.regex.StepBudget;
import wulan.state.mapping.DateFormat;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.GeoPoint;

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
              + field.getType().getTypeName()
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
              array -> field.getType() == FieldType.GEO_POINT && array.path(0).isNumber())) {
        boolean emptyNumber =
            field.getType().isNumeric() && field.coerce && "".equals(value.textValue());
        JsonNode effectiveValue = value.isNull() || emptyNumber ? field.nullValue : value;
        try {
          boolean refusedString = field.getType().isNumeric() && !field.coerce && value.isTextual();
          if (effectiveValue != null
              && !refusedString
              && effectiveValue.asText().length() <= field.ignoreAbove) {
            values.add(convertValue(effectiveValue));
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
    // A date such as 1700000000.5 would otherwise be printed with an exponent.
    String text =
        field.getType() == FieldType.DATE
                && value.isDouble()
                && Double.isFinite(value.doubleValue())
            ? value.decimalValue().toPlainString()
            : value.asText();
    if (value.isContainerNode() && field.getType() != FieldType.GEO_POINT) {
      throw WulanException.createIllegalArgument("expected a value, but found an object");
    }
    return switch (field.getType()) {
      case TEXT, BINARY -> TextNode.valueOf(text);
      case KEYWORD, IP ->
          TextNode.valueOf(
              field.formatValue(StepBudget.runInStoredScope(textOrigin, () -> field.toTerm(text))));
      case DATE -> TextNode.valueOf(dateFormat.formatMillis(field.toSortableLong(text)));
      case BOOLEAN -> BooleanNode.valueOf(!text.isEmpty() && field.toSortableLong(text) == 1);
      case LONG, INTEGER, SHORT, BYTE -> {
        if (field.ignoreMalformed && value.isTextual() && Numbers.hasDigitGroups(text)) {
          throw Numbers.createAmbiguityError(text);
        }
        yield LongNode.valueOf(Numbers.parseSortableLong(field.getType(), text, field.coerce));
      }
      case FLOAT, HALF_FLOAT -> {
        field.toSortableLong(text); // Refuses the values that were not indexed.
        yield FloatNode.valueOf(Float.parseFloat(text));
      }
      case DOUBLE -> DoubleNode.valueOf(field.toDouble(field.toSortableLong(text)));
      case GEO_POINT -> {
        GeoPoint point = GeoPoint.parsePoint(value);
        ObjectNode json = Json.createObject().put("type", "Point");
        json.putArray("coordinates").add(point.lon()).add(point.lat());
        yield json;
      }
      case OBJECT, NESTED, ALIAS -> throw field.createTypeMismatch("a value");
    };
  }
}
