package wulan.engine.aggregation;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.Bucket;
import wulan.api.aggregation.Rounding;
import wulan.runtime.WulanException;

/** Computes {@code histogram} and {@code date_histogram}. */
final class HistogramCollector implements BucketCollector {
  private final AggregationContext context;
  private final CollectorGroup children;

  private final ValueReader reader;
  private final BucketTable table;
  private final double minBound;
  private final double maxBound;
  private final double minKey;
  private final double maxKey;

  private final RoundingCache keys;

  HistogramCollector(
      AggregationContext context, AggregationType.Histogram type, CollectorGroup children) {
    this.context = context;
    this.children = children;
    Rounding rounding = type.rounding();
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
    double[] values = reader.getDoubles(valueCount);
    int[] entries = reader.getEntries();
    double previousKey = Double.NaN;
    for (int i = 0; i < valueCount; i++) {
      int entry = entries[i];
      double key = keys.computeKey(values[i]);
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

  @Override
  public AggregationResult buildResult(int parent) throws IOException {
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
