package wulan.engine.search;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.math.BigInteger;
import java.util.Arrays;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FilterNumericDocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.search.FieldComparator;
import org.apache.lucene.search.FieldComparatorSource;
import org.apache.lucene.search.LeafFieldComparator;
import org.apache.lucene.search.Pruning;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSelector;
import org.apache.lucene.search.SortedNumericSortField;
import org.apache.lucene.search.comparators.LongComparator;
import org.apache.lucene.util.NumericUtils;
import org.apache.lucene.util.SloppyMath;
import org.jspecify.annotations.Nullable;
import wulan.api.search.SortKey;
import wulan.engine.column.DistanceBounds;
import wulan.engine.column.EncodedPoints;
import wulan.engine.document.SchemaField;
import wulan.engine.store.MetaFields;
import wulan.engine.store.ShardSnapshot;
import wulan.runtime.WulanException;
import wulan.state.mapping.FieldType;

/**
 * A sort key whose values are sortable longs: a number, date, boolean, distance or sequence number.
 *
 * @param path the Lucene field with the doc values
 * @param missingKey the key of a document without a value
 * @param reducer computes the key from a document's values; null for their minimum or maximum
 * @param dateField parses a {@code search_after} string; null unless the field is a date or boolean
 */
record NumericSortColumn(
    String path,
    boolean descending,
    SortKey.Mode mode,
    Encoding encoding,
    long missingKey,
    @Nullable Reducer reducer,
    @Nullable SchemaField dateField)
    implements SortColumn {
  private static final int SHARD_SHIFT = 40;

  /** What a key stands for. */
  enum Encoding {
    INT,
    LONG,
    FLOAT,
    DOUBLE,
    /** A sequence number, shown with the shard ordinal in the high bits. */
    SHARD_DOC;

    static Encoding getEncoding(FieldType type) {
      return switch (type) {
        case INTEGER, SHORT, BYTE, BOOLEAN -> INT;
        case FLOAT, HALF_FLOAT -> FLOAT;
        case DOUBLE -> DOUBLE;
        default -> LONG;
      };
    }

    boolean is32Bit() {
      return this == INT || this == FLOAT;
    }

    double toDouble(long key) {
      return switch (this) {
        case FLOAT -> NumericUtils.sortableIntToFloat((int) key);
        case DOUBLE -> NumericUtils.sortableLongToDouble(key);
        default -> (double) key;
      };
    }

    /** Returns the nearest key; an infinite value gives the lowest or highest one. */
    long toKey(double value) {
      return switch (this) {
        case FLOAT -> NumericUtils.floatToSortableInt((float) value);
        case DOUBLE -> NumericUtils.doubleToSortableLong(value);
        case INT -> (int) Math.clamp(Math.round(value), Integer.MIN_VALUE, Integer.MAX_VALUE);
        default -> Math.round(value);
      };
    }
  }

  /** Computes a document's key. Stateless. */
  sealed interface Reducer {
    /**
     * Returns the number that one doc value stands for, for one of {@link #getVariantCount}
     * variants.
     */
    double toNumber(long docValue, int variant);

    default int getVariantCount() {
      return 1;
    }
  }

  /**
   * Reads doc values of {@code source} encoding, and with {@code truncates} drops their fractions.
   */
  record NumberReducer(Encoding source, boolean truncates) implements Reducer {
    @Override
    public double toNumber(long docValue, int variant) {
      double value = source.toDouble(docValue);
      return truncates ? (double) (long) value : value;
    }
  }

  /** Reads encoded points; each origin is one variant. */
  record DistanceReducer(SortKey.GeoDistance key) implements Reducer {

    @Override
    public double toNumber(long docValue, int variant) {
      SortKey.Point origin = key.origins().get(variant);
      double latitude = EncodedPoints.decodeLatitude(docValue);
      double longitude = EncodedPoints.decodeLongitude(docValue);
      if (!key.planar()) {
        return SloppyMath.haversinMeters(origin.latitude(), origin.longitude(), latitude, longitude)
            / key.metersPerUnit();
      }
      double x =
          Math.toRadians(longitude - origin.longitude())
              * Math.cos(Math.toRadians((latitude + origin.latitude()) / 2));
      double y = Math.toRadians(latitude - origin.latitude());
      return Math.sqrt(x * x + y * y) * DistanceBounds.EARTH_RADIUS_METERS / key.metersPerUnit();
    }

    @Override
    public int getVariantCount() {
      return key.origins().size();
    }
  }

  static NumericSortColumn ofSeqNo(boolean descending, boolean withShard) {
    return new NumericSortColumn(
        MetaFields.SEQ_NO,
        descending,
        SortKey.Mode.MIN,
        withShard ? Encoding.SHARD_DOC : Encoding.LONG,
        0,
        null,
        null);
  }

  static NumericSortColumn ofDistance(SortKey.GeoDistance key, String path) {
    return new NumericSortColumn(
        path,
        key.descending(),
        key.mode(),
        Encoding.DOUBLE,
        Encoding.DOUBLE.toKey(Double.POSITIVE_INFINITY),
        new DistanceReducer(key),
        null);
  }

  /** {@code field} is null if the index does not map the key's field. */
  static NumericSortColumn ofField(SortKey.Field key, FieldType type, @Nullable SchemaField field) {
    Encoding source = Encoding.getEncoding(type);
    Encoding encoding =
        switch (key.numericType()) {
          case null -> source;
          case "double" -> Encoding.DOUBLE;
          default -> Encoding.LONG;
        };
    boolean selects = key.mode() == SortKey.Mode.MIN || key.mode() == SortKey.Mode.MAX;
    SchemaField dateField = type.isNumeric() ? null : field;
    long missingKey =
        switch (key.missing()) {
          case SortKey.MISSING_LAST, SortKey.MISSING_FIRST ->
              encoding.toKey(
                  key.descending() == key.missing().equals(SortKey.MISSING_LAST)
                      ? Double.NEGATIVE_INFINITY
                      : Double.POSITIVE_INFINITY);
          default ->
              parseKey(key.missing(), encoding, key.missing().matches("-?\\d+") ? null : dateField);
        };
    return new NumericSortColumn(
        field == null ? key.field() : field.getPath(),
        key.descending(),
        key.mode(),
        encoding,
        missingKey,
        selects && encoding == source ? null : new NumberReducer(source, encoding == Encoding.LONG),
        dateField);
  }

  static double parseDouble(@Nullable Object value) {
    try {
      return value instanceof Number number
          ? number.doubleValue()
          : Double.parseDouble(String.valueOf(value));
    } catch (NumberFormatException _) {
      throw WulanException.createIllegalArgument(
          "a [search_after] or [missing] value of a numeric sort key must be a number, but was ["
              + value
              + "]");
    }
  }

  private static long parseKey(
      @Nullable Object value, Encoding encoding, @Nullable SchemaField dateField) {
    Long integer = value instanceof Long number ? number : null;
    if (value instanceof String || value instanceof Boolean) {
      String text = value.toString();
      if (dateField != null) {
        integer = dateField.toSortableLong(text);
      } else if (text.matches("-?\\d{1,19}")) {
        integer =
            new BigInteger(text)
                .min(BigInteger.valueOf(Long.MAX_VALUE))
                .max(BigInteger.valueOf(Long.MIN_VALUE))
                .longValue();
      }
    }
    if (integer == null) {
      return encoding.toKey(parseDouble(value));
    }
    return encoding == Encoding.LONG || encoding == Encoding.SHARD_DOC
        ? integer
        : encoding.toKey(integer.doubleValue());
  }

  /** Returns the key of the document that {@code values} is positioned on. */
  long computeKey(SortedNumericDocValues values) throws IOException {
    Reducer valueReducer = requireNonNull(reducer);
    int variantCount = valueReducer.getVariantCount();
    double[] numbers = new double[values.docValueCount() * variantCount];
    for (int i = 0; i < numbers.length; ) {
      long docValue = values.nextValue();
      for (int variant = 0; variant < variantCount; variant++) {
        numbers[i++] = valueReducer.toNumber(docValue, variant);
      }
    }
    if (numbers.length == 1) {
      return encoding.toKey(numbers[0]);
    }
    Arrays.sort(numbers);
    return encoding.toKey(
        switch (mode) {
          case MIN -> numbers[0];
          case MAX -> numbers[numbers.length - 1];
          case SUM -> Arrays.stream(numbers).sum();
          case AVG -> Arrays.stream(numbers).sum() / numbers.length;
          case MEDIAN -> (numbers[(numbers.length - 1) / 2] + numbers[numbers.length / 2]) / 2;
        });
  }

  @Override
  public SortField createSortField(ShardSnapshot snapshot) {
    if (path.equals(MetaFields.SEQ_NO)) {
      return new SortField(path, SortField.Type.LONG, descending);
    } else if (reducer != null) {
      return new SortField(
          path,
          new ComputedKeys(leaf -> DocValues.getSortedNumeric(leaf.reader(), path)),
          descending);
    }
    // Sortable bits compare as integers, in doc values and in points.
    return new SortedNumericSortField(
        path,
        usesIntComparator() ? SortField.Type.INT : SortField.Type.LONG,
        descending,
        mode == SortKey.Mode.MIN ? SortedNumericSelector.Type.MIN : SortedNumericSelector.Type.MAX,
        toComparatorValue(missingKey));
  }

  @Override
  public Object toHitValue(@Nullable Object luceneValue, int shardOrdinal) {
    return decodeKey(((Number) requireNonNull(luceneValue)).longValue(), shardOrdinal);
  }

  @Override
  public Object toLuceneValue(@Nullable Object value, int shardOrdinal) {
    return toComparatorValue(encodeKey(value, shardOrdinal));
  }

  /**
   * Converts between a key and a rank key, of which lower is better. The conversion is its own
   * inverse.
   */
  long toRankKey(long key) {
    return descending ? ~key : key;
  }

  /** Returns a hit's sort value by random access. The encoding is not {@code SHARD_DOC}. */
  Object readValue(LeafReader reader, int doc) throws IOException {
    SortedNumericDocValues values = DocValues.getSortedNumeric(reader, path);
    if (!values.advanceExact(doc)) {
      return decodeKey(missingKey, 0);
    } else if (reducer != null) {
      return decodeKey(computeKey(values), 0);
    }
    for (int skipCount = mode == SortKey.Mode.MAX ? values.docValueCount() - 1 : 0;
        skipCount > 0;
        skipCount--) {
      values.nextValue();
    }
    return decodeKey(values.nextValue(), 0);
  }

  Object decodeKey(long key, int shardOrdinal) {
    return switch (encoding) {
      case INT, LONG -> key;
      case SHARD_DOC -> key + ((long) shardOrdinal << SHARD_SHIFT);
      case FLOAT -> NumericUtils.sortableIntToFloat((int) key);
      case DOUBLE -> NumericUtils.sortableLongToDouble(key);
    };
  }

  long encodeKey(@Nullable Object value, int shardOrdinal) {
    long key = parseKey(value, encoding, dateField);
    return encoding == Encoding.SHARD_DOC
        ? Math.max(-1, key) - ((long) shardOrdinal << SHARD_SHIFT)
        : key;
  }

  @FunctionalInterface
  interface ValuesFactory {
    SortedNumericDocValues openValues(LeafReaderContext leaf) throws IOException;
  }

  /** Returns this column with a reducer, so that it accepts a document's values in any order. */
  NumericSortColumn withReducer() {
    return reducer != null
        ? this
        : new NumericSortColumn(
            path,
            descending,
            mode,
            encoding,
            missingKey,
            new NumberReducer(encoding, false),
            dateField);
  }

  /** Returns a sort by other values than the document's own. The column has a reducer. */
  SortField createSortField(ValuesFactory valuesFactory) {
    return new SortField(path, new ComputedKeys(valuesFactory), descending);
  }

  private boolean usesIntComparator() {
    return reducer == null && encoding.is32Bit();
  }

  private Object toComparatorValue(long key) {
    return usesIntComparator() ? (Object) (int) key : (Object) key;
  }

  /** Lucene's long comparator over {@link #computeKey}. */
  private final class ComputedKeys extends FieldComparatorSource {
    private final ValuesFactory valuesFactory;

    ComputedKeys(ValuesFactory valuesFactory) {
      this.valuesFactory = valuesFactory;
    }

    @Override
    public FieldComparator<?> newComparator(
        String name, int hitCount, Pruning ignored, boolean reversed) {
      return new LongComparator(hitCount, name, missingKey, reversed, Pruning.NONE) {
        @Override
        public LeafFieldComparator getLeafComparator(LeafReaderContext leaf) throws IOException {
          return new LongLeafComparator(leaf) {
            @Override
            protected NumericDocValues getNumericDocValues(
                LeafReaderContext valueLeaf, String fieldName) throws IOException {
              return openKeys(valuesFactory.openValues(valueLeaf));
            }
          };
        }
      };
    }

    private NumericDocValues openKeys(SortedNumericDocValues values) {
      return new FilterNumericDocValues(DocValues.emptyNumeric()) {
        private long key;

        @Override
        public boolean advanceExact(int doc) throws IOException {
          boolean hasValue = values.advanceExact(doc);
          if (hasValue) {
            key = computeKey(values);
          }
          return hasValue;
        }

        @Override
        public long longValue() {
          return key;
        }
      };
    }
  }
}
