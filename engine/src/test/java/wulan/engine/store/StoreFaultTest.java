package wulan.engine.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.engine.store.TestIndices.SHARD_ID;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import wulan.engine.document.IndexSchemas;
import wulan.engine.store.file.StoreDirectory;
import wulan.engine.store.transfer.ShardDirectory;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ReadFailedException;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.ShardStore.PinnedCommit;
import wulan.engineapi.store.StoreFile;
import wulan.engineapi.store.StoreRefusedException;
import wulan.runtime.ShardId;
import wulan.runtime.disk.CorruptDataException;
import wulan.runtime.memory.MemoryBudgets;
import wulan.state.index.IndexMetadata;

class StoreFaultTest {
  private static final int ID_COUNT = 400;

  /** Gives an index of several blocks, so that opening it does not read the first. */
  private static final int LARGE_ID_COUNT = 10_000;

  @TempDir Path directory;
  private FaultyDirectory faults;
  private final IndexSchemas schemas = new IndexSchemas();
  private final IndexMetadata index = TestIndices.createIndex("{\"title\": {\"type\": \"text\"}}");

  @Test
  void recoversACommitAtOrAfterTheLastCompletedOneAfterACrashAtAnyStep() throws IOException {
    List<Predicate<String>> lostEntries =
        List.of(_ -> false, _ -> true, name -> name.startsWith("segment"));
    boolean crashed = true;
    for (int run = 0; crashed; run++) {
      int stepCount = run / lostEntries.size();
      Path root = directory.resolve("run" + run);
      long durableSeqNo = -1;
      try (LuceneStoreProvider provider =
          TestIndices.createProvider(root, path -> createFaults(path).crashAfter(stepCount))) {
        ShardStore store = provider.openStore(SHARD_ID, index);
        for (int endSeqNo : new int[] {400, 450, 700}) {
          applyOperations(store, durableSeqNo + 1, endSeqNo);
          durableSeqNo = store.commitStore(new byte[0]).seqNo();
        }
      } catch (IOException exception) {
        assertThat(exception).hasMessageContaining("simulated crash");
      }
      crashed = faults.hasCrashed();
      faults.losePower(lostEntries.get(run % lostEntries.size()));
      assertThat(verifyStore(root)).isGreaterThanOrEqualTo(durableSeqNo);
    }
  }

  @Test
  void opensTheOldOrTheNewCommitAfterACrashAtAnyStepOfAnInstallation() throws IOException {
    Path received = findShard(createStore("received", 500)).getIndexPath();
    for (int step = 0; step < 4; step++) {
      Path root = createStore("step" + step, 100);
      ShardDirectory shard = findShard(root);
      Files.createDirectory(shard.getStagingPath());
      for (Path file : listFiles(received)) {
        Files.copy(file, shard.getStagingPath().resolve(file.getFileName()));
      }
      if (step >= 1) {
        Files.move(shard.getStagingPath(), shard.getInstalledPath());
      }
      if (step == 2) {
        Files.delete(listFiles(shard.getIndexPath()).getFirst());
      } else if (step == 3) {
        IOUtils.rm(shard.getIndexPath());
      }
      assertThat(verifyStore(root)).isEqualTo(step == 0 ? 99 : 499);
    }
  }

  @Test
  void refusesToOpenAStoreWithAMissingOrTruncatedFile() throws IOException {
    for (int fault = 0; fault < 4; fault++) {
      Path root = createStore("fault" + fault, 100);
      // The commit file and its mirror, or the segment.
      List<Path> files = listFiles(findShard(root).getIndexPath());
      files = fault % 2 == 0 ? files.subList(0, 2) : files.subList(2, 3);
      if (fault < 2) {
        Files.delete(files.getFirst());
      } else {
        for (Path file : files) {
          Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 1));
        }
      }
      assertThatThrownBy(() -> verifyStore(root)).isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void neverReturnsOrMergesACorruptSource() throws IOException {
    Path root = createStore("corrupt", 100);
    corruptSegment(root, "motor 42");
    try (LuceneStoreProvider provider = new LuceneStoreProvider(root, schemas)) {
      ShardStore store = provider.openStore(SHARD_ID, index);
      assertThatThrownBy(() -> store.getDocument("id42", true))
          .isInstanceOf(CorruptRecordException.class);
      assertThatThrownBy(() -> store.forceMerge(1)).isInstanceOf(CorruptRecordException.class);
      assertThatThrownBy(store::pinLastCommit).hasMessageContaining("document [id42]");
      assertThat(store.findFault().kind()).isEqualTo(ShardStore.Fault.Kind.CORRUPT_RECORDS);
    }
  }

  @Test
  void flushesTheTailAloneWhenASmallSegmentHasACorruptRecord() throws IOException {
    Path root = createStore("corrupt", 100);
    corruptSegment(root, "motor 42");
    try (LuceneStoreProvider provider = new LuceneStoreProvider(root, schemas)) {
      ShardStore store = provider.openStore(SHARD_ID, index);
      applyOperations(store, 100, 200);
      store.commitStore(new byte[0]);
      assertThat(store.findFault().kind()).isEqualTo(ShardStore.Fault.Kind.CORRUPT_RECORDS);
    }
    assertThat(verifyStore(root)).isEqualTo(199);
  }

  /** The reads that can find a bad block of an index. */
  enum IndexReader {
    SEARCH,
    MERGE,
    SCRUBBER
  }

  @ParameterizedTest
  @EnumSource
  void aCorruptIndexBlockFailsTheStoreAndReopeningRepairsIt(IndexReader reader) throws IOException {
    Path root = createLargeStore("corrupt");
    try (FileChannel segment =
        FileChannel.open(
            listFiles(findShard(root).getIndexPath()).getLast(), StandardOpenOption.WRITE)) {
      segment.write(ByteBuffer.allocate(4096), 4096);
    }
    try (LuceneStoreProvider provider = new LuceneStoreProvider(root, schemas)) {
      LuceneShardStore store = (LuceneShardStore) provider.openStore(SHARD_ID, index);
      readIndex(reader, provider, store, CorruptDataException.class);

      assertThat(store.findFault().kind()).isEqualTo(ShardStore.Fault.Kind.CORRUPT);
      assertThat(provider.acquireSnapshot(SHARD_ID)).isNull();
      store.close();
      provider.openStore(SHARD_ID, index);
      assertThat(countTitlePostings(provider)).isEqualTo(2L * LARGE_ID_COUNT);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"SEARCH", "MERGE"})
  void anUnreadableIndexBlockFailsOnlyItsStore(IndexReader reader) throws IOException {
    Path root = createLargeStore("unreadable");
    try (LuceneStoreProvider provider = TestIndices.createProvider(root, this::createFaults)) {
      ShardStore other = provider.openStore(new ShardId(index.uuid(), 0), index);
      LuceneShardStore store = (LuceneShardStore) provider.openStore(SHARD_ID, index);
      faults.isUnreadable = (name, offset) -> name.startsWith("segment") && offset < 4096;
      readIndex(reader, provider, store, ReadFailedException.class);

      assertThat(store.findFault().kind()).isEqualTo(ShardStore.Fault.Kind.UNREADABLE);
      assertThat(store.findFault().description()).contains("Input/output error");
      assertThatThrownBy(() -> store.getDocument("id1", false))
          .isInstanceOf(ReadFailedException.class);
      applyOperations(other, 0, 10);
      assertThat(other.findFault()).isNull();
    }
  }

  @Test
  void reportsAnUnreadableBlockAsAFailedReadWhenItOpensOrFetches() throws IOException {
    Path root = createStore("unreadable", 100);
    try (LuceneStoreProvider provider = TestIndices.createProvider(root, this::createFaults)) {
      ShardStore store = provider.openStore(SHARD_ID, index);
      store.getDocument("id41", true);
      faults.isUnreadable = (_, _) -> true;

      assertThatThrownBy(() -> store.getDocument("id42", true))
          .isInstanceOf(ReadFailedException.class)
          .hasMessageContaining("Input/output error");
    }
    try (LuceneStoreProvider provider = TestIndices.createProvider(root, _ -> faults)) {
      assertThatThrownBy(() -> provider.openStore(SHARD_ID, index))
          .isInstanceOf(ReadFailedException.class)
          .hasMessageContaining("Input/output error");
    }
  }

  @Test
  void rebuildsAnIndexThatIsStillUnreadableWhenTheStoreReopens() throws IOException {
    Path root = createLargeStore("unreadable");
    String segmentName =
        listFiles(findShard(root).getIndexPath()).getLast().getFileName().toString();
    try (LuceneStoreProvider provider =
        TestIndices.createProvider(root, path -> faults == null ? createFaults(path) : faults)) {
      ShardStore store = provider.openStore(SHARD_ID, index);
      faults.isUnreadable =
          (name, offset) -> name.equals(segmentName) && offset > 0 && offset < 4096;
      assertThatThrownBy(() -> countTitlePostings(provider))
          .hasStackTraceContaining("Input/output error");
      store.close();

      provider.openStore(SHARD_ID, index);

      assertThat(countTitlePostings(provider)).isEqualTo(2L * LARGE_ID_COUNT);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void mapsNoFile() throws IOException {
    try (LuceneStoreProvider provider =
        new LuceneStoreProvider(createLargeStore("large"), schemas)) {
      provider.openStore(SHARD_ID, index).getDocument("id7", true);
      countTitlePostings(provider);

      assertThat(Files.readString(Path.of("/proc/self/maps")))
          .doesNotContain(directory.getFileName().toString());
    }
  }

  @Test
  void neverAnswersFromAnyCorruptRangeOfASegment() throws IOException {
    Path root = createStore("ranges", ID_COUNT);
    Path segment = listFiles(findShard(root).getIndexPath()).getLast();
    byte[] intact = Files.readAllBytes(segment);
    int refusedCount = 0;
    for (int offset = 0; offset + 512 < intact.length; offset += 512) {
      Path copy = directory.resolve("offset" + offset);
      TestIndices.copyDirectory(root, copy);
      byte[] content = intact.clone();
      Arrays.fill(content, offset, offset + 512, (byte) 0);
      Files.write(copy.resolve(root.relativize(segment)), content);
      try {
        assertThat(verifyStore(copy)).isEqualTo(ID_COUNT - 1);
      } catch (CorruptDataException | CorruptRecordException _) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isGreaterThan(20);
  }

  @Test
  void refusesAMergeFlushOrCommitThatDoesNotFitAndKeepsServing() throws IOException {
    Path root = createStore("full", 100);
    try (LuceneStoreProvider provider = TestIndices.createProvider(root, this::createFaults)) {
      ShardStore store = provider.openStore(SHARD_ID, index);
      long endSeqNo = 100;
      for (boolean isReported : new boolean[] {true, false, false}) {
        faults.usableBytes = isReported ? 100 : Long.MAX_VALUE;
        faults.failsWrites = !isReported;
        assertThatThrownBy(() -> store.forceMerge(1)).isInstanceOf(StoreRefusedException.class);
        applyOperations(store, endSeqNo, endSeqNo + 50);
        endSeqNo += 50;
        assertThatThrownBy(() -> store.commitStore(new byte[0]))
            .isInstanceOf(StoreRefusedException.class);
        assertThat(listFiles(findShard(root).getIndexPath())).hasSize(3);
      }
      store.refreshReader();
      try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID)) {
        assertThat(TestIndices.listVisibleIds(snapshot)).isEqualTo(listExpectedIds(249));
      }
      assertThat(store.findFault()).isNull();

      faults.failsWrites = false;
      store.commitStore(new byte[0]);
      faults.failsWrites = true;
      assertThatThrownBy(() -> store.commitStore(new byte[0]))
          .isInstanceOf(StoreRefusedException.class);
    }
    assertThat(verifyStore(root)).isEqualTo(249);
  }

  @Test
  void deletesReplacedSegmentsAfterRefusedFileCopies() throws IOException {
    Path root = createStore("refused", ID_COUNT);
    corruptSegment(root, "motor 42");
    try (LuceneStoreProvider provider = new LuceneStoreProvider(root, schemas)) {
      ShardStore store = provider.openStore(SHARD_ID, index);
      assertThatThrownBy(() -> store.getDocument("id42", true))
          .isInstanceOf(CorruptRecordException.class);
      for (int seqNo = ID_COUNT; seqNo < ID_COUNT + 30; seqNo++) {
        applyOperations(store, seqNo, seqNo + 1);
        store.refreshReader();
        store.commitStore(new byte[0]);
        assertThatThrownBy(store::pinLastCommit).isInstanceOf(CorruptRecordException.class);
      }

      TestIndices.waitUntil(() -> listFiles(findShard(root).getIndexPath()).size() == 4);
    }
  }

  @Test
  void keepsTheTailsOfManyShardsWithinTheNodeBudget() throws IOException {
    long budgetBytes = 1 << 20;
    StoreMaintenance maintenance = TestIndices.createMaintenance(budgetBytes, 100_000);
    LuceneStoreProvider provider =
        new LuceneStoreProvider(directory, schemas, maintenance, StoreDirectory::new);
    try (provider) {
      List<ShardStore> stores = new ArrayList<>();
      for (int number = 0; number < 10; number++) {
        stores.add(provider.openStore(new ShardId(index.uuid(), number), index));
      }
      for (int seqNo = 0; seqNo < 3000; seqNo += 20) {
        for (ShardStore store : stores) {
          applyOperations(store, seqNo, seqNo + 20);
          assertThat(maintenance.getUsedBytes()).isLessThan(4 * budgetBytes);
        }
      }
    }
    assertThat(maintenance.getUsedBytes()).isZero();
  }

  @Test
  void boundsTheHeapThatLongLivedSnapshotsKeep() throws IOException {
    long budgetBytes = 1 << 19;
    StoreMaintenance maintenance = TestIndices.createMaintenance(budgetBytes, 100_000);
    try (LuceneStoreProvider provider =
        new LuceneStoreProvider(directory, schemas, maintenance, StoreDirectory::new)) {
      ShardStore store = provider.openStore(SHARD_ID, index);
      List<ShardSnapshot> snapshots = new ArrayList<>();
      for (int seqNo = 0; seqNo < 20_000; seqNo += 250) {
        applyOperations(store, seqNo, seqNo + 250);
        store.refreshReader();
        snapshots.add(provider.acquireLongLivedSnapshot(SHARD_ID));
      }
      store.commitStore(new byte[0]);
      assertThat(maintenance.getPinnedBytes()).isBetween(1L, 4 * budgetBytes);
      for (int position = 0; position < snapshots.size(); position++) {
        try (ShardSnapshot snapshot = snapshots.get(position)) {
          assertThat(TestIndices.listVisibleIds(snapshot))
              .isEqualTo(listExpectedIds(250L * position + 249));
        }
      }
      store.close();
      assertThat(maintenance.getPinnedBytes()).isZero();
    }
  }

  @Test
  void countsAFlushedTailInTheNodeMemoryUntilItsLastSnapshotIsClosed() throws IOException {
    MemoryBudgets memory = new MemoryBudgets();
    StoreMaintenance maintenance =
        memory.callBound(() -> TestIndices.createMaintenance(1 << 30, 100_000));
    try (LuceneStoreProvider provider =
        new LuceneStoreProvider(directory, schemas, maintenance, StoreDirectory::new)) {
      ShardStore store = provider.openStore(SHARD_ID, index);
      applyOperations(store, 0, 250);
      store.refreshReader();
      long tailBytes = maintenance.getUsedBytes();
      long pinnedReservedBytes;
      try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID)) {
        assertThat(snapshot.hasSealedTail()).isFalse();
        store.commitStore(new byte[0]);
        store.refreshReader();
        assertThat(snapshot.hasSealedTail()).isTrue();
        pinnedReservedBytes = memory.heap.getUsedBytes();
      }
      store.close();
      assertThat(pinnedReservedBytes - memory.heap.getUsedBytes()).isGreaterThan(tailBytes);
    }
  }

  @Test
  void commitsAMergeThatFollowsTheLastCommit() throws IOException {
    try (LuceneStoreProvider provider = new LuceneStoreProvider(directory, schemas)) {
      ShardStore store = provider.openStore(SHARD_ID, index);
      applyOperations(store, 0, ID_COUNT);
      store.commitStore(new byte[0]);
      applyOperations(store, ID_COUNT, ID_COUNT + 170);
      store.commitStore(new byte[] {7});
      // A search switches the shard to the policy that merges these two segments.
      provider.acquireSnapshot(SHARD_ID).close();
      while (listFiles(findShard(directory).getIndexPath()).size() > 3) {
        store.refreshReader();
      }
      assertThat(store.getLastCommit().metadata()).containsExactly(7);
    }
    assertThat(verifyStore(directory)).isEqualTo(ID_COUNT + 169);
  }

  @Test
  void deletesReplacedFilesWhenTheirPinIsClosed() throws IOException {
    Path root = createStore("pinned", 100);
    Path indexPath = findShard(root).getIndexPath();
    try (LuceneStoreProvider provider = new LuceneStoreProvider(root, schemas)) {
      ShardStore store = provider.openStore(SHARD_ID, index);
      PinnedCommit pinned = store.pinLastCommit();
      applyOperations(store, 100, 200);
      store.commitStore(new byte[0]);
      store.refreshReader();
      List<Path> pinnedFiles =
          pinned.listFiles().stream().map(StoreFile::name).map(indexPath::resolve).toList();
      assertThat(pinnedFiles).allMatch(Files::exists);
      pinned.close();
      // Segments are closed in the background.
      while (pinnedFiles.stream().anyMatch(Files::exists)) {
        Thread.onSpinWait();
      }
      assertThat(listFiles(indexPath)).hasSize(3);
    }
  }

  private FaultyDirectory createFaults(Path path) {
    faults = new FaultyDirectory(path);
    return faults;
  }

  private static void readIndex(
      IndexReader reader,
      LuceneStoreProvider provider,
      LuceneShardStore store,
      Class<?> expectedType)
      throws IOException {
    switch (reader) {
      case SEARCH ->
          assertThatThrownBy(() -> countTitlePostings(provider))
              .hasStackTraceContaining(expectedType.getSimpleName());
      case MERGE -> assertThatThrownBy(() -> store.forceMerge(1)).isInstanceOf(expectedType);
      case SCRUBBER -> {
        try (StoreScrubber _ = new StoreScrubber(List.of(store), 1)) {
          TestIndices.waitUntil(() -> store.findFault() != null);
        }
      }
    }
  }

  /** Reads every posting and position of the field. */
  private static long countTitlePostings(LuceneStoreProvider provider) throws IOException {
    long count = 0;
    try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID)) {
      for (LeafReaderContext leaf : snapshot.getReader().leaves()) {
        TermsEnum terms = leaf.reader().terms("title").iterator();
        while (terms.next() != null) {
          PostingsEnum postings = terms.postings(null, PostingsEnum.POSITIONS);
          while (postings.nextDoc() != PostingsEnum.NO_MORE_DOCS) {
            count += postings.nextPosition() < 2 ? 1 : 0;
          }
        }
      }
    }
    return count;
  }

  /** Creates one segment of {@link #LARGE_ID_COUNT} documents and one tombstone. */
  private Path createLargeStore(String name) throws IOException {
    Path root = directory.resolve(name);
    try (LuceneStoreProvider provider = new LuceneStoreProvider(root, schemas)) {
      ShardStore store = provider.openStore(SHARD_ID, index);
      store.applyOperations(
          index,
          LongStream.rangeClosed(0, LARGE_ID_COUNT)
              .mapToObj(
                  seqNo ->
                      TestIndices.createOperation(
                          index,
                          seqNo,
                          "id" + seqNo,
                          seqNo == 0 ? null : "{\"title\":\"motor " + seqNo + "\"}"))
              .toList());
      store.forceMerge(1);
      store.commitStore(new byte[0]);
      // Replaced segments are deleted in the background, and must not be the ones corrupted.
      TestIndices.waitUntil(() -> listFiles(findShard(root).getIndexPath()).size() == 3);
    }
    return root;
  }

  /** Flips one bit of {@code marker} in every file that has it. */
  private static void corruptSegment(Path root, String marker) throws IOException {
    for (Path file : listFiles(findShard(root).getIndexPath())) {
      byte[] content = Files.readAllBytes(file);
      int offset = new String(content, StandardCharsets.ISO_8859_1).indexOf(marker);
      if (offset >= 0) {
        content[offset] ^= 1;
        Files.write(file, content, StandardOpenOption.WRITE);
      }
    }
  }

  private Path createStore(String name, int operationCount) throws IOException {
    Path root = directory.resolve(name);
    try (LuceneStoreProvider provider = new LuceneStoreProvider(root, schemas)) {
      ShardStore store = provider.openStore(SHARD_ID, index);
      applyOperations(store, 0, operationCount);
      store.commitStore(new byte[0]);
    }
    return root;
  }

  /** Checks that the store holds exactly the operations of its commit, and returns its seqNo. */
  private long verifyStore(Path root) throws IOException {
    try (LuceneStoreProvider provider = new LuceneStoreProvider(root, schemas)) {
      ShardStore store = provider.openStore(SHARD_ID, index);
      long committedSeqNo = store.getLastCommit().seqNo();
      for (Operation operation : listLatestOperations(committedSeqNo)) {
        assertThat(store.getDocument(operation.id(), false).seqNo()).isEqualTo(operation.seqNo());
      }
      try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID)) {
        assertThat(TestIndices.listVisibleIds(snapshot)).isEqualTo(listExpectedIds(committedSeqNo));
      }
      return committedSeqNo;
    }
  }

  private List<Operation> listLatestOperations(long lastSeqNo) {
    return LongStream.rangeClosed(Math.max(0, lastSeqNo - ID_COUNT + 1), lastSeqNo)
        .mapToObj(this::createOperation)
        .toList();
  }

  private List<String> listExpectedIds(long lastSeqNo) {
    return listLatestOperations(lastSeqNo).stream()
        .filter(operation -> !operation.isDelete())
        .map(Operation::id)
        .toList();
  }

  private void applyOperations(ShardStore store, long fromSeqNo, long toSeqNo) throws IOException {
    store.applyOperations(
        index, LongStream.range(fromSeqNo, toSeqNo).mapToObj(this::createOperation).toList());
  }

  private Operation createOperation(long seqNo) {
    String source = seqNo % 11 == 0 ? null : "{\"title\":\"motor " + seqNo + "\"}";
    return TestIndices.createOperation(index, seqNo, "id" + seqNo % ID_COUNT, source);
  }

  private static ShardDirectory findShard(Path root) throws IOException {
    return new ShardDirectory(listFiles(root).getFirst());
  }

  private static List<Path> listFiles(Path path) throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files.sorted().toList();
    }
  }
}
