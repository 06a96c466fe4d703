package wulan.engine.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.engine.store.ListingHistory.INDEX;
import static wulan.engine.store.TestIndices.SHARD_ID;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.LeafReaderContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStore.OperationReader;
import wulan.engineapi.store.StoreExport;
import wulan.engineapi.store.StoreRefusedException;
import wulan.runtime.Json;
import wulan.runtime.disk.CorruptDataException;

/** What a store reads, writes and keeps of the large values of its documents. */
class LargeValueTest extends LargeValueFixture {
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

  private long sumFileBytes(String prefix) throws IOException {
    return listFiles(prefix).stream().mapToLong(path -> path.toFile().length()).sum();
  }
}
