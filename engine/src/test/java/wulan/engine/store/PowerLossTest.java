package wulan.engine.store;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.engine.store.ListingHistory.INDEX;
import static wulan.engine.store.TestIndices.SHARD_ID;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.StoreFile;

/**
 * Cuts the power before each creation, sync, rename and deletion of a scenario. The store must then
 * open at its last completed commit or a later one, and accept the rest of the log.
 */
class PowerLossTest {
  private interface Scenario {
    void runScenario(LuceneShardStore store) throws IOException;
  }

  /** Which of the names that were not synced a power loss drops. */
  private static final List<Predicate<String>> LOST_NAMES =
      List.of(_ -> false, _ -> true, name -> !name.startsWith("commit"));

  @TempDir Path directory;

  private ListingHistory history;
  private long durableSeqNo = -1;

  @Test
  void duringCommitsThatExtendAndStartValueFiles() throws IOException {
    history = new ListingHistory(2, 12);
    history.addOperations(30);
    Path initial = createInitialStore(9);

    runAtEveryStep(
        initial,
        store -> {
          for (long seqNo : new long[] {14, 15, 29}) {
            applyAndCommit(store, seqNo);
          }
        });
  }

  @Test
  void duringAGarbageCollection() throws IOException {
    history = new ListingHistory(3, 12);
    history.addOperations(60);
    Path initial = createInitialStore(19);

    FaultyDirectory completed =
        runAtEveryStep(
            initial,
            store -> {
              store.applyOperations(INDEX, history.listOperations(19).subList(0, 30));
              store.forceMerge(1);
              applyAndCommit(store, 59);
            });

    assertThat(completed.listFiles())
        .doesNotContainAnyElementsOf(new FaultyDirectory(findIndexPath(initial)).listFiles());
  }

  @Test
  void duringTheMigration() throws IOException {
    history = ReleasedStore.createHistory();
    long releasedSeqNo = history.getLastSeqNo();
    history.addOperations(5);
    ReleasedStore.extractStore(directory.resolve("initial"));
    durableSeqNo = releasedSeqNo;

    FaultyDirectory completed =
        runAtEveryStep(
            directory.resolve("initial"),
            store -> {
              store.convertSegment();
              store.applyOperations(INDEX, history.listOperations(releasedSeqNo));
              store.convertSegment();
              store.convertSegment();
              durableSeqNo = store.commitStore(new byte[0]).seqNo();
            });

    assertThat(ReleasedStore.listReleasedSegments(completed.getPath())).isEmpty();
  }

  /** Returns the directory of the first run that reaches its end, after a restart. */
  private FaultyDirectory runAtEveryStep(Path initial, Scenario scenario) throws IOException {
    long initialSeqNo = durableSeqNo;
    for (int run = 0; ; run++) {
      Path root = directory.resolve("run" + run);
      TestIndices.copyDirectory(initial, root);
      durableSeqNo = initialSeqNo;
      FaultyDirectory faults =
          new FaultyDirectory(findIndexPath(root)).crashAfter(run / LOST_NAMES.size());
      try (LuceneStoreProvider provider = TestIndices.createProvider(root, _ -> faults)) {
        scenario.runScenario((LuceneShardStore) provider.openStore(SHARD_ID, INDEX));
      } catch (IOException exception) {
        assertThat(exception).hasMessageContaining("simulated crash");
      }
      faults.losePower(LOST_NAMES.get(run % LOST_NAMES.size()));
      verifyRestart(root);
      if (!faults.hasCrashed()) {
        return faults;
      }
      IOUtils.rm(root);
    }
  }

  private void verifyRestart(Path root) throws IOException {
    try (LuceneStoreProvider provider = TestIndices.createProvider(root, FaultyDirectory::new)) {
      ShardStore store = provider.openStore(SHARD_ID, INDEX);
      long seqNo = store.getLastCommit().seqNo();
      assertThat(seqNo).isGreaterThanOrEqualTo(durableSeqNo);
      try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID)) {
        history.verifySnapshot(snapshot);
      }
      try (ShardStore.PinnedCommit pinned = store.pinLastCommit()) {
        for (StoreFile file : pinned.listFiles()) {
          store.verifyFile(file.name());
        }
      }
      assertThat(store.findFault()).isNull();
      store.applyOperations(INDEX, history.listOperations(seqNo));
      history.verifyDocuments(store, history.getLastSeqNo());
    }
  }

  private Path createInitialStore(long seqNo) throws IOException {
    Path root = directory.resolve("initial");
    try (LuceneStoreProvider provider = TestIndices.createProvider(root, FaultyDirectory::new)) {
      applyAndCommit(provider.openStore(SHARD_ID, INDEX), seqNo);
    }
    return root;
  }

  private void applyAndCommit(ShardStore store, long seqNo) throws IOException {
    long appliedSeqNo;
    try (ShardStore.OperationReader reader = store.openOperations(Long.MAX_VALUE)) {
      appliedSeqNo = reader.getLastSeqNo();
    }
    store.applyOperations(
        INDEX, history.listOperations(appliedSeqNo).subList(0, (int) (seqNo - appliedSeqNo)));
    durableSeqNo = store.commitStore(new byte[0]).seqNo();
  }

  private static Path findIndexPath(Path root) {
    return root.resolve(ReleasedStore.SHARD_NAME).resolve("index");
  }
}
