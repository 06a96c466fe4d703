package wulan.engine.query;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query.Range;
import wulan.engine.column.ColumnQuery;
import wulan.engine.document.SchemaField;
import wulan.runtime.WulanException;
import wulan.state.mapping.FieldType;

/** Creates queries on the sortable longs of number, date and boolean fields. */
public final class NumericQueries {
  private static final int MAX_NUMBER_LENGTH = 1000;

  /** An inclusive range of sortable longs; empty if {@code min > max}. */
  public record SortableRange(long min, long max) {
    public static final SortableRange EMPTY = new SortableRange(1, 0);

    public boolean containsValue(long value) {
      return value >= min && value <= max;
    }
  }

  private NumericQueries() {}

  /** Returns the values that {@code range} matches, given the ceiling and floor of each bound. */
  static SortableRange resolveRange(Range range, Function<String, SortableRange> resolver) {
    long min = Long.MIN_VALUE;
    long max = Long.MAX_VALUE;
    if (range.lower() != null) {
      SortableRange bound = resolver.apply(range.lower().toString());
      if (!range.includeLower() && bound.max() == Long.MAX_VALUE) {
        return SortableRange.EMPTY;
      }
      min = range.includeLower() ? bound.min() : bound.max() + 1;
    }
    if (range.upper() != null) {
      SortableRange bound = resolver.apply(range.upper().toString());
      if (!range.includeUpper() && bound.min() == Long.MIN_VALUE) {
        return SortableRange.EMPTY;
      }
      max = range.includeUpper() ? bound.max() : bound.min() - 1;
    }
    return new SortableRange(min, max);
  }

  /** As {@link #resolveRange} for a numeric field, on which a bound can be infinite. */
  static SortableRange resolveNumberRange(Range range, Function<String, SortableRange> resolver) {
    int lowerSign = getInfinitySign(range.lower());
    int upperSign = getInfinitySign(range.upper());
    SortableRange finiteRange =
        resolveRange(
            new Range(
                range.field(),
                lowerSign == 0 ? range.lower() : null,
                upperSign == 0 ? range.upper() : null,
                range.includeLower(),
                range.includeUpper(),
                null,
                null),
            resolver);
    return lowerSign > 0 || upperSign < 0 ? SortableRange.EMPTY : finiteRange;
  }

  /** Returns the sign of {@code bound} if it is infinite, and 0 otherwise. */
  private static int getInfinitySign(@Nullable Object bound) {
    return switch (String.valueOf(bound).strip().toLowerCase(Locale.ROOT)) {
      case "infinity", "+infinity" -> 1;
      case "-infinity" -> -1;
      default -> 0;
    };
  }

  /**
   * Returns the number that a floating-point field holds for {@code number}, or an infinity if that
   * is beyond the range of its type. Queries and aggregations round their bounds with it.
   */
  public static double roundValue(SchemaField field, double number) {
    if (!field.getType().isFloatingPoint()) {
      return number;
    }
    // Only a double can have a scaling factor.
    return field.getType() == FieldType.DOUBLE && Double.isFinite(number)
        ? field.toDouble(field.toSortableLong(Double.toString(number)))
        : field.getType().roundValue(number);
  }

  static Query createRangeQuery(SchemaField field, Range range) {
    SortableRange sortableRange =
        field.getType().isNumeric()
            ? resolveNumberRange(range, text -> resolveBound(field, text))
            : resolveRange(range, text -> resolveValue(field, text));
    return createRangeQuery(field, sortableRange.min(), sortableRange.max());
  }

  /** As {@link #resolveValue}, and accepts a number beyond the range of a floating-point type. */
  private static SortableRange resolveBound(SchemaField field, String text) {
    if (field.getType().isIntegral()) {
      return resolveInteger(field.getType(), text);
    }
    long value = field.toSortableBound(text);
    return new SortableRange(value, value);
  }

  static Query createRangeQuery(SchemaField field, long min, long max) {
    String path = field.getPath();
    if (min > max) {
      return Compilation.MATCH_NONE;
    } else if (field.getType() == FieldType.BOOLEAN && field.isIndexed()) { // A boolean is scored.
      return createBooleanQuery(field, min, max);
    }
    return new ColumnQuery(
        path,
        new ColumnQuery.Range(min, max),
        () -> SortedNumericDocValuesField.newSlowRangeQuery(path, min, max));
  }

  private static Query createBooleanQuery(SchemaField field, long min, long max) {
    List<BytesRef> terms = new ArrayList<>();
    for (long value = Math.max(0, min); value <= Math.min(1, max); value++) {
      terms.add(field.toTerm(Boolean.toString(value == 1)));
    }
    return terms.size() == 1
        ? new TermQuery(new Term(field.getPath(), terms.getFirst()))
        : TermUnionQuery.createSetQuery(field.getPath(), terms);
  }

  /** Returns the sortable longs of those of {@code values} whose ceiling and floor are equal. */
  static long[] listExactValues(List<?> values, Function<String, SortableRange> resolver) {
    return values.stream()
        .map(value -> resolver.apply(value.toString()))
        .filter(range -> range.min() == range.max())
        .mapToLong(SortableRange::min)
        .toArray();
  }

  static Query createSetQuery(SchemaField field, List<String> texts) {
    long[] values = listExactValues(texts, text -> resolveValue(field, text));
    String path = field.getPath();
    if (values.length <= 1) {
      return values.length == 0
          ? Compilation.MATCH_NONE
          : createRangeQuery(field, values[0], values[0]);
    }
    return new ColumnQuery(
        path,
        new ColumnQuery.ValueSet(Arrays.stream(values).boxed().toList()),
        () -> SortedNumericDocValuesField.newSlowSetQuery(path, values));
  }

  /**
   * Returns the ceiling and the floor of a value; they differ for a fraction on an integer field.
   */
  private static SortableRange resolveValue(SchemaField field, String text) {
    FieldType type = field.getType();
    if (!type.isIntegral()) {
      long value = field.toSortableLong(text);
      return new SortableRange(value, value);
    }
    return resolveInteger(type, text);
  }

  /** Returns the ceiling and the floor of a number; one that no integer type holds is a 400. */
  static SortableRange resolveInteger(FieldType type, String text) {
    BigDecimal number = parseDecimal(text);
    long limit = type == FieldType.LONG ? Long.MAX_VALUE : Integer.MAX_VALUE;
    if (number.compareTo(BigDecimal.valueOf(limit)) > 0
        || number.compareTo(BigDecimal.valueOf(-limit - 1)) < 0) {
      throw WulanException.createIllegalArgument(
          "Value [" + text + "] is out of range for type [" + type.getTypeName() + "]");
    } else if (number.abs().compareTo(BigDecimal.ONE) < 0) {
      // Rounding a number such as 1e-999999999 would compute a huge power of ten.
      int sign = number.signum();
      return new SortableRange(sign > 0 ? 1 : 0, sign < 0 ? -1 : 0);
    }
    return new SortableRange(
        number.setScale(0, RoundingMode.CEILING).longValue(),
        number.setScale(0, RoundingMode.FLOOR).longValue());
  }

  /** Parses a decimal number exactly; else a 400. */
  public static BigDecimal parseDecimal(String text) {
    try {
      if (text.length() <= MAX_NUMBER_LENGTH) {
        return new BigDecimal(text.strip());
      }
    } catch (NumberFormatException _) {
      // Reported below.
    }
    throw WulanException.createIllegalArgument("For input string: \"" + text + "\"");
  }
}
