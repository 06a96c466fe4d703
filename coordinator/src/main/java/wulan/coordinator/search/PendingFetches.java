package wulan.coordinator.search;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hit;
import wulan.api.search.Hits;
import wulan.coordinator.search.NodeSearcher.Shard;
import wulan.runtime.MemoryPool;
import wulan.runtime.Nanos;
import wulan.runtime.Scheduler;

/**
 * The readers of recent searches whose hits the coordinator may still fetch. An entry ends with its
 * fetch, when it expires, or when the node needs its memory. A fetch that comes too late fails, and
 * its coordinator searches the shards again. Search loop only.
 */
final class PendingFetches {
  /** Short, because retained entries survive young collections and keep old snapshots alive. */
  private static final long MIN_RETENTION_NANOS = Nanos.ofMillis(200);

  /** The other nodes of a search may be this many times slower than this one. */
  private static final int LATENCY_MULTIPLE = 4;

  private static final long SWEEP_INTERVAL_NANOS = Nanos.ofMillis(50);
  private static final int CAPACITY = 4_096;

  /** A search result, with one reference to the reader of each of its shards. */
  record Entry(
      SearchJob job,
      List<Shard> shards,
      List<Hit> hits,
      MemoryPool.Reservation memory,
      long expiryNanos) {
    void releaseEntry() {
      memory.close();
      ShardSearchService.releaseReaders(shards);
    }
  }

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
    Entry entry =
        new Entry(
            job,
            shards,
            hits,
            MemoryPool.SEARCH_STATE.createReservation(),
            scheduler.getNanos() + MIN_RETENTION_NANOS + LATENCY_MULTIPLE * latencyNanos);
    nextFetchId++;
    PartialResult result = new PartialResult(Hits.EMPTY.withHits(hits), List.of(), false);
    if (entry.memory().tryReserveBytes(result.estimateBytes())) {
      entries.put(nextFetchId, entry);
    } else {
      entry.releaseEntry();
    }
    if (entries.size() > CAPACITY) {
      entries.pollFirstEntry().getValue().releaseEntry();
    }
    scheduleSweep();
    return nextFetchId;
  }

  /** Removes and returns the entry, which the caller releases, or null if it has ended. */
  @Nullable Entry takeFetch(long fetchId) {
    return entries.remove(fetchId);
  }

  private void scheduleSweep() {
    if (!sweepScheduled && !entries.isEmpty()) {
      sweepScheduled = true;
      scheduler.scheduleTask(
          SWEEP_INTERVAL_NANOS,
          () -> {
            sweepScheduled = false;
            releaseEndedEntries();
            scheduleSweep();
          });
    }
  }

  private void releaseEndedEntries() {
    long nowNanos = scheduler.getNanos();
    for (Iterator<Entry> iterator = entries.values().iterator(); iterator.hasNext(); ) {
      Entry entry = iterator.next();
      if (entry.expiryNanos() <= nowNanos || ShardsWork.isPinningScarceMemory(entry.shards())) {
        iterator.remove();
        entry.releaseEntry();
      }
    }
  }
}
