package wulan.engine.aggregation;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.ArrayUtil;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.Bucket;
import wulan.engine.query.QueryCompiler;
import wulan.runtime.WulanException;

/** What the collectors of one {@link Aggregator} share: the schema and the memory account. */
final class AggregationContext {
  /** The most bytes that all running aggregations of this process can hold together. */
  private static final long MAX_BYTES =
      Long.getLong("wulan.search.max_aggregation_bytes", Runtime.getRuntime().maxMemory() / 4);

  /** Each aggregator holds this much without touching the shared account. */
  private static final long UNRESERVED_BYTES = 1 << 20;

  private static final long BYTES_PER_RESULT_BUCKET = 160;
  private static final AtomicLong RESERVED_BYTES = new AtomicLong();

  final QueryCompiler compiler;
  final wulan.api.query.Query query;
  final Supplier<Query> globalQuery;
  boolean needsScores;
  private long usedBytes;
  private long reservedBytes;

  AggregationContext(
      QueryCompiler compiler, wulan.api.query.Query query, Supplier<Query> globalQuery) {
    this.query = query;
    this.globalQuery = globalQuery;
    this.compiler = compiler;
  }

  /** Accounts for an allocation before it is made; throws a 429 if memory is short. */
  void reserveBytes(long byteCount) {
    usedBytes += byteCount;
    long missingBytes = usedBytes - UNRESERVED_BYTES - reservedBytes;
    if (missingBytes > 0) {
      reservedBytes += missingBytes;
      if (RESERVED_BYTES.addAndGet(missingBytes) > MAX_BYTES) {
        releaseMemory();
        throw new WulanException(
            429,
            "circuit_breaking_exception",
            "the aggregation needs at least ["
                + usedBytes
                + "] bytes, and all running aggregations are limited to ["
                + MAX_BYTES
                + "] by [wulan.search.max_aggregation_bytes]");
      }
    }
  }

  void releaseMemory() {
    if (reservedBytes > 0) {
      RESERVED_BYTES.addAndGet(-reservedBytes);
      reservedBytes = 0;
    }
  }

  /** Returns a new capacity of at least {@code minLength}, after accounting for the growth. */
  int reserveCapacity(int oldLength, long minLength, int elementBytes) {
    int capacity =
        ArrayUtil.oversize(
            (int) Math.min(ArrayUtil.MAX_ARRAY_LENGTH, Math.max(minLength, oldLength * 2L + 16)),
            8);
    reserveBytes((Math.max(minLength, capacity) - oldLength) * elementBytes);
    return capacity;
  }

  long[] growArray(long[] array, long minLength) {
    return minLength <= array.length
        ? array
        : Arrays.copyOf(array, reserveCapacity(array.length, minLength, Long.BYTES));
  }

  int[] growArray(int[] array, long minLength) {
    return minLength <= array.length
        ? array
        : Arrays.copyOf(array, reserveCapacity(array.length, minLength, Integer.BYTES));
  }

  Bucket createBucket(
      Object key, long docCount, long resolvedError, List<AggregationResult> children) {
    reserveBytes(BYTES_PER_RESULT_BUCKET * (1 + children.size()));
    return new Bucket(key, docCount, resolvedError, children);
  }
}
