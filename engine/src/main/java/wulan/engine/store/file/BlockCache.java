package wulan.engine.store.file;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * Bounds the private memory that holds the verified blocks of a node's {@link Section}s.
 * Thread-safe.
 *
 * <p>Readers take no lock and no reference. An eviction therefore only detaches a section from its
 * memory, and the garbage collector frees that memory once no running request refers to it. It runs
 * in the background. The memory exceeds the capacity only by what running requests use, and an
 * eighth of the capacity.
 */
public final class BlockCache {
  private static final long RELEASE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long RELEASE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final long capacityBytes;
  private final AtomicLong heldBytes = new AtomicLong();
  private final LongAdder loadedBytes = new LongAdder();

  /** The sections that have memory, in the order of the CLOCK algorithm. Guarded by itself. */
  private final SequencedSet<Section> attachedSections = new LinkedHashSet<>();

  /** Above the capacity while running requests hold evicted memory. */
  private volatile long evictionThresholdBytes;

  /** The running or the last eviction. Guarded by {@code this}. */
  private CompletableFuture<?> eviction = CompletableFuture.completedFuture(null);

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

  /**
   * Starts an eviction if the cache is full, and waits for it only if loads have outpaced it by an
   * eighth of the capacity. The caller holds no lock of a section.
   */
  void evictIfFull() {
    long excessBytes = heldBytes.get() - evictionThresholdBytes;
    if (excessBytes > 0) {
      CompletableFuture<?> running = startEviction();
      if (excessBytes > capacityBytes / 8) {
        running.join();
      }
    }
  }

  /**
   * Returns whether {@code byteCount} can be loaded before it is requested. What an eviction frees
   * is not refilled that way, and optional sections leave half of the capacity to the others.
   */
  boolean hasRoom(long byteCount, boolean isOptional) {
    return heldBytes.get() + byteCount <= (isOptional ? capacityBytes / 2 : getTargetBytes());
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

  private long getTargetBytes() {
    return capacityBytes / 4 * 3;
  }

  private synchronized CompletableFuture<?> startEviction() {
    if (eviction.isDone() && heldBytes.get() > evictionThresholdBytes) {
      eviction =
          CompletableFuture.runAsync(
              this::evictSections, Thread.ofPlatform().name("block-evictor").daemon()::start);
    }
    return eviction;
  }

  private void evictSections() {
    detachSections(getTargetBytes());
    awaitRelease(capacityBytes / 8);
    evictionThresholdBytes = Math.max(capacityBytes, capacityBytes / 8 * 7 + countDetachedBytes());
  }

  private long countAttachedBytes() {
    synchronized (attachedSections) {
      return attachedSections.stream().mapToLong(Section::getResidentBytes).sum();
    }
  }

  /** Returns the evicted memory that is not yet freed. Concurrent loads can only lower it. */
  private long countDetachedBytes() {
    return heldBytes.get() - countAttachedBytes();
  }

  /**
   * Detaches the optional sections and then those that were not read recently, until the rest has
   * {@code targetBytes}.
   */
  private void detachSections(long targetBytes) {
    synchronized (attachedSections) {
      long attachedBytes = countAttachedBytes();
      for (Section section : List.copyOf(attachedSections)) {
        if (attachedBytes > targetBytes && section.isOptional()) {
          attachedSections.remove(section);
          attachedBytes -= section.detachMemory();
        }
      }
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
  private void awaitRelease(long maxDetachedBytes) {
    System.gc();
    long deadlineNanos = System.nanoTime() + RELEASE_TIMEOUT_NANOS;
    while (countDetachedBytes() > maxDetachedBytes && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(RELEASE_POLL_NANOS);
    }
  }
}
