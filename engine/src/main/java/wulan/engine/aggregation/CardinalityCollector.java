package wulan.engine.aggregation;

import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.DistinctCounter;

/** Computes {@code cardinality}. */
final class CardinalityCollector extends MetricCollector<DistinctCounter> {
  private final int threshold;

  CardinalityCollector(AggregationContext context, AggregationType.Cardinality type) {
    super(
        context, new ValueReader(context, type.source(), "cardinality", ValueReader.Usage.HASHES));
    threshold = type.precisionThreshold();
  }

  @Override
  DistinctCounter createState() {
    return new DistinctCounter(threshold);
  }

  @Override
  void addValues(DistinctCounter counter, long[] values, int start, int end) {
    long oldSize = counter.getSizeInBytes();
    for (int i = start; i < end; i++) {
      counter.addHash(DistinctCounter.hashLong(values[i]));
    }
    if (counter.getSizeInBytes() > oldSize) {
      // The result holds a copy.
      context.reserveBytes(2 * (counter.getSizeInBytes() - oldSize));
    }
  }

  @Override
  AggregationResult toResult(DistinctCounter counter) {
    return counter.toResult();
  }
}
