package wulan.engine.store.file;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * Bounds the private memory that holds the verified blocks of a node's {@link Section}s.
 * Thread-safe.
 *
 * <p>Readers take no lock and no reference. An eviction therefore only detaches a section from its
 * memory, and the garbage collector frees that memory once no running request refers to it. The
 * memory exceeds the capacity only by what running requests use, and an eighth of the capacity.
 */
public final class BlockCache {
  private static final long RELEASE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long RELEASE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final long capacityBytes;
  private final AtomicLong heldBytes = new AtomicLong();
  private final LongAdder loadedBytes = new LongAdder();
  private final Object evictionLock = new Object();

  /** The sections that have memory, in the order of the CLOCK algorithm. Guarded by itself. */
  private final SequencedSet<Section> attachedSections = new LinkedHashSet<>();

  /** Above the capacity while running requests hold evicted memory. */
  private volatile long evictionThresholdBytes;

  public BlockCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    evictionThresholdBytes = capacityBytes;
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  /** Returns the memory in use, including evicted memory that is not yet freed. */
  public long getHeldBytes() {
    return heldBytes.get();
  }

  /** Returns the total length of all blocks that have been read from a disk. */
  public long getLoadedBytes() {
    return loadedBytes.sum();
  }

  /** Blocks for an eviction if the cache is full. The caller holds no lock of a section. */
  void evictIfFull() {
    if (heldBytes.get() <= evictionThresholdBytes) {
      return;
    }
    synchronized (evictionLock) {
      if (heldBytes.get() > evictionThresholdBytes) {
        detachSections(capacityBytes / 4 * 3);
        awaitRelease(capacityBytes / 8 * 7);
        evictionThresholdBytes = Math.max(capacityBytes, heldBytes.get() + capacityBytes / 8);
      }
    }
  }

  void recordLoad(long byteCount) {
    heldBytes.addAndGet(byteCount);
    loadedBytes.add(byteCount);
  }

  void recordRelease(long byteCount) {
    if (heldBytes.addAndGet(-byteCount) <= capacityBytes / 8 * 7) {
      evictionThresholdBytes = capacityBytes;
    }
  }

  void addSection(Section section) {
    synchronized (attachedSections) {
      attachedSections.add(section);
    }
  }

  void removeSection(Section section) {
    synchronized (attachedSections) {
      attachedSections.remove(section);
    }
  }

  /** Detaches the sections that were not read recently, until the rest has {@code targetBytes}. */
  private void detachSections(long targetBytes) {
    synchronized (attachedSections) {
      long attachedBytes = attachedSections.stream().mapToLong(Section::getResidentBytes).sum();
      int remainingSkipCount = attachedSections.size();
      while (attachedBytes > targetBytes && !attachedSections.isEmpty()) {
        Section section = attachedSections.removeFirst();
        if (section.clearReferenced() && remainingSkipCount-- > 0) {
          attachedSections.addLast(section);
        } else {
          attachedBytes -= section.detachMemory();
        }
      }
    }
  }

  /** The JDK frees direct buffers in the same way. {@code jvm.options} makes this concurrent. */
  private void awaitRelease(long targetBytes) {
    System.gc();
    long deadlineNanos = System.nanoTime() + RELEASE_TIMEOUT_NANOS;
    while (heldBytes.get() > targetBytes && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(RELEASE_POLL_NANOS);
    }
  }
}
