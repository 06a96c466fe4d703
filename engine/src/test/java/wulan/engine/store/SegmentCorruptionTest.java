package wulan.engine.store;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.engine.store.ListingHistory.INDEX;
import static wulan.engine.store.TestIndices.SHARD_ID;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.replication.CorruptRecordException;
import wulan.replication.ShardStore;
import wulan.runtime.CorruptDataException;

/** Corrupts a segment that has tombstones, large values and deleted documents. */
class SegmentCorruptionTest {
  private static final int ID_COUNT = 600;
  private static final int RANGE_BYTES = 16 << 10;

  @TempDir Path root;

  private final ListingHistory history = new ListingHistory(1, ID_COUNT);
  private LuceneStoreProvider provider;
  private FaultyDirectory directory;
  private Path segmentFile;

  @BeforeEach
  void createStore() throws IOException {
    provider = TestIndices.createProvider(root, path -> directory = new FaultyDirectory(path));
    try (ShardStore store = provider.openStore(SHARD_ID, INDEX)) {
      store.applyOperations(INDEX, history.addOperations(3 * ID_COUNT));
      store.forceMerge(1);
      store.commitStore(new byte[0]);
    }
    try (ShardStore store = provider.openStore(SHARD_ID, INDEX)) {
      segmentFile = listSegmentFiles().getFirst();
      store.applyOperations(
          INDEX, List.of(history.addOperation("id1"), history.addOperation("id2", "description")));
      store.commitStore(new byte[0]);
    }
    // An open deletes the files that the commit has replaced.
    provider.openStore(SHARD_ID, INDEX).close();
    assertThat(listSegmentFiles()).hasSize(2).contains(segmentFile);
  }

  @AfterEach
  void closeProvider() throws IOException {
    provider.close();
  }

  @Test
  void neverAnswersALookupFromARangeThatIsCorruptedWhileTheStoreIsOpen() throws IOException {
    byte[] intact = Files.readAllBytes(segmentFile);
    int refusedCount = 0;
    for (int offset = 0; offset < intact.length; offset += RANGE_BYTES) {
      try (ShardStore store = provider.openStore(SHARD_ID, INDEX)) {
        zeroRange(intact, offset);
        history.verifyDocuments(store, history.getLastSeqNo());
      } catch (CorruptDataException | CorruptRecordException _) {
        refusedCount++;
      }
      Files.write(segmentFile, intact, StandardOpenOption.WRITE);
      // The open after a failure verifies every block; the next one must start with none loaded.
      provider.openStore(SHARD_ID, INDEX).close();
    }
    assertThat(refusedCount).isGreaterThan(5);
  }

  @Test
  void reindexingKeepsSourcesDeletionsAndTombstones() throws IOException {
    zeroRange(Files.readAllBytes(segmentFile), 64);
    try (ShardStore store = provider.openStore(SHARD_ID, INDEX)) {
      try {
        store.verifyFile(segmentFile.getFileName().toString());
      } catch (IOException exception) {
        assertThat(exception).matches(StoreHealth::isCorruption);
      }
    }

    ShardStore store = provider.openStore(SHARD_ID, INDEX);

    TestIndices.waitUntil(() -> !Files.exists(segmentFile));
    history.verifyDocuments(store, history.getLastSeqNo());
    try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID)) {
      history.verifySnapshot(snapshot);
    }
  }

  private void zeroRange(byte[] intact, int offset) throws IOException {
    byte[] content = intact.clone();
    Arrays.fill(content, offset, Math.min(content.length, offset + RANGE_BYTES), (byte) 0);
    Files.write(segmentFile, content, StandardOpenOption.WRITE);
  }

  private List<Path> listSegmentFiles() throws IOException {
    return directory.listFiles().stream()
        .filter(name -> name.startsWith("segment"))
        .map(directory.getPath()::resolve)
        .toList();
  }
}
