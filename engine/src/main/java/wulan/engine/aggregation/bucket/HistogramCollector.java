package wulan.engine.aggregation.bucket;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.Bucket;
import wulan.api.aggregation.Rounding;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.CollectorGroup;
import wulan.engine.aggregation.DocumentBatch;
import wulan.engine.aggregation.Segment;
import wulan.engine.aggregation.source.ValueReader;
import wulan.runtime.WulanException;

/** Computes {@code histogram} and {@code date_histogram}. */
public final class HistogramCollector implements BucketCollector {
  /** Computing one bucket of an index costs as much as rounding this many values. */
  private static final int VALUES_PER_INDEXED_BUCKET = 8;

  private final AggregationContext context;
  private final CollectorGroup children;

  private final ValueReader reader;
  private final BucketTable table;
  private final double minBound;
  private final double maxBound;
  private final double minKey;
  private final double maxKey;

  private final Rounding rounding;
  private final RoundingCache keys;

  /** Covers the values of the last batch, if they are integers and an index has paid off. */
  private @Nullable BucketIndex index;

  /** By bucket of {@link #index}, documents of parent 0 that {@link #table} does not have yet. */
  private long[] indexedCounts = {};

  private long minValue = Long.MAX_VALUE;
  private long maxValue = Long.MIN_VALUE;

  /** The number of values since the last attempt to build an index. */
  private long unindexedCount;

  public HistogramCollector(
      AggregationContext context, AggregationType.Histogram type, CollectorGroup children) {
    this.context = context;
    this.children = children;
    rounding = type.rounding();
    keys = new RoundingCache(context, rounding);
    boolean isDate = rounding instanceof Rounding.Date;
    reader =
        new ValueReader(
            context,
            type.source(),
            "histogram",
            isDate ? ValueReader.Usage.DATES : ValueReader.Usage.NUMBERS);
    table = new BucketTable(context);
    double min = reader.parseNumber(type.extendedBounds().min(), Double.POSITIVE_INFINITY);
    double max = reader.parseNumber(type.extendedBounds().max(), Double.NEGATIVE_INFINITY);
    // OpenSearch rounds the extended bounds of dates first, and adds the offset afterwards.
    double offset = rounding instanceof Rounding.Date date ? (double) date.offsetMillis() : 0;
    minBound = min + offset;
    maxBound = max + offset;
    double hardMin = reader.parseNumber(type.hardBounds().min(), Double.NEGATIVE_INFINITY);
    double hardMax = reader.parseNumber(type.hardBounds().max(), Double.POSITIVE_INFINITY);
    if (hardMin > hardMax || (Double.isFinite(min + max) && min > max)) {
      throw WulanException.createIllegalArgument(
          "the [min] of a histogram's bounds must not exceed their [max]");
    } else if (min < hardMin || max > hardMax) {
      throw WulanException.createIllegalArgument("[extended_bounds] must be inside [hard_bounds]");
    }
    // OpenSearch rounds the hard bounds of dates, and excludes the upper one.
    minKey = isDate && Double.isFinite(hardMin) ? rounding.getKey(hardMin) : hardMin;
    maxKey = isDate && Double.isFinite(hardMax) ? rounding.getKey(hardMax) - 1 : hardMax;
  }

  @Override
  public void beginSegment(Segment segment) throws IOException {
    reader.beginSegment(segment);
    children.beginSegment(segment);
  }

  @Override
  public void collectBatch(DocumentBatch batch) throws IOException {
    int valueCount = reader.readValues(batch);
    long[] values = reader.getValues();
    BucketIndex buckets = reader.hasIntegerValues() ? findIndex(values, valueCount) : null;
    if (buckets != null
        && batch.bucketCount == 1
        && children.isEmpty()
        && reader.isSingleValued()) {
      for (int i = 0; i < valueCount; i++) {
        indexedCounts[buckets.findBucket(values[i])]++;
      }
      return;
    }
    if (buckets == null) {
      keys.replaceByKeys(reader, valueCount);
    }
    int[] entries = reader.getEntries();
    double previousKey = Double.NaN;
    for (int i = 0; i < valueCount; i++) {
      int entry = entries[i];
      double key =
          buckets != null
              ? buckets.getKey(buckets.findBucket(values[i]))
              : Double.longBitsToDouble(values[i]);
      boolean isRepeated = i > 0 && entries[i - 1] == entry && key == previousKey;
      if (!isRepeated && key >= minKey && key <= maxKey) {
        children.addEntry(
            batch,
            entry,
            table.addDocuments(batch.buckets[entry], Double.doubleToRawLongBits(key), 1));
      }
      previousKey = key;
    }
    children.flushEntries();
  }

  /** Returns an index that covers the first {@code count} values, or null. */
  private @Nullable BucketIndex findIndex(long[] values, int count) {
    long min = minValue;
    long max = maxValue;
    for (int i = 0; i < count; i++) {
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
    }
    minValue = min;
    maxValue = max;
    unindexedCount += count;
    if (count == 0 || (index != null && index.containsRange(min, max))) {
      return index;
    }
    flushCounts();
    index = null;
    if (unindexedCount
        > VALUES_PER_INDEXED_BUCKET * BucketIndex.estimateBucketCount(rounding, min, max)) {
      // The margins make the next rebuild rare.
      double margin = ((double) max - (double) min) / 2;
      index =
          BucketIndex.createIndex(
              rounding, (long) ((double) min - margin), (long) ((double) max + margin));
      indexedCounts = context.growArray(indexedCounts, index == null ? 0 : index.getBucketCount());
      unindexedCount = 0;
    }
    return index;
  }

  private void flushCounts() {
    for (int bucket = 0; index != null && bucket < index.getBucketCount(); bucket++) {
      double key = index.getKey(bucket);
      if (indexedCounts[bucket] > 0 && key >= minKey && key <= maxKey) {
        table.addDocuments(0, Double.doubleToRawLongBits(key), indexedCounts[bucket]);
      }
      indexedCounts[bucket] = 0;
    }
  }

  @Override
  public AggregationResult buildResult(int parent) throws IOException {
    flushCounts();
    index = null;
    List<Bucket> buckets = new ArrayList<>();
    List<Integer> ordinals = new ArrayList<>();
    table.visitOrdinals(parent, ordinals::add);
    for (int ordinal : ordinals) {
      double key = Double.longBitsToDouble(table.getKey(ordinal));
      buckets.add(
          context.createBucket(key, table.getCount(ordinal), 0, children.buildResults(ordinal)));
    }
    buckets.sort(Comparator.comparingDouble(bucket -> (Double) bucket.key()));
    return new AggregationResult.HistogramBuckets(
        reader.format, buckets, children.buildResults(GAP_BUCKET), minBound, maxBound);
  }
}
