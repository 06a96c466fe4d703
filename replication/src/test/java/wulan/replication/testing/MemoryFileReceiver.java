package wulan.replication.testing;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import wulan.engineapi.store.ShardStoreProvider;
import wulan.engineapi.store.StoreFile;
import wulan.runtime.Invariants;
import wulan.runtime.ShardId;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.RecordCodec;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.DiskFile;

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
    return new StoreFile(
        name, bytes.length, StoreFile.computeBlockChecksums(ByteBuffer.wrap(bytes)));
  }

  static String formatIncomingName(ShardId shardId, StoreFile file) {
    return shardId + "." + file.name();
  }

  /** Reads what is present, as the real store does to verify it. */
  @Override
  public long getReceivedLength(StoreFile file) throws IOException {
    long length = provider.hasPadding(shardId, file.name()) ? file.length() : verifyFile(file);
    provider.chargeRead(length);
    return length;
  }

  @Override
  public void writeChunk(StoreFile file, long offset, ByteBuffer blocks) throws IOException {
    provider.throwInjectedFailure();
    file.verifyBlocks(offset, blocks);
    try (DiskFile target = incoming.openFile(formatIncomingName(shardId, file))) {
      Invariants.checkInvariant(
          offset == target.getSize(),
          "the chunk at offset %s does not continue the %s received bytes of %s",
          offset,
          target.getSize(),
          file);
      target.writeBytes(offset, blocks.duplicate());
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
        shardId,
        RecordCodec.getCodec(MemoryStore.Content.class)
            .decodeValue(bytes.toByteArray(), FormatVersions.getLatest()));
  }

  @Override
  public void close() {}

  /** Returns the received length of {@code file}, after dropping what follows its intact blocks. */
  private long verifyFile(StoreFile file) throws IOException {
    String name = formatIncomingName(shardId, file);
    if (!incoming.listFiles().contains(name)) {
      return 0;
    }
    try (DiskFile received = incoming.openFile(name)) {
      byte[] bytes = received.readBytes(0, (int) Math.min(received.getSize(), file.length()));
      int intactBytes = file.countIntactBytes(0, ByteBuffer.wrap(bytes));
      received.truncateFile(intactBytes);
      return intactBytes;
    }
  }

  private byte[] readFile(StoreFile file) throws IOException {
    try (DiskFile source = incoming.openFile(formatIncomingName(shardId, file))) {
      return source.readBytes(0, (int) source.getSize());
    }
  }
}
