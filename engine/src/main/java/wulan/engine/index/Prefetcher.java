package wulan.engine.index;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import wulan.engine.store.file.SectionReader;

/**
 * Loads cache lines that a search is about to need. Java has no prefetch instruction, and the
 * processor overlaps only the misses of loads that are a few instructions apart, so the addresses
 * are collected first and then read in one short loop. Used by one thread.
 */
public final class Prefetcher {
  private static final int CAPACITY = 32;
  private static final int CACHE_LINE_BYTES = 64;

  private final MemorySegment[] memories = new MemorySegment[CAPACITY];
  private final long[] offsets = new long[CAPACITY];
  private int count;

  /** The {@link SectionReader#getReleaseCount} before the first queued address. */
  private int releaseCount = SectionReader.getReleaseCount();

  /** Keeps the JIT from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  /** Queues the byte at {@code offset}, which has been loaded into {@code memory}. */
  public void addAddress(MemorySegment memory, long offset) {
    if (count == CAPACITY) {
      loadLines();
    }
    memories[count] = memory;
    offsets[count++] = offset;
  }

  /** Queues the lines of the non-empty range {@code [start, end)}. */
  public void addRange(MemorySegment memory, long start, long end) {
    for (long offset = start; offset < end; offset = (offset | (CACHE_LINE_BYTES - 1)) + 1) {
      addAddress(memory, offset);
    }
  }

  /** Takes a value that the caller has loaded from the heap only to have it cached. */
  public void consumeValue(long value) {
    checksum ^= value;
  }

  /** Loads the queued lines, unless their memory can have been released. */
  public void loadLines() {
    int currentReleaseCount = SectionReader.getReleaseCount();
    if (releaseCount != currentReleaseCount) {
      releaseCount = currentReleaseCount;
      count = 0;
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += memories[i].get(ValueLayout.JAVA_BYTE, offsets[i]);
    }
    count = 0;
    consumeValue(sum);
  }
}
