package wulan.engine.aggregation.metric;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import wulan.api.aggregation.AggregationResult;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.DocumentBatch;
import wulan.engine.aggregation.Segment;
import wulan.engine.aggregation.bucket.BucketCollector;
import wulan.engine.aggregation.source.ValueReader;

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

  /** Adds the values {@code [start, end)} of {@link #reader}, and accounts for any growth. */
  abstract void addValues(S state, long[] values, int start, int end);

  abstract AggregationResult toResult(S state);

  /** Returns the state of {@code bucket}, and creates those of all buckets up to it. */
  final S getState(int bucket) {
    while (states.size() <= bucket) {
      context.reserveBytes(BYTES_PER_STATE);
      states.add(createState());
    }
    return states.get(bucket);
  }

  @Override
  public final void beginSegment(Segment segment) {
    reader.beginSegment(segment);
  }

  @Override
  public final void collectBatch(DocumentBatch batch) throws IOException {
    int valueCount = reader.readValues(batch);
    long[] values = reader.getValues();
    if (batch.findCommonBucket() >= 0) {
      addValues(getState(batch.findCommonBucket()), values, 0, valueCount);
      return;
    }
    int[] entries = reader.getEntries();
    for (int i = 0; i < valueCount; i++) {
      addValues(getState(batch.buckets[entries[i]]), values, i, i + 1);
    }
  }

  @Override
  public final AggregationResult buildResult(int parent) {
    return toResult(parent < states.size() ? states.get(parent) : createState());
  }
}
