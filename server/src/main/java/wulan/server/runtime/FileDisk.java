package wulan.server.runtime;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.DiskFile;
import wulan.runtime.disk.DiskReserve;

/**
 * A directory of the real file system.
 *
 * @param reserve null unless an overwrite needs free space
 * @param durable false for temporary data, which is never synced
 */
public record FileDisk(Path directory, @Nullable DiskReserve reserve, boolean durable)
    implements Disk {
  private static final Set<String> COPY_ON_WRITE_TYPES = Set.of("apfs", "bcachefs", "btrfs", "zfs");
  private static final int RESERVE_FILE_COUNT = 64;

  /**
   * The subdirectory of a data directory that has the stores, and can be a file system of its own.
   */
  private static final String SHARDS_NAME = "shards";

  public FileDisk(Path directory) {
    this(directory, null, true);
  }

  /** Durably creates {@code directory} and its missing ancestors. */
  public static FileDisk createDisk(Path directory) throws IOException {
    Path absolute = directory.toAbsolutePath().normalize();
    Path parent = absolute.getParent();
    if (parent != null && !Files.isDirectory(absolute)) {
      FileDisk parentDisk = createDisk(parent);
      Files.createDirectories(absolute);
      parentDisk.syncDirectory();
    }
    return new FileDisk(absolute);
  }

  /** Returns this directory with a {@link DiskReserve}, if its file system is copy-on-write. */
  FileDisk attachReserve(String fileSystemType) throws IOException {
    if (!COPY_ON_WRITE_TYPES.contains(fileSystemType)) {
      return this;
    }
    DiskReserve created = new DiskReserve(openDirectory("reserve"));
    created.allocateFiles(RESERVE_FILE_COUNT, new SplittableRandom());
    return new FileDisk(directory, created, durable);
  }

  /** It includes a file whose attributes are unreadable, so that no caller takes it for absent. */
  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .filter(path -> !Files.isDirectory(path))
          .map(path -> path.getFileName().toString())
          .sorted()
          .toList();
    }
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    if (reserve != null && Files.notExists(directory.resolve(name))) {
      changeDirectory(
          () -> Files.write(directory.resolve(name), new byte[0], StandardOpenOption.CREATE));
    }
    DiskFile file =
        new ChannelFile(
            FileChannel.open(
                directory.resolve(name),
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE),
            durable);
    return reserve == null ? file : reserve.wrapFile(file);
  }

  @Override
  public void renameFile(String name, String newName) throws IOException {
    changeDirectory(
        () ->
            Files.move(
                directory.resolve(name),
                directory.resolve(newName),
                StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void linkFile(String name, String newName) throws IOException {
    changeDirectory(() -> Files.createLink(directory.resolve(newName), directory.resolve(name)));
  }

  @Override
  public boolean isSameFile(String name, String otherName) throws IOException {
    return Files.isSameFile(directory.resolve(name), directory.resolve(otherName));
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
  }

  @Override
  public void syncDirectory() throws IOException {
    if (!durable) {
      return;
    }
    try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  @Override
  public Disk openDirectory(String name) throws IOException {
    Files.createDirectories(directory.resolve(name));
    // Also when it exists: an earlier process may have been killed before this sync.
    syncDirectory();
    return new FileDisk(directory.resolve(name), reserve, durable);
  }

  @Override
  public Usage getUsage() throws IOException {
    Path shards = directory.resolve(SHARDS_NAME);
    FileStore store = Files.getFileStore(Files.isDirectory(shards) ? shards : directory);
    // As in df, reserved blocks count neither as used nor as free.
    long usedBytes = store.getTotalSpace() - store.getUnallocatedSpace();
    long freeBytes = store.getUsableSpace();
    return new Usage(usedBytes + freeBytes, freeBytes);
  }

  private void changeDirectory(DiskReserve.Change change) throws IOException {
    if (reserve == null) {
      change.applyChange();
    } else {
      reserve.runWithRetry(0, change);
    }
  }

  private record ChannelFile(FileChannel channel, boolean durable) implements DiskFile {
    /** The JDK copies a heap buffer through a cached direct buffer of the same size. */
    private static final int MAX_TRANSFER_BYTES = 256 * 1024;

    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public byte[] readBytes(long position, int length) throws IOException {
      byte[] bytes = new byte[length];
      for (int offset = 0; offset < length; ) {
        int count =
            channel.read(
                ByteBuffer.wrap(bytes, offset, Math.min(length - offset, MAX_TRANSFER_BYTES)),
                position + offset);
        if (count < 0) {
          throw new EOFException(
              "cannot read " + length + " bytes at " + position + " of " + channel.size());
        }
        offset += count;
      }
      return bytes;
    }

    @Override
    public void writeBytes(long position, ByteBuffer source) throws IOException {
      for (long offset = position; source.hasRemaining(); ) {
        int count =
            channel.write(
                source.slice(source.position(), Math.min(source.remaining(), MAX_TRANSFER_BYTES)),
                offset);
        source.position(source.position() + count);
        offset += count;
      }
    }

    @Override
    public void truncateFile(long size) throws IOException {
      channel.truncate(size);
    }

    /** This is fdatasync, which also covers the file's size. */
    @Override
    public void syncFile() throws IOException {
      if (durable) {
        channel.force(false);
      }
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
