package wulan.engine.aggregation;

import java.io.IOException;
import java.util.Arrays;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.ValueSource;

/**
 * Computes {@code min}, {@code max}, {@code sum}, {@code avg}, {@code stats}, {@code
 * extended_stats} and {@code value_count}.
 */
final class StatsCollector implements BucketCollector {
  // The offsets of one bucket's numbers in the state array. A sum is followed by its rounding
  // error.
  private static final int COUNT = 0;
  private static final int SUM = 1;

  private static final int MIN = 3;
  private static final int MAX = 4;
  private static final int SUM_OF_SQUARES = 5;
  private static final int STRIDE = 7;

  private final AggregationContext context;
  private final ValueReader reader;
  private double[] state = {};

  StatsCollector(AggregationContext context, ValueSource source, String typeName) {
    this.context = context;
    reader =
        new ValueReader(
            context,
            source,
            typeName,
            typeName.equals("value_count")
                ? ValueReader.Usage.PRESENCE
                : ValueReader.Usage.NUMBERS);
  }

  @Override
  public void beginSegment(Segment segment) throws IOException {
    reader.beginSegment(segment);
  }

  @Override
  public void collectBatch(DocumentBatch batch) throws IOException {
    long minLength = (long) batch.bucketCount * STRIDE;
    if (state.length < minLength) {
      state = Arrays.copyOf(state, context.reserveCapacity(state.length, minLength, Double.BYTES));
    }
    int valueCount = reader.readValues(batch);
    for (int i = 0; i < valueCount; i++) {
      double value = reader.toDouble(reader.values[i]);
      int base = batch.buckets[reader.entries[i]] * STRIDE;
      boolean isFirst = state[base + COUNT]++ == 0;
      if (isFirst || value < state[base + MIN]) {
        state[base + MIN] = value;
      }
      if (isFirst || value > state[base + MAX]) {
        state[base + MAX] = value;
      }
      addToSum(base + SUM, value);
      addToSum(base + SUM_OF_SQUARES, value * value);
    }
  }

  /**
   * Knuth's two-sum gives the exact rounding error of each addition, which keeps the order of the
   * documents out of the result.
   */
  private void addToSum(int index, double value) {
    double sum = state[index];
    double newSum = sum + value;
    double addedPart = newSum - sum;
    state[index + 1] += (sum - (newSum - addedPart)) + (value - addedPart);
    state[index] = newSum;
  }

  private double getSum(int index) {
    return Double.isFinite(state[index]) ? state[index] + state[index + 1] : state[index];
  }

  @Override
  public AggregationResult buildResult(int parent) {
    if ((parent + 1L) * STRIDE > state.length || state[parent * STRIDE + COUNT] == 0) {
      return AggregationResult.Stats.createEmpty(reader.format);
    }
    int base = parent * STRIDE;

    return new AggregationResult.Stats(
        reader.format,
        (long) state[base + COUNT],
        getSum(base + SUM),
        state[base + MIN],
        state[base + MAX],
        getSum(base + SUM_OF_SQUARES));
  }
}
