package wulan.coordinator.search;

import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hit;
import wulan.coordinator.search.NodeSearcher.Shard;
import wulan.runtime.Nanos;
import wulan.runtime.Scheduler;

/**
 * The readers of recent searches whose hits the coordinator may still fetch. Nobody releases an
 * entry explicitly: a fetch that comes too late fails, and its coordinator searches the shards
 * again. Search loop only.
 */
final class PendingFetches {
  /** Short, because retained entries survive young collections and keep old snapshots alive. */
  private static final long MIN_RETENTION_NANOS = Nanos.ofMillis(200);

  /** The other nodes of a search may be this many times slower than this one. */
  private static final int LATENCY_MULTIPLE = 4;

  private static final long SWEEP_INTERVAL_NANOS = Nanos.ofMillis(50);
  private static final int CAPACITY = 4_096;

  /** A search result, with one reference to the reader of each of its shards. */
  record Entry(SearchJob job, List<Shard> shards, List<Hit> hits, long expiryNanos) {}

  private final Scheduler scheduler;
  private final LinkedHashMap<Long, Entry> entries = new LinkedHashMap<>();
  private long nextFetchId;
  private boolean sweepScheduled;

  /** IDs start at {@code bootId}, so that a request to an earlier process matches no entry. */
  PendingFetches(Scheduler scheduler, long bootId) {
    this.scheduler = scheduler;
    this.nextFetchId = bootId;
  }

  /**
   * Takes over the references of {@code shards}, whose search took {@code latencyNanos}; returns
   * the fetch ID.
   */
  long addFetch(SearchJob job, List<Shard> shards, List<Hit> hits, long latencyNanos) {
    entries.put(
        ++nextFetchId,
        new Entry(
            job,
            shards,
            hits,
            scheduler.getNanos() + MIN_RETENTION_NANOS + LATENCY_MULTIPLE * latencyNanos));
    if (entries.size() > CAPACITY) {
      releaseOldest();
    }
    scheduleSweep();
    return nextFetchId;
  }

  /** Returns the entry, whose references the caller does not own, or null if it has expired. */
  @Nullable Entry findFetch(long fetchId) {
    return entries.get(fetchId);
  }

  private void scheduleSweep() {
    if (!sweepScheduled && !entries.isEmpty()) {
      sweepScheduled = true;
      scheduler.scheduleTask(
          SWEEP_INTERVAL_NANOS,
          () -> {
            sweepScheduled = false;
            long nowNanos = scheduler.getNanos();
            while (!entries.isEmpty()
                && entries.firstEntry().getValue().expiryNanos() <= nowNanos) {
              releaseOldest();
            }
            scheduleSweep();
          });
    }
  }

  private void releaseOldest() {
    ShardSearchService.releaseReaders(entries.pollFirstEntry().getValue().shards());
  }
}
