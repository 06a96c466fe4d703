package wulan.engine.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.apache.lucene.util.IOUtils;
import wulan.replication.ShardStore.StoreFile;
import wulan.replication.ShardStoreProvider;
import wulan.runtime.CorruptDataException;

/**
 * Receives a commit's files beside the shard's store, which stays intact until the installation.
 * Partial files survive a restart. Different files can be received concurrently.
 */
final class CommitReceiver implements ShardStoreProvider.FileReceiver {
  private static final Pattern FILE_NAME = Pattern.compile("\\w[\\w.-]*");

  private final ShardDirectory directory;
  private final Set<StoreFile> verifiedFiles = ConcurrentHashMap.newKeySet();

  CommitReceiver(ShardDirectory directory) throws IOException {
    this.directory = directory;
    directory.prepareIndex();
    Files.createDirectories(directory.getIncomingPath());
  }

  @Override
  public long getReceivedLength(StoreFile file) throws IOException {
    if (verifiedFiles.contains(file)) {
      return file.length();
    }
    Path incoming = resolveIncoming(file);
    Path local = directory.getIndexPath().resolve(file.name());
    if (StoreFiles.hasContent(local, file)) {
      Files.deleteIfExists(incoming);
      Files.createLink(incoming, local);
      markVerified(file);
      return file.length();
    }
    long length = Files.exists(incoming) ? Files.size(incoming) : 0;
    return length < file.length() || verifyOrDelete(file) ? length : 0;
  }

  @Override
  public void writeChunk(StoreFile file, long offset, byte[] chunk) throws IOException {
    long end = offset + chunk.length;
    if (verifiedFiles.contains(file)) {
      return;
    }
    try (FileChannel channel =
        FileChannel.open(
            resolveIncoming(file), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      if (offset < 0 || offset > channel.size() || end > file.length()) {
        throw new IOException(
            "chunk [%d, %d) does not continue the %d received bytes of %s"
                .formatted(offset, end, channel.size(), file));
      }
      ByteBuffer buffer = ByteBuffer.wrap(chunk);
      while (buffer.hasRemaining()) {
        channel.write(buffer, offset + buffer.position());
      }
    }
    if (end == file.length() && !verifyOrDelete(file)) {
      throw new CorruptDataException("received file does not match its checksum: " + file);
    }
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
    IOUtils.fsync(staging, true);
    Files.move(staging, directory.getInstalledPath(), StandardCopyOption.ATOMIC_MOVE);
    IOUtils.fsync(directory.root(), true);
    directory.prepareIndex();
    verifiedFiles.clear();
    IOUtils.rm(directory.getIncomingPath());
    Files.createDirectory(directory.getIncomingPath());
  }

  @Override
  public void close() {
    verifiedFiles.clear();
  }

  private boolean verifyOrDelete(StoreFile file) throws IOException {
    Path incoming = resolveIncoming(file);
    if (!StoreFiles.hasContent(incoming, file)) {
      Files.delete(incoming);
      return false;
    }
    markVerified(file);
    return true;
  }

  private void markVerified(StoreFile file) throws IOException {
    IOUtils.fsync(resolveIncoming(file), false);
    verifiedFiles.add(file);
  }

  private Path resolveIncoming(StoreFile file) throws IOException {
    if (!FILE_NAME.matcher(file.name()).matches()) {
      throw new IOException("invalid store file name [" + file.name() + "]");
    }
    return directory
        .getIncomingPath()
        .resolve(file.name() + "." + file.length() + "." + Long.toHexString(file.checksum()));
  }
}
