package wulan.engine.field;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import java.io.IOException;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.ValueFormat;
import wulan.api.query.Query.Range;
import wulan.engine.document.LuceneFields;
import wulan.engine.document.SchemaField;
import wulan.engine.document.ValueParser;
import wulan.engine.query.NumericQueries;
import wulan.engine.query.NumericQueries.SortableRange;
import wulan.engine.query.QueryCompiler;
import wulan.engine.query.TermUnionQuery;
import wulan.runtime.WulanException;
import wulan.state.mapping.DateFormat;

/** Handles {@code boolean}, which has the doc values 0 and 1, and the scored terms F and T. */
public final class BooleanHandler extends FieldHandler {
  private static final List<BytesRef> TERMS = List.of(new BytesRef("F"), new BytesRef("T"));

  BooleanHandler() {
    super(NumberEncoding.INT, ValueFormat.Kind.BOOLEAN);
  }

  /** Returns the sortable long of {@code true} or {@code false}. */
  public static long parseBoolean(String text) {
    return switch (text) {
      case "true" -> 1;
      case "false" -> 0;
      default ->
          throw WulanException.createIllegalArgument(
              "Failed to parse value [" + text + "] as only [true] or [false] are allowed.");
    };
  }

  @Override
  public boolean parseValue(
      JsonParser parser, SchemaField field, ValueParser values, @Nullable Document document)
      throws IOException {
    String text = parser.getText();
    int value = text.isEmpty() ? 0 : (int) parseBoolean(text);
    values.countValue(field, 0);
    if (document != null && field.isIndexed()) {
      LuceneFields.addPostings(document, field, TERMS.get(value));
    }
    if (document != null && field.hasDocValues()) {
      document.add(new SortedNumericDocValuesField(field.getPath(), value));
    }
    return true;
  }

  @Override
  public BytesRef toTerm(SchemaField field, String text) {
    return TERMS.get((int) parseBoolean(text));
  }

  @Override
  public long toSortableLong(SchemaField field, String text) {
    return parseBoolean(text);
  }

  @Override
  public Query createTermsQuery(SchemaField field, List<?> values, QueryCompiler compiler) {
    LongSummaryStatistics flags =
        values.stream().mapToLong(value -> parseBoolean(value.toString())).summaryStatistics();
    return createQuery(field, new SortableRange(flags.getMin(), flags.getMax()));
  }

  @Override
  public Query createRangeQuery(SchemaField field, Range range, QueryCompiler compiler) {
    return createQuery(
        field,
        NumericQueries.resolveRange(range, text -> SortableRange.ofValue(parseBoolean(text))));
  }

  private static Query createQuery(SchemaField field, SortableRange range) {
    if (!field.isIndexed() || range.min() > range.max()) {
      return NumericQueries.createRangeQuery(field, range);
    }
    List<BytesRef> terms =
        IntStream.of(0, 1).filter(range::containsValue).mapToObj(TERMS::get).toList();
    return terms.size() == 1
        ? new TermQuery(new Term(field.getPath(), terms.getFirst()))
        : TermUnionQuery.createSetQuery(field.getPath(), terms);
  }

  @Override
  public LongFunction<Object> createFormatter(SchemaField field, @Nullable String format) {
    checkNoFormat(field, format);
    return value -> value != 0;
  }

  @Override
  public JsonNode readSourceValue(SchemaField field, JsonNode value, DateFormat dateFormat) {
    return BooleanNode.valueOf(!value.asText().isEmpty() && parseBoolean(value.asText()) == 1);
  }
}
