package wulan.engine.store.file;

import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engineapi.store.StoreRefusedException;

/**
 * The files of an open store. It names new files, and deletes each one when no reader, commit or
 * pinned commit refers to it any more. Thread-safe.
 */
public final class StoreFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreFiles.class);

  private final StoreDirectory directory;
  private final BlockCache cache;
  private final Executor closeExecutor;
  private final Map<String, Integer> referenceCounts = new HashMap<>();
  private volatile Consumer<IOException> failureListener = _ -> {};
  private boolean closed;

  public StoreFiles(StoreDirectory directory, BlockCache cache, Executor closeExecutor) {
    this.directory = directory;
    this.cache = cache;
    this.closeExecutor = closeExecutor;
  }

  /** Returns a name with a random suffix, so that files of different copies never share one. */
  public static String createFileName(String prefix) {
    return prefix + "-" + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
  }

  public StoreDirectory getDirectory() {
    return directory;
  }

  public BlockCache getCache() {
    return cache;
  }

  /** Sets the receiver of {@link #reportFailure}, which must not block. */
  public void setFailureListener(Consumer<IOException> listener) {
    failureListener = listener;
  }

  /** Fails the store, from any thread, because data that it cannot do without is unreadable. */
  public void reportFailure(IOException failure) {
    failureListener.accept(failure);
  }

  /** Refuses a rewrite that would fill the disk, which the WAL needs. */
  public void checkFreeSpace(long requiredBytes, String purpose) throws StoreRefusedException {
    long usableBytes = directory.getUsableBytes();
    if (usableBytes < requiredBytes) {
      throw new StoreRefusedException(
          "%s in %s needs %d bytes, but %d are free"
              .formatted(purpose, directory.getPath(), requiredBytes, usableBytes));
    }
  }

  /**
   * Keeps the file {@code name} until the result is released, and then closes {@code resources}.
   * Closing and deleting block, so that happens in the background.
   */
  public ReferenceCount retainOpenFile(String name, List<? extends Closeable> resources) {
    retainFile(name);
    directory.addOpenCount(name, 1);
    return new ReferenceCount(
        () -> {
          directory.addOpenCount(name, -1);
          closeExecutor.execute(
              () -> {
                IOUtils.closeWhileHandlingException(resources);
                releaseFile(name);
              });
        });
  }

  public synchronized void retainFile(String name) {
    referenceCounts.merge(name, 1, Integer::sum);
  }

  /** Deletes nothing after {@link #close}, when the path can already belong to another store. */
  public synchronized void releaseFile(String name) {
    if (referenceCounts.computeIfPresent(name, (_, count) -> count == 1 ? null : count - 1) == null
        && !closed) {
      try {
        directory.deleteFile(name);
      } catch (IOException exception) {
        LOGGER.warn(
            "cannot delete {} until the store is reopened",
            directory.getPath().resolve(name),
            exception);
      }
    }
  }

  /** Deletes what a crash has left behind. Called before the store writes a file. */
  public synchronized void deleteUnreferencedFiles() throws IOException {
    for (String name : directory.listFiles()) {
      if (!referenceCounts.containsKey(name)) {
        directory.deleteFile(name);
      }
    }
  }

  public synchronized void close() {
    closed = true;
    directory.releaseHeapFiles();
  }
}
