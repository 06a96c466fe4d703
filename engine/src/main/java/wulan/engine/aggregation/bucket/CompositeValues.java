package wulan.engine.aggregation.bucket;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationType.CompositeSource;
import wulan.api.aggregation.Rounding;
import wulan.api.aggregation.ValueFormat;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.DocumentBatch;
import wulan.engine.aggregation.source.ValueReader;
import wulan.engine.document.SchemaField;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.TermTable;

/** Iterates over the distinct values that one source of a {@code composite} gives a document. */
final class CompositeValues {
  final ValueReader reader;
  private final CompositeSource source;
  private final @Nullable RoundingCache roundedKeys;

  /** The batch's values; with a rounding, the bits of their keys. */
  private long[] values = {};

  private int valueCount;

  /** The selected document's values are {@code [start, end)}. */
  private int start;

  private int end;
  private int current;

  CompositeValues(AggregationContext context, CompositeSource source) {
    this.source = source;
    ValueReader.Usage usage =
        switch (source.rounding()) {
          case null -> ValueReader.Usage.KEYS;
          case Rounding.Date _ -> ValueReader.Usage.DATES;
          case Rounding.Numeric _ -> ValueReader.Usage.NUMBERS;
        };
    reader = new ValueReader(context, source.source(), "composite", usage);
    roundedKeys = source.rounding() == null ? null : new RoundingCache(context, source.rounding());
  }

  void readBatch(DocumentBatch batch) throws IOException {
    valueCount = reader.readValues(batch);
    values = reader.getValues();
    end = 0;
    if (roundedKeys != null) {
      roundedKeys.replaceByKeys(reader, valueCount);
    }
  }

  /** Selects the batch's next document, and returns the number of its distinct values. */
  int selectEntry(int entry) {
    int[] entries = reader.getEntries();
    int distinctCount = 0;
    for (start = end; end < valueCount && entries[end] == entry; end++) {
      distinctCount += end == start || values[end] != values[end - 1] ? 1 : 0;
    }
    return distinctCount == 0 && source.missingBucket() ? 1 : distinctCount;
  }

  /** Returns false if the document has no value, not even that of the missing bucket. */
  boolean selectFirstValue() {
    current = start;
    return start < end || source.missingBucket();
  }

  boolean selectNextValue() {
    do {
      current++;
    } while (current < end && values[current] == values[current - 1]);
    return current < end;
  }

  boolean isMissing() {
    return start == end;
  }

  long getValue() {
    return isMissing() ? 0 : values[current];
  }

  @Nullable Object getKey() {
    if (isMissing()) {
      return null;
    }
    return roundedKeys == null
        ? reader.toKey(values[current])
        : (Object) Double.longBitsToDouble(values[current]);
  }

  /**
   * Removes documents whose keys are all outside the inclusive range, in the source's order. It may
   * keep such documents too. A null key is no bound.
   */
  void retainBetween(
      SegmentIndex index, DocSet docs, @Nullable Object firstKey, @Nullable Object lastKey)
      throws IOException {
    SchemaField field = reader.findPlainField();
    Column column = field == null ? null : index.findColumn(field.getPath());
    if (column == null || source.missingBucket()) {
      return;
    }
    Object lowKey = source.descending() ? lastKey : firstKey;
    Object highKey = source.descending() ? firstKey : lastKey;
    long min = lowKey == null ? Long.MIN_VALUE : findBound(column, lowKey, false);
    long max = highKey == null ? Long.MAX_VALUE : findBound(column, highKey, true);
    if (min > max) {
      docs.resetSpan(0, 0);
    } else if (lowKey != null || highKey != null) {
      column.retainRange(docs, min, max);
    }
  }

  /** Returns a bound that includes every value of {@code column} that has {@code key}. */
  private long findBound(Column column, Object key, boolean isUpper) {
    TermTable terms = column.getTerms();
    if (terms != null) {
      int ordinal = terms.searchTerm(requireNonNull(reader.findTerm(key)));
      return ordinal >= 0 ? ordinal : -1L - ordinal - (isUpper ? 1 : 0);
    }
    double bound = ((Number) key).doubleValue();
    Rounding rounding = source.rounding();
    if (rounding != null && isUpper) {
      bound = rounding.getNextKey(bound);
      if (!rounding.isMonotonic(bound, rounding.getNextKey(bound))) {
        return Long.MAX_VALUE;
      }
    }
    // The margin exceeds the rounding errors of keys, and those of large longs as doubles.
    double scale = rounding instanceof Rounding.Numeric numeric ? numeric.offset() : 0;
    bound += (isUpper ? 1 : -1) * (1e-6 * (Math.abs(bound) + Math.abs(scale)) + 1);
    if (!Double.isFinite(bound)) {
      return isUpper ? Long.MAX_VALUE : Long.MIN_VALUE;
    }
    return reader.hasIntegerValues() ? (long) bound : reader.encodeBound(bound);
  }

  Object parseAfterValue(Object value) {
    if (reader.format.kind() == ValueFormat.Kind.DATE && value instanceof Number number) {
      // A response gives the key in the source's format if it has one, and else in milliseconds.
      return source.source().format() == null
          ? number
          : (Object) reader.parseNumber(Long.toString(number.longValue()), 0);
    }
    return source.rounding() == null
        ? reader.parseKey(value)
        : (Object) reader.parseNumber(value, 0);
  }
}
