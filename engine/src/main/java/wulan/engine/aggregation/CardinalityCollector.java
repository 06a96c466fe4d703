package wulan.engine.aggregation;

import java.io.IOException;
import java.util.Arrays;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.DistinctCounter;

/** Computes {@code cardinality}. */
final class CardinalityCollector implements BucketCollector {
  private static final int BYTES_PER_COUNTER = 96;

  private final AggregationContext context;
  private final ValueReader reader;
  private final int threshold;
  private DistinctCounter[] counters = {};

  CardinalityCollector(AggregationContext context, AggregationType.Cardinality type) {
    this.context = context;
    reader = new ValueReader(context, type.source(), "cardinality", ValueReader.Usage.HASHES);
    threshold = type.precisionThreshold();
  }

  @Override
  public void beginSegment(Segment segment) throws IOException {
    reader.beginSegment(segment);
  }

  @Override
  public void collectBatch(DocumentBatch batch) throws IOException {
    if (counters.length < batch.bucketCount) {
      counters =
          Arrays.copyOf(
              counters,
              context.reserveCapacity(counters.length, batch.bucketCount, BYTES_PER_COUNTER));
    }
    int valueCount = reader.readValues(batch);
    for (int i = 0; i < valueCount; i++) {
      int bucket = batch.buckets[reader.entries[i]];
      if (counters[bucket] == null) {
        counters[bucket] = new DistinctCounter(threshold);
      }
      DistinctCounter counter = counters[bucket];
      long oldSize = counter.getSizeInBytes();
      counter.addHash(DistinctCounter.hashLong(reader.values[i]));
      if (counter.getSizeInBytes() > oldSize) {
        // The result holds a copy.
        context.reserveBytes(2 * (counter.getSizeInBytes() - oldSize));
      }
    }
  }

  @Override
  public AggregationResult buildResult(int parent) {
    boolean hasValues = parent < counters.length && counters[parent] != null;
    return (hasValues ? counters[parent] : new DistinctCounter(threshold)).toResult();
  }
}
