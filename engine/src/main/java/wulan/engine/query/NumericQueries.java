package wulan.engine.query;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.search.Query;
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

    public static SortableRange ofValue(long value) {
      return new SortableRange(value, value);
    }

    public boolean containsValue(long value) {
      return value >= min && value <= max;
    }
  }

  private NumericQueries() {}

  /** Returns the values that {@code range} matches, given the ceiling and floor of each bound. */
  public static SortableRange resolveRange(Range range, Function<String, SortableRange> resolver) {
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
  public static SortableRange resolveNumberRange(
      Range range, Function<String, SortableRange> resolver) {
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
    if (bound == null || bound instanceof Long) {
      return 0;
    }
    return switch (bound.toString().strip().toLowerCase(Locale.ROOT)) {
      case "infinity", "+infinity" -> 1;
      case "-infinity" -> -1;
      default -> 0;
    };
  }

  public static Query createRangeQuery(SchemaField field, SortableRange range) {
    String path = field.getPath();
    long min = range.min();
    long max = range.max();
    if (min > max) {
      return Compilation.MATCH_NONE;
    }
    return new ColumnQuery(
        path,
        new ColumnQuery.Range(min, max),
        () -> SortedNumericDocValuesField.newSlowRangeQuery(path, min, max));
  }

  /** Returns the sortable longs of those of {@code values} whose ceiling and floor are equal. */
  public static long[] listExactValues(List<?> values, Function<String, SortableRange> resolver) {
    return values.stream()
        .map(value -> resolver.apply(value.toString()))
        .filter(range -> range.min() == range.max())
        .mapToLong(SortableRange::min)
        .toArray();
  }

  public static Query createSetQuery(SchemaField field, long[] values) {
    String path = field.getPath();
    if (values.length <= 1) {
      return values.length == 0
          ? Compilation.MATCH_NONE
          : createRangeQuery(field, SortableRange.ofValue(values[0]));
    }
    return new ColumnQuery(
        path,
        new ColumnQuery.ValueSet(Arrays.stream(values).boxed().toList()),
        () -> SortedNumericDocValuesField.newSlowSetQuery(path, values));
  }

  /** Returns the ceiling and the floor of a number; one that no integer type holds is a 400. */
  public static SortableRange resolveInteger(FieldType type, String text) {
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
