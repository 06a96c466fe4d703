package wulan.engine.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.engine.store.ListingHistory.INDEX;
import static wulan.engine.store.TestIndices.SHARD_ID;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import org.apache.lucene.codecs.CodecUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.engine.store.file.BlockFile;
import wulan.engine.store.file.ReadableFile;
import wulan.engine.store.file.SectionEntry;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.ShardStore;
import wulan.runtime.disk.CorruptDataException;

/** Corrupts a segment that has tombstones, large values and deleted documents. */
class SegmentCorruptionTest {
  private static final int ID_COUNT = 600;
  private static final int RANGE_BYTES = 16 << 10;
  private static final int SECTOR_BYTES = 4096;

  @TempDir Path root;

  private final ListingHistory history = new ListingHistory(1, ID_COUNT);
  private LuceneStoreProvider provider;
  private FaultyDirectory directory;
  private BiPredicate<String, Long> isUnreadable = (_, _) -> false;
  private Path segmentFile;

  @BeforeEach
  void createStore() throws IOException {
    provider =
        TestIndices.createProvider(
            root,
            path -> {
              directory = new FaultyDirectory(path);
              directory.isUnreadable = isUnreadable;
              return directory;
            });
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
        zeroRange(intact, offset, RANGE_BYTES);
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
    zeroRange(Files.readAllBytes(segmentFile), 64, RANGE_BYTES);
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

  @ParameterizedTest
  @ValueSource(strings = {"tables", "dictionary", "tables.parity", "tables,tables.parity"})
  void servesAndRewritesASegmentWithACorruptSection(String sectionNames) throws IOException {
    String name = segmentFile.getFileName().toString();
    corruptSections(sectionNames.split(",", -1));

    ShardStore store = provider.openStore(SHARD_ID, INDEX);

    history.verifyDocuments(store, history.getLastSeqNo());
    store.verifyFile(name);
    try (ShardStore.PinnedCommit pin = store.pinLastCommit()) {
      assertThat(pin.listFiles()).noneMatch(file -> file.name().equals(name));
    }
    assertThat(store.findFault()).isNull();
    history.verifyDocuments(store, history.getLastSeqNo());
  }

  @Test
  void readsACorruptDictionaryWithoutParityFromAnotherSegment() throws IOException {
    try (ShardStore store = provider.openStore(SHARD_ID, INDEX)) {
      // The heads are long enough for compression, and too few for a merge.
      String source = "{\"title\":\"" + "motor ".repeat(160) + "\"}";
      for (int number = 0; number < 80; number++) {
        store.applyOperations(INDEX, List.of(history.addSource("new" + number, source)));
      }
      store.commitStore(new byte[0]);
    }
    corruptSections("dictionary", "dictionary.parity");

    ShardStore store = provider.openStore(SHARD_ID, INDEX);

    history.verifyDocuments(store, history.getLastSeqNo());
    assertThat(store.findFault().kind()).isEqualTo(ShardStore.Fault.Kind.CORRUPT_RECORDS);
  }

  @Test
  void servesASegmentWithAnyCorruptSectorOutsideItsRecords() throws IOException {
    byte[] intact = Files.readAllBytes(segmentFile);
    for (int offset = (int) findSection("tables").offset();
        offset < intact.length;
        offset += SECTOR_BYTES / 2) {
      zeroRange(intact, offset, SECTOR_BYTES);
      try (ShardStore store = provider.openStore(SHARD_ID, INDEX)) {
        history.verifyDocuments(store, history.getLastSeqNo());
      }
    }
    zeroRange(intact, 0, SECTOR_BYTES);
    history.verifyDocuments(provider.openStore(SHARD_ID, INDEX), history.getLastSeqNo());
  }

  @Test
  void servesAStoreWhoseCommitFileIdTableAndLastSectorAreUnreadable() throws IOException {
    long tablesOffset = findSection("tables").offset();
    // The sector has the trailer of the table of contents, which precedes the checksum table.
    long length = Files.size(segmentFile);
    long sectorIndex = (length - Math.ceilDiv(length, (64 << 10) + 4) * 4 - 8) / SECTOR_BYTES;
    isUnreadable =
        (name, offset) ->
            name.startsWith("commit")
                || (segmentFile.endsWith(name)
                    && (offset == tablesOffset || offset / SECTOR_BYTES == sectorIndex));

    ShardStore store = provider.openStore(SHARD_ID, INDEX);

    history.verifyDocuments(store, history.getLastSeqNo());
    assertThat(store.findFault().kind()).isEqualTo(ShardStore.Fault.Kind.UNREADABLE_RECORDS);
  }

  @Test
  void servesASegmentWhoseCorruptHeaderNamesLayout2() throws IOException {
    flipBit(segmentFile, CodecUtil.headerLength("WulanSegment") - 1);

    history.verifyDocuments(provider.openStore(SHARD_ID, INDEX), history.getLastSeqNo());
  }

  /** Each open must restore both files, or the next corruption would leave no intact one. */
  @Test
  void opensAStoreWhoseCommitFileOrMirrorIsCorrupt() throws IOException {
    for (String prefix : List.of("commit", "mirror", "commit")) {
      flipBit(findFile(prefix), 30);

      assertThat(provider.describeStore(SHARD_ID).commit().seqNo())
          .isEqualTo(history.getLastSeqNo());
      try (ShardStore store = provider.openStore(SHARD_ID, INDEX)) {
        history.verifyDocuments(store, history.getLastSeqNo());
      }
    }
  }

  @Test
  void keepsTheFilesOfAStoreWhoseCommitFileAndMirrorAreCorrupt() throws IOException {
    flipBit(findFile("commit"), 30);
    flipBit(findFile("mirror"), 30);
    List<String> names = directory.listFiles();

    assertThatThrownBy(() -> provider.openStore(SHARD_ID, INDEX))
        .isInstanceOf(CorruptDataException.class);
    assertThat(directory.listFiles()).isEqualTo(names);
  }

  private void corruptSections(String... sectionNames) throws IOException {
    for (String sectionName : sectionNames) {
      SectionEntry section = findSection(sectionName);
      flipBit(segmentFile, (int) (section.offset() + section.length() / 2));
    }
  }

  private SectionEntry findSection(String sectionName) throws IOException {
    try (ReadableFile file = new ReadableFile(directory, segmentFile.getFileName().toString())) {
      return BlockFile.readContents(file).sections().stream()
          .filter(entry -> entry.name().equals(sectionName))
          .findAny()
          .orElseThrow();
    }
  }

  private Path findFile(String prefix) throws IOException {
    return directory
        .getPath()
        .resolve(
            directory.listFiles().stream()
                .filter(name -> name.startsWith(prefix))
                .findAny()
                .orElseThrow());
  }

  private static void flipBit(Path file, int offset) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[offset] ^= 1;
    Files.write(file, content, StandardOpenOption.WRITE);
  }

  private void zeroRange(byte[] intact, int offset, int length) throws IOException {
    byte[] content = intact.clone();
    Arrays.fill(content, offset, Math.min(content.length, offset + length), (byte) 0);
    Files.write(segmentFile, content, StandardOpenOption.WRITE);
  }

  private List<Path> listSegmentFiles() throws IOException {
    return directory.listFiles().stream()
        .filter(name -> name.startsWith("segment"))
        .map(directory.getPath()::resolve)
        .toList();
  }
}
