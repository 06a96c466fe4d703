package wulan.engine.store;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.engine.store.ListingHistory.INDEX;
import static wulan.engine.store.TestIndices.SHARD_ID;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.lucene.util.IORunnable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.engine.document.IndexSchemas;
import wulan.engine.store.file.StoreDirectory;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.ShardStore.OperationReader;
import wulan.engineapi.store.ShardStore.PinnedCommit;
import wulan.engineapi.store.StoredDocument;

/**
 * Races writes with flushes, merges, garbage collections, commits, fetches, file copies and
 * catch-ups, and compares every result with a model.
 */
class StoreModelTest {
  private static final int ID_COUNT = 150;
  private static final int RECOVERY_COUNT = 8;
  private static final int MIN_OPERATION_COUNT = 3000;

  @TempDir Path directory;

  private final AtomicBoolean finished = new AtomicBoolean();
  private ListingHistory history;
  private LuceneStoreProvider provider;
  private ShardStore store;

  /** The second cache holds a few sections, so that readers also race evictions. */
  @ParameterizedTest
  @ValueSource(longs = {256 << 20, 1 << 20})
  void everyReaderAndRecoverySeesAPrefixOfTheHistory(long blockCacheBytes) throws Exception {
    long seed = Long.getLong("wulan.seed", blockCacheBytes);
    history = new ListingHistory(seed, ID_COUNT);
    StoreLimits limits =
        new StoreLimits(512 << 20, 64 << 20, 40, 40, blockCacheBytes, TestIndices.VALUE_FILE_BYTES);
    try (LuceneStoreProvider source =
            new LuceneStoreProvider(
                directory.resolve("source"),
                new IndexSchemas(),
                new StoreMaintenance(limits),
                FaultyDirectory::new);
        LuceneStoreProvider target =
            TestIndices.createProvider(directory.resolve("target"), StoreDirectory::new);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      provider = source;
      store = provider.openStore(SHARD_ID, INDEX);
      Future<?> recoveries = executor.submit(() -> recoverRepeatedly(target));
      List<Future<?>> tasks = new ArrayList<>(List.of(recoveries));
      for (IORunnable step :
          List.<IORunnable>of(this::searchSnapshot, this::getDocuments, this::compactStore)) {
        tasks.add(executor.submit(() -> repeatStep(step)));
      }
      try {
        Random random = new Random(seed);
        while (!recoveries.isDone() || history.getLastSeqNo() < MIN_OPERATION_COUNT) {
          store.applyOperations(INDEX, history.addOperations(1 + random.nextInt(12)));
          store.refreshReader();
        }
      } finally {
        finished.set(true);
      }
      for (Future<?> task : tasks) {
        task.get();
      }

      store.close();
      store = provider.openStore(SHARD_ID, INDEX);
      store.applyOperations(INDEX, history.listOperations(store.getLastCommit().seqNo()));
      history.verifyDocuments(store, history.getLastSeqNo());
    }
  }

  private Void repeatStep(IORunnable step) throws IOException {
    while (!finished.get()) {
      step.run();
    }
    return null;
  }

  private void searchSnapshot() throws IOException {
    try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID)) {
      history.verifySnapshot(snapshot);
    }
  }

  private void getDocuments() throws IOException {
    for (int number = 0; number < 4; number++) {
      StoredDocument document = store.getDocument("id" + number, true);
      if (document != null) {
        assertThat(document.source())
            .isEqualTo(history.getWholeOperation(document.seqNo()).source());
      }
    }
  }

  private void compactStore() throws IOException {
    for (int count = 0; count < 10; count++) {
      store.commitStore(new byte[0]);
    }
    store.forceMerge(2);
  }

  /** Alternates between a file copy and a catch-up from the copied commit. */
  private Void recoverRepeatedly(LuceneStoreProvider target) throws IOException {
    for (int round = 0; round < RECOVERY_COUNT; round++) {
      try (PinnedCommit pinned = store.pinLastCommit()) {
        TestIndices.installCommit(pinned, target);
      }
      try (ShardStore copy = target.openStore(SHARD_ID, INDEX)) {
        verifyCopy(target, copy);
        try (OperationReader reader = store.openOperations(copy.getLastCommit().seqNo())) {
          for (List<Operation> batch = reader.readOperations(20_000);
              !batch.isEmpty();
              batch = reader.readOperations(20_000)) {
            copy.applyCatchUp(INDEX, batch);
          }
          copy.commitCatchUp(reader.getLastSeqNo(), new byte[0]);
        }
        verifyCopy(target, copy);
      }
    }
    return null;
  }

  private void verifyCopy(LuceneStoreProvider target, ShardStore copy) throws IOException {
    history.verifyDocuments(copy, copy.getLastCommit().seqNo());
    try (ShardSnapshot snapshot = target.acquireSnapshot(SHARD_ID)) {
      assertThat(snapshot.getVisibleSeqNo()).isEqualTo(copy.getLastCommit().seqNo());
      history.verifySnapshot(snapshot);
    }
  }
}
