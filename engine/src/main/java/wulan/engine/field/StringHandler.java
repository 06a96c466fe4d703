package wulan.engine.field;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.ValueFormat;
import wulan.api.query.Query.Range;
import wulan.engine.document.SchemaField;
import wulan.engine.document.ValueParser;
import wulan.engine.query.QueryCompiler;
import wulan.engine.query.TermUnionQuery;
import wulan.engine.query.ValueQueries;
import wulan.runtime.memory.TaskMemory;
import wulan.state.mapping.DateFormat;
import wulan.state.mapping.FieldType;

/** Handles {@code text} and {@code keyword}, which have terms. */
sealed class StringHandler extends FieldHandler permits ConstantKeywordHandler, FlatObjectHandler {
  StringHandler() {
    super(null, ValueFormat.Kind.STRING);
  }

  @Override
  public boolean canIgnoreMalformed() {
    return false;
  }

  @Override
  public boolean parseValue(
      JsonParser parser, SchemaField field, ValueParser values, @Nullable Document document)
      throws IOException {
    return field.getType() == FieldType.TEXT
        ? values.addText(parser.getText(), field, document)
        : values.addKeyword(parser.getText(), field, document);
  }

  @Override
  public BytesRef toTerm(SchemaField field, String text) {
    return field.isNormalized() ? field.getIndexAnalyzer().normalizeText(text) : new BytesRef(text);
  }

  @Override
  public Query createTermQuery(SchemaField field, Object value, QueryCompiler compiler) {
    return ValueQueries.createTermQuery(field, ValueQueries.createTerm(field, value.toString()));
  }

  @Override
  public Query createTermsQuery(SchemaField field, List<?> values, QueryCompiler compiler) {
    // Lucene does not sort a sorted set again. Its own sort reads a common key byte by byte.
    Collection<BytesRef> terms =
        field.getTermPrefix().isEmpty() ? new ArrayList<>(values.size()) : new TreeSet<>();
    for (Object value : values) {
      BytesRef term = toTerm(field, value.toString());
      TaskMemory.reserveBytes(term.length);
      terms.add(field.addKey(term));
    }
    return field.isIndexed()
        ? TermUnionQuery.createSetQuery(field.getPath(), terms)
        : SortedSetDocValuesField.newSlowSetQuery(field.getPath(), terms);
  }

  @Override
  public Query createRangeQuery(SchemaField field, Range range, QueryCompiler compiler) {
    return ValueQueries.createTermRangeQuery(field, range);
  }

  @Override
  public JsonNode readSourceValue(SchemaField field, JsonNode value, DateFormat dateFormat) {
    return TextNode.valueOf(
        field.getType() == FieldType.TEXT
            ? value.asText()
            : formatTerm(toTerm(field, value.asText())));
  }
}
