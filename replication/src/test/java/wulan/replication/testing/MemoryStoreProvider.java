package wulan.replication.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import wulan.replication.ShardStore;
import wulan.replication.ShardStore.StoreFile;
import wulan.replication.ShardStoreProvider;
import wulan.runtime.CorruptDataException;
import wulan.runtime.Disk;
import wulan.runtime.IndexUuid;
import wulan.runtime.RecordFile;
import wulan.runtime.ShardId;
import wulan.runtime.codec.RecordCodec;
import wulan.state.IndexMetadata;

/**
 * The {@link MemoryStore}s of one process, with a file for each in the directory {@code stores}.
 */
public final class MemoryStoreProvider implements ShardStoreProvider {
  private final Disk disk;
  private final Map<ShardId, MemoryStore> stores = new TreeMap<>();
  private final Map<StoreFile, ByteArrayOutputStream> receivedFiles = new HashMap<>();

  public MemoryStoreProvider(Disk dataDirectory) throws IOException {
    disk = dataDirectory.openDirectory("stores");
  }

  /** Returns the open store of a shard, or null. */
  public MemoryStore findStore(ShardId shardId) {
    MemoryStore store = stores.get(shardId);
    return store == null || store.isClosed() ? null : store;
  }

  @Override
  public List<ShardId> listShards() throws IOException {
    return disk.listFiles().stream()
        .filter(name -> !name.endsWith(".tmp"))
        .map(name -> name.split("-"))
        .map(
            parts ->
                new ShardId(
                    new IndexUuid(Long.parseLong(parts[0], 16)), Integer.parseInt(parts[1])))
        .sorted()
        .toList();
  }

  @Override
  public ShardStore openStore(ShardId shardId, IndexMetadata index) throws IOException {
    assertThat(findStore(shardId)).isNull();
    MemoryStore store = new MemoryStore(getFile(shardId));
    stores.put(shardId, store);
    return store;
  }

  @Override
  public FileReceiver openFileReceiver(ShardId shardId) {
    assertThat(findStore(shardId)).isNull();
    return new FileReceiver() {
      @Override
      public long getReceivedLength(StoreFile file) {
        return getBuffer(file).size();
      }

      @Override
      public void writeChunk(StoreFile file, long offset, byte[] chunk) throws IOException {
        ByteArrayOutputStream buffer = getBuffer(file);
        assertThat(offset).isEqualTo(buffer.size());
        buffer.write(chunk);
        if (buffer.size() == file.length()
            && Arrays.hashCode(buffer.toByteArray()) != file.checksum()) {
          buffer.reset();
          throw new CorruptDataException("file " + file.name() + " fails its checksum");
        }
      }

      @Override
      public void installCommit(List<StoreFile> files) throws IOException {
        byte[] bytes = getBuffer(files.getFirst()).toByteArray();
        getFile(shardId)
            .writeRecord(RecordCodec.getCodec(MemoryStore.Content.class).decodeValue(bytes));
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void deleteStore(ShardId shardId) throws IOException {
    assertThat(findStore(shardId)).isNull();
    disk.deleteFile(shardId.toString());
    disk.syncDirectory();
  }

  private ByteArrayOutputStream getBuffer(StoreFile file) {
    return receivedFiles.computeIfAbsent(file, _ -> new ByteArrayOutputStream());
  }

  private RecordFile<MemoryStore.Content> getFile(ShardId shardId) {
    return new RecordFile<>(disk, shardId.toString(), 1, MemoryStore.Content.class);
  }
}
