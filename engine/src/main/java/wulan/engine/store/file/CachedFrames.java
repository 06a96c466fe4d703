package wulan.engine.store.file;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.index.Prefetcher;
import wulan.engineapi.store.ReadFailedException;
import wulan.runtime.disk.CorruptDataException;

/**
 * A copy of a file's range of frames in the {@link BlockCache}, which saves a system call for each
 * read. The copy is not verified, because each frame has a checksum of its own. Thread-safe.
 */
public final class CachedFrames implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CachedFrames.class);
  private static final int PREFETCHED_BYTES = 320;

  private final ReadableFile file;
  private final Section section;
  private final long startOffset;

  /** Reads nothing yet, and does not take ownership of {@code file}. */
  public CachedFrames(ReadableFile file, long startOffset, long endOffset, BlockCache cache) {
    this.file = file;
    this.startOffset = startOffset;
    section =
        new Section(
            "the frames of " + file,
            endOffset - startOffset,
            cache,
            (blockIndex, target) ->
                file.readFully(target, startOffset + ((long) blockIndex << Section.BLOCK_SHIFT)),
            true);
  }

  /** Copies the range if the cache has room and all of it is readable. */
  public void preloadFrames() throws IOException {
    try {
      section.preloadBlocks();
    } catch (CorruptDataException | ReadFailedException exception) {
      // The read of an affected frame reports it.
      LOGGER.debug("cannot preload {}: {}", section, exception.getMessage());
    }
  }

  /**
   * Returns a reader of the copy, or null if there is none. After an eviction it reads the file.
   */
  public @Nullable ByteSource findSource() {
    return section.findMemory() == null ? null : this::readBytes;
  }

  /** Queues the start of the frame at {@code offset} of the file, if there is a copy. */
  public void prefetchFrame(long offset, Prefetcher prefetcher) {
    MemorySegment memory = section.findMemory();
    if (memory != null) {
      long start = offset - startOffset;
      prefetcher.addRange(memory, start, Math.min(section.getLength(), start + PREFETCHED_BYTES));
    }
  }

  private byte[] readBytes(long offset, int length) throws IOException {
    MemorySegment memory = section.findMemory();
    if (memory == null) {
      return file.readBytes(offset, length);
    }
    byte[] bytes = new byte[length];
    MemorySegment.copy(memory, ValueLayout.JAVA_BYTE, offset - startOffset, bytes, 0, length);
    return bytes;
  }

  /** Frees the memory at once. No reader may remain. */
  @Override
  public void close() {
    section.close();
  }
}
