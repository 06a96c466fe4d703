package wulan.engine.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOBooleanSupplier;
import wulan.engine.document.IndexSchemas;
import wulan.engine.store.file.StoreDirectory;
import wulan.engine.store.shared.SharedLimits;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStore.PinnedCommit;
import wulan.engineapi.store.ShardStoreProvider;
import wulan.engineapi.store.StoreFile;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.budget.BackgroundBudget;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.network.ByteChunk;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

/** Index definitions and operations for the store's tests. */
public final class TestIndices {
  static final ShardId SHARD_ID = new ShardId(new IndexUuid(-7), 3);

  static final long VALUE_FILE_BYTES = 32 << 10;
  static final IndexSchemas SCHEMAS = new IndexSchemas();

  private TestIndices() {}

  /** {@code settings} alternates keys and values. */
  public static IndexMetadata createIndex(String properties, String... settings) {
    SortedMap<String, JsonNode> values = new TreeMap<>();
    for (int index = 0; index < settings.length; index += 2) {
      values.put(settings[index], new TextNode(settings[index + 1]));
    }
    try {
      JsonNode mapping = new ObjectMapper().readTree("{\"properties\":" + properties + "}");
      return new IndexMetadata(
          SHARD_ID.index(),
          "listings",
          4,
          1,
          new Settings(values),
          Mapping.EMPTY.mergePatch(mapping),
          new TreeMap<>());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns a write, or a delete if {@code source} is null, at wall time {@code seqNo} seconds. */
  public static Operation createOperation(
      IndexMetadata index, long seqNo, String id, String source) {
    return new Operation(
        2,
        seqNo,
        id,
        id.endsWith("7") ? "seller-" + id : null,
        seqNo + 10,
        source == null ? null : source.getBytes(UTF_8),
        index.mapping().version(),
        seqNo + 5,
        seqNo * 1000);
  }

  static StoreMaintenance createMaintenance(long tailBudgetBytes, int tailDocCount) {
    return new StoreMaintenance(
        new StoreLimits(
            512 << 20, tailBudgetBytes, tailDocCount, tailDocCount, 256 << 20, VALUE_FILE_BYTES));
  }

  /** Returns a provider with small value files. */
  static LuceneStoreProvider createProvider(
      Path root, Function<Path, StoreDirectory> directoryFactory) throws IOException {
    return new LuceneStoreProvider(
        root, SCHEMAS, createMaintenance(64 << 20, 2048), directoryFactory);
  }

  /** Like {@link #createProvider(Path, Function)}, and writes segments in {@code formatVersion}. */
  static LuceneStoreProvider createProvider(
      Path root, Function<Path, StoreDirectory> directoryFactory, IntSupplier formatVersion)
      throws IOException {
    return new LuceneStoreProvider(
        root, SCHEMAS, createMaintenance(formatVersion), directoryFactory);
  }

  private static StoreMaintenance createMaintenance(IntSupplier formatVersion) {
    return createMaintenance(formatVersion, new BackgroundBudget(System::nanoTime));
  }

  private static StoreMaintenance createMaintenance(
      IntSupplier formatVersion, BackgroundBudget budget) {
    return new StoreMaintenance(
        new StoreLimits(512 << 20, 64 << 20, 2048, 2048, 256 << 20, VALUE_FILE_BYTES),
        formatVersion,
        budget);
  }

  /** Returns a provider whose shared indexes have {@code limits}, and their own directory. */
  public static LuceneStoreProvider createProvider(
      Path root,
      IndexSchemas schemas,
      SharedLimits limits,
      Function<Path, StoreDirectory> sharedDirectoryFactory)
      throws IOException {
    return new LuceneStoreProvider(
        root,
        schemas,
        createMaintenance(64 << 20, 2048),
        StoreDirectory::new,
        limits,
        sharedDirectoryFactory);
  }

  /** Returns a provider whose background work is paced by {@code budget}. */
  public static LuceneStoreProvider createProvider(
      Path root, IndexSchemas schemas, SharedLimits limits, BackgroundBudget budget)
      throws IOException {
    StoreMaintenance maintenance = createMaintenance(FormatVersions::getLatest, budget);
    return new LuceneStoreProvider(
        root, schemas, maintenance, StoreDirectory::new, limits, StoreDirectory::new);
  }

  /** Returns a provider of a node whose cluster has {@code formatVersion}. */
  public static LuceneStoreProvider createProvider(
      Path root, IndexSchemas schemas, SharedLimits limits, int formatVersion) throws IOException {
    StoreMaintenance maintenance = createMaintenance(() -> formatVersion);
    return new LuceneStoreProvider(
        root, schemas, maintenance, StoreDirectory::new, limits, StoreDirectory::new);
  }

  /** Returns the IDs of the live top-level documents in sequence number order. */
  static List<String> listVisibleIds(ShardSnapshot snapshot) throws IOException {
    SortedMap<Long, String> ids = new TreeMap<>();
    for (LeafReaderContext leaf : snapshot.getReader().leaves()) {
      Bits liveDocs = leaf.reader().getLiveDocs();
      FixedBitSet roots = snapshot.getRootDocuments(leaf);
      for (int doc = 0; doc < leaf.reader().maxDoc(); doc++) {
        if ((liveDocs == null || liveDocs.get(doc)) && (roots == null || roots.get(doc))) {
          assertThat(ids.put(snapshot.getSeqNo(leaf, doc), snapshot.getId(leaf, doc))).isNull();
        }
      }
    }
    return List.copyOf(ids.values());
  }

  /** Copies the files of {@code pinned} that {@code target} lacks, and makes them its store. */
  static void installCommit(PinnedCommit pinned, ShardStoreProvider target) throws IOException {
    try (ShardStoreProvider.FileReceiver receiver = target.openFileReceiver(SHARD_ID)) {
      for (StoreFile file : pinned.listFiles()) {
        for (long offset; (offset = receiver.getReceivedLength(file)) < file.length(); ) {
          ByteChunk chunk = pinned.readFile(file.name(), offset, StoreFile.BLOCK_BYTES);
          receiver.writeChunk(file, offset, chunk.bytes());
          chunk.releaseBuffer();
        }
      }
      receiver.installCommit(pinned.listFiles());
    }
  }

  /** Flips a bit {@code offset} after the last {@code marker} of each segment file that has one. */
  static void corruptSegments(Path indexPath, String marker, int offset) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(indexPath, "segment*")) {
      for (Path file : files) {
        byte[] content = Files.readAllBytes(file);
        int markerOffset = new String(content, ISO_8859_1).lastIndexOf(marker);
        if (markerOffset >= 0) {
          content[markerOffset + offset] ^= 1;
          Files.write(file, content);
        }
      }
    }
  }

  static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path).toString()));
      }
    }
  }

  /** Waits for background work of a store. */
  public static void waitUntil(IOBooleanSupplier condition) throws IOException {
    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    while (!condition.get()) {
      assertThat(System.nanoTime() - deadlineNanos).as("the time past the timeout").isNegative();
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
    }
  }

  static Query createIdsQuery(List<String> ids) {
    return new TermInSetQuery(MetaFields.ID, ids.stream().map(BytesRef::new).toList());
  }
}
