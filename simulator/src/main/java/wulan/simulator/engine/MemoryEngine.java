package wulan.simulator.engine;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import wulan.replication.Operation;
import wulan.replication.ShardStore;
import wulan.replication.ShardStoreProvider;
import wulan.runtime.Disk;
import wulan.runtime.IndexUuid;
import wulan.runtime.Invariants;
import wulan.runtime.RecordFile;
import wulan.runtime.ShardId;
import wulan.runtime.codec.RecordCodec;
import wulan.state.IndexMetadata;

/** The shard stores of one simulated process. It throws if its caller breaks the store contract. */
public final class MemoryEngine implements ShardStoreProvider {
  /** The subdirectory of the node's disk that has one file for each committed store. */
  public static final String DIRECTORY_NAME = "stores";

  private static final int FORMAT_VERSION = 1;

  private final Disk directory;
  private final int commitThreshold;
  private final BiConsumer<ShardId, Operation> applyListener;
  private final Map<ShardId, MemoryStore> openStores = new TreeMap<>();
  private final Map<ShardId, Map<ShardStore.StoreFile, byte[]>> receivedFiles = new TreeMap<>();
  private int operationsUntilFailure = -1;

  /**
   * @param commitThreshold the number of uncommitted operations at which a store asks for a commit
   * @param applyListener sees every operation that a store applies
   */
  public MemoryEngine(Disk disk, int commitThreshold, BiConsumer<ShardId, Operation> applyListener)
      throws IOException {
    this.directory = disk.openDirectory(DIRECTORY_NAME);
    this.commitThreshold = commitThreshold;
    this.applyListener = applyListener;
  }

  /** Makes one store operation fail with an I/O error, after {@code operationCount} others. */
  public void failOperationAfter(int operationCount) {
    operationsUntilFailure = operationCount;
  }

  /** Returns the searchable documents of a copy in ID order, or null if its store is not open. */
  public @Nullable List<Operation> findVisibleDocuments(ShardId shardId) {
    MemoryStore store = openStores.get(shardId);
    return store == null ? null : store.getVisibleDocuments();
  }

  @Override
  public List<ShardId> listShards() throws IOException {
    return directory.listFiles().stream()
        .filter(name -> !name.contains("."))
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
    checkClosed(shardId);
    throwInjectedFailure();
    MemoryStore store =
        new MemoryStore(
            this,
            shardId,
            Objects.requireNonNullElse(getFile(shardId).readRecord(), MemoryStore.Content.EMPTY));
    openStores.put(shardId, store);
    return store;
  }

  @Override
  public FileReceiver openFileReceiver(ShardId shardId) {
    checkClosed(shardId);
    Map<ShardStore.StoreFile, byte[]> files =
        receivedFiles.computeIfAbsent(shardId, _ -> new HashMap<>());
    return new FileReceiver() {
      @Override
      public long getReceivedLength(ShardStore.StoreFile file) {
        return files.containsKey(file) ? file.length() : 0;
      }

      @Override
      public void writeChunk(ShardStore.StoreFile file, long offset, byte[] chunk)
          throws IOException {
        throwInjectedFailure();
        Invariants.checkInvariant(
            offset == 0 && MemoryStore.describeFile(file.name(), chunk).equals(file),
            "the chunk at offset %s is not the content of %s",
            offset,
            file);
        files.put(file, chunk);
      }

      @Override
      public void installCommit(List<ShardStore.StoreFile> commitFiles) throws IOException {
        checkClosed(shardId);
        throwInjectedFailure();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        commitFiles.forEach(file -> bytes.writeBytes(requireNonNull(files.get(file))));
        getFile(shardId)
            .writeRecord(
                RecordCodec.getCodec(MemoryStore.Content.class).decodeValue(bytes.toByteArray()));
        files.clear();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void deleteStore(ShardId shardId) throws IOException {
    checkClosed(shardId);
    throwInjectedFailure();
    receivedFiles.remove(shardId);
    directory.deleteFile(shardId.toString());
    directory.syncDirectory();
  }

  RecordFile<MemoryStore.Content> getFile(ShardId shardId) {
    return new RecordFile<>(
        directory, shardId.toString(), FORMAT_VERSION, MemoryStore.Content.class);
  }

  int getCommitThreshold() {
    return commitThreshold;
  }

  void reportApplied(ShardId shardId, Operation operation) {
    applyListener.accept(shardId, operation);
  }

  void removeStore(ShardId shardId) {
    openStores.remove(shardId);
  }

  void throwInjectedFailure() throws IOException {
    if (operationsUntilFailure >= 0 && operationsUntilFailure-- == 0) {
      throw new IOException("injected failure of a store operation");
    }
  }

  private void checkClosed(ShardId shardId) {
    Invariants.checkInvariant(
        !openStores.containsKey(shardId), "the store of shard %s is still open", shardId);
  }
}
