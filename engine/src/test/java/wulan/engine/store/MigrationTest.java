package wulan.engine.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.engine.store.ListingHistory.INDEX;
import static wulan.engine.store.TestIndices.SHARD_ID;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.engine.document.IndexSchemas;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.ShardStore.OperationReader;
import wulan.engineapi.store.ShardStore.PinnedCommit;
import wulan.engineapi.store.StoreRefusedException;
import wulan.engineapi.store.StoredDocument;
import wulan.runtime.disk.CorruptDataException;

/** Opens, serves and converts a store that release 0.1.0 wrote. */
class MigrationTest {
  @TempDir Path root;

  private final ListingHistory history = ReleasedStore.createHistory();
  private final long releasedSeqNo = history.getLastSeqNo();
  private Path indexPath;
  private LuceneStoreProvider provider;
  private FaultyDirectory directory;
  private LuceneShardStore store;

  @BeforeEach
  void extractStore() throws IOException {
    indexPath = ReleasedStore.extractStore(root.resolve("source"));
    directory = new FaultyDirectory(indexPath);
    provider = TestIndices.createProvider(root.resolve("source"), _ -> directory);
  }

  @AfterEach
  void closeProvider() throws IOException {
    provider.close();
  }

  @Test
  void servesEveryDocumentBeforeDuringAndAfterTheConversion() throws IOException {
    openStore();
    for (int count = ReleasedStore.SEGMENT_COUNT; count > 0; count--) {
      assertThat(ReleasedStore.listReleasedSegments(indexPath)).hasSizeGreaterThanOrEqualTo(count);
      verifyStore();
      assertThat(store.convertSegment()).isTrue();
    }

    assertThat(store.convertSegment()).isFalse();
    verifyStore();
    openStore();
    verifyStore();
    assertThat(ReleasedStore.listReleasedSegments(indexPath)).isEmpty();
    assertThat(directory.getWrittenBytes("values")).isPositive();
    assertThat(store.getLastCommit().metadata()).isEqualTo(ReleasedStore.METADATA);
  }

  @Test
  void recordsKeepTheirVersionAsTheExternalOneAndTombstonesStartAtAgeZero() throws IOException {
    openStore();
    for (int round = 0; round < 2; round++) {
      for (String id : List.of("small1", ReleasedStore.DELETED_ID)) {
        StoredDocument document = store.getDocument(id, false);
        assertThat(document.externalVersion()).isEqualTo(document.version());
        assertThat(document.elapsedMillis()).isZero();
        assertThat(document.format1()).isTrue();
      }
      assertThat(store.getElapsedMillis()).isZero();
      assertThatThrownBy(() -> store.openOperations(releasedSeqNo - 1))
          .isInstanceOf(StoreRefusedException.class);
      store.forceMerge(1);
      store.commitStore(new byte[0]);
      openStore();
    }
  }

  @Test
  void convertsInTheBackgroundWhileItIsWritten() throws IOException {
    try (LuceneStoreProvider migrating =
        new LuceneStoreProvider(root.resolve("source"), new IndexSchemas())) {
      ShardStore copy = migrating.openStore(SHARD_ID, INDEX);
      assertThat(copy.needsConversion()).isTrue();
      copy.startConversion();
      TestIndices.waitUntil(
          () -> {
            copy.applyOperations(INDEX, List.of(history.addSource("small0", "{}")));
            copy.refreshReader();
            copy.commitStore(new byte[0]);
            return !copy.needsConversion()
                && ReleasedStore.listReleasedSegments(indexPath).isEmpty();
          });
      history.verifyDocuments(copy, history.getLastSeqNo());
    }
  }

  @Test
  void patchesCatchUpsAndFileCopiesWorkBetweenConvertedAndUnconvertedCopies() throws IOException {
    openStore();
    try (LuceneStoreProvider target =
        TestIndices.createProvider(root.resolve("target"), FaultyDirectory::new)) {
      try (PinnedCommit pinned = store.pinLastCommit()) {
        TestIndices.installCommit(pinned, target);
      }
      ShardStore unconverted = target.openStore(SHARD_ID, INDEX);
      store.forceMerge(1);
      store.applyOperations(INDEX, history.addOperations(10));

      try (OperationReader reader = store.openOperations(releasedSeqNo)) {
        List<Operation> operations = reader.readOperations(1 << 20);
        assertThat(operations).anyMatch(Operation::isPatch);
        unconverted.applyCatchUp(INDEX, operations);
        unconverted.commitCatchUp(reader.getLastSeqNo(), new byte[0]);
      }
      unconverted.applyOperations(INDEX, history.addOperations(100));

      history.verifyDocuments(unconverted, history.getLastSeqNo());
    }
  }

  @Test
  void needsOnlyTheFreeSpaceOfOneSegmentAndIsRefusedWithoutIt() throws IOException {
    openStore();
    directory.usableBytes = 1000;
    assertThatThrownBy(store::convertSegment).isInstanceOf(StoreRefusedException.class);
    verifyStore();

    directory.usableBytes =
        ReleasedStore.listReleasedSegments(indexPath).stream()
                .mapToLong(path -> path.toFile().length())
                .max()
                .orElseThrow()
            * 5
            / 4;
    for (int count = ReleasedStore.SEGMENT_COUNT - 1; count >= 0; count--) {
      int remainingCount = count;
      assertThat(store.convertSegment()).isTrue();
      TestIndices.waitUntil(
          () -> ReleasedStore.listReleasedSegments(indexPath).size() == remainingCount);
    }
  }

  @Test
  void keepsServingASegmentWhoseConversionCouldExhaustTheHeap() throws IOException {
    provider.close();
    // The largest segment has about 700 documents, each of which takes 64 bytes of a merge.
    StoreLimits limits = new StoreLimits(128 << 10, 64 << 20, 2048, 2048, 64 << 20, 32 << 10);
    provider =
        new LuceneStoreProvider(
            root.resolve("source"),
            new IndexSchemas(),
            new StoreMaintenance(limits),
            _ -> directory);
    openStore();

    convertAllSegments();

    assertThat(store.hasLayout2Segments()).isTrue();
    verifyStore();
  }

  @Test
  void neverConvertsACorruptSourceAndContinuesOnceItIsOverwritten() throws IOException {
    corruptSegment("small listing 77\"");
    openStore();
    assertThatThrownBy(this::convertAllSegments)
        .isInstanceOf(CorruptRecordException.class)
        .hasMessageContaining("document [small77]");
    assertThat(store.convertSegment()).isFalse();

    store.applyOperations(INDEX, List.of(history.addSource("small77", "{}")));
    assertThat(store.convertSegment()).isTrue();

    assertThat(store.findFault()).isNull();
    verifyStore();
  }

  @Test
  void aLastCopyReplaysPatchesOfACorruptSourceAndLosesOnlyItsValues() throws IOException {
    List<Operation> patches = new ArrayList<>();
    while (patches.isEmpty() || !patches.getLast().isPatch()) {
      patches.add(history.addOperation("id" + patches.size(), "price"));
    }
    String id = patches.getLast().id();
    String source = new String(history.getWholeOperation(history.getLastSeqNo()).source(), UTF_8);
    int photoOffset = source.indexOf("\"photo\" : ");
    corruptSegment(source.substring(photoOffset, photoOffset + 40));
    openStore();
    assertThatThrownBy(() -> store.applyOperations(INDEX, patches))
        .isInstanceOf(CorruptDataException.class);

    openStore();
    store.setSoleCopy(true);
    store.applyOperations(INDEX, patches);
    store.applyOperations(INDEX, List.of(history.addOperation(id, "price")));

    assertThat(store.findFault().kind()).isEqualTo(ShardStore.Fault.Kind.CORRUPT_RECORDS);
    TestIndices.waitUntil(() -> !store.convertSegment());
    store.commitStore(new byte[0]);
    openStore();
    assertThat(store.getDocument(id, false).seqNo()).isEqualTo(history.getLastSeqNo());
    assertThatThrownBy(() -> store.getDocument(id, true))
        .isInstanceOf(CorruptRecordException.class)
        .hasMessageContaining("document [" + id + "]");
    store.applyOperations(INDEX, List.of(history.addOperation(id)));
    verifyStore();
  }

  @Test
  void indexesTheRecordsAgainIfALuceneFileIsCorrupt() throws IOException {
    corruptSegment("BlockTreeTermsDict");
    openStore();

    assertThat(store.convertSegment()).isFalse();
    verifyStore();
    openStore();
    verifyStore();
  }

  private void convertAllSegments() throws IOException {
    while (store.convertSegment()) {
      assertThat(store.findFault()).isNull();
    }
  }

  private void corruptSegment(String marker) throws IOException {
    for (Path file : ReleasedStore.listReleasedSegments(indexPath)) {
      byte[] content = Files.readAllBytes(file);
      int offset = new String(content, ISO_8859_1).indexOf(marker);
      if (offset >= 0) {
        content[offset] ^= 1;
        Files.write(file, content);
      }
    }
  }

  private void openStore() throws IOException {
    if (store != null) {
      store.close();
    }
    store = (LuceneShardStore) provider.openStore(SHARD_ID, INDEX);
  }

  private void verifyStore() throws IOException {
    history.verifyDocuments(store, history.getLastSeqNo());
    store.refreshReader();
    try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID)) {
      history.verifySnapshot(snapshot);
    }
  }
}
