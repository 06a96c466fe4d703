package wulan.engine.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.engine.store.ListingHistory.INDEX;
import static wulan.engine.store.TestIndices.SHARD_ID;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.TermQuery;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ReadFailedException;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.ShardStore.OperationReader;
import wulan.runtime.disk.CorruptDataException;

/** What a store does with large values and headers that are corrupt or unreadable. */
class CorruptLargeValueTest extends LargeValueFixture {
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
    formatVersion = 4; // A later segment restores the tombstone of id74 from its parity.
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
}
