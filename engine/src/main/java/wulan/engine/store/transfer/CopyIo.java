package wulan.engine.store.transfer;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the files of a recovery without evicting searched data from the page cache.
 * While memory is free, caching evicts nothing; otherwise it uses direct I/O where the file system
 * supports it. Thread-safe.
 */
public final class CopyIo {

  public static final CopyIo DEFAULT = new CopyIo(new MemoryGauge()::isMemoryLow);

  private static final int BLOCK_BYTES = 4096;
  private static final @Nullable OpenOption DIRECT = findDirectOption();

  private final BooleanSupplier isMemoryLow;

  CopyIo(BooleanSupplier isMemoryLow) {
    this.isMemoryLow = isMemoryLow;
  }

  /** Reads {@code length} bytes, or fewer at the end of the file. */
  public byte[] readRange(Path path, long offset, int length) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      int count = Math.clamp(channel.size() - offset, 0, length);
      if (count >= BLOCK_BYTES && isMemoryLow.getAsBoolean() && !isCached(channel, offset, count)) {
        byte[] bytes = tryReadDirect(path, offset, count);
        if (bytes != null) {
          return bytes;
        }
      }
      ByteBuffer buffer = ByteBuffer.allocate(count);
      readAtLeast(channel, buffer, offset, count);
      return buffer.array();
    }
  }

  /** Writes without fsync. Returns whether the bytes went to the page cache. */
  boolean writeRange(Path path, long offset, byte[] bytes) throws IOException {
    boolean aligned = offset % BLOCK_BYTES == 0 && bytes.length % BLOCK_BYTES == 0;
    if (DIRECT != null && aligned && isMemoryLow.getAsBoolean()) {
      try (Arena arena = Arena.ofConfined()) {
        writeFully(
            path,
            offset,
            allocateAligned(arena, bytes.length).put(0, bytes),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE,
            DIRECT);
        return false;
      } catch (IOException | UnsupportedOperationException _) {
        // The file system has no direct I/O. Any other failure repeats below.
      }
    }
    writeFully(
        path, offset, ByteBuffer.wrap(bytes), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    return true;
  }

  private static byte @Nullable [] tryReadDirect(Path path, long offset, int length) {
    if (DIRECT == null) {
      return null;
    }
    int start = (int) (offset % BLOCK_BYTES);
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ, DIRECT);
        Arena arena = Arena.ofConfined()) {
      ByteBuffer buffer = allocateAligned(arena, start + length);
      readAtLeast(channel, buffer, offset - start, start + length);
      byte[] bytes = new byte[length];
      buffer.get(start, bytes);
      return bytes;
    } catch (IOException | UnsupportedOperationException _) {
      // The file system has no direct I/O. Any other failure repeats in the caller.
      return null;
    }
  }

  /**
   * Direct I/O must not be given a heap buffer: JDK 25 then leaks a temporary native buffer for
   * each call. See journal/recovery-page-cache.md.
   */
  private static ByteBuffer allocateAligned(Arena arena, long minLength) {
    return arena
        .allocate(Math.ceilDiv(minLength, BLOCK_BYTES) * BLOCK_BYTES, BLOCK_BYTES)
        .asByteBuffer();
  }

  private static boolean isCached(FileChannel channel, long offset, int length) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      return channel.map(FileChannel.MapMode.READ_ONLY, offset, length, arena).isLoaded();
    }
  }

  private static void readAtLeast(FileChannel channel, ByteBuffer buffer, long offset, int length)
      throws IOException {
    while (buffer.position() < length) {
      if (channel.read(buffer, offset + buffer.position()) < 0) {
        throw new EOFException("file ends at offset " + (offset + buffer.position()));
      }
    }
  }

  private static void writeFully(Path path, long offset, ByteBuffer buffer, OpenOption... options)
      throws IOException {
    try (FileChannel channel = FileChannel.open(path, options)) {

      while (buffer.hasRemaining()) {
        channel.write(buffer, offset + buffer.position());
      }
    }
  }

  /** The option is in an unsupported module, whose use by name is a compiler warning. */
  private static @Nullable OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException _) {
      return null;
    }
  }
}
