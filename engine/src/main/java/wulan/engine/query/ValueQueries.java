package wulan.engine.query;

import java.util.List;
import java.util.LongSummaryStatistics;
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
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query.Range;
import wulan.engine.column.ColumnQuery;
import wulan.engine.document.SchemaField;
import wulan.runtime.WulanException;
import wulan.runtime.memory.TaskMemory;
import wulan.state.mapping.DateFormat;
import wulan.state.mapping.FieldType;

/** Creates the queries for exact values and ranges, by the type of the field. */
final class ValueQueries {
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
    String text = value.toString();
    return switch (field.getType().getFamily()) {
      case STRING -> createTermQuery(field, createTerm(field, text));
      case DATE -> createRangeQuery(field, new Range("", value, value, true, true, null, null));
      case IP -> createAddressQuery(field, text);
      case INTEGRAL, FLOATING_POINT, BOOLEAN -> createTermsQuery(field, List.of(value));
      case GEO_POINT, BINARY, CONTAINER, ALIAS -> throw createTypeFailure(field, "term");
    };
  }

  /** Returns the query for a term of a text or keyword field. */
  static Query createTermQuery(SchemaField field, BytesRef term) {
    checkSearchable(field);
    if (!field.isIndexed()) {
      return SortedSetDocValuesField.newSlowExactQuery(field.getPath(), BytesRef.deepCopyOf(term));
    }
    Query query = new TermQuery(new Term(field.getPath(), term));
    boolean isScored =
        field.getType() == FieldType.TEXT || field.getMapping().getBoolean("use_similarity", false);
    return isScored ? query : new ConstantScoreQuery(query);
  }

  Query createTermsQuery(SchemaField field, List<?> values) {
    checkSearchable(field);
    String path = field.getPath();
    List<String> texts = values.stream().map(Object::toString).toList();
    return switch (field.getType().getFamily()) {
      case BOOLEAN -> {
        LongSummaryStatistics flags =
            texts.stream().mapToLong(field::toSortableLong).summaryStatistics();
        yield NumericQueries.createRangeQuery(field, flags.getMin(), flags.getMax());
      }
      case STRING -> {
        List<BytesRef> terms = texts.stream().map(field::toTerm).toList();
        yield field.isIndexed()
            ? TermUnionQuery.createSetQuery(path, terms)
            : SortedSetDocValuesField.newSlowSetQuery(path, terms);
      }
      case DATE, IP -> {
        List<Query> queries = values.stream().map(value -> createTermQuery(field, value)).toList();
        List<ColumnQuery.Condition> ranges =
            queries.stream()
                .filter(ColumnQuery.class::isInstance)
                .map(query -> ((ColumnQuery) query).getCondition())
                .toList();
        if (ranges.size() > MAX_RANGE_CLAUSE_COUNT) {
          yield new RangeSetQuery(path, ranges);
        }
        BooleanQuery.Builder anyValue = new BooleanQuery.Builder();
        queries.forEach(query -> anyValue.add(query, Occur.SHOULD));
        yield new ConstantScoreQuery(anyValue.build());
      }
      case GEO_POINT, BINARY, CONTAINER, ALIAS -> throw createTypeFailure(field, "term");
      case INTEGRAL, FLOATING_POINT -> NumericQueries.createSetQuery(field, texts);
    };
  }

  Query createRangeQuery(SchemaField field, Range range) {
    checkSearchable(field);
    return switch (field.getType().getFamily()) {
      case STRING, IP ->
          createTermRangeQuery(
              field,
              range.lower() == null ? null : createTerm(field, range.lower().toString()),
              range.upper() == null ? null : createTerm(field, range.upper().toString()),
              range.includeLower(),
              range.includeUpper());
      case DATE -> createDateRangeQuery(field, range);
      case GEO_POINT, BINARY, CONTAINER, ALIAS -> throw createTypeFailure(field, "range");
      case INTEGRAL, FLOATING_POINT, BOOLEAN -> NumericQueries.createRangeQuery(field, range);
    };
  }

  private Query createDateRangeQuery(SchemaField field, Range range) {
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
    return NumericQueries.createRangeQuery(field, min, max);
  }

  private static Query createTermRangeQuery(
      SchemaField field,
      @Nullable BytesRef lower,
      @Nullable BytesRef upper,
      boolean includeLower,
      boolean includeUpper) {
    String path = field.getPath();
    Query columnQuery =
        new ColumnQuery(
            path,
            new ColumnQuery.TermRange(lower, upper, includeLower, includeUpper),
            () ->
                SortedSetDocValuesField.newSlowRangeQuery(
                    path, lower, upper, includeLower, includeUpper));
    if (!field.isIndexed() || field.getType() == FieldType.IP) {
      return columnQuery;
    }
    PatternQueries.checkLength(
        Math.max(lower == null ? 0 : lower.length, upper == null ? 0 : upper.length));
    Query postingsQuery =
        new TermRangeQuery(path, lower, upper, includeLower, includeUpper, TermUnionQuery.REWRITE);
    // The executor filters the column, and highlighters need the terms.
    return field.getType() == FieldType.KEYWORD && field.hasDocValues()
        ? new ConstantScoreQuery(new IndexOrDocValuesQuery(postingsQuery, columnQuery))
        : postingsQuery;
  }

  /** Matches one address, or a block in CIDR notation. */
  private static Query createAddressQuery(SchemaField field, String text) {
    String[] parts = text.split("/", 2);
    BytesRef lower = field.toTerm(parts[0]);
    BytesRef upper = BytesRef.deepCopyOf(lower);
    int addressBitCount = parts[0].contains(":") ? 128 : 32;
    int prefixLength = parts.length == 1 ? addressBitCount : Integer.parseInt(parts[1]);
    if (prefixLength < 0 || prefixLength > addressBitCount) {
      throw WulanException.createIllegalArgument("illegal prefix length in [" + text + "]");
    }
    for (int bit = 128 - addressBitCount + prefixLength; bit < 128; bit++) {
      lower.bytes[bit / 8] &= (byte) ~(0x80 >> (bit % 8));
      upper.bytes[bit / 8] |= (byte) (0x80 >> (bit % 8));
    }
    return createTermRangeQuery(field, lower, upper, true, true);
  }

  private static WulanException createTypeFailure(SchemaField field, String queryType) {
    return WulanException.createIllegalArgument(
        "Field ["
            + field.getPath()
            + "] of type ["
            + field.getType().getTypeName()
            + "] does not support "
            + queryType
            + " queries");
  }

  /** A query can repeat {@code text} for each field, so its term counts in {@link TaskMemory}. */
  static BytesRef createTerm(SchemaField field, String text) {
    TaskMemory.reserveBytes((long) UnicodeUtil.MAX_UTF8_BYTES_PER_CHAR * text.length());
    return field.toTerm(text);
  }
}
