package wulan.engine.aggregation.bucket;

import java.io.IOException;
import java.util.function.ToDoubleBiFunction;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.ValueFormat;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.CollectorGroup;
import wulan.engine.aggregation.DocumentBatch;
import wulan.engine.aggregation.Segment;
import wulan.engine.aggregation.source.ValueReader;
import wulan.engine.column.SearchSegment;
import wulan.engine.document.SchemaField;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.query.NumericQueries.SortableRange;

/**
 * Computes {@code range} and {@code date_range}. A bucket has the documents that a range query with
 * the same bounds matches.
 */
public final class RangeCollector extends FixedBucketsCollector {
  private final ValueReader reader;

  /** The bounds that the response shows. */
  private final double[] from;

  private final double[] to;

  /** For each bucket, its values in the form in which {@link #reader} returns them. */
  private final SortableRange[] ranges;

  private @Nullable RangeCounter counter;

  public RangeCollector(
      AggregationContext context, AggregationType.Range type, CollectorGroup children) {
    super(context, type.intervals().size(), children);
    reader =
        new ValueReader(
            context,
            type.source(),
            "range",
            type.isDateRange() ? ValueReader.Usage.DATES : ValueReader.Usage.NUMBERS);
    from = new double[bucketsPerParent];
    to = new double[bucketsPerParent];
    ranges = new SortableRange[bucketsPerParent];
    ToDoubleBiFunction<@Nullable Object, Double> parser =
        type.isDateRange() ? reader::parseDate : reader::parseNumber;
    for (int i = 0; i < bucketsPerParent; i++) {
      AggregationType.Interval interval = type.intervals().get(i);
      from[i] = parser.applyAsDouble(interval.from(), Double.NEGATIVE_INFINITY);
      to[i] = parser.applyAsDouble(interval.to(), Double.POSITIVE_INFINITY);
      Long min = findCeiling(interval.from(), from[i]);
      Long end = findCeiling(interval.to(), to[i]);
      ranges[i] =
          min == null || (end != null && end <= min)
              ? SortableRange.EMPTY
              : new SortableRange(min, end == null ? Long.MAX_VALUE : end - 1);
    }
  }

  /**
   * Returns the least value that is not below a bound, or null if every value is below it.
   *
   * @param bound the request's form of {@code number}, which can have more digits
   */
  private @Nullable Long findCeiling(@Nullable Object bound, double number) {
    if (!reader.hasIntegerValues()) {
      return reader.encodeBound(number);
    }
    if (bound != null
        && reader.format.kind() == ValueFormat.Kind.LONG
        && Double.isFinite(number)
        && reader.parseKey(bound) instanceof Long integer) {
      return integer;
    }
    return number >= 0x1p63 ? null : (Long) (long) Math.ceil(number);
  }

  @Override
  public void beginSegment(Segment segment) throws IOException {
    reader.beginSegment(segment);
    children.beginSegment(segment);
  }

  @Override
  public boolean collectSet(SearchSegment segment, DocSet docs, int matchCount) throws IOException {
    SchemaField field = reader.findPlainField();
    if (field == null) {
      return false;
    } else if (!children.isEmpty()) {
      return filterRanges(segment, field, docs);
    } else if (counter == null) {
      counter = new RangeCounter(field, ranges);
      counts = context.growArray(counts, bucketsPerParent);
    }
    return counter.countRanges(segment, docs, matchCount, counts);
  }

  /** Finds each bucket's documents with a range filter, unless they are too few for that to pay. */
  private boolean filterRanges(SearchSegment segment, SchemaField field, DocSet docs)
      throws IOException {
    Column column = segment.getIndex().findColumn(field.getPath());
    if (column == null || !docs.isDense(ranges.length)) {
      return column == null;
    }
    DocSet rangeDocs = context.workspace.acquireSet();
    for (int index = 0; index < ranges.length; index++) {
      if (ranges[index].min() <= ranges[index].max()) {
        column.retainRange(rangeDocs.copyFrom(docs), ranges[index].min(), ranges[index].max());
        addSetToBucket(segment, rangeDocs, index);
      }
    }
    context.workspace.returnSet(rangeDocs);
    return true;
  }

  @Override
  void assignBuckets(DocumentBatch batch) throws IOException {
    int valueCount = reader.readValues(batch);
    if (children.isEmpty()
        && batch.findCommonBucket() >= 0
        && reader.isSingleValued()
        && !reader.hasUnroundedValue()) {
      countValues(valueCount, batch.findCommonBucket() * bucketsPerParent);
      return;
    }
    for (int i = 0; i < valueCount; i++) {
      int entry = reader.getEntries()[i];
      long value = reader.getValues()[i];
      boolean isFirstValue = i == 0 || reader.getEntries()[i - 1] != entry;
      for (int index = 0; index < ranges.length; index++) {
        // A document's values ascend, so it is already in each range that has its previous value.
        if (containsValue(index, value)
            && (isFirstValue || !containsValue(index, reader.getValues()[i - 1]))) {
          addToBucket(batch, entry, index, batch.docs[entry]);
        }
      }
    }
  }

  private void countValues(int valueCount, int firstOrdinal) {
    for (int index = 0; index < ranges.length; index++) {
      if (ranges[index].min() <= ranges[index].max()) {
        counts[firstOrdinal + index] +=
            RangeCounter.countInRange(
                reader.getValues(), valueCount, ranges[index].min(), ranges[index].max());
      }
    }
  }

  private boolean containsValue(int index, long value) {
    return reader.isUnroundedValue(value)
        ? reader.toDouble(value) >= from[index] && reader.toDouble(value) < to[index]
        : ranges[index].containsValue(value);
  }

  @Override
  public AggregationResult buildResult(int parent) throws IOException {
    return new AggregationResult.RangeBuckets(reader.format, buildBuckets(parent), from, to);
  }
}
