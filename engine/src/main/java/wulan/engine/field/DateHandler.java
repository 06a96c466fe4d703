package wulan.engine.field;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.util.List;
import java.util.function.LongFunction;
import org.apache.lucene.document.Document;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.ValueFormat;
import wulan.api.query.Query.Range;
import wulan.engine.document.SchemaField;
import wulan.engine.document.ValueParser;
import wulan.engine.query.NumericQueries;
import wulan.engine.query.NumericQueries.SortableRange;
import wulan.engine.query.QueryCompiler;
import wulan.engine.query.ValueQueries;
import wulan.runtime.WulanException;
import wulan.state.mapping.DateFormat;

/** Handles {@code date}, whose doc values are epoch milliseconds. */
final class DateHandler extends FieldHandler {
  DateHandler() {
    super(NumberEncoding.LONG, ValueFormat.Kind.DATE);
  }

  @Override
  public boolean parseValue(
      JsonParser parser, SchemaField field, ValueParser values, @Nullable Document document)
      throws IOException {
    return values.addNumber(parseDate(parser.getText(), field, values), field, document);
  }

  private static long parseDate(String text, SchemaField field, ValueParser values) {
    DateFormat format = field.getDateFormat();
    if (values.usesFormat1Rules()) {
      return format.parseFormat1Millis(text);
    }
    try {
      return format.parseMillis(text);
    } catch (WulanException refusal) {
      long millis = format.parseFormat1Millis(text);
      values.recordMisreadable(field, text, refusal);
      return millis;
    }
  }

  @Override
  public long toSortableLong(SchemaField field, String text) {
    return field.getDateFormat().parseMillis(text);
  }

  @Override
  public Query createTermQuery(SchemaField field, Object value, QueryCompiler compiler) {
    return createRangeQuery(field, new Range("", value, value, true, true, null, null), compiler);
  }

  @Override
  public Query createTermsQuery(SchemaField field, List<?> values, QueryCompiler compiler) {
    return ValueQueries.matchAnyRange(
        field, values.stream().map(value -> createTermQuery(field, value, compiler)).toList());
  }

  @Override
  public Query createRangeQuery(SchemaField field, Range range, QueryCompiler compiler) {
    DateFormat format =
        range.format() == null ? field.getDateFormat() : DateFormat.compilePattern(range.format());
    long min = Long.MIN_VALUE;
    long max = Long.MAX_VALUE;
    if (range.lower() != null) {
      min = compiler.parseDate(range.lower(), format, range.timeZone(), !range.includeLower());
      min += range.includeLower() || min == Long.MAX_VALUE ? 0 : 1;
    }
    if (range.upper() != null) {
      max = compiler.parseDate(range.upper(), format, range.timeZone(), range.includeUpper());
      max -= range.includeUpper() || max == Long.MIN_VALUE ? 0 : 1;
    }
    return NumericQueries.createRangeQuery(field, new SortableRange(min, max));
  }

  @Override
  public LongFunction<Object> createFormatter(SchemaField field, @Nullable String format) {
    return field.getDateFormat().withRequestPattern(format)::formatMillis;
  }

  @Override
  public JsonNode readSourceValue(SchemaField field, JsonNode value, DateFormat dateFormat) {
    // A date such as 1700000000.5 would otherwise be printed with an exponent.
    String text =
        value.isDouble() && Double.isFinite(value.doubleValue())
            ? value.decimalValue().toPlainString()
            : value.asText();
    return TextNode.valueOf(dateFormat.formatMillis(toSortableLong(field, text)));
  }
}
