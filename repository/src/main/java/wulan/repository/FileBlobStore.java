package wulan.repository;

import static java.util.Objects.requireNonNull;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import wulan.runtime.disk.CorruptDataException;
import wulan.snapshot.repository.BlobStore;
import wulan.snapshot.repository.RepositoryFormat;

/**
 * A repository in a directory that all nodes share, such as an NFS mount.
 *
 * <p>A register is a directory with a file {@code value-TAG} for each content, and one file {@code
 * current-TAG} that names the current one. A conditional write renames that file, which fails if
 * another writer has renamed it first. So it needs no lock, which a paused writer could lose.
 *
 * <p>The file {@code mirror-TAG} has the same content and its CRC32C. Earlier releases neither read
 * nor write it, and its tag keeps it from standing in for a later content.
 */
final class FileBlobStore implements BlobStore {
  private static final String CURRENT_PREFIX = "current-";
  private static final String VALUE_PREFIX = "value-";
  private static final String MIRROR_PREFIX = "mirror-";

  /** A file beside the root's value. Without it, a full repository could record no deletion. */
  private static final String RESERVE_NAME = "reserve";

  private static final int MIN_RESERVED_BYTES = 256 << 10;
  private static final int MAX_READ_ATTEMPTS = 100;
  private static final int MAX_WRITER_POLL_COUNT = 50;
  private static final long WRITER_POLL_NANOS = 20_000_000;

  /** The JDK copies a heap buffer to a native one of the same size, which each thread keeps. */
  private static final int IO_BYTES = 1 << 20;

  private final Path root;
  private final MountTable mounts;

  FileBlobStore(Path root) {
    this(root, MountTable.SYSTEM);
  }

  FileBlobStore(Path root, MountTable mounts) {
    this.root = root;
    this.mounts = mounts;
  }

  @Override
  public void writeBlob(String name, byte[] bytes, int length) throws IOException {
    Path path = root.resolve(name);
    Path directory = requireNonNull(path.getParent());
    createDirectory(directory);
    writeFile(path, bytes, length);
    syncDirectory(directory);
  }

  @Override
  public byte[] readBlob(String name) throws IOException {
    byte[] bytes = new byte[Math.toIntExact(Files.size(root.resolve(name)))];
    readRange(name, 0, bytes, bytes.length);
    return bytes;
  }

  @Override
  public void readRange(String name, long offset, byte[] target, int length) throws IOException {
    try (FileChannel channel = FileChannel.open(root.resolve(name))) {
      for (int done = 0, count; done < length; done += count) {
        count =
            channel.read(
                ByteBuffer.wrap(target, done, Math.min(IO_BYTES, length - done)), offset + done);
        if (count < 0) {
          throw new EOFException(
              "blob [%s] ends before offset %d".formatted(name, offset + length));
        }
      }
    }
  }

  @Override
  public SortedMap<String, Long> listBlobs(String directory) throws IOException {
    SortedMap<String, Long> lengths = new TreeMap<>();
    for (String name : listNames(root.resolve(directory))) {
      try {
        BasicFileAttributes attributes =
            Files.readAttributes(root.resolve(directory).resolve(name), BasicFileAttributes.class);
        if (!attributes.isDirectory()) {
          lengths.put(name, attributes.size());
        }
      } catch (NoSuchFileException _) {
        // Another node has deleted it since the listing.
      }
    }
    return lengths;
  }

  @Override
  public void deleteBlobs(List<String> names) throws IOException {
    for (String name : names) {
      Files.deleteIfExists(root.resolve(name));
    }
  }

  @Override
  public @Nullable Register readRegister(String name) throws IOException {
    Path directory = root.resolve(name);
    // A listing that overlaps a rename can have both names or neither.
    for (int attempt = 0; attempt < MAX_READ_ATTEMPTS; attempt++) {
      List<String> names = listNames(directory);
      List<String> current =
          names.stream().filter(file -> file.startsWith(CURRENT_PREFIX)).toList();
      if (names.isEmpty()) {
        return null;
      } else if (current.size() == 1) {
        String tag = current.getFirst().substring(CURRENT_PREFIX.length());
        try {
          byte[] mirrored = readMirror(directory, tag);
          return new Register(
              mirrored != null
                  ? mirrored
                  : Files.readAllBytes(directory.resolve(VALUE_PREFIX + tag)),
              tag);
        } catch (NoSuchFileException _) {
          // A writer has replaced it since the listing.
        }
      }
    }
    throw new CorruptDataException(
        "%s does not name one current value, but has %s; if the repository was copied over another state of itself, keep only the file current-TAG of the state that was copied"
            .formatted(directory, listNames(directory)));
  }

  @Override
  public boolean replaceRegister(String name, @Nullable String expectedTag, byte[] bytes)
      throws IOException {
    boolean replaced = writeRegister(name, expectedTag, bytes);
    if (replaced && name.equals(RepositoryFormat.ROOT_NAME)) {
      reserveSpace(root.resolve(name).resolve(RESERVE_NAME), bytes.length);
    }
    return replaced;
  }

  /**
   * A write deletes the replaced value only after its last fsync, so another value shows that it
   * can have failed. It is then repeated, because a second fsync can succeed without writing
   * anything.
   */
  @Override
  public boolean confirmRegister(String name, Register register) throws IOException {
    List<String> otherValues = listOtherValues(name, register);
    // A write that is still running has another value too, and a repetition would make it retry.
    for (int poll = 0; poll < MAX_WRITER_POLL_COUNT && !otherValues.isEmpty(); poll++) {
      LockSupport.parkNanos(WRITER_POLL_NANOS);
      if (Files.notExists(root.resolve(name).resolve(CURRENT_PREFIX + register.tag()))) {
        return false;
      }
      otherValues = listOtherValues(name, register);
    }
    if (!otherValues.isEmpty() && !replaceRegister(name, register.tag(), register.bytes())) {
      return false;
    }
    // No writer of these can still succeed, because the tag that it expects is gone.
    for (String value : otherValues) {
      Files.deleteIfExists(root.resolve(name).resolve(value));
    }
    return true;
  }

  private List<String> listOtherValues(String name, Register register) throws IOException {
    return listNames(root.resolve(name)).stream()
        .filter(file -> file.startsWith(VALUE_PREFIX) && !file.endsWith(register.tag()))
        .toList();
  }

  /** The bytes are random, so that a file system cannot compress them. */
  private static void reserveSpace(Path reserve, int valueLength) {
    int length = MIN_RESERVED_BYTES + valueLength;
    try {
      if (Files.notExists(reserve) || Files.size(reserve) < length) {
        byte[] bytes = new byte[length + valueLength + MIN_RESERVED_BYTES];
        ThreadLocalRandom.current().nextBytes(bytes);
        writeFile(reserve, bytes, bytes.length);
      }
    } catch (IOException _) {
      // The file system is full. The part that was written is the reserve until the next write.
    }
  }

  /** Writes a new value, and releases the reserve for it if that fails. */
  private static void writeValue(Path path, byte[] bytes) throws IOException {
    try {
      writeFile(path, bytes, bytes.length);
    } catch (IOException exception) {
      Files.deleteIfExists(path);
      if (!Files.deleteIfExists(path.resolveSibling(RESERVE_NAME))) {
        throw exception;
      }
      writeFile(path, bytes, bytes.length);
    }
  }

  private boolean writeRegister(String name, @Nullable String expectedTag, byte[] bytes)
      throws IOException {
    String tag = UUID.randomUUID().toString();
    Path directory = root.resolve(name);
    if (expectedTag == null) {
      return createRegister(directory, tag, bytes);
    }
    // Once the rename has succeeded, none of these can become current.
    List<String> oldMirrors =
        listNames(directory).stream().filter(file -> file.startsWith(MIRROR_PREFIX)).toList();
    writeValue(directory.resolve(VALUE_PREFIX + tag), bytes);
    writeMirror(directory, tag, bytes);
    syncDirectory(directory);
    try {
      Files.move(
          directory.resolve(CURRENT_PREFIX + expectedTag),
          directory.resolve(CURRENT_PREFIX + tag),
          StandardCopyOption.ATOMIC_MOVE);
    } catch (NoSuchFileException _) {
      // NFS can report this for a rename that it has sent twice, and that has succeeded.
      if (Files.notExists(directory.resolve(CURRENT_PREFIX + tag))) {
        Files.deleteIfExists(directory.resolve(VALUE_PREFIX + tag));
        Files.deleteIfExists(directory.resolve(MIRROR_PREFIX + tag));
        return false;
      }
    }
    syncDirectory(directory);
    Files.deleteIfExists(directory.resolve(VALUE_PREFIX + expectedTag));
    for (String mirror : oldMirrors) {
      Files.deleteIfExists(directory.resolve(mirror));
    }
    return true;
  }

  /** Writes no mirror if that fails, because a full repository must still record a deletion. */
  private static void writeMirror(Path directory, String tag, byte[] bytes) throws IOException {
    Path path = directory.resolve(MIRROR_PREFIX + tag);
    ByteBuffer content = ByteBuffer.allocate(bytes.length + Integer.BYTES);
    content.put(bytes).putInt(computeMirrorChecksum(bytes));
    try {
      writeFile(path, content.array(), content.capacity());
    } catch (IOException _) {
      Files.deleteIfExists(path);
    }
  }

  /** Returns null if the mirror is absent, unreadable or corrupt. */
  private static byte @Nullable [] readMirror(Path directory, String tag) {
    byte[] content;
    try {
      content = Files.readAllBytes(directory.resolve(MIRROR_PREFIX + tag));
    } catch (IOException _) {
      return null;
    }
    byte[] bytes = Arrays.copyOf(content, Math.max(0, content.length - Integer.BYTES));
    return bytes.length > 0
            && ByteBuffer.wrap(content).getInt(bytes.length) == computeMirrorChecksum(bytes)
        ? bytes
        : null;
  }

  private static int computeMirrorChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  @Override
  public void deleteRegister(String name) throws IOException {
    deleteDirectory(root.resolve(name));
  }

  /** Renaming a directory fails if the target is a directory that has a file. */
  private boolean createRegister(Path directory, String tag, byte[] bytes) throws IOException {
    // A repository starts with a register, and in a bare mount point it would fill the local disk.
    mounts.checkMounted(root);
    if (!Files.exists(root.resolve(RepositoryFormat.ROOT_NAME))) {
      mounts.checkReservedPath(root);
    }
    Path pending = root.resolve("pending-" + tag);
    createDirectory(pending);
    try {
      writeFile(pending.resolve(VALUE_PREFIX + tag), bytes, bytes.length);
      writeMirror(pending, tag, bytes);
      writeFile(pending.resolve(CURRENT_PREFIX + tag), bytes, 0);
      syncDirectory(pending);
      Files.move(pending, directory, StandardCopyOption.ATOMIC_MOVE);
    } catch (FileSystemException exception) {
      deleteDirectory(pending);
      if (Files.exists(directory)) {
        return false;
      }
      throw exception;
    }
    syncDirectory(root);
    return true;
  }

  private static void writeFile(Path path, byte[] bytes, int length) throws IOException {
    try (FileChannel channel =
        FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      for (int done = 0; done < length; ) {
        done += channel.write(ByteBuffer.wrap(bytes, done, Math.min(IO_BYTES, length - done)));
      }
      channel.force(true);
    }
  }

  private static void createDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = requireNonNull(directory.getParent());
      createDirectory(parent);
      Files.createDirectories(directory);
      try {
        syncDirectory(parent);
      } catch (IOException exception) {
        // A retry would take an existing directory for a durable one.
        Files.deleteIfExists(directory);
        throw exception;
      }
    }
  }

  private static void deleteDirectory(Path directory) throws IOException {
    for (String name : listNames(directory)) {
      Files.deleteIfExists(directory.resolve(name));
    }
    Files.deleteIfExists(directory);
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  private static List<String> listNames(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> String.valueOf(path.getFileName())).toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (UncheckedIOException exception) {
      throw requireNonNull(exception.getCause());
    }
  }
}
