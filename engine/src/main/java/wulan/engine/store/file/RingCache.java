package wulan.engine.store.file;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.concurrent.atomic.AtomicLong;
import wulan.engine.index.Prefetcher;

/**
 * A cache of short byte strings outside the heap, in which the newest entries overwrite the oldest.
 * A lookup reads one slot and one contiguous entry, and an entry costs the garbage collector
 * nothing.
 *
 * <p>Thread-safe without locks: an entry is its key, its length, a checksum and its value, and one
 * that is being overwritten fails the comparison of its key or its checksum. The value of a key
 * must never change.
 */
public final class RingCache {
  public static final int MAX_VALUE_BYTES = 16 << 10;

  private static final int LENGTH_OFFSET = Long.BYTES;
  private static final int CHECKSUM_OFFSET = LENGTH_OFFSET + Integer.BYTES;
  private static final int HEADER_BYTES = CHECKSUM_OFFSET + Integer.BYTES;
  private static final int ALIGNMENT_BYTES = 64;
  private static final int BYTES_PER_SLOT = 256;
  private static final int PREFETCHED_BYTES = 512;

  /** A slot has a few bits of its key's hash, which save most misses the read of an entry. */
  private static final int TAG_BITS = 4;

  private static final int TAG_MASK = (1 << TAG_BITS) - 1;
  private static final long MAX_RING_BYTES =
      (long) ALIGNMENT_BYTES << (Integer.SIZE - TAG_BITS - 1);

  private final MemorySegment slots;
  private final MemorySegment ring;
  private final long slotCount;
  private final long ringBytes;
  private final AtomicLong writtenBytes = new AtomicLong();

  /** Reserves about {@code capacityBytes}, which become physical memory as entries are added. */
  public RingCache(long capacityBytes) throws IOException {
    ringBytes =
        Math.clamp(capacityBytes, ALIGNMENT_BYTES * BYTES_PER_SLOT, MAX_RING_BYTES)
            & -ALIGNMENT_BYTES;
    slotCount = ringBytes / BYTES_PER_SLOT;
    slots = PrivateMemory.reserveMemory(slotCount * Integer.BYTES);
    // An entry that starts before the end of the ring continues past it.
    ring = PrivateMemory.reserveMemory(ringBytes + HEADER_BYTES + MAX_VALUE_BYTES);
    PrivateMemory.requestHugePages(slots);
    PrivateMemory.requestHugePages(ring);
  }

  /**
   * Copies the value of {@code key}, which is not 0, to the start of {@code target}, which has at
   * least {@link #MAX_VALUE_BYTES}. Returns its length, or -1 if the cache lacks it.
   */
  public int readValue(long key, byte[] target) {
    long hash = computeHash(key);
    int slot = readSlot(hash);
    long offset = getOffset(slot);
    if ((slot & TAG_MASK) != computeTag(hash) || ring.get(ValueLayout.JAVA_LONG, offset) != key) {
      return -1;
    }
    int length = ring.get(ValueLayout.JAVA_INT, offset + LENGTH_OFFSET);
    int checksum = ring.get(ValueLayout.JAVA_INT, offset + CHECKSUM_OFFSET);
    if (length < 0 || length > MAX_VALUE_BYTES) {
      return -1;
    }
    MemorySegment.copy(ring, ValueLayout.JAVA_BYTE, offset + HEADER_BYTES, target, 0, length);
    return checksum == computeChecksum(hash, target, length) ? length : -1;
  }

  /** Loads the entries of {@code keys} into the processor's cache, with overlapping misses. */
  public void prefetchValues(long[] keys, Prefetcher prefetcher) {
    int[] keySlots = new int[keys.length];
    for (int i = 0; i < keys.length; i++) {
      keySlots[i] = readSlot(computeHash(keys[i]));
    }
    for (int i = 0; i < keys.length; i++) {
      if ((keySlots[i] & TAG_MASK) == computeTag(computeHash(keys[i]))) {
        long offset = getOffset(keySlots[i]);
        prefetcher.addRange(ring, offset, offset + PREFETCHED_BYTES);
      }
    }
    prefetcher.loadLines();
  }

  private int readSlot(long hash) {
    return slots.getAtIndex(ValueLayout.JAVA_INT, Math.unsignedMultiplyHigh(hash, slotCount));
  }

  private static long getOffset(int slot) {
    return (long) (slot >>> TAG_BITS) * ALIGNMENT_BYTES;
  }

  /** Keeps the first {@code length} bytes of {@code value}, at most {@link #MAX_VALUE_BYTES}. */
  public void putValue(long key, byte[] value, int length) {
    long hash = computeHash(key);
    long offset =
        writtenBytes.getAndAdd((HEADER_BYTES + length + ALIGNMENT_BYTES - 1) & -ALIGNMENT_BYTES)
            % ringBytes;
    MemorySegment.copy(value, 0, ring, ValueLayout.JAVA_BYTE, offset + HEADER_BYTES, length);
    ring.set(ValueLayout.JAVA_INT, offset + LENGTH_OFFSET, length);
    ring.set(ValueLayout.JAVA_INT, offset + CHECKSUM_OFFSET, computeChecksum(hash, value, length));
    ring.set(ValueLayout.JAVA_LONG, offset, key);
    slots.setAtIndex(
        ValueLayout.JAVA_INT,
        Math.unsignedMultiplyHigh(hash, slotCount),
        (int) (offset / ALIGNMENT_BYTES) << TAG_BITS | computeTag(hash));
  }

  private static long computeHash(long key) {
    return key * 0x9E3779B97F4A7C15L;
  }

  private static int computeTag(long hash) {
    return (int) (hash >>> 24) & TAG_MASK;
  }

  /** Depends on the key, so that another key's whole entry fails too. */
  private static int computeChecksum(long hash, byte[] value, int length) {
    return ReadableFile.computeChecksum(value, 0, length) ^ Long.hashCode(hash);
  }
}
