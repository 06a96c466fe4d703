package wulan.coordinator.document;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.task.Scheduler;

/**
 * The commit points that this node has recently learned from primaries. Every operation of a write
 * that is sent afterwards has a higher sequence number, so a primary that remembers the request IDs
 * from there on can judge its retry. An old entry is as safe as a new one, but more often precedes
 * what the primary remembers. Data loop only.
 */
final class CommitPointCache {
  /** The fastest import needs about twice as long to fill a primary's table of request IDs. */
  private static final long MIN_LIFETIME_NANOS = Nanos.ofMillis(250);

  private static final long MAX_LIFETIME_NANOS = Nanos.ofSeconds(10);

  /** An entry expires when its shard, at the rate between the last two, has this many more. */
  private static final int MAX_OPERATION_COUNT = 1024;

  /** An expired entry still gives the rate for the next one. */
  private static final long RETENTION_NANOS = Nanos.ofSeconds(60);

  /** {@code seqNo} was committed in {@code primaryTerm}, and recent at {@code observedNanos}. */
  record Entry(long primaryTerm, long seqNo, long observedNanos) {}

  private record Slot(Entry entry, long lifetimeNanos) {}

  private final Scheduler scheduler;
  private final LinkedHashMap<ShardId, Slot> slots = new LinkedHashMap<>();

  CommitPointCache(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  @Nullable Entry findEntry(ShardId shardId, long primaryTerm) {
    Slot slot = slots.get(shardId);
    return slot != null
            && slot.entry.primaryTerm == primaryTerm
            && computeAgeNanos(slot) <= slot.lifetimeNanos
        ? slot.entry
        : null;
  }

  void putEntry(ShardId shardId, Entry entry) {
    Slot previous = slots.get(shardId);
    if (previous == null || previous.entry.primaryTerm != entry.primaryTerm) {
      slots.putLast(shardId, new Slot(entry, MIN_LIFETIME_NANOS));
    } else if (previous.entry.seqNo <= entry.seqNo) {
      long nanosPerOperation =
          (entry.observedNanos - previous.entry.observedNanos)
              / Math.max(1, entry.seqNo - previous.entry.seqNo);
      long lifetimeNanos =
          Math.clamp(
              nanosPerOperation * MAX_OPERATION_COUNT, MIN_LIFETIME_NANOS, MAX_LIFETIME_NANOS);
      slots.putLast(shardId, new Slot(entry, lifetimeNanos));
    }
    while (!slots.isEmpty() && computeAgeNanos(slots.firstEntry().getValue()) > RETENTION_NANOS) {
      slots.pollFirstEntry();
    }
  }

  private long computeAgeNanos(Slot slot) {
    return scheduler.getNanos() - slot.entry.observedNanos;
  }
}
