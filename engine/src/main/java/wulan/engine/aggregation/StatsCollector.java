package wulan.engine.aggregation;

import java.io.IOException;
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
  private final boolean onlyCounts;
  private double[] state = {};

  StatsCollector(AggregationContext context, ValueSource source, String typeName) {
    this.context = context;
    onlyCounts = typeName.equals("value_count");
    reader =
        new ValueReader(
            context,
            source,
            typeName,
            onlyCounts ? ValueReader.Usage.PRESENCE : ValueReader.Usage.NUMBERS);
  }

  @Override
  public void beginSegment(Segment segment) throws IOException {
    reader.beginSegment(segment);
  }

  @Override
  public void collectBatch(DocumentBatch batch) throws IOException {
    state = context.growArray(state, (long) batch.bucketCount * STRIDE);
    int valueCount = reader.readValues(batch);
    int[] entries = reader.getEntries();
    if (onlyCounts) {
      for (int i = 0; i < valueCount; i++) {
        state[batch.buckets[entries[i]] * STRIDE + COUNT]++;
      }
      return;
    }
    double[] values = reader.getDoubles(valueCount);
    if (batch.bucketCount == 1 && valueCount > 0) {
      addToFirstBucket(values, valueCount);
      return;
    }
    for (int i = 0; i < valueCount; i++) {
      double value = values[i];
      int base = batch.buckets[entries[i]] * STRIDE;
      addExtremes(base, 1, value, value);
      addToSum(base + SUM, value);
      addToSum(base + SUM_OF_SQUARES, value * value);
    }
  }

  /** Keeps the running numbers in registers. */
  private void addToFirstBucket(double[] values, int count) {
    double min = values[0];
    double max = values[0];
    double sum = state[SUM];
    double sumError = 0;
    double squares = state[SUM_OF_SQUARES];
    double squaresError = 0;
    for (int i = 0; i < count; i++) {
      double value = values[i];
      min = value < min ? value : min;
      max = value > max ? value : max;
      sumError += computeRoundingError(sum, value);
      sum += value;
      squaresError += computeRoundingError(squares, value * value);
      squares += value * value;
    }
    addExtremes(0, count, min, max);
    state[SUM] = sum;
    state[SUM + 1] += sumError;
    state[SUM_OF_SQUARES] = squares;
    state[SUM_OF_SQUARES + 1] += squaresError;
  }

  private void addExtremes(int base, int count, double min, double max) {
    boolean isFirst = state[base + COUNT] == 0;
    state[base + COUNT] += count;
    if (isFirst || min < state[base + MIN]) {
      state[base + MIN] = min;
    }
    if (isFirst || max > state[base + MAX]) {
      state[base + MAX] = max;
    }
  }

  private void addToSum(int index, double value) {
    state[index + 1] += computeRoundingError(state[index], value);
    state[index] += value;
  }

  /**
   * Knuth's two-sum gives the exact rounding error of each addition, which keeps the order of the
   * documents out of the result.
   */
  private static double computeRoundingError(double sum, double value) {
    double newSum = sum + value;
    double addedPart = newSum - sum;
    return (sum - (newSum - addedPart)) + (value - addedPart);
  }

  private double getSum(int index) {
    return Double.isFinite(state[index]) ? state[index] + state[index + 1] : state[index];
  }

  @Override
  public AggregationResult.Stats buildResult(int parent) {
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
