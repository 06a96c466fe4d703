package wulan.engine.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.engine.store.ListingHistory.INDEX;
import static wulan.engine.store.TestIndices.SHARD_ID;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.LostDocumentException;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.StoreRefusedException;
import wulan.engineapi.store.StoredDocument;
import wulan.runtime.codec.FormatVersions;

/** One live document of a shard's only in-sync copy is corrupt. */
class LostDocumentTest {
  /** The first record of its segment, with the first value of its value file. It has a routing. */
  private static final String ID = "id7";

  /** The corrupt byte is {@code offset} after the first {@code marker} in a file. */
  enum Part {
    HEADER("segment", "\3id7\13seller", 1),
    HEAD("segment", "\"title\" : ", 1),
    VALUE("values", "WulanValues", 40);

    final String filePrefix;
    final String marker;
    final int offset;

    Part(String filePrefix, String marker, int offset) {
      this.filePrefix = filePrefix;
      this.marker = marker;
      this.offset = offset;
    }
  }

  private final ListingHistory history = new ListingHistory(1, 5);
  private LuceneStoreProvider provider;
  private LuceneStoreProvider target;
  private FaultyDirectory directory;
  private ShardStore store;
  private volatile int formatVersion = FormatVersions.getLatest();

  @BeforeEach
  void createStore(@TempDir Path root) throws IOException {
    provider =
        TestIndices.createProvider(
            root.resolve("source"),
            path -> directory = new FaultyDirectory(path),
            () -> formatVersion);
    target = TestIndices.createProvider(root.resolve("target"), FaultyDirectory::new);
    store = provider.openStore(SHARD_ID, INDEX);
  }

  @AfterEach
  void closeProviders() throws IOException {
    IOUtils.close(provider, target);
  }

  @Test
  void aCorruptHeaderNamesItsDocumentAndDoesNotStopTheGarbageCollection() throws IOException {
    loadAndCorruptDocument(Part.HEADER);
    assertThatThrownBy(() -> store.getDocument(ID, true)).hasMessageContaining("document [id7]");
    store.setSoleCopy(true);

    for (int count = 0; count < 200; count++) {
      store.applyOperations(
          INDEX, List.of(history.addOperation("id1", "description", "photo", "details")));
    }
    store.commitStore(new byte[0]);
    store.refreshReader();

    long writtenBytes = directory.getWrittenBytes("values");
    TestIndices.waitUntil(() -> measureValueFiles() < writtenBytes / 2);
    assertThat(store.listLostDocuments()).containsExactly(ID);
  }

  private long measureValueFiles() {
    return Arrays.stream(directory.getPath().toFile().listFiles())
        .filter(file -> file.getName().startsWith("values"))
        .mapToLong(File::length)
        .sum();
  }

  @ParameterizedTest
  @EnumSource
  void aFileCopyTransfersTheOtherDocumentsAndAnOverwriteRepairsBothCopies(Part part)
      throws IOException {
    loadAndCorruptDocument(part);
    store.applyOperations(INDEX, List.of(history.addOperation("id1")));
    store.commitStore(new byte[0]);

    ShardStore replica = copyFiles();

    List<Operation> overwrite =
        List.of(history.addOperation(ID, "description", "photo", "details"));
    for (ShardStore copy : List.of(store, replica)) {
      assertThatThrownBy(() -> copy.getDocument(ID, true))
          .isInstanceOf(LostDocumentException.class);
      assertThat(copy.mayHaveLostDocuments()).isTrue();
      assertThat(copy.listLostDocuments()).containsExactly(ID);
      assertThat(copy.listLostDocuments()).as("from the cache").containsExactly(ID);
      assertThat(copy.mayHaveLostDocuments()).isTrue();
      assertThatThrownBy(copy::exportLastCommit).hasMessageContaining("document [id7]");
      assertThat(copy.getDocument("id2", true).source())
          .isEqualTo(history.getWholeOperation(2).source());
      assertThat(copy.findReplacedVersion(ID).seqNo()).isZero();
      assertThat(copy.findFault()).isNull();

      copy.applyOperations(INDEX, overwrite);
      copy.commitStore(new byte[0]);
      assertThat(copy.listLostDocuments()).isEmpty();
      assertThat(copy.mayHaveLostDocuments()).isFalse();
      copy.exportLastCommit().close();
      copy.forceMerge(1);
      copy.refreshReader();
      history.verifyDocuments(copy, history.getLastSeqNo());
      try (ShardSnapshot snapshot = (copy == store ? provider : target).acquireSnapshot(SHARD_ID)) {
        history.verifySnapshot(snapshot);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void nothingIsRecordedAsLostForASnapshotOrWhileAnotherCopyIsInSync(Part part) throws IOException {
    loadAndCorruptDocument(part);

    assertThatThrownBy(store::pinLastCommit).isExactlyInstanceOf(CorruptRecordException.class);
    store.setSoleCopy(true);
    assertThatThrownBy(store::exportLastCommit).isExactlyInstanceOf(CorruptRecordException.class);

    assertThat(store.findFault().kind()).isEqualTo(ShardStore.Fault.Kind.CORRUPT_RECORDS);
  }

  @ParameterizedTest
  @EnumSource
  void garbageIsStillCollected(Part part) throws IOException {
    loadAndCorruptDocument(part);
    copyFiles();
    List<String> valueNames =
        directory.listFiles().stream().filter(name -> name.startsWith("values")).toList();

    for (String id : List.of("id1", "id2", "id3", "id4")) {
      store.applyOperations(INDEX, List.of(history.addOperation(id)));
    }
    store.refreshReader();
    store.commitStore(new byte[0]);

    TestIndices.waitUntil(() -> directory.listFiles().stream().noneMatch(valueNames::contains));
    assertThatThrownBy(() -> store.getDocument(ID, true)).isInstanceOf(LostDocumentException.class);
    assertThat(store.findFault()).isNull();
  }

  @ParameterizedTest
  @EnumSource
  void aMergeKeepsTheDocumentLost(Part part) throws IOException {
    loadAndCorruptDocument(part);
    ShardStore replica = copyFiles();
    replica.applyOperations(INDEX, List.of(history.addOperation("id1")));

    replica.forceMerge(1);

    assertThatThrownBy(() -> replica.getDocument(ID, true))
        .isInstanceOf(LostDocumentException.class);
    assertThat(replica.listLostDocuments()).containsExactly(ID);
    assertThat(replica.findReplacedVersion(ID).version()).isEqualTo(10);
    assertThat(replica.findFault()).isNull();
    replica.applyOperations(INDEX, List.of(history.addOperation(ID)));
    history.verifyDocuments(replica, history.getLastSeqNo());
  }

  /** The corrupt byte is in the header, which precedes the source, or in the source. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 3})
  void aFileCopyConvertsASegmentOfTheFirstRelease(int offset, @TempDir Path root)
      throws IOException {
    TestIndices.corruptSegments(
        ReleasedStore.extractStore(root), "{\"title\":\"small listing 77\"", offset);
    provider.close();
    provider = TestIndices.createProvider(root, FaultyDirectory::new);
    store = provider.openStore(SHARD_ID, INDEX);
    assertThatThrownBy(() -> store.getDocument("small77", true))
        .isExactlyInstanceOf(CorruptRecordException.class);

    ShardStore replica = copyFiles();

    ListingHistory released = ReleasedStore.createHistory();
    assertThatThrownBy(() -> replica.getDocument("small77", true))
        .isInstanceOf(LostDocumentException.class);
    assertThat(replica.listLostDocuments()).containsExactly("small77");
    assertThat(replica.findReplacedVersion("small77"))
        .returns(87L, StoredDocument::version)
        .returns(87L, StoredDocument::externalVersion)
        .returns("seller-small77", StoredDocument::routing);
    replica.applyOperations(INDEX, List.of(released.addSource("small77", "{}")));
    released.verifyDocuments(replica, released.getLastSeqNo());
    assertThat(replica.findFault()).isNull();
  }

  @Test
  void aCatchUpIsRefusedOnlyIfItNeedsTheDocument() throws IOException {
    loadAndCorruptDocument(Part.HEADER);

    try (ShardStore.OperationReader reader = store.openOperations(-1)) {
      assertThatThrownBy(() -> reader.readOperations(1 << 20))
          .isInstanceOf(StoreRefusedException.class);
    }
    try (ShardStore.OperationReader reader = store.openOperations(1)) {
      assertThat(reader.readOperations(1 << 20)).hasSize(3);
    }
  }

  /** A replica has the intact record, which a file copy instead of the catch-up would delete. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCatchUpSkipsTheCorruptLastRecordOfAnOlderSegment(boolean isTombstone) throws IOException {
    if (isTombstone) {
      formatVersion = 4; // A later segment restores the tombstone from its parity.
    }
    store.applyOperations(
        INDEX,
        List.of(history.addSource("id1", "{}"), history.addSource(ID, isTombstone ? null : "{}")));
    corruptDocument(Part.HEADER);
    store.applyOperations(
        INDEX, List.of(history.addSource("id2", "{}"), history.addSource("id3", "{}")));

    // Only the next intact record bounds the sequence number of a corrupt tombstone.
    for (int afterSeqNo = isTombstone ? 2 : 1; afterSeqNo <= 3; afterSeqNo++) {
      try (ShardStore.OperationReader reader = store.openOperations(afterSeqNo)) {
        assertThat(reader.readOperations(1 << 20)).hasSize(3 - afterSeqNo);
      }
    }
    try (ShardStore.OperationReader reader = store.openOperations(0)) {
      assertThatThrownBy(() -> reader.readOperations(1 << 20))
          .isInstanceOf(StoreRefusedException.class);
    }
  }

  @ParameterizedTest
  @CsvSource({"3, -1, false", "100, 100, false", "103, 100, false", "104, 101, true"})
  void theIndexHasTheVersionsAndTheRoutingOfACorruptHeader(
      long version, long externalVersion, boolean externalWrite) throws IOException {
    Operation write =
        new Operation(
            2, 0, ID, "seller-id7", version, "{}".getBytes(ISO_8859_1), 0, externalVersion, 0);
    write = externalWrite ? write.markExternalWrite() : write;
    store.applyOperations(INDEX, List.of(write));
    corruptDocument(Part.HEADER);
    store.setSoleCopy(true);

    assertThat(store.findReplacedVersion(ID)).isEqualTo(StoredDocument.fromOperation(write, false));
  }

  private ShardStore copyFiles() throws IOException {
    store.setSoleCopy(true);
    try (ShardStore.PinnedCommit pin = store.pinLastCommit()) {
      TestIndices.installCommit(pin, target);
    }
    store.setSoleCopy(false);
    return target.openStore(SHARD_ID, INDEX);
  }

  private void loadAndCorruptDocument(Part part) throws IOException {
    for (String id : List.of(ID, "id1", "id2", "id3", "id4")) {
      store.applyOperations(INDEX, List.of(history.addOperation(id, "price")));
    }
    corruptDocument(part);
  }

  private void corruptDocument(Part part) throws IOException {
    store.commitStore(new byte[0]);
    store.close();
    for (String name : directory.listFiles()) {
      if (name.startsWith(part.filePrefix)) {
        Path file = directory.getPath().resolve(name);
        byte[] content = Files.readAllBytes(file);
        content[new String(content, ISO_8859_1).indexOf(part.marker) + part.offset] ^= 1;
        Files.write(file, content);
      }
    }
    store = provider.openStore(SHARD_ID, INDEX);
    assertThatThrownBy(() -> store.getDocument(ID, true))
        .isExactlyInstanceOf(CorruptRecordException.class);
  }
}
