package wulan.engine.aggregation.metric;

import java.util.Arrays;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationResult.Centroids;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.Quantiles;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.source.ValueReader;

/** Computes {@code percentiles} and {@code percentile_ranks}. */
public final class PercentilesCollector extends MetricCollector<PercentilesCollector.Digest> {
  private static final int MAX_BUFFERED_COUNT = 4096;

  /** The centroids of one bucket, and the values that are not merged into them yet. */
  final class Digest {
    private Centroids centroids = new Centroids(reader.format, new double[0], new long[0]);
    private long[] buffer = {};
    private int bufferedCount;
    private int reservedCentroidCount;
  }

  private final int compression;

  public PercentilesCollector(AggregationContext context, AggregationType.Percentiles type) {
    super(
        context,
        new ValueReader(
            context,
            type.source(),
            type.ranks() ? "percentile_ranks" : "percentiles",
            ValueReader.Usage.NUMBERS));
    compression = type.compression();
  }

  @Override
  Digest createState() {
    return new Digest();
  }

  @Override
  void addValues(Digest digest, long[] values, int start, int end) {
    if (digest.bufferedCount >= MAX_BUFFERED_COUNT) {
      mergeBuffer(digest);
    }
    digest.buffer = context.growArray(digest.buffer, (long) digest.bufferedCount + end - start);
    System.arraycopy(values, start, digest.buffer, digest.bufferedCount, end - start);
    digest.bufferedCount += end - start;
  }

  @Override
  AggregationResult toResult(Digest digest) {
    mergeBuffer(digest);
    return digest.centroids;
  }

  private void mergeBuffer(Digest digest) {
    double[] values = new double[digest.bufferedCount];
    Arrays.setAll(values, i -> reader.toDouble(digest.buffer[i]));
    Arrays.sort(values);
    long[] weights = new long[values.length];
    Arrays.fill(weights, 1);
    digest.centroids =
        Quantiles.mergeCentroids(
            digest.centroids, new Centroids(reader.format, values, weights), compression);
    digest.bufferedCount = 0;
    int addedCount = Math.max(0, digest.centroids.means().length - digest.reservedCentroidCount);
    context.reserveBytes(2L * Long.BYTES * addedCount);
    digest.reservedCentroidCount += addedCount;
  }
}
