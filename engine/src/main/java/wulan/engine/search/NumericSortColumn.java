package wulan.engine.search;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.function.ToLongFunction;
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
import wulan.api.search.SearchAfter;
import wulan.api.search.SortKey;
import wulan.api.search.ValueOrder;
import wulan.engine.column.DistanceBounds;
import wulan.engine.column.EncodedPoints;
import wulan.engine.document.SchemaField;
import wulan.engine.field.BooleanHandler;
import wulan.engine.field.FieldHandler;
import wulan.engine.field.NumberEncoding;
import wulan.engine.field.NumberHandler;
import wulan.engine.query.QueryCompiler;
import wulan.engine.store.MetaFields;
import wulan.engine.store.ShardSnapshot;
import wulan.runtime.WulanException;
import wulan.state.mapping.DateFormat;
import wulan.state.mapping.FieldType;

/**
 * A sort key whose values are sortable longs: a number, date, boolean, distance or sequence number.
 *
 * @param path the Lucene field with the doc values
 * @param missingKey the key of a document without a value
 * @param missingLong the sort value of such a document in an index of longs, or null
 * @param reducer computes the key from a document's values; null for their minimum or maximum
 * @param textParser converts a {@code search_after} string; null unless the field is a date or
 *     boolean
 * @param roundedField the floating-point field whose own values are the keys, or null
 */
record NumericSortColumn(
    String path,
    boolean descending,
    SortKey.Mode mode,
    NumberEncoding encoding,
    long missingKey,
    @Nullable Long missingLong,
    @Nullable Reducer reducer,
    @Nullable ToLongFunction<String> textParser,
    @Nullable SchemaField roundedField)
    implements SortColumn {

  /** The double nearest to both limits of a long, up to the sign. */
  private static final double LONG_LIMIT = 0x1p63;

  /** Converts doc values to keys. Stateless. */
  sealed interface Reducer {
    /** Returns the key of one doc value, for one of {@link #getVariantCount} variants. */
    long toKey(long docValue, int variant);

    default int getVariantCount() {
      return 1;
    }
  }

  /** Converts doc values of {@code source} encoding; an integral {@code target} drops fractions. */
  record NumberReducer(NumberEncoding source, NumberEncoding target) implements Reducer {
    @Override
    public long toKey(long docValue, int variant) {
      if (source == target || (source.isIntegral() && target.isIntegral())) {
        return docValue;
      }
      double value = source.toDouble(docValue);
      return target.isIntegral() ? (long) value : target.toKey(value);
    }
  }

  /** Reads encoded points; each origin is one variant. */
  record DistanceReducer(SortKey.GeoDistance key) implements Reducer {

    @Override
    public long toKey(long docValue, int variant) {
      return NumberEncoding.DOUBLE.toKey(computeDistance(docValue, key.origins().get(variant)));
    }

    private double computeDistance(long docValue, SortKey.Point origin) {
      double latitude = EncodedPoints.decodeLatitude(docValue);
      double longitude = EncodedPoints.decodeLongitude(docValue);
      if (!key.planar()) {
        return SloppyMath.haversinMeters(origin.latitude(), origin.longitude(), latitude, longitude)
            / key.metersPerUnit();
      }
      double x =
          Math.toRadians(Math.IEEEremainder(longitude - origin.longitude(), 360))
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
        withShard ? NumberEncoding.SHARD_DOC : NumberEncoding.LONG,
        0,
        null,
        null,
        null,
        null);
  }

  static NumericSortColumn ofDistance(SortKey.GeoDistance key, String path) {
    return new NumericSortColumn(
        path,
        key.descending(),
        key.mode(),
        NumberEncoding.DOUBLE,
        NumberEncoding.DOUBLE.toKey(Double.POSITIVE_INFINITY),
        null,
        new DistanceReducer(key),
        null,
        null);
  }

  /** {@code field} is null if the index does not map the key's field. */
  static NumericSortColumn ofField(
      SortKey.Field key, FieldType type, @Nullable SchemaField field, QueryCompiler compiler) {
    NumberEncoding source = requireNonNull(FieldHandler.getHandler(type).findEncoding());
    NumberEncoding encoding =
        switch (key.numericType()) {
          case null ->
              source == NumberEncoding.INT && key.mode() == SortKey.Mode.SUM
                  ? NumberEncoding.LONG
                  : source;
          case SortKey.Field.WIDENED_INTEGERS -> source.isIntegral() ? NumberEncoding.LONG : source;
          case "double" -> NumberEncoding.DOUBLE;
          default -> NumberEncoding.LONG;
        };
    boolean selects = key.mode() == SortKey.Mode.MIN || key.mode() == SortKey.Mode.MAX;
    ToLongFunction<String> textParser = null;
    if (type == FieldType.BOOLEAN) {
      textParser = BooleanHandler::parseBoolean;
    } else if (type == FieldType.DATE) {
      DateFormat format =
          field == null
              ? DateFormat.compilePattern(DateFormat.DEFAULT_PATTERN)
              : field.getDateFormat();
      textParser = text -> compiler.parseDate(text, format, null, false);
    }
    return new NumericSortColumn(
        field == null ? key.field() : field.getPath(),
        key.descending(),
        key.mode(),
        encoding,
        computeMissingKey(key, encoding, textParser),
        key.findMissingLong(),
        selects && encoding == source ? null : new NumberReducer(source, encoding),
        textParser,
        selects && type.isFloatingPoint() && !encoding.isIntegral() ? field : null);
  }

  private static long computeMissingKey(
      SortKey.Field key, NumberEncoding encoding, @Nullable ToLongFunction<String> textParser) {
    Long extreme = key.findMissingLong();
    if (extreme != null) {
      return encoding.toKey(extreme > 0 ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY);
    }
    Number number = parseNumber(key.missing(), key.missing().matches("-?\\d+") ? null : textParser);
    // An integer field drops the fraction of a substitute, as it does that of an indexed value.
    return toNearestKey(encoding.isIntegral() ? (Number) number.longValue() : number, encoding);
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

  /** Converts a value of the request to a {@code Long} or to a floating-point number. */
  private static Number parseNumber(
      @Nullable Object value, @Nullable ToLongFunction<String> textParser) {
    if (value instanceof Long integer) {
      return integer;
    } else if (value instanceof String || value instanceof Boolean) {
      String text = value.toString();
      // The sort value of a document without a date has 19 digits or is infinite, as no date is.
      if (textParser != null && !text.matches("-?(\\d{19,}|Infinity)")) {
        return textParser.applyAsLong(text);
      } else if (text.matches("-?\\d{1,19}") && new BigInteger(text).bitLength() < Long.SIZE) {
        return Long.parseLong(text);
      }
    }
    return parseDouble(value);
  }

  private static long toNearestKey(Number number, NumberEncoding encoding) {
    return number instanceof Long integer && encoding.isIntegral() && !encoding.is32Bit()
        ? integer
        : encoding.toKey(number.doubleValue());
  }

  /** A missing long of another index ranks next to the missing values of this one. */
  private long toPositionKey(Number number) {
    return missingLong != null && missingLong.equals(number)
        ? missingKey
        : toNearestKey(number, encoding);
  }

  /** The substitute for a missing value is not rounded, because the key of a hit can equal it. */
  @Override
  public @Nullable Object roundPositionValue(@Nullable Object value) {
    if (!encoding.isIntegral() && missingLong != null && missingLong.equals(value)) {
      return missingLong.doubleValue();
    } else if (roundedField == null || encodeKey(value, 0) == missingKey) {
      return value;
    }
    double rounded = NumberHandler.roundValue(roundedField, parseDouble(value));
    return Double.isFinite(rounded) ? (Object) rounded : value;
  }

  /**
   * Returns 0 if the value at {@code keyIndex} of {@code position} stands for its nearest key.
   * Otherwise no key equals the value in the order of {@link ValueOrder}, by which hits are merged,
   * and the result is positive if the nearest key ranks after the value.
   */
  @Override
  public int compareNearestKey(SearchAfter position, int keyIndex) {
    Number number = parseNumber(position.sortValues().get(keyIndex), textParser);
    // A client whose numbers are doubles returns the key of a missing value as 2^63.
    boolean isRounded =
        encoding.isIntegral()
            ? !position.isFromHit()
                && !encoding.is32Bit()
                && Math.abs(number.doubleValue()) == LONG_LIMIT
            : position.allowsRounding();
    if (isRounded) {
      return 0;
    }
    int order =
        ValueOrder.compareSortValues(
            (Number) decodeKey(toPositionKey(number), 0), number, missingLong);
    return descending ? -order : order;
  }

  /** Returns the key of the document that {@code values} is positioned on. */
  long computeKey(SortedNumericDocValues values) throws IOException {
    Reducer valueReducer = requireNonNull(reducer);
    int variantCount = valueReducer.getVariantCount();
    long[] keys = new long[values.docValueCount() * variantCount];
    for (int i = 0; i < keys.length; ) {
      long docValue = values.nextValue();
      for (int variant = 0; variant < variantCount; variant++) {
        keys[i++] = valueReducer.toKey(docValue, variant);
      }
    }
    if (keys.length == 1) {
      return keys[0];
    }
    Arrays.sort(keys);
    return switch (mode) {
      case MIN -> keys[0];
      case MAX -> keys[keys.length - 1];
      case SUM -> divideSum(1, keys);
      case AVG -> divideSum(keys.length, keys);
      case MEDIAN -> divideSum(2, keys[(keys.length - 1) / 2], keys[keys.length / 2]);
    };
  }

  /** Returns the nearest key to the sum of {@code keys} divided by {@code divisor}. */
  private long divideSum(int divisor, long... keys) {
    if (!encoding.isIntegral()) {
      return encoding.toKey(Arrays.stream(keys).mapToDouble(encoding::toDouble).sum() / divisor);
    }
    // The halves of the keys are added separately, so that neither sum can overflow.
    long highSum = 0;
    long lowSum = divisor / 2;
    for (long key : keys) {
      highSum += key >> Integer.SIZE;
      lowSum += Integer.toUnsignedLong((int) key);
    }
    long low = (((long) Math.floorMod(highSum, divisor) << Integer.SIZE) + lowSum) / divisor;
    long high = Math.floorDiv(highSum, divisor) + (low >> Integer.SIZE);
    if (high != (int) high) {
      return high < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    return (high << Integer.SIZE) | Integer.toUnsignedLong((int) low);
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
      case SHARD_DOC -> key + ((long) shardOrdinal << SortKey.ShardDoc.SEQ_NO_BITS);
      case FLOAT -> NumericUtils.sortableIntToFloat((int) key);
      case DOUBLE -> NumericUtils.sortableLongToDouble(key);
    };
  }

  long encodeKey(@Nullable Object value, int shardOrdinal) {
    long key = toPositionKey(parseNumber(value, textParser));
    return encoding == NumberEncoding.SHARD_DOC
        ? Math.max(-1, key) - ((long) shardOrdinal << SortKey.ShardDoc.SEQ_NO_BITS)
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
            missingLong,
            new NumberReducer(encoding, encoding),
            textParser,
            roundedField);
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
