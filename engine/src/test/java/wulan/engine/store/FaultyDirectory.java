package wulan.engine.store;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.file.StoreDirectory;

/** Counts a store's I/O, and injects read errors, a full disk, and a crash with a power loss. */
final class FaultyDirectory extends StoreDirectory {
  record FileOffset(String name, long offset) {}

  /** Whether a read of a file at an offset fails. */
  volatile BiPredicate<String, Long> isUnreadable = (_, _) -> false;

  /** Each read that includes this byte fails. */
  volatile @Nullable FileOffset unreadableByte;

  volatile boolean failsWrites;
  volatile boolean failsCreations;
  volatile long usableBytes = Long.MAX_VALUE;

  private final Map<String, Long> readBytesByPrefix = new ConcurrentHashMap<>();
  private final Map<String, Long> readCountsByPrefix = new ConcurrentHashMap<>();
  private final Map<String, Long> writtenBytesByPrefix = new ConcurrentHashMap<>();

  /** For each file that this directory has created, the length at its last sync. */
  private final Map<String, Long> syncedLengths = new HashMap<>();

  private final Set<String> unsyncedNames = new HashSet<>();
  private long remainingStepCount = Long.MAX_VALUE;

  FaultyDirectory(Path path) {
    super(path);
  }

  /** Fails every creation, sync, rename and deletion after {@code stepCount} more of them. */
  synchronized FaultyDirectory crashAfter(long stepCount) {
    remainingStepCount = stepCount;
    return this;
  }

  synchronized boolean hasCrashed() {
    return remainingStepCount < 0;
  }

  /** Returns the bytes read from the files whose names start with {@code prefix} and a hyphen. */
  long getReadBytes(String prefix) {
    return readBytesByPrefix.getOrDefault(prefix, 0L);
  }

  long getReadCount(String prefix) {
    return readCountsByPrefix.getOrDefault(prefix, 0L);
  }

  long getWrittenBytes(String prefix) {
    return writtenBytesByPrefix.getOrDefault(prefix, 0L);
  }

  /** Replaces unsynced bytes with 5 zeros, and drops the unsynced names that {@code isLost}. */
  synchronized void losePower(Predicate<String> isLost) throws IOException {
    for (Map.Entry<String, Long> entry : syncedLengths.entrySet()) {
      Path file = getPath().resolve(entry.getKey());
      if (Files.exists(file) && Files.size(file) > entry.getValue()) {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
          channel.truncate(entry.getValue()).write(ByteBuffer.allocate(5), entry.getValue());
        }
      }
    }
    for (String name : unsyncedNames) {
      if (isLost.test(name)) {
        Files.deleteIfExists(getPath().resolve(name));
      }
    }
  }

  @Override
  public synchronized OutputStream createFile(String name) throws IOException {
    countStep();
    if (failsCreations) {
      throw new IOException("No space left on device");
    }
    syncedLengths.put(name, 0L);
    unsyncedNames.add(name);
    return new FilterOutputStream(super.createFile(name)) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        if (failsWrites) {
          // A full disk can take the beginning of a write.
          out.write(bytes, offset, Math.min(3, length - 1));
          throw new IOException("No space left on device");
        }
        writtenBytesByPrefix.merge(name.split("-")[0], (long) length, Long::sum);
        out.write(bytes, offset, length);
      }
    };
  }

  @Override
  public int readFile(String name, FileChannel channel, ByteBuffer target, long offset)
      throws IOException {
    FileOffset bad = unreadableByte;
    if (isUnreadable.test(name, offset)
        || (bad != null
            && bad.name.equals(name)
            && bad.offset >= offset
            && bad.offset < offset + target.remaining())) {
      throw new IOException("Input/output error");
    }
    readCountsByPrefix.merge(name.split("-")[0], 1L, Long::sum);
    int count = super.readFile(name, channel, target, offset);
    readBytesByPrefix.merge(name.split("-")[0], (long) Math.max(0, count), Long::sum);
    return count;
  }

  @Override
  public synchronized void syncFile(String name) throws IOException {
    countStep();
    syncedLengths.replace(name, Files.size(getPath().resolve(name)));
  }

  @Override
  public synchronized void syncNames() throws IOException {
    countStep();
    unsyncedNames.clear();
  }

  @Override
  public synchronized void renameFile(String sourceName, String targetName) throws IOException {
    countStep();
    super.renameFile(sourceName, targetName);
    unsyncedNames.add(targetName);
    syncedLengths.put(targetName, syncedLengths.remove(sourceName));
  }

  @Override
  public synchronized void deleteFile(String name) throws IOException {
    countStep();
    super.deleteFile(name);
  }

  @Override
  public long getUsableBytes() {
    return usableBytes;
  }

  private void countStep() throws IOException {
    if (--remainingStepCount < 0) {
      throw new IOException("simulated crash");
    }
  }
}
