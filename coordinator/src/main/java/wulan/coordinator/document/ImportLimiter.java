package wulan.coordinator.document;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import wulan.api.document.WriteOutcome;
import wulan.api.write.WriteResult;
import wulan.replication.protocol.ShardFailures;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.task.Scheduler;

/**
 * Limits the concurrent imports into an index whose primaries have reported overload. A primary
 * rejects only its own part of a request, after that has been parsed and sent; this rejects whole
 * requests before either. See journal/decisions/imports.md. Data loop only, except for {@link
 * #checkCapacity}.
 */
final class ImportLimiter {
  /** Enough requests to keep the primaries busy during a response's round trip. */
  private static final int MIN_LIMIT = 4;

  private static final long TARGET_LATENCY_NANOS = Nanos.ofMillis(120);
  private static final double SMOOTHING_FACTOR = 0.1;

  /** A limit ends this long after the last request that it has rejected. */
  private static final long IDLE_EXPIRY_NANOS = Nanos.ofSeconds(2);

  /** It also ends after this long, or a fixed pool of clients above it would keep it forever. */
  private static final long MAX_LIMIT_NANOS = Nanos.ofSeconds(30);

  /** The imports into one index. Only the data loop writes the count and the limit. */
  private static final class IndexLoad {
    volatile int inFlightCount;
    volatile double limit = MIN_LIMIT;
    volatile long overloadNanos = -MAX_LIMIT_NANOS;
    volatile long lastRejectionNanos;
    boolean removalScheduled;

    boolean isLimited(long nowNanos) {
      return nowNanos - overloadNanos < MAX_LIMIT_NANOS
          && nowNanos - lastRejectionNanos < IDLE_EXPIRY_NANOS;
    }
  }

  private final Scheduler scheduler;

  /** Has the indices with an import in flight, or with a limit. */
  private final Map<String, IndexLoad> loadsByIndex = new ConcurrentHashMap<>();

  ImportLimiter(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Throws a 429 if an import into {@code index} would exceed the limit. Thread-safe. */
  void checkCapacity(String index) {
    IndexLoad load = loadsByIndex.get(index);
    long nowNanos = scheduler.getNanos();
    if (load != null && load.isLimited(nowNanos) && load.inFlightCount >= load.limit) {
      load.lastRejectionNanos = nowNanos;
      throw WulanException.createRejection(
          "the primaries of ["
              + index
              + "] are overloaded, and this node already has "
              + load.inFlightCount
              + " bulk requests in flight for them; nothing was written");
    }
  }

  /** Counts an import until the returned callback completes. Throws as {@link #checkCapacity}. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the data loop writes the count.
  Callback<List<WriteOutcome>> admitImport(String index, Callback<List<WriteOutcome>> callback) {
    checkCapacity(index);
    IndexLoad load = loadsByIndex.computeIfAbsent(index, _ -> new IndexLoad());
    int concurrentCount = ++load.inFlightCount;
    long startNanos = scheduler.getNanos();
    return Callback.createCallback(
        outcomes -> {
          adjustLimit(load, outcomes, concurrentCount, startNanos);
          releaseImport(index, load);
          callback.onSuccess(outcomes);
        },
        failure -> {
          releaseImport(index, load);
          callback.onFailure(failure);
        });
  }

  /** By Little's law, the latency is proportional to the concurrency once the stores are busy. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the data loop writes the limit.
  private void adjustLimit(
      IndexLoad load, List<WriteOutcome> outcomes, int concurrentCount, long startNanos) {
    long nowNanos = scheduler.getNanos();
    if (outcomes.stream().anyMatch(ImportLimiter::isShed)) {
      load.limit = Math.max(MIN_LIMIT, load.limit * (1 - SMOOTHING_FACTOR));
      load.overloadNanos = nowNanos;
      load.lastRejectionNanos = nowNanos;
    } else if (load.isLimited(nowNanos) && startNanos >= load.overloadNanos) {
      double estimate =
          concurrentCount
              * Math.min(2, (double) TARGET_LATENCY_NANOS / Math.max(1, nowNanos - startNanos));
      load.limit = Math.max(MIN_LIMIT, load.limit + SMOOTHING_FACTOR * (estimate - load.limit));
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the data loop writes the count.
  private void releaseImport(String index, IndexLoad load) {
    if (--load.inFlightCount == 0) {
      removeWhenUnused(index, load);
    }
  }

  private void removeWhenUnused(String index, IndexLoad load) {
    if (load.inFlightCount > 0) {
      return;
    }
    if (load.isLimited(scheduler.getNanos())) {
      if (!load.removalScheduled) {
        load.removalScheduled = true;
        scheduler.scheduleTask(
            IDLE_EXPIRY_NANOS,
            () -> {
              load.removalScheduled = false;
              removeWhenUnused(index, load);
            });
      }
    } else {
      loadsByIndex.remove(index, load);
    }
  }

  private static boolean isShed(WriteOutcome outcome) {
    return outcome.result() instanceof WriteResult.Failed(Failure failure)
        && ShardFailures.isOverloaded(failure);
  }
}
