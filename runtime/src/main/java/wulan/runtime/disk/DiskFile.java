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
}
