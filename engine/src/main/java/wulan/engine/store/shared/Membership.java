package wulan.engine.store.shared;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Nanos;

/** The shards of a shared index at one point in time. Thread-safe. */
final class Membership {
  private static final int NO_SLOT = -1;

  /**
   * Searches visit a member's store at this interval, so that it counts as searched and stops
   * serving after a failure.
   */
  private static final long STORE_ACCESS_INTERVAL_NANOS = Nanos.ofMillis(250);

  /**
   * The masks of a new subset take about 2.5 ns for each document, so this interval bounds them at
   * a twelfth of a core.
   */
  private static final long NEW_SUBSET_NANOS_PER_DOC = 30;

  /** The slots of all members. Do not modify. */
  final BitSet occupiedSlots = new BitSet();

  /** The slots of the members that searches can use. Do not modify. */
  final BitSet servedSlots = new BitSet();

  private final int[] slotsByShardNumber;
  private final @Nullable ShardFeed[] feedsBySlot;

  /** The time of each slot's last store access, as {@link System#nanoTime}. */
  private final AtomicLongArray accessNanosBySlot;

  /** The last subsets of the served slots that searches have named, newest first. */
  private volatile List<BitSet> recentSubsets = List.of();

  private volatile long nextSubsetNanos = System.nanoTime();

  Membership(List<Member> members) {
    slotsByShardNumber =
        new int[1 + members.stream().mapToInt(member -> member.shardNumber).max().orElse(0)];
    Arrays.fill(slotsByShardNumber, NO_SLOT);
    feedsBySlot =
        new ShardFeed[1 + members.stream().mapToInt(member -> member.slot).max().orElse(0)];
    accessNanosBySlot = new AtomicLongArray(feedsBySlot.length);
    long expiredNanos = System.nanoTime() - 2 * STORE_ACCESS_INTERVAL_NANOS;
    for (Member member : members) {
      accessNanosBySlot.set(member.slot, expiredNanos);
      occupiedSlots.set(member.slot);
      if (member.isServed()) {
        servedSlots.set(member.slot);
        slotsByShardNumber[member.shardNumber] = member.slot;
        feedsBySlot[member.slot] = member.feed;
      }
    }
  }

  /** Returns the slot of a served shard, or a negative number. */
  int findSlot(int shardNumber) {
    return shardNumber < slotsByShardNumber.length ? slotsByShardNumber[shardNumber] : NO_SLOT;
  }

  /** Returns whether the served {@code slot} has the documents of the store of {@code feed}. */
  boolean hasFeed(int slot, ShardFeed feed) {
    return feedsBySlot[slot] == feed;
  }

  void recordStoreAccess(int slot, long nowNanos) {
    accessNanosBySlot.setOpaque(slot, nowNanos);
  }

  boolean hasRecentStoreAccess(int slot, long nowNanos) {
    return nowNanos - accessNanosBySlot.getOpaque(slot) < STORE_ACCESS_INTERVAL_NANOS;
  }

  /**
   * Records a search of {@code slots}, and returns whether their {@link SlotMasks} are worth
   * computing: if a recent search has named the same, or if new subsets are rare for an index of
   * {@code docCount} documents. The shards' own indexes are then probably not in the block cache.
   */
  boolean recordSubset(BitSet slots, long docCount) {
    List<BitSet> known = recentSubsets;
    if (known.contains(slots)) {
      return true;
    }
    // One mask is left for the searches of all served slots.
    recentSubsets =
        Stream.concat(Stream.of(slots), known.stream())
            .limit(SlotMasks.MAX_MASK_COUNT - 1)
            .toList();
    long nowNanos = System.nanoTime();
    boolean isRare = nowNanos - nextSubsetNanos >= 0;
    if (isRare) {
      nextSubsetNanos = nowNanos + NEW_SUBSET_NANOS_PER_DOC * docCount;
    }
    return isRare;
  }
}
