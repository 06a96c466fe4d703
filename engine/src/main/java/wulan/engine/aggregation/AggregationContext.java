package wulan.engine.aggregation;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.Bucket;
import wulan.engine.aggregation.terms.TermHashes;
import wulan.engine.aggregation.terms.Vocabulary;
import wulan.engine.index.Cancellation;
import wulan.engine.index.Workspace;
import wulan.engine.query.QueryCompiler;
import wulan.runtime.Limit;
import wulan.runtime.memory.MemoryBudget;
import wulan.runtime.memory.MemoryBudgets;

/** What the collectors of one {@link Aggregator} share: the schema and the memory account. */
public final class AggregationContext {

  /** Each aggregator holds this much without touching the shared account. */
  private static final long UNRESERVED_BYTES = 1 << 20;

  private static final long RESERVATION_STEP_BYTES = 64 << 10;
  private static final long BYTES_PER_RESULT_BUCKET = 160;

  private static final int LARGE_SHARE_DIVISOR = 32;

  public final AggregationPasses passes;
  public final QueryCompiler compiler;
  public final HitLoader.Factory hitLoaders;
  public final Supplier<Query> globalQuery;
  public final Cancellation cancellation = Cancellation.getCurrent();
  public final Workspace workspace = Workspace.getCurrent();
  public boolean needsScores;
  public boolean hashesIntegralDoubles;
  public HitLoader.@Nullable Rescorer rescorer;
  public boolean hasGrownHashes;
  private final Set<Vocabulary> grownVocabularies = new HashSet<>();
  private long usedBytes;
  private long allowedBytes = UNRESERVED_BYTES;
  private final MemoryBudget.Reservation reservation =
      MemoryBudgets.getCurrent().aggregations.createReservation();

  AggregationContext(
      AggregationPasses passes,
      QueryCompiler compiler,
      HitLoader.Factory hitLoaders,
      Supplier<Query> globalQuery) {
    this.passes = passes;
    this.hitLoaders = hitLoaders;
    this.globalQuery = globalQuery;
    this.compiler = compiler;
  }

  /** Accounts for an allocation before it is made; throws a 429 if memory is short. */
  public void reserveBytes(long byteCount) {
    usedBytes += byteCount;
    if (usedBytes > allowedBytes) {
      // Reserving ahead keeps small allocations off the shared account.
      reservation.reserveBytes(usedBytes - allowedBytes + RESERVATION_STEP_BYTES);
      allowedBytes = usedBytes + RESERVATION_STEP_BYTES;
    }
  }

  /** Returns whether this request has asked for a large part of the memory of all aggregations. */
  public boolean hasLargeMemoryShare() {
    return usedBytes > Limit.AGGREGATION_MEMORY.getValue() / LARGE_SHARE_DIVISOR;
  }

  /** Notes that {@link #releaseMemory} must move the growth to the account of the cache. */
  public void markGrown(Vocabulary vocabulary) {
    grownVocabularies.add(vocabulary);
  }

  void releaseMemory() {
    grownVocabularies.forEach(Vocabulary::updateWeight);
    if (hasGrownHashes || !grownVocabularies.isEmpty()) {
      countCaches();
    }
    reservation.close();
  }

  /** The term caches outlast searches, so they leave less of the shared heap to requests. */
  private static synchronized void countCaches() {
    long cachedBytes = Vocabulary.getCachedBytes() + TermHashes.getCachedBytes();
    MemoryBudget.Reservation termCaches = MemoryBudgets.getCurrent().termCaches;
    termCaches.adjustBytes(cachedBytes - termCaches.getHeldBytes());
  }

  /** Returns a new capacity of at least {@code minLength}, after accounting for the growth. */
  public int reserveCapacity(int oldLength, long minLength, int elementBytes) {
    int capacity =
        ArrayUtil.oversize(
            (int) Math.min(ArrayUtil.MAX_ARRAY_LENGTH, Math.max(minLength, oldLength * 2L + 16)),
            8);
    reserveBytes((Math.max(minLength, capacity) - oldLength) * elementBytes);
    return capacity;
  }

  public long[] growArray(long[] array, long minLength) {
    return minLength <= array.length
        ? array
        : Arrays.copyOf(array, reserveCapacity(array.length, minLength, Long.BYTES));
  }

  public int[] growArray(int[] array, long minLength) {
    return minLength <= array.length
        ? array
        : Arrays.copyOf(array, reserveCapacity(array.length, minLength, Integer.BYTES));
  }

  public double[] growArray(double[] array, long minLength) {
    return minLength <= array.length
        ? array
        : Arrays.copyOf(array, reserveCapacity(array.length, minLength, Double.BYTES));
  }

  public Bucket createBucket(
      Object key, long docCount, long resolvedError, List<AggregationResult> children) {
    reserveBytes(
        BYTES_PER_RESULT_BUCKET * (1 + children.size())
            + (key instanceof String text ? text.length() : 0));
    return new Bucket(key, docCount, resolvedError, children);
  }
}
