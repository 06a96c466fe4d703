package wulan.engine.store.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.util.zip.CRC32C;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.ReadFailedException;
import wulan.runtime.disk.CorruptDataException;
import wulan.runtime.disk.FileCalls;

/**
 * An open file that is read with positional reads and never mapped, so that a read error is an
 * exception at the read. The caller verifies the bytes. Thread-safe, but an interrupt closes it.
 */
public final class ReadableFile implements ByteSource, Closeable {
  /** The JDK keeps, for each thread, a native buffer as large as its largest read into an array. */
  private static final int MAX_READ_BYTES = 256 << 10;

  private final StoreDirectory directory;
  private final String name;
  private final @Nullable HeapFile heapFile;

  /** Null until {@link #heapFile} has moved to the disk. */
  private volatile @Nullable FileChannel channel;

  private boolean closed;

  /** Throws {@link CorruptDataException} if the file is missing. */
  public ReadableFile(StoreDirectory directory, String name) throws IOException {
    this.directory = directory;
    this.name = name;
    heapFile = directory.findHeapFile(name);
    if (heapFile == null) {
      openChannel();
    }
  }

  public static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  /** Returns the CRC32C of the remaining bytes of {@code bytes}, and consumes them. */
  static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  public String getName() {
    return name;
  }

  /** Returns whether a read of the file has failed, and no retry of it has succeeded yet. */
  public boolean hasUnreadableRange() {
    return directory.getUnreadableRanges().containsFile(name);
  }

  public long readLength() throws IOException {
    return heapFile != null ? heapFile.getLength() : getChannel().size();
  }

  /** Like {@link #readFully}, into a new array. */
  @Override
  public byte[] readBytes(long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    readPrefix(bytes, length, offset);
    return bytes;
  }

  /** Like {@link #readFully}, into the first {@code length} elements of {@code bytes}. */
  void readPrefix(byte[] bytes, int length, long offset) throws IOException {
    for (int start = 0; start < length; start += Math.min(MAX_READ_BYTES, length - start)) {
      readFully(
          ByteBuffer.wrap(bytes, start, Math.min(MAX_READ_BYTES, length - start)), offset + start);
    }
  }

  /**
   * Fills {@code target} from {@code offset}. A read error is a {@link ReadFailedException}, and
   * the end of the file a {@link CorruptDataException}.
   */
  public void readFully(ByteBuffer target, long offset) throws IOException {
    for (long position = offset; target.hasRemaining(); ) {
      int count;
      try {
        count = heapFile == null ? 0 : heapFile.readBytes(target, position);
        count = count != 0 ? count : directory.readFile(name, getChannel(), target, position);
      } catch (ClosedChannelException exception) {
        throw new IOException(this + " is closed", exception);
      } catch (IOException exception) {
        throw directory
            .getUnreadableRanges()
            .recordFailure(directory, name, position, target.remaining(), exception);
      }
      if (count < 0) {
        throw new CorruptDataException("%s ends before offset %d".formatted(this, position));
      }
      position += count;
    }
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    IOUtils.close(channel);
  }

  @Override
  public String toString() {
    return directory.getPath().resolve(name).toString();
  }

  private FileChannel getChannel() throws IOException {
    FileChannel current = channel;
    return current != null ? current : openChannel();
  }

  private synchronized FileChannel openChannel() throws IOException {
    if (closed) {
      throw new ClosedChannelException();
    }
    FileChannel current = channel;
    try {
      if (current == null) {
        current =
            FileCalls.runCall(
                FileCalls.Kind.READ, () -> FileChannel.open(directory.getPath().resolve(name)));
      }
    } catch (NoSuchFileException _) {
      throw new CorruptDataException(this + " is missing");
    }
    channel = current;
    return current;
  }
}
