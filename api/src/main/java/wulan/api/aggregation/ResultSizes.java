package wulan.api.aggregation;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hits;

/** Estimates the heap that aggregation results take. */
public final class ResultSizes {
  private static final long BYTES_PER_OBJECT = 64;

  private ResultSizes() {}

  public static long estimateBytes(List<AggregationResult> results) {
    long byteCount = 0;
    for (AggregationResult result : results) {
      byteCount +=
          BYTES_PER_OBJECT
              + switch (result) {
                case AggregationResult.TopHits(Hits hits) -> hits.estimateBytes();
                case AggregationResult.DistinctValues(long[] hashes, byte[] registers) ->
                    (long) hashes.length * Long.BYTES + registers.length;
                case AggregationResult.Centroids centroids ->
                    2L * Long.BYTES * centroids.means().length;
                case AggregationResult.CompositeBuckets composite ->
                    composite.keys().stream()
                        .flatMap(List::stream)
                        .mapToLong(ResultSizes::estimateKeyBytes)
                        .sum();
                case AggregationResult.TermBuckets terms -> estimateCountBytes(terms);
                default -> 0;
              };
      List<Bucket> buckets = result.buckets();
      for (int i = 0; i < buckets.size(); i++) {
        Bucket bucket = buckets.get(i);
        byteCount +=
            estimateKeyBytes(bucket.key())
                + (bucket.children().isEmpty() ? 0 : estimateBytes(bucket.children()));
      }
    }
    return byteCount;
  }

  private static long estimateCountBytes(AggregationResult.TermBuckets terms) {
    HashedCounts counts = terms.hashedCounts();
    long byteCount = counts == null ? 0 : HashedCounts.BYTES_PER_TERM * counts.hashes().length;
    for (Bucket bucket : terms.omittedCounts()) {
      byteCount += estimateKeyBytes(bucket.key());
    }
    return byteCount;
  }

  public static long estimateKeyBytes(@Nullable Object key) {
    return BYTES_PER_OBJECT + (key instanceof String text ? text.length() : 0);
  }
}
