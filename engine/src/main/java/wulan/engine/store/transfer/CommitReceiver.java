package wulan.engine.store.transfer;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import wulan.engine.store.file.StoreDirectory;
import wulan.engine.store.value.ValueFile;
import wulan.engineapi.store.ReadFailedException;
import wulan.engineapi.store.ShardStoreProvider;
import wulan.engineapi.store.StoreFile;

/**
 * Receives a commit's files beside the shard's store, which stays intact until the installation.
 * Partial files survive a restart. Different files can be received concurrently.
 */
public final class CommitReceiver implements ShardStoreProvider.FileReceiver {

  private static final MemoryGauge MEMORY = new MemoryGauge();

  private final ShardDirectory directory;
  private final Map<String, Long> receivedLengths = new ConcurrentHashMap<>();

  public CommitReceiver(ShardDirectory directory) throws IOException {
    this.directory = directory;
    directory.prepareIndex();
    Files.createDirectories(directory.getIncomingPath());
  }

  @Override
  public long getReceivedLength(StoreFile file) throws IOException {
    Long length = receivedLengths.get(file.name());
    if (length == null) {
      length = reuseLocalBytes(file);
      receivedLengths.put(file.name(), length);
    }
    return length;
  }

  @Override
  public void writeChunk(StoreFile file, long offset, ByteBuffer blocks) throws IOException {
    long endOffset = offset + blocks.limit();
    long receivedLength = getReceivedLength(file);
    if (offset != receivedLength || endOffset > file.length() || endOffset == offset) {
      throw new IOException(
          "chunk [%d, %d) does not continue the %d received bytes of %s"
              .formatted(offset, endOffset, receivedLength, file));
    }
    file.verifyBlocks(offset, blocks);
    Path incoming = resolveIncoming(file);
    // The copy's first searches read its segments, so they are cached while that evicts nothing.
    boolean cached = !file.name().startsWith(ValueFile.NAME_PREFIX) && !MEMORY.isMemoryLow();
    changeOrDelete(file, () -> CopyIo.writeRange(incoming, offset, blocks, cached));
    receivedLengths.put(file.name(), endOffset);
  }

  @Override
  public void installCommit(List<StoreFile> files) throws IOException {
    Path staging = directory.createStaging();
    for (StoreFile file : files) {
      if (getReceivedLength(file) != file.length()) {
        throw new IOException("cannot install a commit with the incomplete file " + file);
      }
      Files.createLink(staging.resolve(file.name()), resolveIncoming(file));
    }
    directory.installStaging();
    receivedLengths.clear();
    IOUtils.rm(directory.getIncomingPath());
    Files.createDirectory(directory.getIncomingPath());
  }

  @Override
  public void close() {
    receivedLengths.clear();
  }

  /**
   * Starts from the store's own equal file, or else from the intact blocks that an earlier attempt
   * received. Those can be of an earlier commit, in which a value file was shorter.
   */
  private long reuseLocalBytes(StoreFile file) throws IOException {
    Path incoming = resolveIncoming(file);
    Path local = directory.getIndexPath().resolve(file.name());
    if (Files.exists(local) && Files.exists(incoming) && Files.isSameFile(local, incoming)) {
      Files.delete(incoming); // Writing to this link would change the store.
    }
    if (Files.exists(local)
        && Files.size(local) >= file.length()
        && measureReusableLength(directory.getIndexPath(), file) == file.length()) {
      Files.deleteIfExists(incoming);
      Files.createLink(incoming, local);
      changeOrDelete(file, () -> IOUtils.fsync(incoming, false));
      return file.length();
    }
    long length = measureReusableLength(directory.getIncomingPath(), file);
    if (Files.exists(incoming)) {
      changeOrDelete(
          file,
          () -> {
            try (FileChannel channel = FileChannel.open(incoming, StandardOpenOption.WRITE)) {
              channel.truncate(length).force(false);
            }
          });
    }
    return length;
  }

  /** A file that is missing or unreadable is received from the source instead. */
  private static long measureReusableLength(Path parent, StoreFile file) throws IOException {
    try {
      return VerifiedFiles.measureIntactLength(new StoreDirectory(parent), file, _ -> {});
    } catch (NoSuchFileException | ReadFailedException _) {
      return 0;
    }
  }

  /** After a failed fsync, the page cache no longer shows what the disk holds. */
  private void changeOrDelete(StoreFile file, IORunnable change) throws IOException {
    try {
      change.run();
    } catch (IOException exception) {
      receivedLengths.remove(file.name());
      IOUtils.deleteFilesIgnoringExceptions(resolveIncoming(file));
      throw exception;
    }
  }

  private Path resolveIncoming(StoreFile file) throws IOException {
    return directory.getIncomingPath().resolve(ShardDirectory.checkFileName(file.name()));
  }

  /** Deletes the incoming files of {@code directory}, except for {@code retainedFiles}. */
  public static void deleteReceivedFiles(ShardDirectory directory, List<StoreFile> retainedFiles)
      throws IOException {
    IOUtils.rm(directory.getStagingPath());
    if (!Files.exists(directory.getIncomingPath())) {
      return;
    }
    List<String> retainedNames = retainedFiles.stream().map(StoreFile::name).toList();
    for (String name : FSDirectory.listAll(directory.getIncomingPath())) {
      if (!retainedNames.contains(name)) {
        Files.delete(directory.getIncomingPath().resolve(name));
      }
    }
  }
}
