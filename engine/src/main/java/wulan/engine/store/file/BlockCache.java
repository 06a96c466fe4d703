package wulan.engine.store.file;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * Bounds the private memory that holds the verified blocks of a node's {@link Section}s.
 * Thread-safe.
 *
 * <p>An eviction detaches a section from its {@link SectionImage}, which is freed as soon as no
 * running task has a reference to it. No load waits for that, so the memory exceeds the capacity by
 * what running tasks hold. Once that excess is large, the cache asks them to {@linkplain
 * SectionReader#releaseEvictedImages release it}. What they still keep, for example while they are
 * blocked, reduces the room of the other sections.
 */
public final class BlockCache {
  /** In a small cache, tasks would otherwise load their working set again for each batch. */
  private static final long MIN_TOLERATED_BYTES = 32 << 20;

  private final long capacityBytes;

  /** {@link #MIN_TOLERATED_BYTES}, or less for a capacity of under 1 MiB. */
  private final long minToleratedBytes;

  private final AtomicLong heldBytes = new AtomicLong();

  /** The part of {@link #heldBytes} that is evicted, and that running tasks still hold. */
  private final AtomicLong detachedBytes = new AtomicLong();

  private final LongAdder loadedBytes = new LongAdder();

  /** The sections that have an image, in the order of the CLOCK algorithm. Guarded by itself. */
  private final SequencedSet<Section> attachedSections = new LinkedHashSet<>();

  /** One thread evicts at a time. It is taken before the lock of a section. */
  private final Object evictionLock = new Object();

  private final AtomicInteger releaseRequestCount = new AtomicInteger();

  public BlockCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    minToleratedBytes = capacityBytes < 1 << 20 ? 32 * capacityBytes : MIN_TOLERATED_BYTES;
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

  /** Evicts sections if the cache is full. The caller holds no lock of a section. */
  void evictIfFull() {
    if (isFull()) {
      List<SectionImage> evictedImages = new ArrayList<>();
      synchronized (evictionLock) {
        if (isFull()) {
          detachSections(evictedImages);
        }
      }
      evictedImages.forEach(SectionImage::releaseReference);
    }
    if (heldBytes.get() - capacityBytes > Math.max(minToleratedBytes, capacityBytes / 8)) {
      releaseRequestCount.incrementAndGet();
    }
  }

  /** Returns a number that changes when tasks should release the evicted images that they hold. */
  int getReleaseRequestCount() {
    return releaseRequestCount.get();
  }

  /** Returns how much evicted memory a task can keep despite a request to release it. */
  long getTaskAllowanceBytes() {
    return minToleratedBytes / 2;
  }

  /**
   * Returns whether {@code byteCount} can be loaded before it is requested. What an eviction frees
   * is not refilled that way, and optional sections leave half of the capacity to the others.
   */
  boolean hasCapacity(long byteCount, boolean isOptional) {
    return heldBytes.get() + byteCount <= (isOptional ? capacityBytes / 2 : getTargetBytes());
  }

  /**
   * Returns whether a task that has loaded {@code taskBytes} should read past the cache where it
   * can, because it would evict blocks that it or other tasks then keep.
   */
  boolean shouldBypass(long taskBytes) {
    return heldBytes.get() > getTargetBytes()
        && (taskBytes > capacityBytes / 64 || detachedBytes.get() > capacityBytes / 8);
  }

  void recordLoad(long byteCount) {
    loadedBytes.add(byteCount);
  }

  void addHeldBytes(long byteCount) {
    heldBytes.addAndGet(byteCount);
  }

  void addDetachedBytes(long byteCount) {
    detachedBytes.addAndGet(byteCount);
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

  private boolean isFull() {
    return heldBytes.get() > capacityBytes && getAttachedBytes() > getAttachedLimitBytes();
  }

  /**
   * Evicting more cannot free detached memory, so that counts as an eighth of the capacity until
   * the total would exceed the capacity by half. An eighth always remains for new loads.
   */
  private long getAttachedLimitBytes() {
    long excessBytes = detachedBytes.get() - Math.max(2 * minToleratedBytes, capacityBytes / 2);
    return Math.clamp(capacityBytes - excessBytes, capacityBytes / 8, capacityBytes / 8 * 7);
  }

  private long getAttachedBytes() {
    return heldBytes.get() - detachedBytes.get();
  }

  private long getTargetBytes() {
    return capacityBytes / 4 * 3;
  }

  /**
   * Detaches the optional sections, then those that were not read since the hand of the clock last
   * passed them, and then any, until the rest is within the target.
   */
  private void detachSections(List<SectionImage> evictedImages) {
    long targetBytes = getAttachedLimitBytes() / 7 * 6;
    List<Section> sections;
    synchronized (attachedSections) {
      sections = List.copyOf(attachedSections);
    }
    for (Section section : sections) {
      if (section.isOptional() && getAttachedBytes() > targetBytes) {
        section.detachImage(evictedImages);
      }
    }
    for (int step = 0; step < 2 * sections.size() && getAttachedBytes() > targetBytes; step++) {
      Section section = sections.get(step % sections.size());
      if (!section.clearReferenced() || step >= sections.size()) {
        section.detachImage(evictedImages);
      } else {
        moveToEnd(section);
      }
    }
  }

  private void moveToEnd(Section section) {
    synchronized (attachedSections) {
      if (attachedSections.remove(section)) {
        attachedSections.add(section);
      }
    }
  }
}
