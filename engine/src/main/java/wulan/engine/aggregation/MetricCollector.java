package wulan.engine.aggregation;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import wulan.api.aggregation.AggregationResult;

/** The base of the metrics that keep one state object of type {@code S} for each bucket. */
abstract class MetricCollector<S> implements BucketCollector {
  private static final int BYTES_PER_STATE = 160;

  final AggregationContext context;
  final ValueReader reader;
  private final List<S> states = new ArrayList<>();

  MetricCollector(AggregationContext context, ValueReader reader) {
    this.context = context;
    this.reader = reader;
  }

  abstract S createState();

  /** Adds a value of {@link #reader}, and accounts for any growth of {@code state}. */
  abstract void addValue(S state, long value);

  abstract AggregationResult toResult(S state);

  @Override
  public final void beginSegment(Segment segment) {
    reader.beginSegment(segment);
  }

  @Override
  public final void collectBatch(DocumentBatch batch) throws IOException {
    while (states.size() < batch.bucketCount) {
      context.reserveBytes(BYTES_PER_STATE);
      states.add(createState());
    }
    int valueCount = reader.readValues(batch);
    for (int i = 0; i < valueCount; i++) {
      addValue(states.get(batch.buckets[reader.entries[i]]), reader.values[i]);
    }
  }

  @Override
  public final AggregationResult buildResult(int parent) {
    return toResult(parent < states.size() ? states.get(parent) : createState());
  }
}
