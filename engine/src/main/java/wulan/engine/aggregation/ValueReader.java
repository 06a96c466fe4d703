package wulan.engine.aggregation;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.GeoFunction;
import wulan.api.aggregation.ValueFormat;
import wulan.api.aggregation.ValueFormat.Kind;
import wulan.api.aggregation.ValueSource;
import wulan.engine.column.EncodedPoints;
import wulan.engine.document.SchemaField;
import wulan.engine.index.Column;
import wulan.engine.query.NumericQueries;
import wulan.engine.search.HitFetcher;
import wulan.engine.store.MetaFields;
import wulan.runtime.WulanException;
import wulan.state.mapping.DateFormat;
import wulan.state.mapping.DateMath;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.GeoPoint;

/**
 * Reads the values of one field for batches of documents, as longs that mean the same in every
 * segment: a number is a sortable long, and a string is what the {@link Usage} says.
 */
final class ValueReader {
  enum Usage {
    /** A string is an index into this reader's list of distinct strings. */
    KEYS,
    /** A string is a hash that is the same on every node. */
    HASHES,
    /** Only the number of values matters. */
    PRESENCE,
    NUMBERS,
    /** Encoded geo points. */
    POINTS,
    /** Numbers, formatted as dates whatever the type of the field. */
    DATES
  }

  final ValueFormat format;

  /** The output of {@link #readValues}; the numbers of one document ascend. */
  long[] values = {};

  /** For each value, the index of its document in the batch. */
  int[] entries = {};

  private final AggregationContext context;
  private final Usage usage;
  private final @Nullable SchemaField field;
  private final boolean hasMissingValue;
  private final boolean readsIds;
  private final @Nullable GeoFunction geoFunction;
  private final long missingValue;
  private final boolean hasUnroundedMissingValue;

  /** Whether values become doubles, because the type of the field cannot hold {@code missing}. */
  private final boolean convertsToDouble;

  private final List<String> strings = new ArrayList<>();
  private final Map<String, Integer> stringIndices = new HashMap<>();
  private SortedNumericDocValues numbers = DocValues.emptySortedNumeric();
  private SortedSetDocValues terms = DocValues.emptySortedSet();

  /** By the segment's ordinal, the value + 1, or 0 if it has not been looked up. */
  private long[] valuesByOrdinal = {};

  /** The current segment, until its values are first read. */
  private @Nullable Segment unopenedSegment;

  /** The current segment's numbers, or its terms if they have {@link #termIds}. */
  private @Nullable Column column;

  private @Nullable TermIds termIds;

  /** By ID of {@link #vocabulary}, the value + 1, or 0 if it has not been looked up. */
  private long[] valuesByTermId = {};

  private @Nullable Vocabulary vocabulary;

  ValueReader(AggregationContext context, ValueSource source, String aggregationType, Usage usage) {
    this.context = context;
    this.usage = usage;
    geoFunction = source.geoFunction();
    boolean readsPoints = geoFunction != null || usage == Usage.POINTS;
    field =
        ValueSources.findField(
            context, source.field(), aggregationType, readsPoints ? Usage.POINTS : usage);

    // Every document has one string in _index and in _id, as it has in an unmapped field with
    // [missing]. The IDs replace that string unless only its presence matters.
    boolean isId = source.field().equals(MetaFields.ID);
    readsIds = isId && usage != Usage.PRESENCE;
    Object missing =
        isId || source.field().equals("_index")
            ? context.compiler.getIndexName()
            : source.missing();
    Kind kind = ValueSources.resolveKind(field, source, missing, usage);
    convertsToDouble =
        missing != null
            && !readsPoints
            && (kind == Kind.LONG
                ? findInteger(missing) == null
                : kind == Kind.DOUBLE && field != null && field.getType() != FieldType.DOUBLE);
    String pattern = source.format();
    if (kind == Kind.DATE) {
      pattern =
          pattern != null
              ? pattern
              : field == null ? DateFormat.DEFAULT_PATTERN : field.getDateFormat().getPattern();
      DateFormat.compilePattern(pattern);
      DateMath.parseZone(Objects.requireNonNullElse(source.timeZone(), "Z"));
    } else if (pattern != null && kind != Kind.UNMAPPED) {
      ValueSources.checkDecimalPattern(source.field(), kind, pattern);
    }
    format =
        new ValueFormat(
            convertsToDouble ? Kind.DOUBLE : kind,
            kind == Kind.UNMAPPED ? null : pattern,
            source.timeZone());
    hasMissingValue = missing != null;
    missingValue =
        missing == null
            ? 0
            : readsPoints
                ? convertNumber(
                    EncodedPoints.encodePoint(
                        GeoPoint.parsePoint(TextNode.valueOf(missing.toString()))))
                : parseValue(missing);
    hasUnroundedMissingValue =
        missing != null
            && format.kind() == Kind.DOUBLE
            && !readsPoints
            && !parseKey(missing).equals(parseIndexedKey(missing));
  }

  boolean hasStringKeys() {
    return format.kind() == Kind.STRING
        || format.kind() == Kind.IP
        || format.kind() == Kind.UNMAPPED;
  }

  /** Returns whether {@code value} is a {@code missing} number that the field cannot hold. */
  boolean isUnroundedValue(long value) {
    return hasUnroundedMissingValue && value == missingValue;
  }

  /** Returns the field if it is mapped and its values are used as they are, and null otherwise. */
  @Nullable SchemaField findPlainField() {
    return hasMissingValue || geoFunction != null ? null : field;
  }

  void beginSegment(Segment segment) {
    unopenedSegment = segment;
  }

  private void openSegment(Segment segment) throws IOException {
    column = field == null ? null : segment.findColumn(field.getPath());
    termIds =
        column != null && field != null && field.getType() == FieldType.KEYWORD
            ? TermIds.findIds(field.getPath(), column)
            : null;
    if (termIds != null) {
      if (termIds.vocabulary() != vocabulary) {
        vocabulary = termIds.vocabulary();
        Arrays.fill(valuesByTermId, 0);
      }
      valuesByTermId = context.growArray(valuesByTermId, termIds.vocabulary().getSize());
    } else if (column == null || hasStringKeys() || !column.isSingleValued()) {
      column = null;
      openDocValues(segment);
    }
  }

  private void openDocValues(Segment segment) throws IOException {
    if (field != null && hasStringKeys()) {
      terms = DocValues.getSortedSet(segment.leaf().reader(), field.getPath());
      if (usage != Usage.PRESENCE) {
        valuesByOrdinal = context.growArray(valuesByOrdinal, terms.getValueCount());
        Arrays.fill(valuesByOrdinal, 0, (int) terms.getValueCount(), 0);
      }
    } else if (field != null) {
      numbers = DocValues.getSortedNumeric(segment.leaf().reader(), field.getPath());
    }
  }

  /** Fills {@link #values} and {@link #entries}, and returns their length. */
  int readValues(DocumentBatch batch) throws IOException {
    if (readsIds) {
      return readIds(requireNonNull(unopenedSegment), batch);
    }
    if (unopenedSegment != null) {
      openSegment(unopenedSegment);
      unopenedSegment = null;
    }
    ensureCapacity(batch.size);
    if (column == null) {
      return readDocValues(batch);
    }
    return termIds == null
        ? readNumericColumn(column, batch)
        : readKeywordColumn(column, termIds, batch);
  }

  private void ensureCapacity(long minLength) {
    if (values.length < minLength) {
      values = context.growArray(values, minLength);
      entries = context.growArray(entries, values.length);
    }
  }

  private int readIds(Segment segment, DocumentBatch batch) throws IOException {
    ensureCapacity(batch.size);
    for (int entry = 0; entry < batch.size; entry++) {
      int rootDoc = HitFetcher.findRootDoc(segment.snapshot(), segment.leaf(), batch.docs[entry]);
      values[entry] = convertTerm(new BytesRef(segment.snapshot().getId(segment.leaf(), rootDoc)));
      entries[entry] = entry;
    }
    return batch.size;
  }

  private int readNumericColumn(Column numberColumn, DocumentBatch batch) {
    int length = 0;
    for (int entry = 0; entry < batch.size; entry++) {
      int index = numberColumn.findValueIndex(batch.docs[entry]);
      boolean hasValue = index != Column.NO_VALUE;
      if (hasValue || hasMissingValue) {
        values[length] = hasValue ? convertNumber(numberColumn.getValue(index)) : missingValue;
        entries[length++] = entry;
      }
    }
    return length;
  }

  private int readKeywordColumn(Column termColumn, TermIds ids, DocumentBatch batch) {
    int length = 0;
    for (int entry = 0; entry < batch.size; entry++) {
      int doc = batch.docs[entry];
      int start = termColumn.findValueIndex(doc);
      int count = start == Column.NO_VALUE ? 0 : termColumn.getValueCount(doc);
      ensureCapacity(length + count + 1L);
      for (int index = start; index < start + count; index++) {
        int id = ids.idsByOrdinal()[(int) termColumn.getValue(index)];
        if (valuesByTermId[id] == 0) {
          valuesByTermId[id] = convertTerm(new BytesRef(ids.vocabulary().getTerm(id))) + 1;
        }
        values[length] = valuesByTermId[id] - 1;
        entries[length++] = entry;
      }
      if (count == 0 && hasMissingValue) {
        values[length] = missingValue;
        entries[length++] = entry;
      }
    }
    return length;
  }

  private int readDocValues(DocumentBatch batch) throws IOException {
    boolean readsTerms = hasStringKeys();
    int length = 0;
    int previousStart = 0;
    for (int entry = 0; entry < batch.size; entry++) {
      int doc = batch.docs[entry];
      boolean isRepeated = entry > 0 && batch.docs[entry - 1] == doc;
      int count;
      if (isRepeated) {
        count = length - previousStart;
      } else if (readsTerms) {
        count = terms.advanceExact(doc) ? terms.docValueCount() : 0;
      } else {
        count = numbers.advanceExact(doc) ? numbers.docValueCount() : 0;
      }
      ensureCapacity(length + count + 1L);
      int start = length;
      for (int i = 0; i < count; i++) {
        values[length] =
            isRepeated
                ? values[previousStart + i]
                : readsTerms ? lookUpTerm(terms.nextOrd()) : convertNumber(numbers.nextValue());
        entries[length++] = entry;
      }
      if (geoFunction != null) {
        Arrays.sort(values, start, length);
      }
      if (count == 0 && hasMissingValue) {
        values[length] = missingValue;
        entries[length++] = entry;
      }
      previousStart = start;
    }
    return length;
  }

  /** Passes every value of the segment to {@code consumer}; {@link #beginSegment} must follow. */
  void visitAllValues(Segment segment, LongConsumer consumer) throws IOException {
    openDocValues(segment);
    for (long ordinal = 0; ordinal < terms.getValueCount(); ordinal++) {
      consumer.accept(lookUpTerm(ordinal));
    }
    while (field != null
        && !hasStringKeys()
        && numbers.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
      for (int i = 0; i < numbers.docValueCount(); i++) {
        consumer.accept(convertNumber(numbers.nextValue()));
      }
    }
    if (hasMissingValue && !readsIds) {
      consumer.accept(missingValue);
    }
  }

  double toDouble(long value) {
    if (field == null || convertsToDouble || geoFunction != null) {
      return format.kind() == Kind.DOUBLE
          ? NumericUtils.sortableLongToDouble(value)
          : (double) value;
    }
    return field.toDouble(value);
  }

  /** Returns the key of a bucket; see {@link ValueFormat.Kind}. */
  Object toKey(long value) {
    if (hasStringKeys()) {
      return strings.get((int) value);
    }
    return format.kind() == Kind.DOUBLE ? (Object) toDouble(value) : (Object) value;
  }

  /** Converts a value that the reader can return to the form in which {@link #readValues} does. */
  private long parseValue(Object value) {
    String text = value.toString();
    return switch (format.kind()) {
      case STRING, UNMAPPED -> convertTerm(new BytesRef(text));
      case IP -> convertTerm(SchemaField.encodeAddress(text));
      case DATE -> (long) parseDate(value, 0);
      case BOOLEAN -> text.equals("1") ? 1 : text.equals("0") ? 0 : SchemaField.parseBoolean(text);
      case LONG -> requireNonNull(findInteger(value));
      case DOUBLE -> NumericUtils.doubleToSortableLong(parseNumber(value, 0));
    };
  }

  /**
   * Converts a value of the request to a bucket key without rounding it, so the key of an integer
   * field is a {@code Double} if the value is a fraction or out of range.
   */
  Object parseKey(Object value) {
    return switch (format.kind()) {
      case LONG -> Objects.<Object>requireNonNullElse(findInteger(value), parseNumber(value, 0));
      case DOUBLE -> parseNumber(value, 0);
      default -> toKey(parseValue(value));
    };
  }

  /** Returns the key of the documents that were indexed with {@code value}. */
  Object parseIndexedKey(Object value) {
    Object key = parseKey(value);
    return key instanceof Double number && field != null && field.getType().isFloatingPoint()
        ? (Object) NumericQueries.roundValue(field, number)
        : key;
  }

  /** Returns whether {@link #readValues} returns integers, instead of the bits of other numbers. */
  boolean hasIntegerValues() {
    return format.kind() != Kind.DOUBLE && (field == null || !field.getType().isFloatingPoint());
  }

  /** Converts a bound to a floating-point value, with the rounding of a range query. */
  long encodeBound(double bound) {
    if (field == null || geoFunction != null) {
      return NumericUtils.doubleToSortableLong(bound);
    }
    double rounded = NumericQueries.roundBound(field, bound);
    return convertsToDouble || field.getType() == FieldType.DOUBLE
        ? NumericUtils.doubleToSortableLong(rounded)
        : NumericUtils.floatToSortableInt((float) rounded);
  }

  /**
   * Parses a date. For a date field, a number is read in the format, such as {@code epoch_second}.
   */
  double parseDate(@Nullable Object value, double defaultValue) {
    return parseNumber(
        value instanceof Number number && field != null && field.getType() == FieldType.DATE
            ? Long.toString(number.longValue())
            : value,
        defaultValue);
  }

  /** Parses a bound, which for a date field is a date, date math or epoch milliseconds. */
  double parseNumber(@Nullable Object value, double defaultValue) {
    if (value == null || value instanceof Number) {
      return value == null ? defaultValue : ((Number) value).doubleValue();
    } else if (format.kind() == Kind.DATE) {
      DateFormat dateFormat = DateFormat.compilePattern(requireNonNull(format.pattern()));
      return (double) context.compiler.parseDate(value, dateFormat, format.timeZone(), false);
    }
    try {
      double number = Double.parseDouble(value.toString());
      if (!Double.isNaN(number)) {
        return number;
      }
    } catch (NumberFormatException _) {
      // Reported below.
    }
    throw WulanException.createIllegalArgument("failed to parse [" + value + "] as a number");
  }

  /** Returns {@code value} as a long, or null if it is a fraction or out of range. */
  private static @Nullable Long findInteger(Object value) {
    try {
      return value instanceof Long integer
          ? integer
          : NumericQueries.parseDecimal(value.toString()).longValueExact();
    } catch (ArithmeticException _) {
      return null;
    }
  }

  private long convertNumber(long value) {
    if (geoFunction != null) {
      return GeoValues.applyFunction(geoFunction, value);
    }
    return convertsToDouble
        ? NumericUtils.doubleToSortableLong(requireNonNull(field).toDouble(value))
        : value;
  }

  private long lookUpTerm(long ordinal) throws IOException {
    if (usage == Usage.PRESENCE) {
      return 0;
    } else if (valuesByOrdinal[(int) ordinal] == 0) {
      valuesByOrdinal[(int) ordinal] = convertTerm(terms.lookupOrd(ordinal)) + 1;
    }
    return valuesByOrdinal[(int) ordinal] - 1;
  }

  private long convertTerm(BytesRef term) {
    if (usage != Usage.KEYS) {
      return StringHelper.murmurhash3_x64_128(term.bytes, term.offset, term.length, 0)[0];
    }
    return internString(
        format.kind() == Kind.IP
            ? HexFormat.of().formatHex(term.bytes, term.offset, term.offset + term.length)
            : term.utf8ToString());
  }

  /** Returns the value that stands for the string {@code key}. */
  long internString(String key) {
    Integer index = stringIndices.putIfAbsent(key, strings.size());
    if (index != null) {
      return index;
    }
    context.reserveBytes(100L + key.length());
    strings.add(key);
    return strings.size() - 1L;
  }
}
