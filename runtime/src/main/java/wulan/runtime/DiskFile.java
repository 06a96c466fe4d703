package wulan.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A file with positional, thread-safe I/O. On power loss, each 4 KiB block written since the last
 * {@link #sync} independently holds either its old or its new content.
 */
public interface DiskFile extends Closeable {
  long getSize() throws IOException;

  /** Returns exactly {@code length} bytes, or throws {@link EOFException}. */
  byte[] read(long position, int length) throws IOException;

  /** Writes all remaining bytes of {@code source}. */
  void write(long position, ByteBuffer source) throws IOException;

  void truncate(long size) throws IOException;

  /** Makes the content and size durable. After a failure, earlier writes may be lost for good. */
  void sync() throws IOException;
}
