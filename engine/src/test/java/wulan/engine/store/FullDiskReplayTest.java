package wulan.engine.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static wulan.engine.store.ListingHistory.INDEX;
import static wulan.engine.store.TestIndices.SHARD_ID;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.StoreRefusedException;

/** A store applies more operations than its tail has room for, on a disk without free space. */
class FullDiskReplayTest {
  private static final long TAIL_BUDGET_BYTES = 256 << 10;

  private final ListingHistory history = new ListingHistory(1, 600);
  private FaultyDirectory directory;

  @Test
  void servesEveryDocumentAndCommitsThemOnceSpaceIsFree(@TempDir Path root) throws IOException {
    StoreMaintenance maintenance = TestIndices.createMaintenance(TAIL_BUDGET_BYTES, 2048);
    try (LuceneStoreProvider provider =
        new LuceneStoreProvider(
            root,
            TestIndices.SCHEMAS,
            maintenance,
            path -> directory = new FaultyDirectory(path))) {
      ShardStore store = provider.openStore(SHARD_ID, INDEX);
      setDiskFull(true);

      store.applyOperations(INDEX, history.addOperations(1500));

      assertThat(maintenance.getUsedBytes()).isLessThanOrEqualTo(2 * TAIL_BUDGET_BYTES);
      assertThatThrownBy(() -> store.commitStore(new byte[0]))
          .isInstanceOf(StoreRefusedException.class);
      verifyStore(provider, store);

      setDiskFull(false);
      store.commitStore(new byte[0]);
      verifyStore(provider, store);
      store.close();
      verifyStore(provider, provider.openStore(SHARD_ID, INDEX));
    }
  }

  @Test
  void replaysMoreThanTheHeapHasRoomFor(@TempDir Path root) throws IOException {
    try (LuceneStoreProvider provider = createSmallHeapProvider(root, 32 << 20)) {
      ShardStore store = provider.openStore(SHARD_ID, INDEX);
      setDiskFull(true);

      store.applyOperations(INDEX, history.addOperations(1500));

      verifyStore(provider, store);
      setDiskFull(false);
      store.commitStore(new byte[0]);
      verifyStore(provider, store);
      store.close();
      TestIndices.waitUntil(() -> provider.getBlockCache().getHeldBytes() == 0);
      verifyStore(provider, provider.openStore(SHARD_ID, INDEX));
    }
  }

  @Test
  @ExpectedToFail(
      value =
          "A replay on a full disk fails if its files exceed both the heap's and the cache's share.",
      withExceptions = AssertionError.class)
  void replaysMoreThanTheMemoryHasRoomFor(@TempDir Path root) throws IOException {
    try (LuceneStoreProvider provider = createSmallHeapProvider(root, 1 << 20)) {
      ShardStore store = provider.openStore(SHARD_ID, INDEX);
      setDiskFull(true);

      Throwable failure =
          catchThrowable(() -> store.applyOperations(INDEX, history.addOperations(1500)));

      assertThat(String.valueOf(failure)).doesNotContain("the disk is full");
    }
  }

  private LuceneStoreProvider createSmallHeapProvider(Path root, long blockCacheBytes)
      throws IOException {
    StoreLimits limits =
        new StoreLimits(1 << 20, TAIL_BUDGET_BYTES, 2048, 2048, blockCacheBytes, 1 << 20);
    return new LuceneStoreProvider(
        root,
        TestIndices.SCHEMAS,
        new StoreMaintenance(limits),
        path -> directory = new FaultyDirectory(path));
  }

  private void setDiskFull(boolean full) {
    directory.usableBytes = full ? 0 : Long.MAX_VALUE;
    directory.failsCreations = full;
  }

  private void verifyStore(LuceneStoreProvider provider, ShardStore store) throws IOException {
    store.refreshReader();
    history.verifyDocuments(store, history.getLastSeqNo());
    try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID)) {
      history.verifySnapshot(snapshot);
    }
  }
}
