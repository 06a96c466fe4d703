package wulan.server.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.Objects;
import java.util.function.Function;
import wulan.runtime.disk.NodeFormat;

/** A node's data directory, locked against other processes until it is closed. */
public record DataDirectory(FileDisk disk, NodeFormat format, FileChannel lockChannel)
    implements Closeable {
  /** Locks the directory, creating it if absent, checks its format version and counts this boot. */
  public static DataDirectory openDirectory(Path path) throws IOException {
    return openDirectory(path, FileStore::type);
  }

  /** As {@link #openDirectory(Path)}, for data that is never synced and needs no reserve. */
  public static DataDirectory openTemporaryDirectory(Path path) throws IOException {
    return lockDirectory(
        path, new FileDisk(Files.createDirectories(path.toAbsolutePath()), null, false), _ -> "");
  }

  static DataDirectory openDirectory(Path path, Function<FileStore, String> typeReader)
      throws IOException {
    return lockDirectory(path, FileDisk.createDisk(path), typeReader);
  }

  private static DataDirectory lockDirectory(
      Path path, FileDisk plainDisk, Function<FileStore, String> typeReader) throws IOException {
    FileChannel lockChannel =
        FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (lockChannel.tryLock() == null) {
        throw new IOException("it is in use by another process");
      }
      FileDisk disk = plainDisk.attachReserve(typeReader.apply(Files.getFileStore(path)));
      return new DataDirectory(disk, NodeFormat.recordBoot(disk, new SecureRandom()), lockChannel);
    } catch (IOException | OverlappingFileLockException exception) {
      lockChannel.close();
      throw new IOException(
          "cannot open data directory "
              + path
              + ": "
              + Objects.requireNonNullElse(exception.getMessage(), "it is in use"),
          exception);
    }
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }
}
