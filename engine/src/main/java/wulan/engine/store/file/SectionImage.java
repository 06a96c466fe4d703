package wulan.engine.store.file;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.ref.Cleaner;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The memory of a {@link Section} from its first read until the last reference ends. Blocks are
 * only added. The section holds one reference until it is evicted, and {@link SectionReader}s hold
 * the others. Thread-safe.
 */
final class SectionImage {
  private static final VarHandle FLAGS = MethodHandles.arrayElementVarHandle(boolean[].class);
  private static final Cleaner CLEANER = Cleaner.create();

  final MemorySegment memory;
  final MemorySegment readOnlyMemory;

  /**
   * Whether the image is complete and is read without taking a reference. Its eviction then gives
   * one to every running task. It is set only while the section still has the image.
   */
  volatile boolean shared;

  private final BlockCache cache;
  private final Arena arena = Arena.ofShared();
  private final Cleaner.Cleanable unmapping;
  private final boolean[] loadedBlocks;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** Makes readers of one block wait for its load, without blocking an eviction. */
  private final Object loadLock = new Object();

  /** Written under {@code this}, like {@link #detached}. */
  private volatile long residentBytes;

  private volatile boolean detached;

  SectionImage(long length, BlockCache cache) throws IOException {
    this.cache = cache;
    PrivateMemory.Mapping mapping = PrivateMemory.mapMemory(length);
    memory = mapping.createSegment(arena);
    readOnlyMemory = memory.asReadOnly();
    loadedBlocks = new boolean[Section.countBlocks(length)];
    // Every slice refers to the scope. The cleaner only returns the addresses of a closed section.
    unmapping = CLEANER.register(arena.scope(), mapping::unmapMemory);
  }

  long getResidentBytes() {
    return residentBytes;
  }

  boolean isDetached() {
    return detached;
  }

  boolean isComplete() {
    return residentBytes == memory.byteSize();
  }

  boolean hasBlock(int blockIndex) {
    return (boolean) FLAGS.getAcquire(loadedBlocks, blockIndex);
  }

  void loadBlock(int blockIndex, int blockLength, Section.BlockReader reader) throws IOException {
    synchronized (loadLock) {
      if (!hasBlock(blockIndex)) {
        long offset = (long) blockIndex << Section.BLOCK_SHIFT;
        reader.readBlock(blockIndex, memory.asSlice(offset, blockLength).asByteBuffer());
        addResidentBytes(blockLength);
        cache.recordLoad(blockLength);
        FLAGS.setRelease(loadedBlocks, blockIndex, true);
      }
    }
  }

  /** Requires that the caller has a reference, or a lock that keeps the section's one. */
  void addReference() {
    referenceCount.incrementAndGet();
  }

  /** After the last release, a read of {@link #memory} throws instead of seeing other bytes. */
  void releaseReference() {
    if (referenceCount.decrementAndGet() == 0) {
      arena.close();
      unmapping.clean();
      uncountBytes();
    }
  }

  /** Records that the section no longer has this image. Its reference is still held. */
  synchronized void markDetached() {
    detached = true;
    cache.addDetachedBytes(residentBytes);
  }

  /**
   * Frees the pages of a closed section's image. Closing the arena would stop every thread briefly,
   * and segments are closed all the time.
   */
  void discardPages() {
    PrivateMemory.discardPages(memory);
    uncountBytes();
  }

  private synchronized void uncountBytes() {
    addResidentBytes(-residentBytes);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // The method is synchronized.
  private synchronized void addResidentBytes(long byteCount) {
    residentBytes += byteCount;
    cache.addHeldBytes(byteCount);
    if (detached) {
      cache.addDetachedBytes(byteCount);
    }
  }
}
