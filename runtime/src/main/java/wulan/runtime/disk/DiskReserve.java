package wulan.runtime.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Files that only occupy space. On a full disk, a node starts and deletes indices by overwriting
 * bytes that it has allocated earlier. A copy-on-write file system needs free space even for that,
 * which deleting one of these files provides. Thread-safe; every method blocks.
 */
public final class DiskReserve {
  /** A change of the file system that can be repeated after a failure. */
  public interface Change {
    void applyChange() throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(DiskReserve.class);
  private static final int FILE_BYTES = 1 << 20;
  private static final int BLOCK_BYTES = 4096;

  /**
   * Another writer can take freed space first, and a file system can need more than it is given.
   */
  private static final int EXTRA_RELEASE_COUNT = 4;

  /** With more reported free space than this, a failure has another cause. */
  private static final long MAX_UNUSABLE_BYTES = 1L << 30;

  private final Disk directory;

  /** {@code directory} has no other files. */
  public DiskReserve(Disk directory) {
    this.directory = directory;
  }

  /**
   * Adds files of 1 MiB until it has {@code fileCount}, unless that would leave less space free.
   */
  public synchronized void allocateFiles(int fileCount, RandomGenerator random) {
    try {
      List<String> names = directory.listFiles();
      // Random bytes, because such file systems can compress and deduplicate.
      byte[] bytes = new byte[FILE_BYTES];
      for (int index = 0; index < fileCount; index++) {
        String name = Integer.toString(index);
        if (!names.contains(name)
            && directory.getUsage().freeBytes() > (fileCount + 1L) * FILE_BYTES) {
          random.nextBytes(bytes);
          try (DiskFile file = directory.openFile(name)) {
            file.writeBytes(0, ByteBuffer.wrap(bytes));
            file.syncFile();
          }
          directory.syncDirectory();
        }
      }
    } catch (IOException exception) {
      LOG.warn("cannot reserve space for a full disk: {}", exception.getMessage());
    }
  }

  /** Returns a view of {@code file} that repeats a failed overwrite after it has freed space. */
  public DiskFile wrapFile(DiskFile file) {
    return new RetryingFile(file, this);
  }

  /** Runs {@code change}, which writes {@code byteCount} bytes, and frees space while it fails. */
  public void runWithRetry(int byteCount, Change change) throws IOException {
    for (int releaseCount = 0; ; releaseCount++) {
      try {
        change.applyChange();
        return;
      } catch (IOException exception) {
        if (releaseCount == byteCount / FILE_BYTES + EXTRA_RELEASE_COUNT
            || directory.getUsage().freeBytes() > byteCount + MAX_UNUSABLE_BYTES
            || !releaseFile()) {
          throw exception;
        }
      }
    }
  }

  /** Returns false if no file is left. */
  private synchronized boolean releaseFile() throws IOException {
    List<String> names = directory.listFiles();
    if (names.isEmpty()) {
      return false;
    }
    directory.deleteFile(names.getLast());
    directory.syncDirectory();
    LOG.warn("a failed write has used reserved disk space; {} MiB remain", names.size() - 1);
    return true;
  }

  private record RetryingFile(DiskFile file, DiskReserve reserve) implements DiskFile {
    @Override
    public void writeBytes(long position, ByteBuffer source) throws IOException {
      int startIndex = source.position();
      int length = source.remaining();
      if (position + length > Math.ceilDiv(file.getSize(), BLOCK_BYTES) * BLOCK_BYTES) {
        file.writeBytes(position, source);
      } else {
        reserve.runWithRetry(length, () -> file.writeBytes(position, source.position(startIndex)));
      }
    }

    @Override
    public long getSize() throws IOException {
      return file.getSize();
    }

    @Override
    public byte[] readBytes(long position, int length) throws IOException {
      return file.readBytes(position, length);
    }

    @Override
    public void truncateFile(long size) throws IOException {
      reserve.runWithRetry(0, () -> file.truncateFile(size));
    }

    @Override
    public void syncFile() throws IOException {
      file.syncFile();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
