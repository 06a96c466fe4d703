package wulan.engine.store.file;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.store.IndexInput;
import org.jspecify.annotations.Nullable;

/**
 * An immutable range of a file, as contiguous private memory. Each block is read and verified when
 * it is first requested, so later damage to the file cannot change what a reader sees. Thread-safe.
 */
public final class Section {
  /** Fills a buffer with the verified bytes of one block. */
  interface BlockReader {
    void readBlock(int blockIndex, ByteBuffer target) throws IOException;
  }

  static final int BLOCK_SHIFT = 16;
  static final int BLOCK_BYTES = 1 << BLOCK_SHIFT;

  private static final VarHandle FLAGS = MethodHandles.arrayElementVarHandle(boolean[].class);

  private final String description;
  private final long length;
  private final BlockCache cache;
  private final BlockReader reader;
  private final boolean optional;

  /** Null until the first read, and after an eviction. */
  private volatile @Nullable Image image;

  /** Whether the section was read since the cache last looked. A lost update is harmless. */
  private boolean referenced;

  private boolean closed;

  /** The cache evicts a section that is {@code optional} first: its owner can do without it. */
  Section(String description, long length, BlockCache cache, BlockReader reader, boolean optional) {
    this.description = description;
    this.length = length;
    this.cache = cache;
    this.reader = reader;
    this.optional = optional;
  }

  /** Returns a section that is read from {@code bytes} instead of a file. */
  public static Section wrapBytes(byte[] bytes) {
    return new Section(
        "an array",
        bytes.length,
        new BlockCache(Long.MAX_VALUE),
        (blockIndex, target) -> target.put(bytes, blockIndex << BLOCK_SHIFT, target.remaining()),
        false);
  }

  static int countBlocks(long length) {
    return Math.toIntExact(Math.ceilDiv(length, BLOCK_BYTES));
  }

  public long getLength() {
    return length;
  }

  /**
   * Returns the whole section as read-only native memory that starts at a page boundary. Only the
   * range {@code [offset, offset + byteCount)} is certain to be loaded in it: another call can
   * return other memory. Keep the result for one request or merge at most, because it cannot be
   * evicted while it is reachable.
   *
   * @throws UncheckedIOException if a block is unreadable or corrupt, which has failed the store
   */
  public MemorySegment loadRange(long offset, long byteCount) {
    if (!referenced) {
      referenced = true;
    }
    Image current = image;
    return current != null && (current.complete || current.hasRange(offset, byteCount))
        ? current.readOnlyMemory
        : loadBlocks(offset, byteCount);
  }

  /** Returns the section as {@link #loadRange} does if all of it is loaded, and otherwise null. */
  public @Nullable MemorySegment findMemory() {
    Image current = image;
    return current != null && current.complete ? current.readOnlyMemory : null;
  }

  /**
   * Loads the whole section into huge pages, unless the cache has little room. Readers then wait
   * for no disk, test no block and have fewer TLB misses.
   */
  public void preloadBlocks() throws IOException {
    if (findMemory() == null && cache.hasRoom(length - getResidentBytes(), optional)) {
      Image target = attachMemory();
      PrivateMemory.fillHugePages(
          target.memory,
          () -> {
            for (int blockIndex = 0; blockIndex < target.loadedBlocks.length; blockIndex++) {
              loadBlock(target, blockIndex);
            }
          });
    }
  }

  /** Returns an input for one thread, which is also a {@code RandomAccessInput}. */
  public IndexInput openInput() {
    return new SectionInput(description, this, 0, length);
  }

  @Override
  public String toString() {
    return description;
  }

  /** Verifies every block on the disk, without loading it. */
  void verifyBlocks() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer buffer = arena.allocate(BLOCK_BYTES).asByteBuffer();
      for (int blockIndex = 0; blockIndex < countBlocks(length); blockIndex++) {
        reader.readBlock(blockIndex, buffer.slice(0, getBlockLength(blockIndex)));
      }
    }
  }

  boolean isOptional() {
    return optional;
  }

  long getResidentBytes() {
    Image current = image;
    return current == null ? 0 : current.residentBytes.get();
  }

  /** Returns whether the section was read since the previous call. */
  boolean clearReferenced() {
    boolean wasReferenced = referenced;
    referenced = false;
    return wasReferenced;
  }

  /** Leaves the memory to its current readers, and returns its size. */
  long detachMemory() {
    long residentBytes = getResidentBytes();
    image = null;
    return residentBytes;
  }

  /** Frees the memory at once. No reader may remain. */
  synchronized void close() {
    closed = true;
    Image current = image;
    image = null;
    if (current != null) {
      cache.removeSection(this);
      PrivateMemory.discardPages(current.memory);
      cache.recordRelease(current.residentBytes.getAndSet(0));
    }
  }

  private MemorySegment loadBlocks(long offset, long byteCount) {
    Objects.checkFromIndexSize(offset, byteCount, length);
    try {
      Image target = attachMemory();
      int endIndex = countBlocks(offset + byteCount);
      for (int blockIndex = (int) (offset >>> BLOCK_SHIFT); blockIndex < endIndex; blockIndex++) {
        if (!target.hasBlock(blockIndex)) {
          loadBlock(target, blockIndex);
        }
      }
      return target.readOnlyMemory;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception.getMessage(), exception);
    }
  }

  private synchronized Image attachMemory() throws IOException {
    if (closed) {
      throw new IOException(description + " is closed");
    }
    Image current = image;
    if (current == null) {
      current = new Image(length, cache);
      image = current;
      cache.addSection(this);
    }
    return current;
  }

  private void loadBlock(Image target, int blockIndex) throws IOException {
    cache.evictIfFull();
    synchronized (target.loadedBlocks) {
      if (!target.hasBlock(blockIndex)) {
        int blockLength = getBlockLength(blockIndex);
        reader.readBlock(
            blockIndex,
            target.memory.asSlice((long) blockIndex << BLOCK_SHIFT, blockLength).asByteBuffer());
        cache.recordLoad(blockLength);
        FLAGS.setRelease(target.loadedBlocks, blockIndex, true);
        target.complete = target.residentBytes.addAndGet(blockLength) == length;
      }
    }
  }

  private int getBlockLength(int blockIndex) {
    return (int) Math.min(BLOCK_BYTES, length - ((long) blockIndex << BLOCK_SHIFT));
  }

  /** The memory of a section between its first read and an eviction. Blocks are only added. */
  private static final class Image {
    final AtomicLong residentBytes;
    final MemorySegment memory;
    final MemorySegment readOnlyMemory;
    final boolean[] loadedBlocks;
    volatile boolean complete;

    Image(long length, BlockCache cache) throws IOException {
      // The listener must not refer to the image, which would keep the memory reachable.
      AtomicLong chargedBytes = new AtomicLong();
      residentBytes = chargedBytes;
      memory =
          PrivateMemory.reserveMemory(length, () -> cache.recordRelease(chargedBytes.getAndSet(0)));
      readOnlyMemory = memory.asReadOnly();
      loadedBlocks = new boolean[countBlocks(length)];
    }

    boolean hasBlock(int blockIndex) {
      return (boolean) FLAGS.getAcquire(loadedBlocks, blockIndex);
    }

    boolean hasRange(long offset, long byteCount) {
      int lastIndex = (int) ((offset + byteCount - 1) >> BLOCK_SHIFT);
      for (int blockIndex = (int) (offset >> BLOCK_SHIFT); blockIndex <= lastIndex; blockIndex++) {
        if (!hasBlock(blockIndex)) {
          return false;
        }
      }
      return true;
    }
  }
}
