package wulan.engine.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.engine.store.TestIndices.SHARD_ID;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.engine.document.IndexSchemas;
import wulan.replication.CorruptRecordException;
import wulan.replication.Operation;
import wulan.replication.ShardStore;
import wulan.replication.ShardStore.PinnedCommit;
import wulan.replication.ShardStore.StoreFile;
import wulan.replication.StoredDocument;
import wulan.runtime.CorruptDataException;
import wulan.runtime.ShardId;
import wulan.state.IndexMetadata;

class StoreFaultTest {
  private static final int ID_COUNT = 400;

  @TempDir Path directory;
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
      AtomicReference<CrashingDirectory> faults = new AtomicReference<>();
      long durableSeqNo = -1;
      try (LuceneStoreProvider provider =
          new LuceneStoreProvider(
              root,
              schemas,
              new StoreMaintenance(StoreMaintenance.Limits.createDefault()),
              files -> faults.updateAndGet(_ -> new CrashingDirectory(files, stepCount)))) {
        ShardStore store = provider.openStore(SHARD_ID, index);
        for (int endSeqNo : new int[] {400, 450, 700}) {
          applyOperations(store, durableSeqNo + 1, endSeqNo);
          durableSeqNo = store.commitStore(new byte[0]).seqNo();
        }
      } catch (IOException exception) {
        assertThat(exception).hasMessageContaining("simulated crash");
      }
      crashed = faults.get().hasCrashed();
      faults
          .get()
          .losePower(findShard(root).getIndexPath(), lostEntries.get(run % lostEntries.size()));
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
      Path file = listFiles(findShard(root).getIndexPath()).get(fault % 2);
      if (fault < 2) {
        Files.delete(file);
      } else {
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 1));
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergeOrScrubberFindsCorruptLuceneFilesAndReopeningRepairsThem(boolean scrubs)
      throws IOException {
    Path root = createStore("corrupt", ID_COUNT);
    try (LuceneStoreProvider provider = new LuceneStoreProvider(root, schemas)) {
      LuceneShardStore store = (LuceneShardStore) provider.openStore(SHARD_ID, index);
      applyOperations(store, ID_COUNT, ID_COUNT + 30);
      store.commitStore(new byte[0]);
      corruptSegment(root, "BlockTreeTermsDict");
      if (scrubs) {
        try (StoreScrubber _ = new StoreScrubber(List.of(store), 1)) {
          while (store.findFault() == null) {
            Thread.onSpinWait();
          }
        }
      } else {
        assertThatThrownBy(() -> store.forceMerge(1)).hasMessageContaining("checksum");
      }
      assertThat(store.findFault().kind()).isEqualTo(ShardStore.Fault.Kind.CORRUPT);
      assertThat(provider.acquireSnapshot(SHARD_ID)).isNull();
    }
    assertThat(verifyStore(root)).isEqualTo(ID_COUNT + 29);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void mapsTheRecordsOfALargeSegmentWithoutReadAheadAndMergesThem() throws IOException {
    String source = "{\"title\":\"" + "motor ".repeat(5000) + "\"}";
    try (LuceneStoreProvider provider = new LuceneStoreProvider(directory, schemas)) {
      ShardStore store = provider.openStore(SHARD_ID, index);
      for (int seqNo = 0; seqNo < 120; seqNo++) {
        store.applyOperations(
            index, List.of(TestIndices.createOperation(index, seqNo, "id" + seqNo, source)));
        if (seqNo == 100) {
          store.commitStore(new byte[0]);
        }
      }
      store.forceMerge(1);
      assertThat(store.getDocument("id7", true).source())
          .asString(StandardCharsets.UTF_8)
          .isEqualTo(source);
      assertThat(Files.readString(Path.of("/proc/self/smaps")).split("(?=\\n[0-9a-f]+-)", -1))
          .anyMatch(
              mapping ->
                  mapping.contains(directory.getFileName().toString()) && mapping.contains(" rr "));
    }
  }

  @Test
  void neverAnswersALookupFromACorruptTable() throws IOException {
    Path root = createStore("tables", ID_COUNT);
    Path segment = listFiles(findShard(root).getIndexPath()).getLast();
    byte[] intact = Files.readAllBytes(segment);
    int refusedCount = 0;
    try (LuceneStoreProvider provider = new LuceneStoreProvider(root, schemas)) {
      ShardStore store = provider.openStore(SHARD_ID, index);
      for (int offset = 0; offset + 512 < intact.length; offset += 512) {
        byte[] content = intact.clone();
        Arrays.fill(content, offset, offset + 512, (byte) 0);
        Files.write(segment, content, StandardOpenOption.WRITE);
        for (Operation operation : listLatestOperations(ID_COUNT - 1)) {
          try {
            assertThat(store.getDocument(operation.id(), false))
                .extracting(StoredDocument::seqNo)
                .isEqualTo(operation.seqNo());
          } catch (CorruptDataException | CorruptRecordException _) {
            refusedCount++;
          }
        }
      }
    }
    assertThat(refusedCount).isGreaterThan(ID_COUNT);
  }

  @Test
  void keepsServingWhenAMergeCannotWriteButNotWhenAFlushCannot() throws IOException {
    Path root = createStore("full", 100);
    AtomicBoolean diskFull = new AtomicBoolean(true);
    UnaryOperator<Directory> wrapper =
        files ->
            new FilterDirectory(files) {
              @Override
              public IndexOutput createOutput(String name, IOContext context) throws IOException {
                return WriteProgress.observeOutput(
                    in.createOutput(name, context),
                    100,
                    () -> {
                      if (diskFull.get()) {
                        throw new IOException("No space left on device");
                      }
                    });
              }
            };
    try (LuceneStoreProvider provider =
        new LuceneStoreProvider(
            root,
            schemas,
            new StoreMaintenance(StoreMaintenance.Limits.createDefault()),
            wrapper)) {
      ShardStore store = provider.openStore(SHARD_ID, index);
      assertThatThrownBy(() -> store.forceMerge(1)).hasMessageContaining("No space left");
      assertThat(listFiles(findShard(root).getIndexPath())).hasSize(2);
      diskFull.set(false);
      applyOperations(store, 100, 200);
      store.commitStore(new byte[0]);
      diskFull.set(true);
      applyOperations(store, 200, 300);
      assertThatThrownBy(() -> store.commitStore(new byte[0]))
          .hasMessageContaining("No space left");
      assertThatThrownBy(store::refreshReader).hasMessageContaining("the store has failed");
    }
    assertThat(verifyStore(root)).isEqualTo(199);
  }

  @Test
  void keepsTheTailsOfManyShardsWithinTheNodeBudget() throws IOException {
    long budgetBytes = 1 << 20;
    StoreMaintenance maintenance =
        new StoreMaintenance(new StoreMaintenance.Limits(budgetBytes, 100_000, 100_000));
    LuceneStoreProvider provider =
        new LuceneStoreProvider(directory, schemas, maintenance, UnaryOperator.identity());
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
    StoreMaintenance maintenance =
        new StoreMaintenance(new StoreMaintenance.Limits(budgetBytes, 100_000, 100_000));
    try (LuceneStoreProvider provider =
        new LuceneStoreProvider(directory, schemas, maintenance, UnaryOperator.identity())) {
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
  void commitsAMergeThatFollowsTheLastCommit() throws IOException {
    try (LuceneStoreProvider provider = new LuceneStoreProvider(directory, schemas)) {
      ShardStore store = provider.openStore(SHARD_ID, index);
      applyOperations(store, 0, ID_COUNT);
      store.commitStore(new byte[0]);
      applyOperations(store, ID_COUNT, ID_COUNT + 170);
      store.commitStore(new byte[] {7});
      // A search switches the shard to the policy that merges these two segments.
      provider.acquireSnapshot(SHARD_ID).close();
      while (listFiles(findShard(directory).getIndexPath()).size() > 2) {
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
      assertThat(listFiles(indexPath)).hasSize(2);
    }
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
