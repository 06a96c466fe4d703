package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.engine.store.TestIndices.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.engine.document.IndexSchemas;
import wulan.engine.store.LuceneStoreProvider;
import wulan.engine.store.TestIndices;
import wulan.engine.store.file.StoreDirectory;
import wulan.engine.store.shared.SharedIndexes;
import wulan.engine.store.shared.SharedLimits;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.runtime.IndexUuid;

/** The shared index that a node builds when a load ends, before any search. */
class SpeculativeBuildTest {
  private static final int SHARD_COUNT = 4;
  private static final long TICK_MILLIS = 20;
  private static final int DOCS_PER_SHARD = 2100;
  private static final long MORE_THAN_FREE_BYTES = 1L << 60;
  private static final String SEARCH =
      "{\"size\":50,\"query\":{\"bool\":{\"must\":{\"match\":{\"title\":\"w1 w2\"}},"
          + "\"filter\":{\"term\":{\"kind\":\"k1\"}}}}}";

  private final RandomSearches documents = new RandomSearches(new SplittableRandom(1));
  private IntFunction<String> sourceGenerator = _ -> documents.generateDocument();
  private long tailBudgetBytes = 256 << 20;
  private volatile long floodStageReservedBytes;
  private volatile long lowWatermarkReservedBytes;
  private LuceneStoreProvider provider;
  private SearchedGroup group;

  @TempDir Path directory;

  /** Its searches never start a build, and a drop for another reason is not retried. */
  private void loadGroup(long mergeHeapBytes, long writeBytesPerSearch, int dormantTickCount)
      throws IOException {
    IndexSchemas schemas = new IndexSchemas();
    SharedLimits limits =
        new SharedLimits(
            mergeHeapBytes,
            tailBudgetBytes,
            500,
            Long.MAX_VALUE,
            writeBytesPerSearch,
            TICK_MILLIS,
            1_000_000,
            dormantTickCount);
    provider = TestIndices.createProvider(directory, schemas, limits, StoreDirectory::new);
    provider
        .getSharedIndexes()
        .setDiskReserves(() -> floodStageReservedBytes, () -> 0, () -> lowWatermarkReservedBytes);
    group = new SearchedGroup(provider, schemas, SHARD_COUNT);
    // Otherwise, a pause of this thread could count as the end of the load.
    provider.getSharedIndexes().setEnabled(false);
    writeDocuments(DOCS_PER_SHARD);
    provider.getSharedIndexes().setEnabled(true);
  }

  @AfterEach
  void closeProvider() throws IOException {
    provider.close();
  }

  private void writeDocuments(int docsPerShard) throws IOException {
    for (int id = 0; id < docsPerShard; id++) {
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        group.applyEdit(shard, "id" + id, sourceGenerator.apply(id));
      }
    }
    group.refreshShards();
  }

  private SharedIndexes.Stats computeStats() {
    return provider.getSharedIndexes().computeStats();
  }

  private void assertFirstSearchIsServed() throws IOException {
    waitUntil(() -> computeStats().shardCount() == SHARD_COUNT);
    List<Shard> shards = group.acquireShards(group.listShardNumbers());
    try {
      assertThat(group.compareWithSingleShards(SearchedGroup.parseJob(SEARCH), shards, SEARCH))
          .isNotEmpty();
    } finally {
      SearchedGroup.releaseShards(shards);
    }
    assertThat(computeStats().servedSearchCount()).isPositive();
    assertThat(computeStats().lastFailure()).isNull();
  }

  @Test
  void servesTheFirstSearchFromSeveralImports() throws IOException {
    loadGroup(400_000, Long.MAX_VALUE, 1_000_000);

    assertFirstSearchIsServed();

    assertThat(computeStats().segmentCount()).isGreaterThan(1);
  }

  @Test
  void isBuiltAgainWithoutADelayAfterTheLoadHasResumed() throws IOException {
    loadGroup(64 << 20, 1, 1_000_000);
    waitUntil(() -> computeStats().shardCount() == SHARD_COUNT);
    long dropCount = computeStats().dropCount();

    writeDocuments(100);

    waitUntil(() -> computeStats().dropCount() > dropCount);
    assertFirstSearchIsServed();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesOverHalfOfTheTailBudgetOnlyOnceItIsSearched(boolean isSearched) throws IOException {
    tailBudgetBytes = 4 << 20;
    loadGroup(64 << 20, Long.MAX_VALUE, 1_000_000);
    waitUntil(() -> computeStats().shardCount() == SHARD_COUNT);
    if (isSearched) {
      assertFirstSearchIsServed();
    }

    for (int id = 0; id < 70 * SHARD_COUNT; id++) {
      group.applyEdit(id % SHARD_COUNT, "long" + id, "{\"seller\":\"" + "s".repeat(10_000) + "\"}");
    }

    assertThat(computeStats().shardCount() == SHARD_COUNT).isEqualTo(isSearched);
  }

  @Test
  void keepsAGuessedOrderThatTheSearchesSelectToo() throws IOException, InterruptedException {
    List<String> guessedFiles = loadAndRecordFilters(Set.of("kind", "seller"));

    Thread.sleep(50 * TICK_MILLIS);

    assertThat(listSharedFiles()).isEqualTo(guessedFiles);
  }

  @Test
  void replacesAGuessedOrderThatTheSearchesDoNotSelect() throws IOException {
    List<String> guessedFiles = loadAndRecordFilters(Set.of("seller"));

    waitUntil(() -> !listSharedFiles().containsAll(guessedFiles));
  }

  /** Returns the shared files from before the searches. */
  private List<String> loadAndRecordFilters(Set<String> fields) throws IOException {
    sourceGenerator = id -> "{\"kind\":\"k%d\",\"seller\":\"s%d\"}".formatted(id % 5, id % 3);
    loadGroup(64 << 20, Long.MAX_VALUE, 1_000_000);
    waitUntil(() -> computeStats().shardCount() == SHARD_COUNT);
    List<String> files = listSharedFiles();
    for (int search = 0; search < 64; search++) {
      provider.findSharedIndex(new IndexUuid(1)).getFilterStatistics().recordSearch(fields);
    }
    return files;
  }

  private List<String> listSharedFiles() throws IOException {
    return List.copyOf(new StoreDirectory(directory.resolve("shared")).listFiles());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void importsNothingPastAWatermark(boolean isFloodStage) throws IOException {
    floodStageReservedBytes = isFloodStage ? MORE_THAN_FREE_BYTES : 0;
    lowWatermarkReservedBytes = isFloodStage ? 0 : MORE_THAN_FREE_BYTES;
    loadGroup(64 << 20, Long.MAX_VALUE, 1_000_000);

    waitUntil(() -> computeStats().lastFailure() != null || computeStats().shardCount() > 0);

    assertThat(computeStats().importedDocCount()).isZero();
    assertThat(computeStats().lastFailure()).hasMessageContaining("a speculative shared index");
    assertThat(listSharedFiles()).isEmpty();
  }

  @Test
  void isDroppedBeforeTheLowWatermark() throws IOException {
    loadGroup(64 << 20, Long.MAX_VALUE, 1_000_000);
    waitUntil(() -> computeStats().shardCount() == SHARD_COUNT);

    lowWatermarkReservedBytes = MORE_THAN_FREE_BYTES;

    waitUntil(() -> computeStats().lastFailure() != null && listSharedFiles().isEmpty());
  }

  @Test
  void isDroppedWhenNoSearchFollows() throws IOException {
    loadGroup(64 << 20, Long.MAX_VALUE, 2);

    waitUntil(() -> computeStats().dropCount() > 0 && computeStats().fileBytes() == 0);
  }
}
