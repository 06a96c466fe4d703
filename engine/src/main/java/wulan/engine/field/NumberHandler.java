package wulan.engine.field;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.FloatNode;
import com.fasterxml.jackson.databind.node.LongNode;
import java.io.IOException;
import java.text.DecimalFormat;
import java.util.List;
import java.util.function.LongFunction;
import org.apache.lucene.document.Document;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.DecimalFormats;
import wulan.api.aggregation.ValueFormat;
import wulan.api.query.Query.Range;
import wulan.engine.document.SchemaField;
import wulan.engine.document.ValueParser;
import wulan.engine.query.NumericQueries;
import wulan.engine.query.NumericQueries.SortableRange;
import wulan.engine.query.QueryCompiler;
import wulan.runtime.WulanException;
import wulan.state.mapping.DateFormat;
import wulan.state.mapping.FieldType;

/** Handles the integer and floating-point types, which have only doc values. */
public sealed class NumberHandler extends FieldHandler permits RankFeatureHandler {
  private final FieldType type;

  NumberHandler(FieldType type) {
    super(
        selectEncoding(type), type.isIntegral() ? ValueFormat.Kind.LONG : ValueFormat.Kind.DOUBLE);
    this.type = type;
  }

  private static NumberEncoding selectEncoding(FieldType type) {
    if (type.getBitCount() == Long.SIZE) {
      return type.isIntegral() ? NumberEncoding.LONG : NumberEncoding.DOUBLE;
    }
    return type.isIntegral() ? NumberEncoding.INT : NumberEncoding.FLOAT;
  }

  @Override
  public boolean parseValue(
      JsonParser parser, SchemaField field, ValueParser values, @Nullable Document document)
      throws IOException {
    JsonToken token = parser.currentToken();
    if (type.isIntegral()
        && token == JsonToken.VALUE_NUMBER_INT
        && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
      return values.addNumber(Numbers.checkRange(type, parser.getLongValue()), field, document);
    } else if (token == JsonToken.VALUE_STRING && !field.isCoerced()) {
      throw WulanException.createIllegalArgument(type.getTypeName() + " value passed as String");
    } else if (token == JsonToken.VALUE_STRING && parser.getTextLength() == 0) {
      values.parseNullValue(field, document);
      return false;
    }
    // The text is converted because Jackson's cached number depends on which getter ran first.
    String text = parser.getText();
    long sortableLong = parseText(field, text, field.isCoerced());
    if (token == JsonToken.VALUE_STRING
        && type.isIntegral()
        && !values.usesFormat1Rules()
        && Numbers.hasDigitGroups(text)) {
      values.recordMisreadable(field, text, Numbers.createAmbiguityError(text));
    }
    return values.addNumber(sortableLong, field, document);
  }

  /** Drops the fraction of an integer. */
  @Override
  public long toSortableLong(SchemaField field, String text) {
    return parseText(field, text, true);
  }

  private long parseText(SchemaField field, String text, boolean truncate) {
    long sortableLong = Numbers.parseSortableLong(type, text, truncate);
    return field.getScalingFactor() == 0
        ? sortableLong
        : NumericUtils.doubleToSortableLong(roundValue(field, field.toDouble(sortableLong)));
  }

  /**
   * Returns the number that a floating-point field holds for {@code number}, or an infinity if that
   * is beyond the range of its type. Queries and aggregations round their bounds with it.
   */
  public static double roundValue(SchemaField field, double number) {
    double factor = field.getScalingFactor();
    if (factor != 0 && Double.isFinite(number)) {
      return (double) Math.round(number * factor) / factor;
    }
    return field.getType().isFloatingPoint() ? field.getType().roundValue(number) : number;
  }

  @Override
  public Query createTermsQuery(SchemaField field, List<?> values, QueryCompiler compiler) {
    return NumericQueries.createSetQuery(
        field, NumericQueries.listExactValues(values, text -> resolveValue(field, text)));
  }

  @Override
  public Query createRangeQuery(SchemaField field, Range range, QueryCompiler compiler) {
    return NumericQueries.createRangeQuery(
        field, NumericQueries.resolveNumberRange(range, text -> resolveBound(field, text)));
  }

  /**
   * Returns the ceiling and the floor of a value; they differ for a fraction on an integer field.
   */
  private SortableRange resolveValue(SchemaField field, String text) {
    return type.isIntegral()
        ? NumericQueries.resolveInteger(type, text)
        : SortableRange.ofValue(toSortableLong(field, text));
  }

  /** As {@link #resolveValue}, and accepts a number beyond the range of a floating-point type. */
  private SortableRange resolveBound(SchemaField field, String text) {
    double rounded = type.isIntegral() ? 0 : Numbers.parseFloatingPoint(type, text);
    return Double.isInfinite(rounded)
        ? SortableRange.ofValue(Numbers.toSortableBits(type, rounded))
        : resolveValue(field, text);
  }

  @Override
  public LongFunction<Object> createFormatter(SchemaField field, @Nullable String format) {
    LongFunction<Object> number = type.isIntegral() ? value -> value : field::toDouble;
    if (format == null) {
      return number;
    }
    DecimalFormat decimalFormat = DecimalFormats.compilePattern(format);
    return value -> decimalFormat.format(number.apply(value));
  }

  @Override
  public JsonNode readSourceValue(SchemaField field, JsonNode value, DateFormat dateFormat) {
    String text = value.asText();
    if (type.isIntegral()
        && field.ignoresMalformed()
        && value.isTextual()
        && Numbers.hasDigitGroups(text)) {
      throw Numbers.createAmbiguityError(text);
    }
    long sortableLong = parseText(field, text, field.isCoerced());
    if (type.isIntegral()) {
      return LongNode.valueOf(sortableLong);
    }
    return type == FieldType.DOUBLE
        ? DoubleNode.valueOf(field.toDouble(sortableLong))
        : FloatNode.valueOf(Float.parseFloat(text));
  }
}
