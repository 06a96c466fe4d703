package wulan.engine.query;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Objects;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.EncodedPoints;
import wulan.engine.document.SchemaField;
import wulan.engine.index.Column;
import wulan.engine.index.SegmentReader;
import wulan.script.library.FieldValues;
import wulan.script.library.Point;
import wulan.state.mapping.FieldType;

/** A script's view of one column, at the current document of its {@link SegmentFields}. */
final class ColumnValues extends FieldValues {
  /** The size of the direct-mapped cache of decoded terms; a power of two. */
  private static final int CACHED_TERM_COUNT = 512;

  private static final int MAX_CACHED_TERM_LENGTH = 64;

  private final SegmentFields owner;
  private final String name;
  private final SchemaField field;
  private final Kind kind;
  private final BytesRefBuilder termBuffer = new BytesRefBuilder();
  private @Nullable Column column;
  private boolean isSingleValued;

  /** The document that {@link #valueIndex} belongs to. */
  private int indexedDoc;

  private int valueIndex;

  /** The {@link SegmentFields#batchNumber} that {@link #hasBatchValues} belongs to. */
  private long batchNumber;

  private boolean hasBatchValues;
  private long[] batchValues = {};
  private int[] cachedOrdinals = {};
  private String[] cachedTerms = {};

  ColumnValues(SegmentFields owner, String name, SchemaField field) {
    this.owner = owner;
    this.name = name;
    this.field = field;
    kind = getKind(field);
  }

  static Kind getKind(@Nullable SchemaField field) {
    if (field == null) {
      return Kind.OTHER;
    } else if (field.getType() == FieldType.DATE) {
      return Kind.DATE;
    }
    return field.getType().isIntegral()
        ? Kind.LONG
        : field.getType().isFloatingPoint() ? Kind.DOUBLE : Kind.OTHER;
  }

  void bindSegment(LeafReader reader) {
    try {
      column = SegmentReader.getIndex(reader.getContext()).findColumn(field.getPath());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    isSingleValued = column == null || column.isSingleValued();
    indexedDoc = -1;
    Arrays.fill(cachedOrdinals, -1);
  }

  private int findValueIndex() {
    int doc = owner.doc;
    if (doc != indexedDoc) {
      indexedDoc = doc;
      valueIndex = column == null ? Column.NO_VALUE : column.findValueIndex(doc);
    }
    return valueIndex;
  }

  /** Returns whether {@link #batchValues} has the only value of the current document. */
  private boolean isInBatch() {
    if (owner.batchIndex < 0) {
      return false;
    } else if (batchNumber != owner.batchNumber) {
      readBatch();
    }
    return hasBatchValues;
  }

  private void readBatch() {
    batchNumber = owner.batchNumber;
    batchValues = ArrayUtil.growNoCopy(batchValues, owner.batchSize);
    hasBatchValues =
        column != null
            && isSingleValued
            && column.tryReadValues(owner.batchDocs, owner.batchSize, batchValues);
  }

  @Override
  public int size() {
    return isInBatch() ? 1 : countValues();
  }

  private int countValues() {
    if (findValueIndex() == Column.NO_VALUE) {
      return 0;
    }
    return isSingleValued ? 1 : requireNonNull(column).getValueCount(indexedDoc);
  }

  @Override
  public long readLong() {
    return isInBatch() ? batchValues[owner.batchIndex] : readFirstValue();
  }

  private long readFirstValue() {
    int index = findValueIndex();
    if (index == Column.NO_VALUE) {
      throw createMissingValueFailure();
    }
    return requireNonNull(column).getValue(index);
  }

  private RuntimeException createMissingValueFailure() {
    return new IllegalStateException(
        "a document has no value for the field [%s]; test doc['%s'].size() == 0 first"
            .formatted(name, name));
  }

  @Override
  public double readDouble() {
    return field.toDouble(readLong());
  }

  @Override
  public Object readValue() {
    return convertValue(readLong());
  }

  @Override
  public Object get(int index) {
    int size = countValues();
    if (size == 0) {
      throw createMissingValueFailure();
    }
    return convertValue(
        requireNonNull(column).getValue(valueIndex + Objects.checkIndex(index, size)));
  }

  private Object convertValue(long value) {
    if (kind == Kind.LONG) {
      return value;
    } else if (kind == Kind.DOUBLE) {
      return field.toDouble(value);
    }
    return switch (field.getType()) {
      case DATE -> Instant.ofEpochMilli(value).atZone(ZoneOffset.UTC);
      case BOOLEAN -> value != 0;
      case GEO_POINT ->
          new Point(EncodedPoints.decodeLatitude(value), EncodedPoints.decodeLongitude(value));
      default -> readTerm((int) value);
    };
  }

  private String readTerm(int ordinal) {
    if (cachedOrdinals.length == 0) {
      cachedOrdinals = new int[CACHED_TERM_COUNT];
      cachedTerms = new String[CACHED_TERM_COUNT];
      Arrays.fill(cachedOrdinals, -1);
    }
    int slot = ordinal & (CACHED_TERM_COUNT - 1);
    if (cachedOrdinals[slot] == ordinal) {
      return cachedTerms[slot];
    }
    String term =
        field
            .getHandler()
            .formatTerm(
                requireNonNull(requireNonNull(column).getTerms()).readTerm(ordinal, termBuffer))
            .toString();
    if (term.length() <= MAX_CACHED_TERM_LENGTH) {
      cachedOrdinals[slot] = ordinal;
      cachedTerms[slot] = term;
    } else {
      owner.countDecodedBytes(term.length());
    }
    return term;
  }
}
