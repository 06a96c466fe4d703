package wulan.replication.testing;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ReadFailedException;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.ShardStoreProvider;
import wulan.engineapi.store.StoreFile;
import wulan.engineapi.store.StoreImport;
import wulan.engineapi.store.StoreRefusedException;
import wulan.replication.testing.MemoryStore.Content;
import wulan.runtime.IndexUuid;
import wulan.runtime.Invariants;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.DiskFile;
import wulan.runtime.disk.RecordFile;
import wulan.simulation.SimulatedMachine;
import wulan.state.index.IndexMetadata;

/**
 * The {@link MemoryStore}s of one simulated process. Their files are on the machine's disk, whose
 * capacity limits them. A file name starts with the shard ID.
 */
public class MemoryStoreProvider implements ShardStoreProvider {
  /** The subdirectory of the node's disk that has one file for each committed store. */
  public static final String DIRECTORY_NAME = "stores";

  private final SimulatedMachine machine;
  private final Disk commits;
  private final Disk padding;
  private final Disk incoming;
  private final Map<ShardId, MemoryStore> openStores = new TreeMap<>();
  private StoreModel model;
  private long applyNanos;
  private boolean valuesSeparated;
  private int operationsUntilFailure = -1;
  private boolean unreadable;
  private @Nullable ShardId unopenableShard;

  public MemoryStoreProvider(SimulatedMachine machine, StoreModel model) throws IOException {
    this.machine = machine;
    this.model = model;
    Disk root = machine.getDisk().getRoot();
    commits = root.openDirectory(DIRECTORY_NAME);
    padding = root.openDirectory("padding");
    incoming = root.openDirectory("incoming");
  }

  /** Makes the stores omit large values from what they read, so that their primary logs patches. */
  public void separateValues() {
    valuesSeparated = true;
  }

  boolean areValuesSeparated() {
    return valuesSeparated;
  }

  public void setModel(StoreModel newModel) {
    model = newModel;
  }

  /** Returns the open store of a shard, or null. */
  public @Nullable MemoryStore findStore(ShardId shardId) {
    return openStores.get(shardId);
  }

  /** Makes one store operation fail with an I/O error, after {@code operationCount} others. */
  public void failOperationAfter(int operationCount) {
    operationsUntilFailure = operationCount;
  }

  /** Makes every read of the existing stores fail, until one of them is deleted. */
  public void setUnreadable(boolean newUnreadable) {
    unreadable = newUnreadable;
  }

  /** Makes each attempt to open the store of {@code shardId} fail with an I/O error. */
  public void failOpening(ShardId shardId) {
    unopenableShard = shardId;
  }

  /** Returns the names of the files that have been received but not installed. */
  public List<String> listReceivedFiles() throws IOException {
    return incoming.listFiles();
  }

  @Override
  public List<ShardId> listShards() throws IOException {
    return Stream.concat(
            commits.listFiles().stream().filter(name -> !name.contains(".")),
            incoming.listFiles().stream())
        .map(name -> name.split("[-.]"))
        .map(
            parts ->
                new ShardId(
                    new IndexUuid(Long.parseLong(parts[0], 16)), Integer.parseInt(parts[1])))
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public ShardStore openStore(ShardId shardId, IndexMetadata index) throws IOException {
    checkClosed(shardId);
    throwInjectedFailure();
    if (shardId.equals(unopenableShard)) {
      throw new IOException("Too many open files");
    }
    Content content = getCommitFile(shardId).readRecord();
    if (content == null) {
      content = MemoryStore.createEmptyContent("padding-" + machine.getAddress().host());
      writeContent(shardId, content);
    }
    MemoryStore store = new MemoryStore(this, shardId, index, content);
    openStores.put(shardId, store);
    return store;
  }

  @Override
  public @Nullable StoreSummary describeStore(ShardId shardId) throws IOException {
    checkClosed(shardId);
    throwInjectedFailure();
    Content content = getCommitFile(shardId).readRecord();
    return content == null ? null : new StoreSummary(content.commit(), getPaddingBytes(content));
  }

  @Override
  public @Nullable Operation findIntactDocument(ShardId shardId, String id, long seqNo)
      throws IOException {
    MemoryStore store = openStores.get(shardId);
    Content content = store == null ? getCommitFile(shardId).readRecord() : null;
    Operation latest =
        store != null
            ? store.findIntactDocument(id)
            : content == null ? null : content.documents().get(id);
    return latest != null && latest.seqNo() == seqNo && !latest.isDelete() ? latest : null;
  }

  @Override
  public FileReceiver openFileReceiver(ShardId shardId) {
    checkClosed(shardId);
    return new MemoryFileReceiver(this, shardId, incoming);
  }

  @Override
  public StoreImport openImport(ShardId shardId) throws IOException {
    deleteReceivedFiles(shardId, List.of());
    return new MemoryImport(openFileReceiver(shardId));
  }

  @Override
  public void deleteReceivedFiles(ShardId shardId, List<StoreFile> retainedFiles)
      throws IOException {
    deleteFiles(
        incoming,
        shardId,
        retainedFiles.stream()
            .map(file -> MemoryFileReceiver.formatIncomingName(shardId, file))
            .toList());
  }

  @Override
  public void deleteStore(ShardId shardId) throws IOException {
    checkClosed(shardId);
    unreadable = false;
    throwInjectedFailure();
    deleteReceivedFiles(shardId, List.of());
    deleteFiles(padding, shardId, List.of());
    commits.deleteFile(shardId.toString());
    commits.syncDirectory();
  }

  /** Called for every operation that a store applies, for a subclass that checks them. */
  protected void onOperationApplied(ShardId shardId, IndexMetadata index, Operation operation) {}

  /** Makes {@code content} the last commit, and replaces the padding file if it names another. */
  void writeContent(ShardId shardId, Content content) throws IOException {
    int paddingBytes = getPaddingBytes(content);
    if (paddingBytes > 0 && !hasPadding(shardId, content.paddingName())) {
      deleteFiles(padding, shardId, List.of());
      try (DiskFile file = padding.openFile(shardId + "." + content.paddingName())) {
        file.writeBytes(0, ByteBuffer.allocate(paddingBytes));
        file.syncFile();
      }
      padding.syncDirectory();
    }
    getCommitFile(shardId).writeRecord(content, FormatVersions.getLatest());
  }

  boolean hasPadding(ShardId shardId, String paddingName) throws IOException {
    return padding.listFiles().contains(shardId + "." + paddingName);
  }

  int getPaddingBytes(Content content) {
    return content.commit().seqNo() < 0 ? 0 : model.paddingBytes();
  }

  /** Makes each applied operation delay the result of its pool task. */
  public void setApplyNanos(long nanos) {
    applyNanos = nanos;
  }

  void chargeApply(int operationCount) {
    prolongTask(applyNanos * operationCount);
  }

  void prolongTask(long nanos) {
    if (nanos > 0) {
      machine.prolongCurrentTask(nanos);
    }
  }

  /** Delays the result of the running pool task by the time that reading {@code bytes} takes. */
  void chargeRead(long bytes) {
    if (model.readBytesPerSecond() > 0) {
      machine.prolongCurrentTask(Nanos.ofSeconds(bytes) / model.readBytesPerSecond());
    }
  }

  void checkFreeSpace(String task, long requiredBytes) throws IOException {
    long freeBytes = commits.getUsage().freeBytes();
    if (freeBytes < requiredBytes) {
      throw new StoreRefusedException(
          "the %s needs %d bytes, but %d are free".formatted(task, requiredBytes, freeBytes));
    }
  }

  void removeStore(ShardId shardId) {
    openStores.remove(shardId);
  }

  /** Counts one operation, and throws if {@link #failOperationAfter} has selected it. */
  public void throwInjectedFailure() throws IOException {
    if (unreadable) {
      throw new ReadFailedException("cannot read a store", new IOException("Input/output error"));
    }
    if (operationsUntilFailure >= 0 && operationsUntilFailure-- == 0) {
      throw new IOException("injected failure of a store operation");
    }
  }

  void checkClosed(ShardId shardId) {
    Invariants.checkInvariant(
        !openStores.containsKey(shardId), "the store of shard %s is still open", shardId);
  }

  private RecordFile<Content> getCommitFile(ShardId shardId) {
    return new RecordFile<>(commits, shardId.toString(), Content.class);
  }

  private static void deleteFiles(Disk directory, ShardId shardId, List<String> retainedNames)
      throws IOException {
    for (String name : directory.listFiles()) {
      if (name.startsWith(shardId + ".") && !retainedNames.contains(name)) {
        directory.deleteFile(name);
        directory.syncDirectory();
      }
    }
  }
}
