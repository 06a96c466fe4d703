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
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.IndexSchemas;
import wulan.replication.ShardStore;
import wulan.replication.ShardStoreProvider;
import wulan.runtime.CorruptDataException;
import wulan.runtime.IndexUuid;
import wulan.runtime.Invariants;
import wulan.runtime.ShardId;
import wulan.state.IndexMetadata;

/** The shard stores under one directory, each in a subdirectory of its own. Thread-safe. */
public final class LuceneStoreProvider implements ShardStoreProvider, ShardSnapshots, Closeable {
  private static final long SCRUB_PAUSE_MILLIS = 600_000;
  private static final Pattern SHARD_DIRECTORY_NAME = Pattern.compile("([0-9a-f]{16})-(\\d+)");

  private final Path directory;
  private final IndexSchemas schemas;
  private final UnaryOperator<Directory> directoryWrapper;
  private final StoreMaintenance maintenance;
  private final StoreScrubber scrubber;
  private final Map<ShardId, LuceneShardStore> openStores = new ConcurrentHashMap<>();
  private volatile BiConsumer<ShardId, IndexMetadata> openListener = (_, _) -> {};

  /** Creates {@code directory} if it is missing. */
  public LuceneStoreProvider(Path directory, IndexSchemas schemas) throws IOException {
    this(
        directory,
        schemas,
        new StoreMaintenance(StoreMaintenance.Limits.createDefault()),
        UnaryOperator.identity());
  }

  LuceneStoreProvider(
      Path directory,
      IndexSchemas schemas,
      StoreMaintenance maintenance,
      UnaryOperator<Directory> directoryWrapper)
      throws IOException {
    this.directoryWrapper = directoryWrapper;
    this.directory = Files.createDirectories(directory).toRealPath();
    this.schemas = schemas;
    StoreDirectory.syncDirectory(requireNonNull(this.directory.getParent()));
    for (Path path : listDirectory()) {
      if (ShardDirectory.isDeleted(path)) {
        IOUtils.rm(path);
      }
    }
    this.maintenance = maintenance;
    scrubber = new StoreScrubber(openStores.values(), SCRUB_PAUSE_MILLIS);
  }

  /** Sets what runs on the opening thread once a store can be searched, before its copy serves. */
  public void setOpenListener(BiConsumer<ShardId, IndexMetadata> listener) {
    openListener = listener;
  }

  @Override
  public void verifyAfterSearchFailure(ShardId shardId) throws IOException {
    LuceneShardStore store = openStores.get(shardId);
    if (store == null) {
      throw new IOException("the store of shard " + shardId + " is closed");
    }
    store.verifyAfterSearchFailure();
  }

  @Override
  public @Nullable ShardSnapshot acquireSnapshot(ShardId shardId) {
    LuceneShardStore store = openStores.get(shardId);
    return store == null ? null : store.acquireSnapshot();
  }

  @Override
  public @Nullable ShardSnapshot acquireLongLivedSnapshot(ShardId shardId) throws IOException {
    LuceneShardStore store = openStores.get(shardId);
    return store == null
        ? null
        : maintenance.isPinningTooMuch()
            ? store.acquireSnapshotWithoutTail()
            : store.acquireSnapshot();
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
    Path path = shardDirectory.getIndexPath();
    SegmentFiles files =
        new SegmentFiles(
            path, directoryWrapper.apply(new StoreDirectory(path)), maintenance::executeCleanup);
    try {
      LuceneShardStore store =
          new LuceneShardStore(
              files, index, schemas, maintenance, closed -> openStores.remove(shardId, closed));
      openStores.put(shardId, store);
      openListener.accept(shardId, index);
      return store;
    } catch (IOException exception) {
      throw classifyFailure(shardId, exception);
    }
  }

  @Override
  public @Nullable StoreSummary describeStore(ShardId shardId) throws IOException {
    ShardDirectory shardDirectory = resolveClosedShard(shardId);
    Path path =
        Files.exists(shardDirectory.getInstalledPath())
            ? shardDirectory.getInstalledPath()
            : shardDirectory.getIndexPath();
    if (!Files.exists(path)) {
      return null;
    }
    try (Directory files = new StoreDirectory(path)) {
      long sizeBytes = 0;
      for (String name : files.listAll()) {
        sizeBytes += files.fileLength(name);
      }
      ShardStore.Commit commit = CommitLog.readLastCommit(files);
      return commit == null ? null : new StoreSummary(commit, sizeBytes);
    } catch (IOException exception) {
      throw classifyFailure(shardId, exception);
    }
  }

  private static IOException classifyFailure(ShardId shardId, IOException exception) {
    return StoreState.isCorruption(exception)
        ? new CorruptDataException("the store of shard " + shardId + " is corrupt: " + exception)
        : exception;
  }

  @Override
  public void deleteReceivedFiles(ShardId shardId, List<ShardStore.StoreFile> retainedFiles)
      throws IOException {
    CommitReceiver.deleteReceivedFiles(resolveShard(shardId), retainedFiles);
  }

  @Override
  public FileReceiver openFileReceiver(ShardId shardId) throws IOException {
    return new CommitReceiver(resolveClosedShard(shardId), CopyIo.DEFAULT);
  }

  @Override
  public void deleteStore(ShardId shardId) throws IOException {
    resolveClosedShard(shardId).deleteAll();
  }

  /** Closes the open stores without committing them. */
  @Override
  public void close() throws IOException {
    try (maintenance;
        scrubber) {
      IOUtils.close(List.copyOf(openStores.values()));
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
