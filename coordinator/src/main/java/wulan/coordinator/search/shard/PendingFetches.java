package wulan.coordinator.search.shard;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import wulan.api.search.Hit;
import wulan.api.search.Hits;
import wulan.coordinator.search.SearchFailures;
import wulan.engineapi.search.AlignedShards;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.NodeSearcher.ShardReader;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.runtime.Nanos;
import wulan.runtime.memory.MemoryBudget;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.task.Scheduler;

/**
 * The readers of recent searches whose hits the coordinator may still fetch. An entry ends with its
 * fetch, when it expires, or when the node needs its memory. A fetch that comes too late fails, and
 * its coordinator searches the shards again. Search loop only.
 */
final class PendingFetches {
  /** Short, because retained entries survive young collections and keep old snapshots alive. */
  private static final long MIN_RETENTION_NANOS = Nanos.ofMillis(200);

  /** Deferred hits are fetched only after the coordinator has reduced the aggregations. */
  private static final long DEFERRED_RETENTION_NANOS = Nanos.ofSeconds(5);

  /** The other nodes of a search may be this many times slower than this one. */
  private static final int LATENCY_MULTIPLE = 4;

  private static final long SWEEP_INTERVAL_NANOS = Nanos.ofMillis(50);
  private static final int CAPACITY = 4_096;

  /** A search result, with one reference to the reader of each of its shards. */
  record Entry(
      ShardSearchRequest request,
      List<Shard> shards,
      List<Hit> hits,
      boolean hasDeferredHits,
      MemoryBudget.Reservation memory,
      long expiryNanos) {
    void releaseEntry() {
      memory.close();
      ShardSearchService.releaseReaders(shards);
    }
  }

  private final Scheduler scheduler;
  private final MemoryBudgets memory;
  private final LinkedHashMap<Long, Entry> entries = new LinkedHashMap<>();
  private long nextFetchId;
  private boolean sweepScheduled;

  /** IDs start at {@code bootId}, so that a request to an earlier process matches no entry. */
  PendingFetches(Scheduler scheduler, MemoryBudgets memory, long bootId) {
    this.memory = memory;
    this.scheduler = scheduler;
    this.nextFetchId = bootId;
  }

  /**
   * Takes over the references of {@code shards}, whose search took {@code latencyNanos}; returns
   * the fetch ID.
   */
  long addFetch(NodeQuery.Outcome outcome, List<Shard> shards, long latencyNanos) {
    long retentionNanos =
        (outcome.hasDeferredHits() ? DEFERRED_RETENTION_NANOS : MIN_RETENTION_NANOS)
            + LATENCY_MULTIPLE * latencyNanos;
    Entry entry =
        new Entry(
            outcome.request(),
            shards,
            outcome.rankedHits(),
            outcome.hasDeferredHits(),
            memory.searchState.createReservation(),
            scheduler.getNanos() + retentionNanos);
    nextFetchId++;
    if (entry.memory().tryReserveBytes(Hits.EMPTY.withHits(entry.hits()).estimateBytes())) {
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

  /**
   * Returns an entry that the caller releases, or throws a 404 if it has ended. Deferred hits are
   * fetched after the page, so their entry stays until then.
   */
  Entry takeEntry(long fetchId, boolean forDeferredHits) {
    Entry entry = entries.get(fetchId);
    if (entry == null) {
      throw SearchFailures.createContextMissing(Long.toString(fetchId)).toException();
    } else if (forDeferredHits || !entry.hasDeferredHits()) {
      entries.remove(fetchId);
      return entry;
    }
    AlignedShards.listReferences(entry.shards()).forEach(ShardReader::retainReference);
    return new Entry(
        entry.request(),
        entry.shards(),
        entry.hits(),
        false,
        memory.searchState.createReservation(),
        entry.expiryNanos());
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
      if (entry.expiryNanos() <= nowNanos
          || ShardsWork.isPinningScarceMemory(memory, entry.shards())) {
        iterator.remove();
        entry.releaseEntry();
      }
    }
  }
}
