package wulan.engine.store.transfer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.IOUtils;
import wulan.engine.store.file.StoreDirectory;
import wulan.replication.ShardStore.StoreFile;
import wulan.replication.ShardStoreProvider;
import wulan.runtime.CorruptDataException;

/**
 * Receives a commit's files beside the shard's store, which stays intact until the installation.
 * Partial files survive a restart. Different files can be received concurrently.
 */
public final class CommitReceiver implements ShardStoreProvider.FileReceiver {
  private static final Pattern FILE_NAME = Pattern.compile("\\w[\\w.-]*");

  /** Bounds the writeback that a read of a search or an fsync of the WAL can queue behind. */
  private static final long SYNC_INTERVAL_BYTES = 1 << 20;

  private final ShardDirectory directory;
  private final CopyIo io;
  private final Map<StoreFile, FileVerifier> verifiers = new ConcurrentHashMap<>();

  public CommitReceiver(ShardDirectory directory, CopyIo io) throws IOException {
    this.io = io;
    this.directory = directory;
    directory.prepareIndex();
    Files.createDirectories(directory.getIncomingPath());
  }

  @Override
  public long getReceivedLength(StoreFile file) throws IOException {
    return getVerifier(file).getLength();
  }

  @Override
  public void writeChunk(StoreFile file, long offset, byte[] chunk) throws IOException {
    FileVerifier verifier = getVerifier(file);
    long end = offset + chunk.length;
    if (offset != verifier.getLength() || end > file.length() || chunk.length == 0) {
      throw new IOException(
          "chunk [%d, %d) does not continue the %d received bytes of %s"
              .formatted(offset, end, verifier.getLength(), file));
    }
    // After a failure, the next call reads the file again to learn what it holds.
    verifiers.remove(file);
    verifier.appendBytes(chunk);
    Path incoming = resolveIncoming(file);
    boolean buffered = io.writeRange(incoming, offset, chunk);
    if (end == file.length() && !verifier.isCompleteAndValid()) {
      Files.delete(incoming);
      throw new CorruptDataException("received file does not match its checksum: " + file);
    }
    if (end == file.length()
        || (buffered && offset / SYNC_INTERVAL_BYTES != end / SYNC_INTERVAL_BYTES)) {
      syncOrDelete(incoming);
    }
    verifiers.put(file, verifier);
  }

  @Override
  public void installCommit(List<StoreFile> files) throws IOException {
    Path staging = directory.getStagingPath();
    IOUtils.rm(staging);
    Files.createDirectory(staging);
    for (StoreFile file : files) {
      if (getReceivedLength(file) != file.length()) {
        throw new IOException("cannot install a commit with the incomplete file " + file);
      }
      Files.createLink(staging.resolve(file.name()), resolveIncoming(file));
    }
    StoreDirectory.syncDirectory(staging);
    Files.move(staging, directory.getInstalledPath(), StandardCopyOption.ATOMIC_MOVE);
    StoreDirectory.syncDirectory(directory.root());
    directory.prepareIndex();
    verifiers.clear();
    IOUtils.rm(directory.getIncomingPath());
    Files.createDirectory(directory.getIncomingPath());
  }

  @Override
  public void close() {
    verifiers.clear();
  }

  /** Starts from the store's own equal file, or else from what an earlier attempt received. */
  private FileVerifier getVerifier(StoreFile file) throws IOException {
    FileVerifier verifier = verifiers.get(file);
    if (verifier != null) {
      return verifier;
    }
    Path incoming = resolveIncoming(file);
    Path local = directory.getIndexPath().resolve(file.name());
    verifier = FileVerifier.readFile(io, local, file);
    if (verifier.isCompleteAndValid()) {
      Files.deleteIfExists(incoming);
      Files.createLink(incoming, local);
    } else {
      verifier = FileVerifier.readFile(io, incoming, file);
    }
    if (verifier.isCompleteAndValid()) {
      syncOrDelete(incoming);
    } else if (verifier.getLength() == 0 || verifier.getLength() == file.length()) {
      Files.deleteIfExists(incoming);
      verifier = new FileVerifier(file);
    }
    verifiers.put(file, verifier);
    return verifier;
  }

  /** After a failed fsync the page cache no longer shows what the disk holds. */
  private static void syncOrDelete(Path path) throws IOException {
    try {
      IOUtils.fsync(path, false);
    } catch (IOException exception) {
      IOUtils.deleteFilesIgnoringExceptions(path);
      throw exception;
    }
  }

  private Path resolveIncoming(StoreFile file) throws IOException {
    if (!FILE_NAME.matcher(file.name()).matches()) {
      throw new IOException("invalid store file name [" + file.name() + "]");
    }
    return directory.getIncomingPath().resolve(formatIncomingName(file));
  }

  /** Deletes the incoming files of {@code directory}, except for {@code retainedFiles}. */
  public static void deleteReceivedFiles(ShardDirectory directory, List<StoreFile> retainedFiles)
      throws IOException {
    IOUtils.rm(directory.getStagingPath());
    if (!Files.exists(directory.getIncomingPath())) {
      return;
    }
    List<String> retainedNames =
        retainedFiles.stream().map(CommitReceiver::formatIncomingName).toList();
    for (String name : FSDirectory.listAll(directory.getIncomingPath())) {
      if (!retainedNames.contains(name)) {
        Files.delete(directory.getIncomingPath().resolve(name));
      }
    }
  }

  private static String formatIncomingName(StoreFile file) {
    return file.name() + "." + file.length() + "." + Long.toHexString(file.checksum());
  }
}
