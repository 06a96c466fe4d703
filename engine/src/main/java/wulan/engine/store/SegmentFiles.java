package wulan.engine.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store's directory. It names new files and deletes each one when no segment, commit or pinned
 * commit refers to it any more. Thread-safe.
 */
final class SegmentFiles implements Closeable {
  /** Bounds the dirty pages of a large file, whose writeback can delay the WAL's fsync. */
  static final long SYNC_INTERVAL_BYTES = 8 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentFiles.class);

  private final Path path;
  private final Directory directory;
  private final Executor closeExecutor;
  private final Map<String, Integer> referenceCounts = new HashMap<>();
  private boolean closed;

  SegmentFiles(Path path, Directory directory, Executor closeExecutor) {
    this.path = path;
    this.directory = directory;
    this.closeExecutor = closeExecutor;
  }

  Path getPath() {
    return path;
  }

  Directory getDirectory() {
    return directory;
  }

  /** Returns a random name, so that segments of different copies never share one. */
  static String createSegmentName() {
    return "segment-" + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
  }

  IndexInput openInput(String name) throws IOException {
    return directory.openInput(name, IOContext.DEFAULT);
  }

  long getUsableBytes() {
    return path.toFile().getUsableSpace();
  }

  synchronized void retainFile(String name) {
    referenceCounts.merge(name, 1, Integer::sum);
  }

  /** Deletes nothing after {@link #close}, when the path can already belong to another store. */
  synchronized void releaseFile(String name) {
    if (referenceCounts.computeIfPresent(name, (_, count) -> count == 1 ? null : count - 1) == null
        && !closed) {
      try {
        directory.deleteFile(name);
      } catch (IOException exception) {
        LOGGER.warn("cannot delete {} until the store is reopened", path.resolve(name), exception);
      }
    }
  }

  /** Unmapping and deleting block, so the thread that closes a snapshot does neither. */
  void closeLater(Closeable resource) {
    closeExecutor.execute(() -> IOUtils.closeWhileHandlingException(resource));
  }

  /** Deletes what a crash has left behind. Called before the store writes a file. */
  synchronized void deleteUnreferencedFiles() throws IOException {
    for (String name : directory.listAll()) {
      if (!referenceCounts.containsKey(name)) {
        IOUtils.rm(path.resolve(name));
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    directory.close();
  }
}
