package wulan.engine.store.file;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.StoreRefusedException;
import wulan.runtime.Unit;
import wulan.runtime.disk.FileCalls;

/**
 * The file system calls of one store. Tests override them to inject power losses, read errors and
 * full disks. Thread-safe.
 */
public class StoreDirectory {
  private final Path path;
  private UnreadableRanges unreadableRanges = new UnreadableRanges();

  /** For each file, the number of open handles that this or an earlier store has references to. */
  private Map<String, Integer> openCounts = new ConcurrentHashMap<>();

  private final Map<String, HeapFile> heapFiles = new ConcurrentHashMap<>();

  public StoreDirectory(Path path) {
    this.path = path;
  }

  /**
   * Makes the names in the directory {@code path} durable. Lucene's {@code IOUtils.fsync} ignores a
   * failure for a directory, after which a commit that is not durable would release its WAL.
   */
  public static void syncDirectory(Path path) throws IOException {
    FileCalls.runCall(
        FileCalls.Kind.SYNC,
        () -> {
          try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
          }
          return Unit.INSTANCE;
        });
  }

  /** Continues the state of the shard's {@code previous} directory. Called before any other use. */
  public final void inheritState(StoreDirectory previous) {
    unreadableRanges = previous.unreadableRanges;
    openCounts = previous.openCounts;
  }

  public final UnreadableRanges getUnreadableRanges() {
    return unreadableRanges;
  }

  /** Returns whether this store, or a search of an earlier one, has the file {@code name} open. */
  public final boolean isFileOpen(String name) {
    return openCounts.containsKey(name);
  }

  final void addOpenCount(String name, int delta) {
    openCounts.merge(name, delta, (count, added) -> count + added == 0 ? null : count + added);
  }

  /** Makes the new {@link BlockFile} {@code name} stay on the heap until {@link #writeHeapFile}. */
  public final void addHeapFile(String name, OverflowBudget budget) {
    heapFiles.put(name, new HeapFile(budget));
  }

  final @Nullable HeapFile findHeapFile(String name) {
    return heapFiles.get(name);
  }

  /** Moves the file {@code name} to the disk, without a sync, if it is on the heap. */
  public final void writeHeapFile(String name) throws IOException {
    HeapFile file = heapFiles.get(name);
    if (file == null) {
      return;
    }
    try (OutputStream output = createFile(name)) {
      file.copyTo(output);
    } catch (IOException exception) {
      Files.deleteIfExists(path.resolve(name));
      throw new StoreRefusedException(
          "cannot write %s: %s".formatted(path.resolve(name), exception));
    }
    heapFiles.remove(name);
    file.markWritten();
  }

  final void releaseHeapFiles() {
    heapFiles.values().forEach(HeapFile::releaseBudget);
    heapFiles.clear();
  }

  public final Path getPath() {
    return path;
  }

  public List<String> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(path)) {
      return paths.map(file -> String.valueOf(file.getFileName())).sorted().toList();
    }
  }

  /** Creates the file {@code name}, which must not exist, and returns an unbuffered stream. */
  public OutputStream createFile(String name) throws IOException {
    return FileCalls.runCall(
        FileCalls.Kind.WRITE,
        () -> Files.newOutputStream(path.resolve(name), StandardOpenOption.CREATE_NEW));
  }

  /** Reads from {@code channel}, which is open on the file {@code name}; returns -1 at its end. */
  public int readFile(String name, FileChannel channel, ByteBuffer target, long offset)
      throws IOException {
    return FileCalls.runCall(FileCalls.Kind.READ, () -> channel.read(target, offset));
  }

  public void syncFile(String name) throws IOException {
    FileCalls.runCall(
        FileCalls.Kind.SYNC,
        () -> {
          IOUtils.fsync(path.resolve(name), false);
          return Unit.INSTANCE;
        });
  }

  public void truncateFile(String name, long length) throws IOException {
    try (FileChannel channel = FileChannel.open(path.resolve(name), StandardOpenOption.WRITE)) {
      channel.truncate(length);
    }
  }

  /** Makes every creation and rename so far durable. */
  public void syncNames() throws IOException {
    syncDirectory(path);
  }

  public void renameFile(String sourceName, String targetName) throws IOException {
    FileCalls.runCall(
        FileCalls.Kind.SYNC,
        () ->
            Files.move(
                path.resolve(sourceName),
                path.resolve(targetName),
                StandardCopyOption.ATOMIC_MOVE));
  }

  /** Deletes the file or subdirectory {@code name}, if it exists. */
  public void deleteFile(String name) throws IOException {
    HeapFile file = heapFiles.remove(name);
    if (file != null) {
      file.releaseBudget();
    }
    IOUtils.rm(path.resolve(name));
  }

  /** Returns the total length of the files. One that is deleted meanwhile counts as empty. */
  public final long computeSizeBytes() throws IOException {
    return listFiles().stream().mapToLong(name -> path.resolve(name).toFile().length()).sum();
  }

  public long getUsableBytes() {
    return path.toFile().getUsableSpace();
  }
}
