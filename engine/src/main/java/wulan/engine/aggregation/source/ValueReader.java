package wulan.engine.aggregation.source;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.GeoFunction;
import wulan.api.aggregation.ValueFormat;
import wulan.api.aggregation.ValueFormat.Kind;
import wulan.api.aggregation.ValueSource;
import wulan.api.script.Script;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.DocumentBatch;
import wulan.engine.aggregation.Segment;
import wulan.engine.aggregation.bucket.BucketTable;
import wulan.engine.aggregation.terms.TermHashes;
import wulan.engine.aggregation.terms.TermIds;
import wulan.engine.aggregation.terms.TermPartition;
import wulan.engine.aggregation.terms.TermValues;
import wulan.engine.aggregation.terms.TermsSelection;
import wulan.engine.aggregation.terms.Vocabulary;
import wulan.engine.column.EncodedPoints;
import wulan.engine.document.SchemaField;
import wulan.engine.field.BooleanHandler;
import wulan.engine.field.IpHandler;
import wulan.engine.field.NumberHandler;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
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
public final class ValueReader implements TermsSelection.KeyOrder {
  public enum Usage {
    /** A string is an ID of the field's {@link Vocabulary}. */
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

  public final ValueFormat format;

  private final AggregationContext context;
  private final @Nullable SchemaField field;
  private final DateFormat dateFormat;
  private final boolean hasMissingValue;
  private final boolean readsIds;
  private final @Nullable GeoFunction geoFunction;
  private final long missingValue;
  private final boolean hasUnroundedMissingValue;

  /** Whether values become doubles, because the type of the field cannot hold {@code missing}. */
  private final boolean convertsToDouble;

  private final ColumnReader columnReader;
  private final TermPartition partition;

  /** Null if the values are numbers, or only their presence matters. */
  private final @Nullable TermValues termValues;

  private final @Nullable LongUnaryOperator pointConverter;
  private final @Nullable ScriptValues scriptValues;

  /** The current segment, until its values are first read. */
  private @Nullable Segment unopenedSegment;

  private @Nullable Column column;
  private double[] doubles = {};

  public ValueReader(
      AggregationContext context, ValueSource source, String aggregationType, Usage usage) {
    this(context, source, aggregationType, usage, TermPartition.ALL);
  }

  /** Reads only the values in {@code partition}. A partial one requires {@link Usage#KEYS}. */
  public ValueReader(
      AggregationContext context,
      ValueSource source,
      String aggregationType,
      Usage usage,
      TermPartition partition) {
    this.partition = partition;
    this.context = context;
    geoFunction = source.geoFunction();
    boolean readsPoints = geoFunction != null || usage == Usage.POINTS;
    Script script = source.script();
    SchemaField mappedField =
        ValueSources.findField(
            context, source.field(), aggregationType, readsPoints ? Usage.POINTS : usage);
    field = script == null ? mappedField : null;

    // Every document has one string in _index and in _id, as it has in an unmapped field with
    // [missing]. The IDs replace that string unless only its presence matters.
    boolean isId = script == null && source.field().equals(MetaFields.ID);
    readsIds = isId && usage != Usage.PRESENCE;
    boolean isMetaField = isId || (script == null && source.field().equals("_index"));
    Object missing = isMetaField ? context.compiler.getIndexName() : source.missing();
    if (field != null
        && context.compiler.getSchema().hasNestedFields()
        && field.getMapping().findConstant() != null) {
      // Nested documents have the value without indexing it.
      missing = field.getMapping().findConstant();
    }
    Kind kind =
        script != null
            ? ScriptValues.resolveKind(mappedField, source, usage)
            : ValueSources.resolveKind(field, source, missing, usage);
    convertsToDouble =
        missing != null
            && !readsPoints
            && (kind == Kind.LONG
                ? findInteger(missing) == null
                : kind == Kind.DOUBLE && field != null && field.getType() != FieldType.DOUBLE);
    String pattern = source.format();
    DateFormat fieldFormat = mappedField == null ? DateFormat.DEFAULT : mappedField.getDateFormat();
    dateFormat = kind == Kind.DATE ? fieldFormat.withRequestPattern(pattern) : DateFormat.DEFAULT;
    if (kind == Kind.DATE) {
      pattern = dateFormat.getPrintPattern();
      DateMath.parseZone(Objects.requireNonNullElse(source.timeZone(), "Z"));
    } else if (kind == Kind.UNMAPPED) {
      // The pattern can be that of a date field in another index.
      pattern = pattern != null && ValueSources.isDecimalPattern(pattern) ? pattern : null;
    } else if (kind == Kind.STRING && field == null && !isMetaField) {
      pattern = null;
    } else if (pattern != null) {
      ValueSources.checkDecimalPattern(source.field(), kind, pattern);
    }
    format =
        new ValueFormat(
            convertsToDouble ? Kind.DOUBLE : kind,
            pattern,
            source.timeZone(),
            dateFormat.getLocaleTag());
    columnReader = new ColumnReader(context);
    pointConverter = geoFunction == null ? null : GeoValues.createConverter(geoFunction);
    if (!hasStringKeys() || usage == Usage.PRESENCE) {
      termValues = null;
    } else {
      termValues =
          usage == Usage.KEYS
              ? new TermIds(
                  context,
                  script != null ? "" : field == null ? source.field() : field.getPath(),
                  partition)
              : new TermHashes(context);
    }
    scriptValues =
        script == null
            ? null
            : new ScriptValues(
                context, source, script, format.kind(), columnReader, this::convertTerm);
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

  /** Returns whether {@link #isUnroundedValue} can be true. */
  public boolean hasUnroundedValue() {
    return hasUnroundedMissingValue;
  }

  /** Returns whether {@code value} is a {@code missing} number that the field cannot hold. */
  public boolean isUnroundedValue(long value) {
    return hasUnroundedMissingValue && value == missingValue;
  }

  /** Returns the field if it is mapped and its values are used as they are, and null otherwise. */
  public @Nullable SchemaField findPlainField() {
    return hasMissingValue || geoFunction != null ? null : field;
  }

  public void beginSegment(Segment segment) {
    unopenedSegment = segment;
  }

  /** Returns the current segment's column, or null if it has no value. */
  private @Nullable Column openColumn() throws IOException {
    if (unopenedSegment != null) {
      column = field == null ? null : unopenedSegment.findColumn(field.getPath());
      unopenedSegment = null;
      if (column != null && termValues != null) {
        termValues.bindTable(requireNonNull(column.getTerms()));
      }
    }
    return column;
  }

  /** Fills {@link #getValues} and {@link #getEntries}, and returns their length. */
  public int readValues(DocumentBatch batch) throws IOException {
    int length = readAllPartitions(batch);
    return partition.isPartial() ? columnReader.retainValues(length, this::isInPartition) : length;
  }

  private boolean isInPartition(long value) {
    return hasStringKeys() ? value != TermIds.OTHER_PARTITION : partition.containsNumber(value);
  }

  /** Returns the most terms that a batch, the vocabulary or {@code segment} is known to have. */
  public int countKnownTerms(Segment segment) throws IOException {
    int batchValueCount = isSingleValued() ? 0 : columnReader.values.length;
    if (!hasStringKeys()) {
      return batchValueCount;
    }
    Column source = field == null ? null : segment.findColumn(field.getPath());
    return Math.max(
        Math.max(batchValueCount, getTermIds().getIdCount()),
        source == null ? 0 : requireNonNull(source.getTerms()).getTermCount());
  }

  private int readAllPartitions(DocumentBatch batch) throws IOException {
    if (readsIds) {
      return readIds(requireNonNull(unopenedSegment), batch);
    }
    Column source = scriptValues == null ? openColumn() : null;
    int length =
        scriptValues == null ? 0 : scriptValues.readValues(requireNonNull(unopenedSegment), batch);
    if (source != null) {
      length = columnReader.readColumn(source, batch);
      convertValues(columnReader.values, length);
      if (geoFunction != null && !source.isSingleValued()) {
        columnReader.sortValues(length);
      }
    }
    return hasMissingValue
        ? columnReader.insertMissingValues(length, batch.size, missingValue)
        : length;
  }

  /** Fills {@link #getValues} with the segment's terms that have a count; returns their number. */
  public int readCountedTerms(int[] countsByOrdinal, int termCount) throws IOException {
    openColumn();
    columnReader.ensureCapacity(termCount);
    int length = 0;
    for (int ordinal = 0; ordinal < termCount; ordinal++) {
      columnReader.values[length] = ordinal;
      length += Integer.signum(countsByOrdinal[ordinal]);
    }
    convertValues(columnReader.values, length);
    return length;
  }

  /** Returns whether {@link #readValues} has returned at most one value for each entry. */
  public boolean isSingleValued() {
    return scriptValues != null
        ? scriptValues.isSingleValued()
        : column == null || column.isSingleValued();
  }

  /** Returns the output of {@link #readValues}; the numbers of one document ascend. */
  public long[] getValues() {
    return columnReader.values;
  }

  /** Returns, for each value, the index of its document in the batch. */
  public int[] getEntries() {
    return columnReader.entries;
  }

  /** Returns {@link #toDouble} of the first {@code count} values. */
  public double[] getDoubles(int count) {
    doubles = context.growArray(doubles, count);
    long[] values = columnReader.values;
    if (hasIntegerValues()) {
      for (int i = 0; i < count; i++) {
        doubles[i] = (double) values[i];
      }
    } else {
      for (int i = 0; i < count; i++) {
        doubles[i] = toDouble(values[i]);
      }
    }
    return doubles;
  }

  private void convertValues(long[] values, int count) {
    if (termValues != null) {
      termValues.convertOrdinals(values, count);
    } else if (geoFunction != null || convertsToDouble) {
      for (int i = 0; i < count; i++) {
        values[i] = convertNumber(values[i]);
      }
    }
  }

  private int readIds(Segment segment, DocumentBatch batch) throws IOException {
    columnReader.ensureCapacity(batch.size);
    for (int entry = 0; entry < batch.size; entry++) {
      int rootDoc = HitFetcher.findRootDoc(segment.snapshot(), segment.leaf(), batch.docs[entry]);
      columnReader.values[entry] =
          convertTerm(new BytesRef(segment.snapshot().getId(segment.leaf(), rootDoc)));
      columnReader.entries[entry] = entry;
    }
    return batch.size;
  }

  /**
   * Adds the values of the live documents of {@code segment} to {@code table}, under parent 0 and
   * without a count. {@link #beginSegment} must follow.
   */
  public void addLiveValues(Segment segment, BucketTable table) throws IOException {
    LongConsumer consumer =
        value -> {
          if (isInPartition(value)) {
            table.addDocuments(0, value, 0);
          }
        };
    beginSegment(segment);
    DocSet docs = context.workspace.acquireSet();
    segment.getSearchSegment().findLiveDocs(docs);
    if (hasMissingValue && !readsIds && docs.trimSpan()) {
      consumer.accept(missingValue);
    }
    Column source = openColumn();
    if (source != null) {
      source.retainPresent(docs);
      if (source.getTerms() != null) {
        LiveTermFinder.addTerms(context, source, docs, getTermIds(), table);
      } else {
        visitNumbers(source, docs, consumer);
      }
    }
    context.workspace.returnSet(docs);
  }

  private void visitNumbers(Column source, DocSet docs, LongConsumer consumer) {
    for (int doc = docs.findNextDoc(0);
        doc != DocIdSetIterator.NO_MORE_DOCS;
        doc = docs.findNextDoc(doc + 1)) {
      context.cancellation.countSteps(1);
      int index = source.findValueIndex(doc);
      for (int end = index + source.getValueCount(doc); index < end; index++) {
        consumer.accept(convertNumber(source.getValue(index)));
      }
    }
  }

  /** Requires {@link #hasStringKeys} and {@link Usage#KEYS}. */
  public TermIds getTermIds() {
    return (TermIds) requireNonNull(termValues);
  }

  @Override
  public long getSortPrefix(long value) {
    return termValues instanceof TermIds ids ? ids.getSortPrefix(value) : value;
  }

  @Override
  public int compareValues(long left, long right) {
    return termValues instanceof TermIds ids
        ? ids.compareTerms(left, right)
        : Long.compare(left, right);
  }

  /** Returns the test of whether the key of a value that has been read is among {@code keys}. */
  public LongPredicate createKeyPredicate(Set<Object> keys) {
    if (!hasStringKeys()) {
      return value -> keys.contains(toKey(value));
    }
    BucketTable ids = new BucketTable(context);
    for (Object key : keys) {
      BytesRef term = findTerm(key);
      if (term != null) {
        ids.addDocuments(0, getTermIds().findId(term), 0);
      }
    }
    return value -> ids.findOrdinal(0, value) >= 0;
  }

  /** Returns the term of a string key, or null if {@code key} is of another type of field. */
  public @Nullable BytesRef findTerm(Object key) {
    if (!(key instanceof String text)) {
      return null;
    } else if (format.kind() != Kind.IP) {
      return new BytesRef(text);
    }
    return text.matches("\\p{XDigit}{32}") ? new BytesRef(HexFormat.of().parseHex(text)) : null;
  }

  public double toDouble(long value) {
    if (field == null || convertsToDouble || geoFunction != null) {
      return format.kind() == Kind.DOUBLE
          ? NumericUtils.sortableLongToDouble(value)
          : (double) value;
    }
    return field.toDouble(value);
  }

  /** Returns the key of a bucket; see {@link ValueFormat.Kind}. */
  public Object toKey(long value) {
    if (hasStringKeys()) {
      return formatTerm(getTermIds().getTerm(value));
    }
    return format.kind() == Kind.DOUBLE ? (Object) toDouble(value) : (Object) value;
  }

  /** Converts a value that the reader can return to the form in which {@link #readValues} does. */
  private long parseValue(Object value) {
    String text = value.toString();
    return switch (format.kind()) {
      case STRING, UNMAPPED -> convertTerm(new BytesRef(text));
      case IP -> convertTerm(IpHandler.encodeAddress(text));
      case DATE -> (long) parseDate(value, 0);
      case BOOLEAN ->
          text.equals("1") ? 1 : text.equals("0") ? 0 : BooleanHandler.parseBoolean(text);
      case LONG -> requireNonNull(findInteger(value));
      case DOUBLE -> NumericUtils.doubleToSortableLong(parseNumber(value, 0));
    };
  }

  /**
   * Converts a value of the request to a bucket key without rounding it, so the key of an integer
   * field is a {@code Double} if the value is a fraction or out of range.
   */
  public Object parseKey(Object value) {
    return switch (format.kind()) {
      case LONG -> Objects.<Object>requireNonNullElse(findInteger(value), parseNumber(value, 0));
      case DOUBLE -> parseNumber(value, 0);
      case STRING, UNMAPPED -> formatTerm(new BytesRef(value.toString()));
      case IP -> formatTerm(IpHandler.encodeAddress(value.toString()));
      case DATE, BOOLEAN -> parseValue(value);
    };
  }

  /** Returns the key of the documents that were indexed with {@code value}. */
  public Object parseIndexedKey(Object value) {
    Object key = parseKey(value);
    return key instanceof Double number && field != null && field.getType().isFloatingPoint()
        ? (Object) NumberHandler.roundValue(field, number)
        : key;
  }

  /** Returns whether {@link #readValues} returns integers, instead of the bits of other numbers. */
  public boolean hasIntegerValues() {
    return format.kind() != Kind.DOUBLE && (field == null || !field.getType().isFloatingPoint());
  }

  /** Converts a bound to a floating-point value, with the rounding of a range query. */
  public long encodeBound(double bound) {
    if (field == null || geoFunction != null) {
      return NumericUtils.doubleToSortableLong(bound);
    }
    double rounded = NumberHandler.roundValue(field, bound);
    return convertsToDouble || field.getType() == FieldType.DOUBLE
        ? NumericUtils.doubleToSortableLong(rounded)
        : NumericUtils.floatToSortableInt((float) rounded);
  }

  /**
   * Parses a date. For a date field, a number is read in the format, such as {@code epoch_second}.
   */
  public double parseDate(@Nullable Object value, double defaultValue) {
    return parseNumber(
        value instanceof Number number && field != null && field.getType() == FieldType.DATE
            ? Long.toString(number.longValue())
            : value,
        defaultValue);
  }

  /** Parses a bound, which for a date field is a date, date math or epoch milliseconds. */
  public double parseNumber(@Nullable Object value, double defaultValue) {
    if (value == null || value instanceof Number) {
      return value == null ? defaultValue : ((Number) value).doubleValue();
    } else if (format.kind() == Kind.DATE) {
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
    if (pointConverter != null) {
      return pointConverter.applyAsLong(value);
    }
    return convertsToDouble
        ? NumericUtils.doubleToSortableLong(requireNonNull(field).toDouble(value))
        : value;
  }

  private long convertTerm(BytesRef term) {
    return termValues == null ? 0 : termValues.convertTerm(term);
  }

  private String formatTerm(BytesRef term) {
    return format.kind() == Kind.IP
        ? HexFormat.of().formatHex(term.bytes, term.offset, term.offset + term.length)
        : term.utf8ToString();
  }
}
