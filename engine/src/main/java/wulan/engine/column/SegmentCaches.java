package wulan.engine.column;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.ShardSnapshot;
import wulan.runtime.Nanos;

/**
 * The caches of a node's sealed segments, under one memory budget. A full cache admits nothing
 * until a sweep finds unused entries, so a working set that does not fit is not decoded again and
 * again. Thread-safe.
 */
public final class SegmentCaches {
  private static final long SWEEP_INTERVAL_NANOS = Nanos.ofSeconds(3);

  private final long budgetBytes;
  private final Map<IndexReader.CacheKey, SegmentCache> caches = new ConcurrentHashMap<>();
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong lastSweepNanos =
      new AtomicLong(System.nanoTime() - SWEEP_INTERVAL_NANOS);

  /** The budget is exceeded by at most one value for each searching thread. */
  public SegmentCaches(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns the view of {@code snapshot}, which must be open and used with no other instance. */
  public SearchShard getShard(ShardSnapshot snapshot) {
    return snapshot.getAttachment(SearchShard.class, _ -> new SearchShard(snapshot, this));
  }

  /** Returns the cache of a sealed segment, which is dropped with it; null for a mutable one. */
  @Nullable SegmentCache findCache(LeafReader reader) {
    IndexReader.CacheHelper helper = reader.getCoreCacheHelper();
    if (helper == null) {
      return null;
    }
    SegmentCache cache = caches.get(helper.getKey());
    return cache != null
        ? cache
        : caches.computeIfAbsent(
            helper.getKey(),
            _ -> {
              helper.addClosedListener(key -> requireNonNull(caches.remove(key)).close());
              return new SegmentCache(usedBytes);
            });
  }

  /**
   * Returns whether a value of about {@code byteCount} can be added, evicting first if it is time.
   */
  boolean hasCapacity(long byteCount) {
    // Sweeps start early, so that the columns of a newly merged segment usually find room.
    if (usedBytes.get() + byteCount < budgetBytes - budgetBytes / 4) {
      return true;
    }
    long nowNanos = System.nanoTime();
    long previousNanos = lastSweepNanos.get();
    if (nowNanos - previousNanos >= SWEEP_INTERVAL_NANOS
        && lastSweepNanos.compareAndSet(previousNanos, nowNanos)) {
      caches.values().forEach(SegmentCache::evictUnused);
    }
    return usedBytes.get() + byteCount < budgetBytes;
  }
}
