package wulan.engine.query;

import java.util.List;
import java.util.Objects;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.IndexOrDocValuesQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;
import wulan.api.query.Query.Range;
import wulan.engine.column.ColumnQuery;
import wulan.engine.document.SchemaField;
import wulan.engine.field.FieldHandler;
import wulan.runtime.WulanException;
import wulan.runtime.memory.TaskMemory;
import wulan.state.mapping.FieldType;

/**
 * Creates the queries for exact values and ranges; the {@link FieldHandler} of a field selects
 * them.
 */
public final class ValueQueries {
  /** More dates or addresses than this in a {@code terms} query become one clause. */
  private static final int MAX_RANGE_CLAUSE_COUNT = 32;

  private final QueryCompiler compiler;

  ValueQueries(QueryCompiler compiler) {
    this.compiler = compiler;
  }

  static void checkSearchable(SchemaField field) {
    if (!field.isIndexed() && (!field.hasDocValues() || field.getType() == FieldType.TEXT)) {
      throw WulanException.createIllegalArgument(
          "Cannot search on field ["
              + field.getPath()
              + "] since it is both not indexed, and does not have doc_values enabled.");
    }
  }

  Query createTermQuery(SchemaField field, Object value) {
    checkSearchable(field);
    return field.getHandler().createTermQuery(field, value, compiler);
  }

  /** Returns the query for a term of a text or keyword field. */
  public static Query createTermQuery(SchemaField field, BytesRef term) {
    checkSearchable(field);
    if (!field.isIndexed()) {
      return SortedSetDocValuesField.newSlowExactQuery(field.getPath(), BytesRef.deepCopyOf(term));
    }
    Query query = new TermQuery(new Term(field.getPath(), field.addKey(term)));
    boolean isScored =
        field.getType() == FieldType.TEXT || field.getMapping().getBoolean("use_similarity", false);
    return isScored ? query : new ConstantScoreQuery(query);
  }

  Query createTermsQuery(SchemaField field, List<?> values) {
    checkSearchable(field);
    return field.getHandler().createTermsQuery(field, values, compiler);
  }

  Query createRangeQuery(SchemaField field, Range range) {
    checkSearchable(field);
    return field.getHandler().createRangeQuery(field, range, compiler);
  }

  /**
   * Returns the union of {@code queries}, each of which is a range of the field or matches nothing.
   */
  public static Query matchAnyRange(SchemaField field, List<Query> queries) {
    List<ColumnQuery.Condition> ranges =
        queries.stream()
            .filter(ColumnQuery.class::isInstance)
            .map(query -> ((ColumnQuery) query).getCondition())
            .toList();
    if (ranges.size() > MAX_RANGE_CLAUSE_COUNT) {
      return new RangeSetQuery(field.getPath(), ranges);
    }
    BooleanQuery.Builder anyValue = new BooleanQuery.Builder();
    queries.forEach(query -> anyValue.add(query, Occur.SHOULD));
    return new ConstantScoreQuery(anyValue.build());
  }

  public static ColumnQuery.TermRange createTermRange(SchemaField field, Range range) {
    String prefix = field.getTermPrefix();
    if (!prefix.isEmpty()) {
      // U+0001 is the successor of the last character of the prefix.
      return new ColumnQuery.TermRange(
          field.addKey(createTerm(field, Objects.toString(range.lower(), ""))),
          range.upper() == null
              ? new BytesRef(prefix.substring(0, prefix.length() - 1) + '\1')
              : field.addKey(createTerm(field, range.upper().toString())),
          range.lower() == null || range.includeLower(),
          range.upper() != null && range.includeUpper());
    }
    return new ColumnQuery.TermRange(
        range.lower() == null ? null : createTerm(field, range.lower().toString()),
        range.upper() == null ? null : createTerm(field, range.upper().toString()),
        range.includeLower(),
        range.includeUpper());
  }

  public static Query createColumnQuery(SchemaField field, ColumnQuery.TermRange range) {
    return new ColumnQuery(
        field.getPath(),
        range,
        () ->
            SortedSetDocValuesField.newSlowRangeQuery(
                field.getPath(),
                range.lower(),
                range.upper(),
                range.includeLower(),
                range.includeUpper()));
  }

  /** Returns the query for a range of a text or keyword field. */
  public static Query createTermRangeQuery(SchemaField field, Range request) {
    ColumnQuery.TermRange range = createTermRange(field, request);
    Query columnQuery = createColumnQuery(field, range);
    if (!field.isIndexed()) {
      return columnQuery;
    }
    BytesRef lower = range.lower();
    BytesRef upper = range.upper();
    PatternQueries.checkLength(
        Math.max(lower == null ? 0 : lower.length, upper == null ? 0 : upper.length));
    Query postingsQuery =
        new TermRangeQuery(
            field.getPath(),
            lower,
            upper,
            range.includeLower(),
            range.includeUpper(),
            TermUnionQuery.REWRITE);
    // The executor filters the column, and highlighters need the terms.
    return field.getType() == FieldType.KEYWORD && field.hasDocValues()
        ? new ConstantScoreQuery(new IndexOrDocValuesQuery(postingsQuery, columnQuery))
        : postingsQuery;
  }

  /** A query can repeat {@code text} for each field, so its term counts in {@link TaskMemory}. */
  public static BytesRef createTerm(SchemaField field, String text) {
    TaskMemory.reserveBytes((long) UnicodeUtil.MAX_UTF8_BYTES_PER_CHAR * text.length());
    return field.toTerm(text);
  }
}
