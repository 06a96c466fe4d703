package wulan.engine.store.file;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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

  private final String description;
  private final long length;
  private final BlockCache cache;
  private final BlockReader reader;
  private final boolean optional;

  /** Null until the first read, and after an eviction. */
  private volatile @Nullable SectionImage image;

  /** Whether the section was read since the cache last looked. A lost update is harmless. */
  private boolean referenced;

  private volatile boolean closed;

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
   * return other memory. The result is valid until the calling thread reads any section again, or
   * its task ends. A caller that keeps it longer checks {@link SectionReader#getReleaseCount}.
   *
   * @throws UncheckedIOException if a block is unreadable or corrupt, which has failed the store
   */
  public MemorySegment loadRange(long offset, long byteCount) {
    if (!referenced) {
      referenced = true;
    }
    SectionImage current = image;
    return current != null && current.shared
        ? current.readOnlyMemory
        : loadBlocks(offset, byteCount);
  }

  /**
   * Returns only the range, for a caller that can read more such ranges than the cache holds. It is
   * a slice of {@link #loadRange}, or a copy on the heap that has left nothing in the cache.
   */
  public MemorySegment readSlice(long offset, int byteCount) {
    if (findMemory() != null) {
      return loadRange(offset, byteCount).asSlice(offset, byteCount);
    }
    SectionReader holder = SectionReader.getCurrent();
    if (!cache.shouldBypass(holder.getLoadedBytes())
        || hasBlocks(holder.findImage(this), offset, byteCount)) {
      return loadRange(offset, byteCount).asSlice(offset, byteCount);
    }
    Objects.checkFromIndexSize(offset, byteCount, length);
    byte[] copy = new byte[byteCount];
    try {
      for (int copiedCount = 0; copiedCount < byteCount; ) {
        long position = offset + copiedCount;
        int start = (int) (position % BLOCK_BYTES);
        int count = Math.min(byteCount - copiedCount, BLOCK_BYTES - start);
        holder
            .getBlockBuffer()
            .readBlock(this, (int) (position >>> BLOCK_SHIFT))
            .get(start, copy, copiedCount, count);
        copiedCount += count;
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception.getMessage(), exception);
    }
    return MemorySegment.ofArray(copy);
  }

  /** Returns the section as {@link #loadRange} does if it is preloaded, and otherwise null. */
  public @Nullable MemorySegment findMemory() {
    SectionImage current = image;
    return current != null && current.shared ? current.readOnlyMemory : null;
  }

  /**
   * Loads the whole section into huge pages, unless the cache has little room. Readers then wait
   * for no disk, test no block and have fewer TLB misses.
   */
  public void preloadBlocks() throws IOException {
    if (findMemory() == null && cache.hasCapacity(length - getResidentBytes(), optional)) {
      SectionImage target = acquireImage(SectionReader.getCurrent());
      PrivateMemory.fillHugePages(target.memory, () -> loadBlocks(target, 0, countBlocks(length)));
      shareImage(target);
    }
  }

  /** Evicts the section if it is preloaded. Running tasks keep their memory. */
  public void evictPreloaded() {
    if (findMemory() != null) {
      List<SectionImage> images = new ArrayList<>(1);
      detachImage(images);
      images.forEach(SectionImage::releaseReference);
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

  /** Reads a verified block to the start of {@code buffer}. */
  void readUncachedBlock(int blockIndex, ByteBuffer buffer) throws IOException {
    checkOpen();
    reader.readBlock(blockIndex, buffer.slice(0, getBlockLength(blockIndex)));
    cache.recordLoad(getBlockLength(blockIndex));
  }

  private static boolean hasBlocks(@Nullable SectionImage held, long offset, int byteCount) {
    for (int blockIndex = (int) (offset >>> BLOCK_SHIFT);
        blockIndex < countBlocks(offset + byteCount);
        blockIndex++) {
      if (held == null || !held.hasBlock(blockIndex)) {
        return false;
      }
    }
    return true;
  }

  boolean isOptional() {
    return optional;
  }

  private long getResidentBytes() {
    SectionImage current = image;
    return current == null ? 0 : current.getResidentBytes();
  }

  /** Returns whether the section was read since the previous call. */
  boolean clearReferenced() {
    boolean wasReferenced = referenced;
    referenced = false;
    return wasReferenced;
  }

  /** Leaves the image to the running tasks. The caller releases what is added to {@code images}. */
  synchronized void detachImage(List<SectionImage> images) {
    SectionImage current = takeImage();
    if (current != null) {
      current.markDetached();
      if (current.shared) {
        SectionReader.retainForRunningTasks(current);
      }
      images.add(current);
    }
  }

  /** Frees the memory at once. No reader may remain. */
  synchronized void close() {
    closed = true;
    SectionImage current = takeImage();
    if (current != null) {
      current.discardPages();
    }
  }

  private synchronized @Nullable SectionImage takeImage() {
    SectionImage current = image;
    if (current != null) {
      image = null;
      cache.removeSection(this);
    }
    return current;
  }

  private MemorySegment loadBlocks(long offset, long byteCount) {
    Objects.checkFromIndexSize(offset, byteCount, length);
    try {
      SectionReader holder = SectionReader.getCurrent();
      holder.releaseEvictedImages(cache);
      SectionImage target = acquireImage(holder);
      // Sharing only below the cache's target bounds what an eviction hands to a long task.
      if (loadBlocks(target, (int) (offset >>> BLOCK_SHIFT), countBlocks(offset + byteCount))
          && target.isComplete()
          && cache.hasCapacity(0, optional)) {
        shareImage(target);
      }
      return target.readOnlyMemory;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception.getMessage(), exception);
    }
  }

  /** Returns whether a block of {@code [startIndex, endIndex)} was missing. */
  private boolean loadBlocks(SectionImage target, int startIndex, int endIndex) throws IOException {
    boolean hasLoaded = false;
    for (int blockIndex = startIndex; blockIndex < endIndex; blockIndex++) {
      if (!target.hasBlock(blockIndex)) {
        SectionReader.getCurrent()
            .loadBlock(target, blockIndex, getBlockLength(blockIndex), reader);
        cache.evictIfFull();
        hasLoaded = true;
      }
    }
    return hasLoaded;
  }

  /** Returns an image to which {@code holder}, the calling thread, has a reference. */
  private SectionImage acquireImage(SectionReader holder) throws IOException {
    checkOpen();
    SectionImage held = holder.findImage(this);
    if (held == null) {
      held = attachImage();
      holder.addImage(this, held);
    }
    return held;
  }

  /** Returns the section's image, with a reference for the caller. */
  private synchronized SectionImage attachImage() throws IOException {
    checkOpen();
    SectionImage current = image;
    if (current == null) {
      current = new SectionImage(length, cache);
      image = current;
      cache.addSection(this);
    }
    current.addReference();
    return current;
  }

  private synchronized void shareImage(SectionImage complete) {
    if (image == complete) {
      complete.shared = true;
    }
  }

  private void checkOpen() throws IOException {
    if (closed) {
      throw new IOException(description + " is closed");
    }
  }

  private int getBlockLength(int blockIndex) {
    return (int) Math.min(BLOCK_BYTES, length - ((long) blockIndex << BLOCK_SHIFT));
  }
}
