package wulan.engine.aggregation.metric;

import static wulan.api.aggregation.ExactSum.computeRoundingError;

import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.ExactSum;
import wulan.api.aggregation.ValueSource;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.DocumentBatch;
import wulan.engine.aggregation.Segment;
import wulan.engine.aggregation.bucket.BucketCollector;
import wulan.engine.aggregation.source.ValueReader;
import wulan.engine.column.SearchSegment;
import wulan.engine.document.SchemaField;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;

/**
 * Computes {@code min}, {@code max}, {@code sum}, {@code avg}, {@code stats}, {@code
 * extended_stats} and {@code value_count}. A result is only right in the numbers that its
 * aggregation returns, and in whether its count is 0.
 */
public final class StatsCollector implements BucketCollector {
  // The offsets of one bucket's numbers in the state array. A sum is followed by its rounding
  // error.
  private static final int COUNT = 0;
  private static final int SUM = 1;
  private static final int SUM_OF_SQUARES = 5;

  private static final int BYTES_PER_RESIDUAL = 72;

  private final AggregationContext context;
  private final ValueReader reader;
  private final boolean onlyCounts;
  private final boolean needsExtremes;
  private final boolean needsSum;
  private final boolean needsSquares;
  private final boolean isMax;
  private final DocumentBatch setBatch = new DocumentBatch();

  /** The offset of the minimum, which the maximum follows. */
  private final int minOffset;

  private final int stride;
  private double[] state = {};

  /** By half the index of a sum in {@link #state}, the digits that its two doubles cannot hold. */
  private @Nullable ExactSum[] residuals = {};

  public StatsCollector(AggregationContext context, ValueSource source, String typeName) {
    this.context = context;
    onlyCounts = typeName.equals("value_count");
    needsExtremes = !onlyCounts && !typeName.equals("sum") && !typeName.equals("avg");
    isMax = typeName.equals("max");
    needsSum = !typeName.equals("min") && !isMax;
    needsSquares = typeName.equals("extended_stats");
    minOffset = needsSum ? SUM + 2 : SUM;
    stride = needsSquares ? SUM_OF_SQUARES + 2 : minOffset + (needsExtremes ? 2 : 0);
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

  /** Counts values without reading them, or reads only those beyond the minimum or maximum. */
  @Override
  public boolean collectSet(SearchSegment segment, DocSet docs, int matchCount) throws IOException {
    SchemaField field = reader.findPlainField();
    Column column = field == null ? null : segment.getIndex().findColumn(field.getPath());
    if (column == null) {
      return field != null;
    }
    state = context.growArray(state, stride);
    if (onlyCounts && column.isSingleValued()) {
      DocSet presentDocs = context.workspace.acquireCopy(docs);
      column.retainPresent(presentDocs);
      state[COUNT] += presentDocs.countDocs();
      context.workspace.returnSet(presentDocs);
      return true;
    } else if (needsSum || matchCount < DocumentBatch.TARGET_SIZE) {
      return false;
    }
    setBatch.passFilteredSet(
        context, docs, state[COUNT] > 0, window -> retainBeyondExtreme(column, window), this);
    return true;
  }

  private void retainBeyondExtreme(Column column, DocSet docs) {
    if (state[COUNT] > 0) {
      double extreme = state[minOffset + (isMax ? 1 : 0)];
      long bound = reader.hasIntegerValues() ? (long) extreme : reader.encodeBound(extreme);
      column.retainRange(docs, isMax ? bound : Long.MIN_VALUE, isMax ? Long.MAX_VALUE : bound);
    }
  }

  @Override
  public void collectBatch(DocumentBatch batch) throws IOException {
    state = context.growArray(state, (long) batch.bucketCount * stride);
    int valueCount = reader.readValues(batch);
    int[] entries = reader.getEntries();
    int commonBucket = batch.findCommonBucket();
    if (onlyCounts && commonBucket >= 0) {
      state[commonBucket * stride + COUNT] += valueCount;
      return;
    } else if (onlyCounts) {
      for (int i = 0; i < valueCount; i++) {
        state[batch.buckets[entries[i]] * stride + COUNT]++;
      }
      return;
    }
    double[] values = reader.getDoubles(valueCount);
    if (commonBucket >= 0 && valueCount > 0) {
      addToBucket(commonBucket * stride, values, valueCount);
      return;
    }
    for (int i = 0; i < valueCount; i++) {
      double value = values[i];
      int base = batch.buckets[entries[i]] * stride;
      addExtremes(base, 1, value, value);
      if (needsSum) {
        addToSum(base + SUM, value);
      }
      if (needsSquares) {
        addToSum(base + SUM_OF_SQUARES, value * value);
      }
    }
  }

  /** Computes only what the aggregation returns, and keeps the running numbers in registers. */
  private void addToBucket(int base, double[] values, int count) {
    double min = values[0];
    double max = values[0];
    for (int i = 0; needsExtremes && i < count; i++) {
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
    }
    addExtremes(base, count, min, max);
    if (needsSum) {
      addAllToSum(base + SUM, values, count);
    }
    if (needsSquares) {
      for (int i = 0; i < count; i++) {
        values[i] *= values[i];
      }
      addAllToSum(base + SUM_OF_SQUARES, values, count);
    }
  }

  private void addAllToSum(int index, double[] values, int count) {
    double sum = state[index];
    double error = state[index + 1];
    for (int i = 0; i < count; i++) {
      error = addToError(index, error, computeRoundingError(sum, values[i]));
      sum += values[i];
    }
    state[index] = sum;
    state[index + 1] = error;
  }

  private void addExtremes(int base, int count, double min, double max) {
    if (needsExtremes) {
      boolean isFirst = state[base + COUNT] == 0;
      // Unlike a comparison, these order -0.0 and 0.0, so the order of the documents does not
      // matter.
      int index = base + minOffset;
      state[index] = isFirst ? min : Math.min(state[index], min);
      state[index + 1] = isFirst ? max : Math.max(state[index + 1], max);
    }
    state[base + COUNT] += count;
  }

  private void addToSum(int index, double value) {
    state[index + 1] =
        addToError(index, state[index + 1], computeRoundingError(state[index], value));
    state[index] += value;
  }

  /** Returns {@code error + addedError}, and keeps what that rounds off in {@link #residuals}. */
  private double addToError(int index, double error, double addedError) {
    double residual = computeRoundingError(error, addedError);
    if (Math.abs(residual) > 0) {
      getResidual(index / 2).addValue(residual);
    }
    return error + addedError;
  }

  private ExactSum getResidual(int residualIndex) {
    if (residualIndex >= residuals.length) {
      residuals =
          Arrays.copyOf(
              residuals, context.reserveCapacity(residuals.length, residualIndex + 1L, Long.BYTES));
    }
    ExactSum residual = residuals[residualIndex];
    if (residual == null) {
      context.reserveBytes(BYTES_PER_RESIDUAL);
      residual = new ExactSum();
      residuals[residualIndex] = residual;
    }
    return residual;
  }

  private ExactSum getSum(int index) {
    ExactSum sum = new ExactSum().addValue(state[index]);
    if (!Double.isFinite(state[index])) {
      return sum;
    }
    ExactSum residual = index / 2 < residuals.length ? residuals[index / 2] : null;
    sum.addValue(state[index + 1]);
    return residual == null ? sum : sum.addSum(residual);
  }

  @Override
  public AggregationResult.Stats buildResult(int parent) {
    if ((parent + 1L) * stride > state.length || state[parent * stride + COUNT] == 0) {
      return AggregationResult.Stats.createEmpty(reader.format);
    }
    int base = parent * stride;

    return new AggregationResult.Stats(
        reader.format,
        (long) state[base + COUNT],
        needsSum ? getSum(base + SUM) : new ExactSum(),
        needsExtremes ? state[base + minOffset] : 0,
        needsExtremes ? state[base + minOffset + 1] : 0,
        needsSquares ? getSum(base + SUM_OF_SQUARES) : new ExactSum());
  }
}
