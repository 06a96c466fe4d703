package wulan.engine.store;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.IndexSchemas;
import wulan.engine.index.format.FilterStatistics;
import wulan.engine.store.file.BlockCache;
import wulan.engine.store.file.Compression;
import wulan.engine.store.file.StoreDirectory;
import wulan.engine.store.file.StoreFiles;
import wulan.engine.store.shared.SharedIndex;
import wulan.engine.store.shared.SharedIndexes;
import wulan.engine.store.shared.SharedLimits;
import wulan.engine.store.transfer.CommitReceiver;
import wulan.engine.store.transfer.ShardDirectory;
import wulan.engine.vector.VectorClusters;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ReadFailedException;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.ShardStoreProvider;
import wulan.engineapi.store.StoreFile;
import wulan.engineapi.store.StoreImport;
import wulan.runtime.IndexUuid;
import wulan.runtime.Invariants;
import wulan.runtime.ShardId;
import wulan.runtime.budget.BackgroundBudget;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.disk.CorruptDataException;
import wulan.runtime.memory.NodeMemory;
import wulan.state.index.IndexMetadata;

/** The shard stores under one directory, each in a subdirectory of its own. Thread-safe. */
public final class LuceneStoreProvider implements ShardStoreProvider, ShardSnapshots, Closeable {
  private static final long SCRUB_PAUSE_MILLIS = 600_000;
  private static final Pattern SHARD_DIRECTORY_NAME = Pattern.compile("([0-9a-f]{16})-(\\d+)");

  private final Path directory;
  private final IndexSchemas schemas;
  private final Function<Path, StoreDirectory> directoryFactory;
  private final BlockCache cache;
  private final StoreMaintenance maintenance;
  private final VectorClusters vectorClusters;
  private final StoreScrubber scrubber;
  private final SharedIndexes sharedIndexes;
  private final Map<ShardId, LuceneShardStore> openStores = new ConcurrentHashMap<>();

  /** The shards whose last store found a corrupt block. Their next store verifies every block. */
  private final Set<ShardId> corruptShards = ConcurrentHashMap.newKeySet();

  /** The shards whose next store is a new copy, which is loaded before it serves a search. */
  private final Set<ShardId> receivedShards = ConcurrentHashMap.newKeySet();

  /** The directory of each shard's last store, whose state the next one inherits. */
  private final Map<ShardId, StoreDirectory> lastDirectories = new ConcurrentHashMap<>();

  private volatile BiConsumer<ShardId, IndexMetadata> openListener = (_, _) -> {};

  /** Uses the memory budgets of this process, and the latest format version. */
  public LuceneStoreProvider(Path directory, IndexSchemas schemas) throws IOException {
    this(
        directory,
        schemas,
        NodeMemory.measureProcess(),
        FormatVersions::getLatest,
        new BackgroundBudget(System::nanoTime));
  }

  /**
   * Creates {@code directory} if it is missing. New segments have the current {@code
   * formatVersion}.
   */
  public LuceneStoreProvider(
      Path directory,
      IndexSchemas schemas,
      NodeMemory memory,
      IntSupplier formatVersion,
      BackgroundBudget budget)
      throws IOException {
    this(
        directory,
        schemas,
        new StoreMaintenance(StoreLimits.createDefault(memory), formatVersion, budget),
        StoreDirectory::new);
  }

  LuceneStoreProvider(
      Path directory,
      IndexSchemas schemas,
      StoreMaintenance maintenance,
      Function<Path, StoreDirectory> directoryFactory)
      throws IOException {
    this(
        directory,
        schemas,
        maintenance,
        directoryFactory,
        SharedLimits.createDefault(
            maintenance.getLimits().heapBytes(), maintenance.getLimits().tailBudgetBytes()),
        StoreDirectory::new);
  }

  LuceneStoreProvider(
      Path directory,
      IndexSchemas schemas,
      StoreMaintenance maintenance,
      Function<Path, StoreDirectory> directoryFactory,
      SharedLimits sharedLimits,
      Function<Path, StoreDirectory> sharedDirectoryFactory)
      throws IOException {
    this.directoryFactory = directoryFactory;
    cache = maintenance.blockCache;
    this.directory = Files.createDirectories(directory).toRealPath();
    this.schemas = schemas;
    Compression.loadLibrary(this.directory);
    StoreDirectory.syncDirectory(requireNonNull(this.directory.getParent()));
    for (Path path : listDirectory()) {
      if (ShardDirectory.isDeleted(path)) {
        IOUtils.rm(path);
      }
    }
    this.maintenance = maintenance;
    vectorClusters =
        new VectorClusters(
            this,
            maintenance.getBudget(),
            maintenance.createThreadFactory("vector-clusters-"),
            maintenance.getLimits().heapBytes() / 8);
    StoreDirectory sharedDirectory = sharedDirectoryFactory.apply(this.directory.resolve("shared"));
    sharedIndexes =
        new SharedIndexes(
            new StoreFiles(sharedDirectory, cache, maintenance::executeCleanup),
            sharedLimits,
            maintenance.getBudget(),
            maintenance::createThreadFactory);
    scrubber = new StoreScrubber(openStores.values(), SCRUB_PAUSE_MILLIS);
  }

  public BlockCache getBlockCache() {
    return cache;
  }

  public SharedIndexes getSharedIndexes() {
    return sharedIndexes;
  }

  @Override
  public @Nullable SharedIndex findSharedIndex(IndexUuid index) {
    return sharedIndexes.findIndex(index);
  }

  @Override
  public boolean isImportingCopies() {
    return sharedIndexes.isImportingCopies();
  }

  /**
   * Sets what runs on the opening thread before a copy serves, if its searches would read the disk.
   */
  public void setOpenListener(BiConsumer<ShardId, IndexMetadata> listener) {
    openListener = listener;
  }

  @Override
  public void verifyAfterSearchFailure(ShardId shardId) throws IOException {
    LuceneShardStore store = openStores.get(shardId);
    if (store == null) {
      throw new IOException("the store of shard " + shardId + " is closed");
    }
    store.getHealth().ensureOpen();
  }

  @Override
  public @Nullable ShardSnapshot acquireSnapshot(ShardId shardId) {
    LuceneShardStore store = openStores.get(shardId);
    return store == null ? null : store.getSearchAccess().acquireSnapshot();
  }

  @Override
  public @Nullable ShardSnapshot acquireLongLivedSnapshot(ShardId shardId) throws IOException {
    LuceneShardStore store = openStores.get(shardId);
    return store == null
        ? null
        : maintenance.isPinningTooMuch()
            ? store.getSearchAccess().acquireSnapshotWithoutTail()
            : store.getSearchAccess().acquireSnapshot();
  }

  @Override
  public VectorClusters getVectorClusters() {
    return vectorClusters;
  }

  @Override
  public @Nullable FilterStatistics findFilterStatistics(ShardId shardId) {
    LuceneShardStore store = openStores.get(shardId);
    return store == null ? null : store.getFilterStatistics();
  }

  @Override
  public List<ShardId> listShards() throws IOException {
    List<ShardId> shardIds = new ArrayList<>();
    for (Path path : listDirectory()) {
      Matcher name = SHARD_DIRECTORY_NAME.matcher(String.valueOf(path.getFileName()));
      if (name.matches()) {
        IndexUuid index = new IndexUuid(HexFormat.fromHexDigitsToLong(name.group(1)));
        shardIds.add(new ShardId(index, Integer.parseInt(name.group(2))));
      }
    }
    Collections.sort(shardIds);
    return shardIds;
  }

  @Override
  public ShardStore openStore(ShardId shardId, IndexMetadata index) throws IOException {
    ShardDirectory shardDirectory = resolveClosedShard(shardId);
    shardDirectory.prepareIndex();
    StoreDirectory storeDirectory = directoryFactory.apply(shardDirectory.getIndexPath());
    StoreDirectory previous = lastDirectories.put(shardId, storeDirectory);
    if (previous != null) {
      storeDirectory.inheritState(previous);
      storeDirectory.getUnreadableRanges().retryReads(storeDirectory);
    }
    StoreFiles files = new StoreFiles(storeDirectory, cache, maintenance::executeCleanup);
    try {
      LuceneShardStore store =
          new LuceneShardStore(
              files,
              index,
              schemas,
              maintenance,
              corruptShards.contains(shardId),
              closed -> removeStore(shardId, closed));
      corruptShards.remove(shardId);
      store.getSearchAccess().inheritOrder(listOrderModels(shardId));
      store.getSearchAccess().joinSharedIndex(shardId, sharedIndexes);
      openStores.put(shardId, store);
      prepareOpenedStore(shardId, index, store, previous == null);
      return store;
    } catch (IOException exception) {
      throw classifyFailure(shardId, exception);
    }
  }

  /** Closes {@code store} after any failure, because an open one would refuse the next attempt. */
  private void prepareOpenedStore(
      ShardId shardId, IndexMetadata index, LuceneShardStore store, boolean isFirstOpening)
      throws IOException {
    try {
      if (isFirstOpening) { // A store that reopens after a failure must serve at once.
        store.getSearchAccess().preloadSearchedSegments();
      }
      if (receivedShards.remove(shardId)) {
        store.getSearchAccess().preloadSegments();
      }
      if (store.getSearchAccess().needsWarmUp()) {
        openListener.accept(shardId, index);
      }
    } catch (Throwable failure) {
      IOUtils.closeWhileSuppressingExceptions(failure, store);
      throw failure;
    }
  }

  @Override
  public @Nullable StoreSummary describeStore(ShardId shardId) throws IOException {
    ShardDirectory shardDirectory = resolveClosedShard(shardId);
    Path path = shardDirectory.findStorePath();
    if (path == null) {
      return null;
    }
    try {
      StoreDirectory files = directoryFactory.apply(path);
      Manifest manifest = CommitFiles.readLastManifest(files);
      return manifest == null
          ? null
          : new StoreSummary(
              new ShardStore.Commit(manifest.seqNo(), manifest.metadata()),
              files.computeSizeBytes());
    } catch (IOException exception) {
      throw classifyFailure(shardId, exception);
    }
  }

  @Override
  public @Nullable Operation findIntactDocument(ShardId shardId, String id, long seqNo)
      throws IOException {
    LuceneShardStore store = openStores.get(shardId);
    if (store != null) {
      try {
        Operation latest = store.readOperation(id, ValueSelector.ALL);
        if (latest != null && latest.seqNo() == seqNo && !latest.isDelete()) {
          return latest;
        }
      } catch (CorruptRecordException | ReadFailedException _) {
        // The last commit can have the input of a merge whose result is damaged.
      }
    }
    Path storePath = resolveShard(shardId).findStorePath();
    return storePath == null ? null : CommitLookup.findDocument(storePath, cache, id, seqNo);
  }

  private List<OrderInheritance.Model> listOrderModels(ShardId shardId) {
    return openStores.entrySet().stream()
        .map(
            entry ->
                new OrderInheritance.Model(
                    entry.getKey().index().equals(shardId.index()),
                    entry.getValue().getFilterStatistics()))
        .toList();
  }

  private static IOException classifyFailure(ShardId shardId, IOException exception) {
    return StoreHealth.isCorruption(exception)
        ? new CorruptDataException("the store of shard " + shardId + " is corrupt: " + exception)
        : exception;
  }

  @Override
  public void deleteReceivedFiles(ShardId shardId, List<StoreFile> retainedFiles)
      throws IOException {
    CommitReceiver.deleteReceivedFiles(resolveShard(shardId), retainedFiles);
  }

  @Override
  public FileReceiver openFileReceiver(ShardId shardId) throws IOException {
    corruptShards.remove(shardId);
    receivedShards.add(shardId);
    return new CommitReceiver(resolveClosedShard(shardId));
  }

  @Override
  public StoreImport openImport(ShardId shardId) throws IOException {
    ShardDirectory shardDirectory = resolveClosedShard(shardId);
    shardDirectory.prepareIndex();
    StoreDirectory staging = directoryFactory.apply(shardDirectory.createStaging());
    return new CommitImport(
        shardDirectory, new StoreFiles(staging, cache, maintenance::executeCleanup));
  }

  @Override
  public void deleteStore(ShardId shardId) throws IOException {
    resolveClosedShard(shardId).deleteAll();
    sharedIndexes.deleteShard(shardId);
    lastDirectories.remove(shardId);
    receivedShards.remove(shardId);
    corruptShards.remove(shardId);
  }

  /** Closes the open stores without committing them. */
  @Override
  public void close() throws IOException {
    try (maintenance;
        vectorClusters;
        scrubber;
        sharedIndexes) {
      IOUtils.close(List.copyOf(openStores.values()));
    }
  }

  private void removeStore(ShardId shardId, LuceneShardStore store) {
    ShardStore.Fault fault = store.findFault();
    if (openStores.remove(shardId, store)
        && fault != null
        && fault.kind() == ShardStore.Fault.Kind.CORRUPT) {
      corruptShards.add(shardId);
    }
  }

  private ShardDirectory resolveClosedShard(ShardId shardId) {
    Invariants.checkInvariant(
        !openStores.containsKey(shardId), "the store of shard %s is open", shardId);
    return resolveShard(shardId);
  }

  private ShardDirectory resolveShard(ShardId shardId) {
    String indexName = HexFormat.of().toHexDigits(shardId.index().value());
    return new ShardDirectory(directory.resolve(indexName + "-" + shardId.number()));
  }

  private List<Path> listDirectory() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.toList();
    }
  }
}
