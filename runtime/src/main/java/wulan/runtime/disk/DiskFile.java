package wulan.runtime.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A file with positional, thread-safe I/O. On power loss, each 4 KiB block written since the last
 * {@link #syncFile} independently holds either its old or its new content.
 */
public interface DiskFile extends Closeable {
  long getSize() throws IOException;

  /** Returns exactly {@code length} bytes, or throws {@link EOFException}. */
  byte[] readBytes(long position, int length) throws IOException;

  /** Writes all remaining bytes of {@code source}. */
  void writeBytes(long position, ByteBuffer source) throws IOException;

  void truncateFile(long size) throws IOException;

  /** Makes the content and size durable. After a failure, earlier writes may be lost for good. */
  void syncFile() throws IOException;

  /**
   * Like {@link #writeBytes}, for a {@code position} at a multiple of 4 KiB in a file whose later
   * bytes are unused. A partial write of an unreadable block fails, because the kernel must read it
   * first, so a failed write is repeated with zeros up to the end of its last block.
   */
  default void overwriteBlocks(long position, ByteBuffer source) throws IOException {
    int blockBytes = 4096;
    try {
      writeBytes(position, source.duplicate());
    } catch (IOException exception) {
      if (source.remaining() % blockBytes == 0) {
        throw exception;
      }
      int paddedLength = Math.ceilDiv(source.remaining(), blockBytes) * blockBytes;
      writeBytes(position, ByteBuffer.allocate(paddedLength).put(source).clear());
    }
  }
}
