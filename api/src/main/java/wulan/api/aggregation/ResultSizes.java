package wulan.api.aggregation;

import java.util.List;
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
                case AggregationResult.TopHits(Hits hits) -> hits.estimateContentBytes();
                case AggregationResult.DistinctValues(long[] hashes, byte[] registers) ->
                    (long) hashes.length * Long.BYTES + registers.length;
                default -> 0;
              };
      for (Bucket bucket : result.buckets()) {
        byteCount +=
            BYTES_PER_OBJECT
                + (bucket.key() instanceof String key ? key.length() : 0)
                + (bucket.children().isEmpty() ? 0 : estimateBytes(bucket.children()));
      }
    }
    return byteCount;
  }
}
