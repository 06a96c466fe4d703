package wulan.engine.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static wulan.engine.store.ListingHistory.INDEX;
import static wulan.engine.store.TestIndices.SHARD_ID;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.StoredDocument;

/** One sector with tombstones of a shard's only in-sync copy is damaged. */
class TombstoneParityTest {
  private static final int SECTOR_BYTES = 4096;

  private final List<Operation> tombstones = new ArrayList<>();
  private LuceneStoreProvider provider;
  private FaultyDirectory directory;
  private ShardStore store;
  private Path segmentPath;

  @BeforeEach
  void createProvider(@TempDir Path root) throws IOException {
    provider = TestIndices.createProvider(root, path -> directory = new FaultyDirectory(path));
  }

  @AfterEach
  void closeProvider() throws IOException {
    provider.close();
  }

  /** 6,000 tombstones fill three stripes. A pin copies the segment, and an export merges it. */
  @ParameterizedTest
  @CsvSource({"1,0,true", "1,0,false", "6000,0,true", "6000,2400,false", "6000,5999,true"})
  void restoresTheTombstonesOfAZeroedSector(int count, int damagedIndex, boolean pins)
      throws IOException {
    writeSegment(count);

    // The second round needs the parity of the rewritten segment.
    for (int round = 0; round < 2; round++) {
      int start = findOffset(damagedIndex) / SECTOR_BYTES * SECTOR_BYTES;
      byte[] content = Files.readAllBytes(segmentPath);
      Arrays.fill(content, start, start + SECTOR_BYTES, (byte) 0);
      Files.write(segmentPath, content);
      openStore();
      verifyTombstones();
      assertThat(store.findFault()).isNotNull();

      (pins ? store.pinLastCommit() : store.exportLastCommit()).close();

      verifyTombstones();
      assertThat(store.findFault()).isNull();
      closeStore();
    }
  }

  @Test
  void restoresAnUnreadableTombstone() throws IOException {
    writeSegment(100);
    openStore();
    directory.unreadableByte =
        new FaultyDirectory.FileOffset(segmentPath.getFileName().toString(), findOffset(50));

    verifyTombstones();
    store.pinLastCommit().close();
    verifyTombstones();
  }

  private void writeSegment(int tombstoneCount) throws IOException {
    openStore();
    for (int index = 0; index < tombstoneCount; index++) {
      tombstones.add(TestIndices.createOperation(INDEX, index, "sold" + index, null));
    }
    store.applyOperations(INDEX, tombstones);
    store.commitStore(new byte[0]);
    store.forceMerge(1);
    closeStore();
  }

  private void verifyTombstones() throws IOException {
    for (Operation tombstone : tombstones) {
      StoredDocument found = store.findReplacedVersion(tombstone.id());
      assertThat(found).isEqualTo(StoredDocument.fromOperation(tombstone, false));
    }
  }

  private int findOffset(int tombstoneIndex) throws IOException {
    return Files.readString(segmentPath, ISO_8859_1).indexOf("sold" + tombstoneIndex + "\0\0");
  }

  private void openStore() throws IOException {
    store = provider.openStore(SHARD_ID, INDEX);
    store.setSoleCopy(true);
  }

  private void closeStore() throws IOException {
    store.commitStore(new byte[0]);
    segmentPath = directory.getPath().resolve(store.listCommittedFiles().getLast());
    store.close();
  }
}
