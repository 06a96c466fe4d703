package wulan.engine.store.transfer;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static wulan.runtime.network.ByteChunk.ALIGNMENT;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.ReadFailedException;
import wulan.runtime.Unit;
import wulan.runtime.disk.FileCalls;
import wulan.runtime.network.ByteChunk;

/**
 * Reads and writes large ranges of files with direct I/O, which evicts nothing from the page cache
 * and costs less CPU time. On a file system without direct I/O, it uses the cache. Thread-safe.
 */
public final class CopyIo {
  /** Bounds the request that a search's read or the WAL's write can queue behind on the disk. */
  private static final int MAX_REQUEST_BYTES = 1 << 20;

  private static final @Nullable OpenOption DIRECT = findDirectOption();

  private CopyIo() {}

  /** Reads exactly {@code length} bytes, which is at most {@link ByteChunk#MAX_BYTES}. */
  public static ByteChunk readRange(Path path, long offset, int length) throws IOException {
    ByteChunk chunk = ByteChunk.allocateChunk(length);
    if (DIRECT != null && offset % ALIGNMENT == 0) {
      try (FileChannel channel = FileChannel.open(path, READ, DIRECT)) {
        int alignedLength = Math.ceilDiv(length, ALIGNMENT) * ALIGNMENT;
        readAtLeast(channel, offset, chunk.bytes().duplicate().limit(alignedLength), length);
        return chunk;
      } catch (IOException | UnsupportedOperationException _) {
        // The file system has no direct I/O. Any other failure repeats below.
      }
    }
    try (FileChannel channel = FileChannel.open(path, READ)) {
      readAtLeast(channel, offset, chunk.bytes(), length);
      return chunk;
    } catch (IOException exception) {
      chunk.releaseBuffer();
      throw exception;
    }
  }

  /**
   * Writes {@code bytes} from index 0 to the limit, and syncs the file. So the WAL's fsync never
   * has more than one range to flush.
   *
   * @param cached whether to leave the bytes in the page cache
   */
  static void writeRange(Path path, long offset, ByteBuffer bytes, boolean cached)
      throws IOException {
    int directLength = 0;
    // Given a heap buffer, JDK 25 leaks a native one; see journal/decisions/recovery-page-cache.md.
    if (DIRECT != null && !cached && bytes.isDirect() && bytes.limit() >= ALIGNMENT) {
      try (FileChannel channel = FileChannel.open(path, CREATE, WRITE, DIRECT)) {
        int alignedLength = bytes.limit() / ALIGNMENT * ALIGNMENT;
        writeFully(channel, offset, bytes, 0, alignedLength);
        directLength = alignedLength;
      } catch (IOException | UnsupportedOperationException _) {
        // The file system has no direct I/O. Any other failure repeats below.
      }
    }
    try (FileChannel channel = FileChannel.open(path, CREATE, WRITE)) {
      writeFully(channel, offset, bytes, directLength, bytes.limit());
      FileCalls.runCall(
          FileCalls.Kind.COPY,
          () -> {
            channel.force(false);
            return Unit.INSTANCE;
          });
    }
  }

  private static void readAtLeast(FileChannel channel, long offset, ByteBuffer target, int length)
      throws IOException {
    for (int index = 0; index < length; ) {
      int count;
      ByteBuffer request = sliceRequest(target, index, target.limit());
      long position = offset + index;
      try {
        count = FileCalls.runCall(FileCalls.Kind.COPY, () -> channel.read(request, position));
      } catch (IOException exception) {
        throw new ReadFailedException(String.valueOf(exception.getMessage()), exception);
      }
      if (count < 0) {
        throw new EOFException("the file ends at offset " + (offset + index));
      }
      index += count;
    }
  }

  private static void writeFully(
      FileChannel channel, long offset, ByteBuffer bytes, int startIndex, int endIndex)
      throws IOException {
    for (int index = startIndex; index < endIndex; ) {
      ByteBuffer request = sliceRequest(bytes, index, endIndex);
      long position = offset + index;
      index += FileCalls.runCall(FileCalls.Kind.COPY, () -> channel.write(request, position));
    }
  }

  private static ByteBuffer sliceRequest(ByteBuffer bytes, int index, int endIndex) {
    return bytes.slice(index, Math.min(MAX_REQUEST_BYTES, endIndex - index));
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
