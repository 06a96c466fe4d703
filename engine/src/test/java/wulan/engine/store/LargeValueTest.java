package wulan.engine.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.engine.store.ListingHistory.INDEX;
import static wulan.engine.store.TestIndices.SHARD_ID;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.TermQuery;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ReadFailedException;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.ShardStore.OperationReader;
import wulan.engineapi.store.StoreExport;
import wulan.engineapi.store.StoreRefusedException;
import wulan.runtime.Json;
import wulan.runtime.disk.CorruptDataException;

/** What a store reads, writes and keeps of the large values of its documents. */
class LargeValueTest {
  private static final int ID_COUNT = 100;
  private static final String VALUES = "values";

  @TempDir Path root;

  private final ListingHistory history = new ListingHistory(1, ID_COUNT);
  private LuceneStoreProvider provider;
  private FaultyDirectory directory;
  private BiPredicate<String, Long> isUnreadable = (_, _) -> false;
  private ShardStore store;

  @BeforeEach
  void loadListings() throws IOException {
    provider =
        TestIndices.createProvider(
            root,
            path -> {
              directory = new FaultyDirectory(path);
              directory.isUnreadable = isUnreadable;
              return directory;
            });
    store = provider.openStore(SHARD_ID, INDEX);
    editListings("price");
    store.commitStore(new byte[0]);
    reopenStore();
  }

  @AfterEach
  void closeProvider() throws IOException {
    provider.close();
  }

  @Test
  void openingMergingAndLookupsWithoutSourcesTouchNoValue() throws IOException {
    store.applyOperations(INDEX, List.of(history.addOperation("id1")));
    store.getDocument("id2", false);
    store.commitStore(new byte[0]);

    assertThat(directory.getWrittenBytes("segment")).isPositive();
    assertThat(directory.getReadBytes(VALUES)).isZero();
    assertThat(directory.getWrittenBytes(VALUES)).isZero();
  }

  @Test
  void priceEditsWriteNoValueAndReadOnlyTheIndexedOne() throws IOException {
    long valueBytes = sumFileBytes(VALUES);

    editListings("price");
    store.commitStore(new byte[0]);

    assertThat(directory.getWrittenBytes(VALUES)).isZero();
    assertThat(directory.getReadBytes(VALUES)).isBetween(1L, valueBytes / 3);
    verifyStore();
  }

  @Test
  void aSourceOfManyMediumMembersIsPatchedToo() throws IOException {
    Map<String, String> members = new LinkedHashMap<>();
    for (int number = 0; number < 100; number++) {
      members.put("part" + number, ("first " + number).repeat(100).substring(0, 600));
    }
    for (int edit = 0; edit < 60; edit++) {
      members.put("part" + edit, ("edit " + edit).repeat(100).substring(0, 600));
      String source = new ObjectMapper().writeValueAsString(members);
      Operation logged = history.addSource("wide", source);
      store.applyOperations(INDEX, List.of(logged));

      assertThat(logged.source().length).isLessThan(edit == 0 ? 100_000 : 17 << 10);
      assertThat(store.readOperation("wide", ValueSelector.NONE).source().length)
          .isLessThan(17 << 10);
      assertThat(store.getDocument("wide", true).source()).asString().isEqualTo(source);
    }
  }

  @Test
  void fetchReadsOnlyTheSelectedValues() throws IOException {
    try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID)) {
      LeafReaderContext leaf = snapshot.getReader().leaves().getFirst();
      byte[] head = snapshot.readDocument(leaf.docBase, ValueSelector.NONE).source();
      assertThat(directory.getReadBytes(VALUES)).isZero();
      byte[] withSpecs =
          snapshot
              .readDocument(leaf.docBase, (keys, _) -> keys.equals(List.of("details", "specs")))
              .source();

      assertThat(directory.getReadBytes(VALUES)).isBetween(1L, 1000L);
      assertThat(Json.parseJson(head).at("/details/specs")).isEmpty();
      assertThat(Json.parseJson(withSpecs).at("/details/specs")).hasSize(400);
      assertThat(Json.parseJson(withSpecs).get("photo").asText()).isEmpty();
    }
  }

  @Test
  void valuesThatWereWrittenTogetherTakeOneRead() throws IOException {
    assertThat(store.getDocument("id0", true).source())
        .isEqualTo(history.getWholeOperation(0).source());

    assertThat(directory.getReadCount(VALUES)).isOne();
  }

  @Test
  void garbageStaysBoundedWhileAnOldSnapshotKeepsItsValues() throws IOException {
    long initialBytes = sumFileBytes("");
    try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID)) {
      for (int round = 0; round < 10; round++) {
        editListings("photo", "description");
        store.commitStore(new byte[0]);
      }
      history.verifySnapshot(snapshot);
    }

    TestIndices.waitUntil(() -> sumFileBytes("") < 1.5 * initialBytes);
    verifyStore();
    reopenStore();
    verifyStore();
  }

  @Test
  void requestsTheCommitThatDeletesReplacedFiles() throws IOException {
    assertThat(store.isCommitDue()).isFalse();
    long initialBytes = sumFileBytes(VALUES);
    editListings("photo", "description", "details");
    store.forceMerge(1);
    assertThat(store.isCommitDue()).isTrue();
    assertThat(sumFileBytes(VALUES)).isGreaterThan(initialBytes * 3 / 2);

    store.commitStore(new byte[0]);

    TestIndices.waitUntil(
        () -> !store.isCommitDue() && sumFileBytes(VALUES) < initialBytes * 5 / 4);
  }

  @Test
  void sizeCountsEveryFile() throws IOException {
    assertThat(store.getStats().sizeBytes())
        .isEqualTo(sumFileBytes(""))
        .isGreaterThan(sumFileBytes(VALUES));
  }

  @Test
  void smallFilesOfManyRestartsAreMerged() throws IOException {
    long initialCount = listFiles(VALUES).size();
    for (int restart = 0; restart < 40; restart++) {
      store.applyOperations(INDEX, List.of(history.addOperation("new" + restart, "price")));
      store.commitStore(new byte[0]);
      reopenStore();
    }

    TestIndices.waitUntil(() -> listFiles(VALUES).size() < initialCount + 30);
    verifyStore();
  }

  @Test
  void catchUpSendsOnlyTheValuesWrittenSinceItsStart() throws IOException {
    long afterSeqNo = history.getLastSeqNo();
    store.applyOperations(
        INDEX,
        List.of(
            history.addOperation("id1", "photo"),
            history.addOperation("id1", "price"),
            history.addOperation("id2", "price")));

    try (OperationReader reader = store.openOperations(afterSeqNo)) {
      List<Operation> operations = reader.readOperations(1 << 20);

      assertThat(operations).extracting(Operation::id).containsExactly("id1", "id2");
      assertThat(operations)
          .extracting(write -> Json.parseJson(write.source()).get("photo").asText().isEmpty())
          .containsExactly(false, true);
      assertThat(operations)
          .allMatch(write -> Json.parseJson(write.source()).at("/details/specs").isEmpty());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysAndServesOnAFullDiskAndCommitsOnceThereIsSpace(boolean failsCreations)
      throws IOException {
    editListings("photo");
    store.commitStore(new byte[0]);
    long committedSeqNo = history.getLastSeqNo();
    store.applyOperations(INDEX, history.addOperations(50));
    reopenStore();
    directory.failsWrites = true;
    directory.failsCreations = failsCreations;

    store.applyOperations(INDEX, history.listOperations(committedSeqNo));
    editListings("description");

    verifyStore();
    assertThatThrownBy(() -> store.commitStore(new byte[0]))
        .isInstanceOf(StoreRefusedException.class);
    assertThat(store.findFault()).isNull();
    directory.failsWrites = false;
    directory.failsCreations = false;
    store.commitStore(new byte[0]);
    for (Path file : listFiles(VALUES)) {
      store.verifyFile(file.getFileName().toString());
    }
    assertThat(store.findFault()).isNull();
    reopenStore();
    verifyStore();
  }

  @Test
  void openingFreesTheSpaceOfUncommittedValues() throws IOException {
    store.applyOperations(INDEX, List.of(history.addOperation("id1", "photo")));
    store.commitStore(new byte[0]);
    long committedBytes = sumFileBytes(VALUES);
    store.applyOperations(INDEX, List.of(history.addOperation("id2", "photo")));
    assertThat(sumFileBytes(VALUES)).isGreaterThan(committedBytes);

    reopenStore();

    assertThat(sumFileBytes(VALUES)).isEqualTo(committedBytes);
  }

  @Test
  void anExportKeepsTheValuesThatFollowItsCommit() throws IOException {
    store.applyOperations(INDEX, List.of(history.addOperation("id1", "photo")));
    store.commitStore(new byte[0]);
    store.applyOperations(INDEX, List.of(history.addOperation("id2", "photo")));
    byte[] expected = store.getDocument("id2", true).source();

    try (StoreExport export = store.exportLastCommit()) {
      StoreExport.Value value = export.listValues(Long.MIN_VALUE, Integer.MAX_VALUE).getFirst();
      export.readValue(value, new byte[value.length()], 0);
    }
    store.commitStore(new byte[0]);
    reopenStore();

    assertThat(store.getDocument("id2", true).source()).isEqualTo(expected);
  }

  @Test
  void anExportListsItsValuesInPages() throws IOException {
    for (int number = 0; number < 5; number++) {
      store.applyOperations(INDEX, List.of(history.addOperation("id" + number, "photo")));
      store.commitStore(new byte[0]);
    }

    try (StoreExport export = store.exportLastCommit()) {
      List<StoreExport.Value> values = export.listValues(Long.MIN_VALUE, Integer.MAX_VALUE);
      assertThat(export.listValues(values.get(1).id() + 1, 2)).isEqualTo(values.subList(2, 4));
    }
  }

  @Test
  void aPatchOfAnotherVersionFailsTheStore() throws IOException {
    history.addOperation("id1", "photo");
    Operation patch = history.addOperation("id1", "price");
    Operation unrelated = TestIndices.createOperation(INDEX, patch.seqNo() - 1, "other", "{}");

    assertThatThrownBy(() -> store.applyOperations(INDEX, List.of(unrelated, patch)))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("omits a value that the stored version of document [id1] lacks");
  }

  @Test
  void aCorruptValueFailsOnlyItsDocumentUntilThatIsOverwritten() throws IOException {
    Path file = listFiles(VALUES).getFirst();
    byte[] content = Files.readAllBytes(file);
    content[100] ^= 1;
    Files.write(file, content, StandardOpenOption.WRITE);
    List<String> corruptIds =
        IntStream.range(0, ID_COUNT)
            .mapToObj(number -> "id" + number)
            .filter(this::isCorrupt)
            .toList();

    assertThat(corruptIds).hasSize(1);
    assertThat(store.findFault().kind()).isEqualTo(ShardStore.Fault.Kind.CORRUPT_RECORDS);
    assertThatThrownBy(store::pinLastCommit)
        .isInstanceOf(CorruptRecordException.class)
        .hasMessageContaining("document [" + corruptIds.getFirst() + "]");

    store.applyOperations(INDEX, List.of(history.addOperation(corruptIds.getFirst())));
    store.commitStore(new byte[0]);
    try (ShardStore.PinnedCommit pinned = store.pinLastCommit();
        LuceneStoreProvider target =
            TestIndices.createProvider(root.resolve("target"), FaultyDirectory::new)) {
      TestIndices.installCommit(pinned, target);
      history.verifyDocuments(target.openStore(SHARD_ID, INDEX), history.getLastSeqNo());
    }
    assertThat(store.findFault()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {VALUES, "segment"})
  void aPatchIsReplayedWholeOnceReadsSucceedAgain(String unreadablePrefix) throws IOException {
    List<Operation> patches = List.of(history.addOperation("id1", "price"));
    for (int attempt = 0; attempt < 3; attempt++) {
      store.setSoleCopy(true);
      // Loads the ID table, so that the next read of the segment is that of a record.
      store.getDocument("id2", false);
      directory.isUnreadable = (name, _) -> name.startsWith(unreadablePrefix);
      assertThatThrownBy(() -> store.applyOperations(INDEX, patches))
          .isInstanceOf(ReadFailedException.class);
      reopenStore();
    }

    store.applyOperations(INDEX, patches);
    store.refreshReader();

    verifyStore();
    assertThat(store.findFault()).isNull();
  }

  @Test
  void aTransientReadErrorDoesNotPreventAFileCopy() throws IOException {
    directory.isUnreadable = (name, _) -> name.startsWith(VALUES);
    assertThatThrownBy(() -> store.getDocument("id1", true))
        .isInstanceOf(ReadFailedException.class);
    assertThat(store.findFault().kind()).isEqualTo(ShardStore.Fault.Kind.UNREADABLE_RECORDS);
    directory.isUnreadable = (_, _) -> false;

    store.pinLastCommit().close();

    assertThat(store.findFault()).isNull();
    assertThat(directory.getWrittenBytes(VALUES)).isZero();
  }

  @Test
  void aPersistentReadErrorOutlastsAReopeningUntilItsDocumentIsOverwritten() throws IOException {
    Map<String, Long> badOffsets = new ConcurrentHashMap<>();
    directory.isUnreadable =
        (name, offset) -> name.startsWith(VALUES) && badOffsets.putIfAbsent(name, offset) == null;
    isUnreadable = (name, offset) -> offset.equals(badOffsets.get(name));
    directory.isUnreadable = directory.isUnreadable.or(isUnreadable);
    assertThatThrownBy(() -> store.getDocument("id1", true))
        .isInstanceOf(ReadFailedException.class);
    reopenStore();
    assertThat(store.findFault().kind()).isEqualTo(ShardStore.Fault.Kind.UNREADABLE_RECORDS);
    assertThatThrownBy(store::pinLastCommit).isInstanceOf(ReadFailedException.class);

    store.applyOperations(
        INDEX, List.of(history.addOperation("id1", "description", "photo", "details")));
    store.refreshReader();
    store.commitStore(new byte[0]);

    try (ShardStore.PinnedCommit pinned = store.pinLastCommit()) {
      assertThat(pinned.listFiles()).noneMatch(file -> badOffsets.containsKey(file.name()));
    }
    verifyStore();
  }

  @Test
  void aVerificationThatCannotReadAFileDoesNotMarkItAsCorrupt() throws IOException {
    directory.isUnreadable = (_, _) -> true;
    for (Path file : listFiles("")) {
      store.verifyFile(file.getFileName().toString());
    }
    directory.isUnreadable = (_, _) -> false;

    TestIndices.waitUntil(() -> store.findFault() == null);
    verifyStore();
  }

  @Test
  void aSnapshotReadsUncommittedValuesAfterItsStoreHasReopened() throws IOException {
    store.applyOperations(INDEX, List.of(history.addOperation("id1", "photo")));
    store.commitStore(new byte[0]);
    store.applyOperations(INDEX, List.of(history.addOperation("id2", "photo")));
    store.refreshReader();

    try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID)) {
      reopenStore();
      history.verifySnapshot(snapshot);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDocumentThatIsIndexedWithoutACorruptValueFailsSearchesUntilItIsRepaired(
      boolean restoresByte) throws IOException {
    Path file = findValueFile("id0");
    invertFirstValueByte(file);
    List<Operation> patches = List.of(history.addOperation("id0", "price"));
    assertThatThrownBy(() -> store.applyOperations(INDEX, patches))
        .isInstanceOf(CorruptDataException.class);
    reopenStore();
    store.applyOperations(INDEX, patches);
    store.refreshReader();
    assertThatThrownBy(this::verifyStoreIsFullyIndexed)
        .hasMessageContaining("document [id0] is not fully indexed in field [description]");
    store.commitStore(new byte[0]);
    reopenStore();
    assertThatThrownBy(this::verifyStoreIsFullyIndexed)
        .hasMessageContaining("document [id0] is not fully indexed in field [description]");
    assertThat(store.findFault().kind()).isEqualTo(ShardStore.Fault.Kind.CORRUPT_RECORDS);

    if (restoresByte) {
      invertFirstValueByte(file);
      reopenStore();
    } else {
      store.applyOperations(INDEX, List.of(history.addOperation("id0", "description")));
      store.refreshReader();
    }

    verifyStoreIsFullyIndexed();
    verifyStore();
  }

  @Test
  void catchUpsAndScansReadNoDeletedRecord() throws IOException {
    store.applyOperations(INDEX, List.of(history.addOperation("id50", "price")));
    // The record is in the middle of its segment, where a binary search starts.
    corruptHeader("id50");

    for (OperationReader reader : List.of(store.openOperations(9), store.openScan(9, false))) {
      try (reader) {
        assertThat(reader.readOperations(1 << 30)).hasSize(ID_COUNT - 10);
      }
    }
  }

  @Test
  void aCopyLosesNoValueWhileAnotherCopyIsInSync() throws IOException {
    store.close();
    corruptHeader("id71");
    List<Operation> patches = List.of(history.addOperation("id71", "price"));

    for (int attempt = 0; attempt < 2; attempt++) {
      reopenStore();
      assertThatThrownBy(() -> store.applyOperations(INDEX, patches))
          .isInstanceOf(CorruptDataException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPatchKeepsTheValuesOfARecordWhoseHeaderIsCorrupt(boolean compactsFiles) throws IOException {
    // Zstandard stores these in several blocks, with run-length encoding, and in one block.
    String members =
        "\"a\":%s,\"b\":\"%s\",\"c\":\"%s\""
            .formatted(
                IntStream.range(0, 60_000).boxed().toList(), "b".repeat(400_000), "c".repeat(2000));
    String source = "{\"details\":{" + members + "},\"price\":%d}";
    // The commit puts a checksum table before the values.
    store.applyOperations(INDEX, List.of(history.addOperation("id1", "photo")));
    store.commitStore(new byte[0]);
    store.applyOperations(INDEX, List.of(history.addSource("id100", source.formatted(1))));
    if (compactsFiles) {
      editListings("photo");
      editListings("photo");
      store.forceMerge(1);
    }
    store.commitStore(new byte[0]);
    store.close();
    corruptHeader("id100");
    List<Operation> patches = List.of(history.addSource("id100", source.formatted(2)));
    reopenStore();
    assertThatThrownBy(() -> store.applyOperations(INDEX, patches))
        .isInstanceOf(CorruptDataException.class);
    reopenStore();
    store.setSoleCopy(true);

    store.applyOperations(INDEX, patches);
    store.commitStore(new byte[0]);

    reopenStore();
    verifyStore();
  }

  @Test
  void aLostValueIsStillKnownAfterARestart() throws IOException {
    Path valueFile = findValueFile("id71");
    aCopyLosesNoValueWhileAnotherCopyIsInSync();
    Files.write(valueFile, new byte[(int) Files.size(valueFile)]);
    reopenStore();
    store.setSoleCopy(true);
    store.applyOperations(INDEX, history.listOperations(ID_COUNT - 1));
    store.commitStore(new byte[0]);

    reopenStore();

    assertThatThrownBy(store::pinLastCommit).hasMessageContaining("document [id71]");
  }

  @Test
  void aLastCopyReplaysOperationsOnRecordsWithCorruptHeaders() throws IOException {
    store.applyOperations(INDEX, List.of(history.addOperation("id74")));
    store.commitStore(new byte[0]);
    store.close();
    for (String id : List.of("id71", "id72", "id73", "id74")) {
      corruptHeader(id);
    }
    List<Operation> operations =
        List.of(
            history.addOperation("id71", "price"),
            history.addOperation("id72"),
            history.addOperation("id73", "description", "photo", "details"),
            history.addOperation("id74", "price"));
    reopenStore();
    assertThatThrownBy(() -> store.applyOperations(INDEX, operations))
        .isInstanceOf(CorruptDataException.class);

    reopenStore();
    store.setSoleCopy(true);
    store.applyOperations(INDEX, operations);

    store.refreshReader();
    verifyStore();
    store.commitStore(new byte[0]);
    reopenStore();
    verifyStore();
  }

  /** Flips a bit in the ID of each record of {@code id}, which has no routing value. */
  private void corruptHeader(String id) throws IOException {
    for (Path file : listFiles("segment")) {
      String content = Files.readString(file, ISO_8859_1);
      String field = (char) id.length() + id + "\0";
      Files.writeString(file, content.replace(field, field.replace('i', 'h')), ISO_8859_1);
    }
  }

  private Path findValueFile(String id) throws IOException {
    List<String> names = new CopyOnWriteArrayList<>();
    directory.isUnreadable = (name, _) -> name.startsWith(VALUES) && !names.add(name);
    store.getDocument(id, true);
    return directory.getPath().resolve(names.getFirst());
  }

  private static void invertFirstValueByte(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[100] = (byte) ~content[100];
    Files.write(file, content, StandardOpenOption.WRITE);
  }

  private void verifyStoreIsFullyIndexed() throws IOException {
    try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID)) {
      IndexSearcher searcher = new IndexSearcher(snapshot.getReader());
      assertThat(searcher.count(new TermQuery(new Term("title", "motor")))).isEqualTo(ID_COUNT);
      assertThat(searcher.count(new FieldExistsQuery("description"))).isEqualTo(ID_COUNT);
    }
  }

  private boolean isCorrupt(String id) {
    try {
      store.getDocument(id, true);
      return false;
    } catch (IOException exception) {
      assertThat(exception).isInstanceOf(CorruptRecordException.class);
      return true;
    }
  }

  private void editListings(String... keys) throws IOException {
    store.applyOperations(
        INDEX,
        IntStream.range(0, ID_COUNT)
            .mapToObj(number -> history.addOperation("id" + number, keys))
            .toList());
    store.refreshReader();
  }

  private void verifyStore() throws IOException {
    history.verifyDocuments(store, history.getLastSeqNo());
    try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID)) {
      history.verifySnapshot(snapshot);
    }
  }

  private void reopenStore() throws IOException {
    store.close();
    store = provider.openStore(SHARD_ID, INDEX);
  }

  private List<Path> listFiles(String prefix) throws IOException {
    return directory.listFiles().stream()
        .filter(name -> name.startsWith(prefix))
        .map(directory.getPath()::resolve)
        .toList();
  }

  private long sumFileBytes(String prefix) throws IOException {
    return listFiles(prefix).stream().mapToLong(path -> path.toFile().length()).sum();
  }
}
