package wulan.replication.testing;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import wulan.replication.ShardStore.StoreFile;
import wulan.replication.ShardStoreProvider;
import wulan.runtime.CorruptDataException;
import wulan.runtime.Disk;
import wulan.runtime.DiskFile;
import wulan.runtime.Invariants;
import wulan.runtime.ShardId;
import wulan.runtime.codec.RecordCodec;

/** Receives the files of a {@link MemoryStore}. Partial files occupy the disk and are resumed. */
final class MemoryFileReceiver implements ShardStoreProvider.FileReceiver {
  /** Starts the names of the files whose concatenation is the encoded commit. */
  static final String CONTENT_PREFIX = "content-";

  private final MemoryStoreProvider provider;
  private final ShardId shardId;
  private final Disk incoming;

  MemoryFileReceiver(MemoryStoreProvider provider, ShardId shardId, Disk incoming) {
    this.provider = provider;
    this.shardId = shardId;
    this.incoming = incoming;
  }

  static StoreFile describeFile(String name, byte[] bytes) {
    return new StoreFile(name, bytes.length, Arrays.hashCode(bytes));
  }

  static String formatIncomingName(ShardId shardId, StoreFile file) {
    return shardId + "." + file.name() + "." + file.length() + "." + file.checksum();
  }

  /** Reads what is present, as the real store does to verify it. */
  @Override
  public long getReceivedLength(StoreFile file) throws IOException {
    long length = provider.hasPadding(shardId, file.name()) ? file.length() : verifyFile(file);
    provider.chargeRead(length);
    return length;
  }

  @Override
  public void writeChunk(StoreFile file, long offset, byte[] chunk) throws IOException {
    provider.throwInjectedFailure();
    try (DiskFile target = incoming.openFile(formatIncomingName(shardId, file))) {
      Invariants.checkInvariant(
          offset == target.getSize(),
          "the chunk at offset %s does not continue the %s received bytes of %s",
          offset,
          target.getSize(),
          file);
      target.writeBytes(offset, ByteBuffer.wrap(chunk));
    }
    if (offset + chunk.length == file.length() && verifyFile(file) == 0) {
      throw new CorruptDataException("file " + file.name() + " fails its checksum");
    }
  }

  @Override
  public void installCommit(List<StoreFile> files) throws IOException {
    provider.checkClosed(shardId);
    provider.throwInjectedFailure();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (StoreFile file : files) {
      Invariants.checkInvariant(
          provider.hasPadding(shardId, file.name()) || verifyFile(file) == file.length(),
          "%s is installed, but is incomplete",
          file);
      if (file.name().startsWith(CONTENT_PREFIX)) {
        bytes.writeBytes(readFile(file));
      }
    }
    provider.deleteReceivedFiles(shardId, List.of());
    provider.writeContent(
        shardId, RecordCodec.getCodec(MemoryStore.Content.class).decodeValue(bytes.toByteArray()));
  }

  @Override
  public void close() {}

  /** Returns the received length of {@code file}, after deleting it if it fails its checksum. */
  private long verifyFile(StoreFile file) throws IOException {
    String name = formatIncomingName(shardId, file);
    byte[] bytes = incoming.listFiles().contains(name) ? readFile(file) : new byte[0];
    if (bytes.length == file.length() && !describeFile(file.name(), bytes).equals(file)) {
      incoming.deleteFile(name);
      return 0;
    }
    return bytes.length;
  }

  private byte[] readFile(StoreFile file) throws IOException {
    try (DiskFile source = incoming.openFile(formatIncomingName(shardId, file))) {
      return source.readBytes(0, (int) source.getSize());
    }
  }
}
