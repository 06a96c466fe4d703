package wulan.engine.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.engine.store.ListingHistory.INDEX;
import static wulan.engine.store.TestIndices.SHARD_ID;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.LostDocumentException;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.StoreRefusedException;
import wulan.state.index.IndexMetadata;

/**
 * A tombstone of a shard's only in-sync copy is corrupt, and its segment of format version 4 has no
 * parity for it. Operations are a second apart.
 */
class LostTombstoneTest {
  private static final IndexMetadata WITHOUT_RETENTION =
      TestIndices.createIndex(ListingHistory.PROPERTIES, "index.gc_deletes", "0s");

  private LuceneStoreProvider provider;
  private FaultyDirectory directory;
  private ShardStore store;
  private long nextSeqNo;

  @BeforeEach
  void createStore(@TempDir Path root) throws IOException {
    provider =
        TestIndices.createProvider(root, path -> directory = new FaultyDirectory(path), () -> 4);
    store = provider.openStore(SHARD_ID, INDEX);
  }

  @AfterEach
  void closeProvider() throws IOException {
    provider.close();
  }

  @Test
  void mergesKeepItUntilItHasExpired() throws IOException {
    applyOperation(INDEX, "sold1", null);
    corruptTombstone("sold1");
    store.pinLastCommit().close();
    applyOperation(INDEX, "later1", "{}");
    applyOperation(INDEX, "later2", "{}");

    store.forceMerge(1);
    reopenStore();
    assertLost("sold1");
    assertThat(store.findMaxDeleteMillis("sold1")).isEqualTo(1000);
    assertThat(store.findMaxDeleteMillis("later1")).isEqualTo(Long.MAX_VALUE);

    applyOperation(WITHOUT_RETENTION, "later3", "{}");
    store.forceMerge(1);
    assertThat(store.getDocument("sold1", false)).isNull();
    assertThatThrownBy(() -> store.openOperations(-1)).isInstanceOf(StoreRefusedException.class);
    try (ShardStore.OperationReader scan = store.openScan(-1, false)) {
      assertThat(scan.readOperations(1 << 20))
          .map(Operation::id)
          .containsExactly("later1", "later2", "later3");
    }
  }

  @Test
  void onlyASoleCopyRecordsItForASnapshotOrAForceMerge() throws IOException {
    applyOperation(INDEX, "sold1", null);
    applyOperation(INDEX, "sold2", null);
    corruptTombstone("sold1");
    store.setSoleCopy(false);
    assertThatThrownBy(store::exportLastCommit).isExactlyInstanceOf(CorruptRecordException.class);
    assertThatThrownBy(() -> store.forceMerge(1)).isExactlyInstanceOf(CorruptRecordException.class);

    store.setSoleCopy(true);
    store.exportLastCommit().close();
    assertLost("sold1");

    corruptTombstone("sold2");
    store.forceMerge(1);
    assertLost("sold1");
    assertLost("sold2");
  }

  @Test
  void aLaterWriteOfItsIdIsFoundAfterAMerge() throws IOException {
    addDocuments("old", 1000);
    applyOperation(INDEX, "sold1", null);
    corruptTombstone("sold1");
    applyOperation(INDEX, "sold1", "{}");

    for (int round = 0; round < 2; round++) {
      store.forceMerge(1);
      assertThat(store.getDocument("sold1", true).source()).asString().isEqualTo("{}");
    }
  }

  @Test
  void itOutlivesItsExpiryWhileItHidesADeletedWrite() throws IOException {
    addDocuments("old", 1000);
    store.commitStore(new byte[0]);
    applyOperation(INDEX, "old999", null);
    applyOperation(INDEX, "later1", "{}");
    corruptTombstone("old999");
    applyOperation(WITHOUT_RETENTION, "later2", "{}");

    // The newer segment is rewritten first, and the older one then drops the deleted write.
    store.forceMerge(2);
    assertLost("old999");

    store.forceMerge(2);
    assertThat(store.getDocument("old999", false)).isNull();
  }

  @Test
  void twoSegmentsWithLostTombstonesAreMergedOnceThoseHaveExpired() throws IOException {
    for (String id : List.of("sold1", "sold2")) {
      addDocuments(id, id.equals("sold1") ? 1000 : 1);
      applyOperation(INDEX, id, null);
      corruptTombstone(id);
      store.pinLastCommit().close();
    }
    addDocuments("later", 2000);
    store.commitStore(new byte[0]);
    assertThatThrownBy(() -> store.forceMerge(1)).isInstanceOf(StoreRefusedException.class);
    assertLost("sold1");
    assertLost("sold2");

    applyOperation(WITHOUT_RETENTION, "last", "{}");
    store.forceMerge(1);
    assertThat(store.getDocument("sold1", false)).isNull();
    assertThat(store.getDocument("sold2", false)).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "A corrupt tombstone without parity fails each write of its ID until it expires.",
      withExceptions = AssertionError.class)
  void aWriteFindsTheVersionThatItReplaces() throws IOException {
    applyOperation(INDEX, "sold1", null);
    corruptTombstone("sold1");

    assertThatCode(() -> store.findReplacedVersion("sold1")).doesNotThrowAnyException();
  }

  private void assertLost(String id) {
    assertThatThrownBy(() -> store.getDocument(id, false))
        .isInstanceOf(LostDocumentException.class)
        .hasMessageContaining("index.gc_deletes");
    assertThat(store.findFault()).isNull();
    assertThat(store.mayHaveLostDocuments()).isFalse();
  }

  private void addDocuments(String idPrefix, int count) throws IOException {
    for (int number = 0; number < count; number++) {
      applyOperation(INDEX, idPrefix + number, "{}");
    }
  }

  private void applyOperation(IndexMetadata index, String id, String source) throws IOException {
    store.applyOperations(
        index, List.of(TestIndices.createOperation(index, nextSeqNo++, id, source)));
  }

  private void reopenStore() throws IOException {
    store.commitStore(new byte[0]);
    store.close();
    store = provider.openStore(SHARD_ID, INDEX);
  }

  private void corruptTombstone(String id) throws IOException {
    // An open deletes the files that the commit has replaced.
    reopenStore();
    store.close();
    // The ID of a tombstone without a routing is followed by two zero lengths.
    String suffix = (char) id.length() + id + "\0\0";
    TestIndices.corruptSegments(directory.getPath(), suffix, 1);
    store = provider.openStore(SHARD_ID, INDEX);
    store.setSoleCopy(true);
    assertThatThrownBy(() -> store.getDocument(id, false))
        .isExactlyInstanceOf(CorruptRecordException.class);
  }
}
