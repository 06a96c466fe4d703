package wulan.engine.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.engine.store.TestIndices.SHARD_ID;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.engine.document.IndexSchemas;
import wulan.engine.store.file.StoreDirectory;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.ShardStore.PinnedCommit;
import wulan.engineapi.store.ShardStoreProvider.FileReceiver;
import wulan.engineapi.store.StoreFile;
import wulan.engineapi.store.StoredDocument;
import wulan.runtime.disk.CorruptDataException;
import wulan.state.index.IndexMetadata;

class LuceneStoreProviderTest {
  private static final String PROPERTIES =
      """
      {"title": {"type": "text"}, "price": {"type": "long"},
       "offers": {"type": "nested", "properties": {"amount": {"type": "long"}}}}""";

  @TempDir Path directory;
  private IndexMetadata index = TestIndices.createIndex(PROPERTIES);
  private LuceneStoreProvider provider;
  private LuceneStoreProvider target;
  private ShardStore store;
  private long nextSeqNo;

  @BeforeEach
  void openStore() throws IOException {
    provider = new LuceneStoreProvider(directory.resolve("source"), new IndexSchemas());
    target = new LuceneStoreProvider(directory.resolve("target"), new IndexSchemas());
    store = provider.openStore(SHARD_ID, index);
  }

  @AfterEach
  void closeProviders() throws IOException {
    provider.close();
    target.close();
  }

  /** A cyclic link makes each access fail, as an I/O error does. */
  @Test
  void describesNoUnreadableStoreAsMissing() throws IOException {
    String name = "%016x-%d".formatted(SHARD_ID.index().value(), SHARD_ID.number());
    Files.createSymbolicLink(directory.resolve("target").resolve(name), Path.of(name));

    assertThatThrownBy(() -> target.describeStore(SHARD_ID)).isInstanceOf(IOException.class);
  }

  @Test
  void keepsTermStatisticsAcrossTheMergeAfterTheLastWrite() throws Exception {
    for (int round = 0; round < 3; round++) {
      for (int number = 0; number < 300; number++) {
        writeDocument("a" + number % (300 - 100 * round), "{\"title\":\"sepeda\"}");
      }
      if (round < 2) {
        store.commitStore(new byte[0]);
      }
    }
    // The last round has replaced 300 documents, of which the background work drops at least 200.
    TestIndices.waitUntil(
        () -> {
          store.refreshReader();
          try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID)) {
            assertThat(readFrequency()).isEqualTo(300);
            assertThat(snapshot.getReader().getSumTotalTermFreq("title")).isEqualTo(300);
            return snapshot.getMaxDoc() <= 400;
          }
        });
  }

  private int readFrequency() throws IOException {
    try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID)) {
      return snapshot.getReader().docFreq(new Term("title", "sepeda"));
    }
  }

  @Test
  void getsUnrefreshedWritesButSearchesOnlyRefreshedOnes() throws IOException {
    writeDocument("a7", "{\"price\":1}");
    assertThat(store.getDocument("a7", true))
        .usingRecursiveComparison()
        .isEqualTo(
            new StoredDocument(
                2,
                0,
                10,
                false,
                "seller-a7",
                "{\"price\":1}".getBytes(UTF_8),
                index.mapping().version(),
                5,
                0));
    store.commitStore(new byte[0]);
    assertThat(listVisibleIds(provider)).isEmpty();
    store.refreshReader();
    assertThat(listVisibleIds(provider)).containsExactly("a7");
    assertThat(store.getDocument("a7", false))
        .isEqualTo(
            new StoredDocument(
                2, 0, 10, false, "seller-a7", null, index.mapping().version(), 5, 0));
    assertThat(store.getDocument("b", true)).isNull();
  }

  @Test
  void keepsTheLatestVersionsThroughMerges() throws IOException {
    Set<String> expectedIds = new LinkedHashSet<>();
    Random random = new Random(1);
    for (int step = 0; step < 300; step++) {
      String id = "id" + random.nextInt(80);
      writeDocument(id, "{\"offers\":[{\"amount\":1},{\"amount\":2}]}");
      expectedIds.remove(id);
      expectedIds.add(id);
      store.refreshReader();
      if (step % 50 == 0) {
        store.commitStore(new byte[0]);
      }
    }
    assertThat(listVisibleIds(provider)).containsExactlyElementsOf(expectedIds);
    store.forceMerge(1);
    assertThat(listVisibleIds(provider)).containsExactlyElementsOf(expectedIds);
    assertThat(store.getStats().documentCount()).isEqualTo(expectedIds.size());
    assertThat(store.getStats().deletedCount()).isZero();
  }

  @Test
  void snapshotIsUnchangedByLaterWritesAndByDeletingTheStore() throws IOException {
    writeDocument("a", "{\"price\":1}");
    store.commitStore(new byte[0]);
    store.refreshReader();
    try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID)) {
      writeDocument("a", null);
      store.refreshReader();
      store.close();
      provider.deleteStore(SHARD_ID);
      assertThat(provider.acquireSnapshot(SHARD_ID)).isNull();
      assertThat(provider.listShards()).isEmpty();
      assertThat(snapshot.getVisibleSeqNo()).isZero();
      assertThat(
              new IndexSearcher(snapshot.getReader())
                  .count(TestIndices.createIdsQuery(List.of("a"))))
          .isEqualTo(1);
      assertThat(snapshot.readDocument(0, ValueSelector.ALL).source())
          .asString(UTF_8)
          .isEqualTo("{\"price\":1}");
    }
  }

  @Test
  void reopensAtTheLastCommit() throws IOException {
    writeDocument("a", "{}");
    store.commitStore(new byte[] {4, 2});
    writeDocument("a", null);
    writeDocument("b", "{}");
    store.refreshReader();
    reopenStore();
    assertThat(provider.listShards()).containsExactly(SHARD_ID);
    assertThat(store.getLastCommit().seqNo()).isZero();
    assertThat(store.getLastCommit().metadata()).containsExactly(4, 2);
    assertThat(listVisibleIds(provider)).containsExactly("a");
  }

  @Test
  void keepsHiddenTombstonesThroughMergeAndRestart() throws IOException {
    writeDocument("a", "{\"title\":\"motor\"}");
    store.commitStore(new byte[0]);
    writeDocument("a", null);
    store.forceMerge(1);
    store.commitStore(new byte[0]);
    reopenStore();
    assertThat(store.getDocument("a", true))
        .isEqualTo(
            new StoredDocument(2, 1, 11, true, null, null, index.mapping().version(), 6, 1000));
    try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID)) {
      assertThat(new IndexSearcher(snapshot.getReader()).count(MatchAllDocsQuery.INSTANCE))
          .isZero();
      assertThat(snapshot.getReader().getDocCount("title")).isZero();
    }
  }

  @Test
  void dropsTombstonesAfterGcDeletes() throws IOException {
    index = TestIndices.createIndex(PROPERTIES, "index.gc_deletes", "2s");
    for (String id : List.of("a", "b", "c", "d")) {
      writeDocument(id, null);
    }
    store.commitStore(new byte[0]);
    store.forceMerge(1);
    store.commitStore(new byte[0]);
    reopenStore();
    assertThat(store.getDocument("a", false)).isNull();
    assertThat(store.getDocument("b", false).deleted()).isTrue();
    assertThat(store.getElapsedMillis()).isEqualTo(3000);
  }

  @Test
  void copiesAPinnedCommitWithItsTombstonesAndResumes() throws IOException {
    writeDocument("a", "{\"title\":\"motor\"}");
    writeDocument("b", null);
    store.commitStore(new byte[] {1});
    try (PinnedCommit pinned = store.pinLastCommit()) {
      writeDocument("a", null);
      store.forceMerge(1);
      store.commitStore(new byte[] {2});
      StoreFile first = pinned.listFiles().getFirst();
      try (FileReceiver receiver = target.openFileReceiver(SHARD_ID)) {
        receiver.writeChunk(
            first, 0, pinned.readFile(first.name(), 0, StoreFile.BLOCK_BYTES).bytes());
      }
      try (FileReceiver receiver = target.openFileReceiver(SHARD_ID)) {
        assertThat(receiver.getReceivedLength(first)).isEqualTo(first.length());
      }
      TestIndices.installCommit(pinned, target);
      try (FileReceiver receiver = target.openFileReceiver(SHARD_ID)) {
        for (StoreFile file : pinned.listFiles()) {
          assertThat(receiver.getReceivedLength(file)).isEqualTo(file.length());
        }
      }
    }
    ShardStore copy = target.openStore(SHARD_ID, index);
    assertThat(copy.getLastCommit().metadata()).containsExactly(1);
    assertThat(copy.getDocument("b", false).deleted()).isTrue();
    assertThat(listVisibleIds(target)).containsExactly("a");
  }

  @Test
  void loadsAReceivedCopyBeforeItsFirstSearch() throws IOException {
    Random random = new Random(1);
    for (int number = 0; number < 3000; number++) {
      String title = random.longs(40).mapToObj(Long::toHexString).collect(joining(" "));
      writeDocument("a" + number, "{\"title\":\"" + title + "\"}");
    }
    store.commitStore(new byte[0]);
    try (PinnedCommit pinned = store.pinLastCommit()) {
      TestIndices.installCommit(pinned, target);
    }

    target.openStore(SHARD_ID, index);

    // The 120,000 random terms alone take over a megabyte, of which opening a store reads none.
    assertThat(target.getBlockCache().getLoadedBytes()).isGreaterThan(1_000_000);
  }

  @Test
  void dropsACorruptReceivedFileAndRefusesToInstallWithoutIt() throws IOException {
    writeDocument("a", "{}");
    store.commitStore(new byte[0]);
    try (PinnedCommit pinned = store.pinLastCommit();
        FileReceiver receiver = target.openFileReceiver(SHARD_ID)) {
      StoreFile file = pinned.listFiles().getFirst();
      ByteBuffer content = pinned.readFile(file.name(), 0, (int) file.length()).bytes();
      content.put(20, (byte) (content.get(20) ^ 1));
      assertThatThrownBy(() -> receiver.writeChunk(file, 0, content))
          .isInstanceOf(CorruptDataException.class);
      assertThat(receiver.getReceivedLength(file)).isZero();
      assertThatThrownBy(() -> receiver.installCommit(pinned.listFiles()))
          .hasMessageContaining("incomplete");
      assertThatThrownBy(() -> receiver.getReceivedLength(new StoreFile("../x", 1, new int[1])))
          .hasMessageContaining("invalid store file name");
    }
  }

  private void writeDocument(String id, String source) throws IOException {
    store.applyOperations(
        index, List.of(TestIndices.createOperation(index, nextSeqNo++, id, source)));
  }

  private void reopenStore() throws IOException {
    store.close();
    store = provider.openStore(SHARD_ID, index);
  }

  private static List<String> listVisibleIds(LuceneStoreProvider provider) throws IOException {
    try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID)) {
      return TestIndices.listVisibleIds(snapshot);
    }
  }

  @Test
  void reportsFailedFsyncOfStoreDirectory() throws IOException {
    // A pending interrupt makes FileChannel.force fail, as an I/O error would.
    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(new StoreDirectory(directory)::syncNames).isInstanceOf(IOException.class);
    } finally {
      Thread.interrupted();
    }
  }
}
