package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.engine.store.TestIndices.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.engine.document.IndexSchemas;
import wulan.engine.store.LuceneStoreProvider;
import wulan.engine.store.TestIndices;
import wulan.engine.store.file.Pacer;
import wulan.engine.store.shared.SharedLimits;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.runtime.budget.BackgroundBudget;
import wulan.runtime.budget.WorkClass;

/** The import of a copy that arrives at a node whose shared index already serves. */
class ArrivedCopyImportTest {
  private static final String SEARCH = "{\"query\":{\"match\":{\"title\":\"w1 w2\"}}}";
  private static final int ARRIVED_SHARD = 2;

  /** Its clock is stopped, so a class with a debt waits forever. */
  private final BackgroundBudget budget = new BackgroundBudget(() -> 0);

  @TempDir Path directory;

  @Test
  void isReportedAndStaysRoutineUntilASearchNeedsIt() throws IOException {
    IndexSchemas schemas = new IndexSchemas();
    SharedLimits limits = new SharedLimits(64 << 20, 4 << 20, 4096, 1, Long.MAX_VALUE, 5, 0, 200);
    try (LuceneStoreProvider provider =
        TestIndices.createProvider(directory, schemas, limits, budget)) {
      SearchedGroup group = new SearchedGroup(provider, schemas, ARRIVED_SHARD + 1);
      SplittableRandom random = new SplittableRandom(1);
      RandomSearches documents = new RandomSearches(random.split());
      for (int shard : group.listShardNumbers()) {
        int editCount = shard == ARRIVED_SHARD ? 3000 : 100;
        group.applyEdits(shard, editCount, editCount, documents, random);
        group.getStore(shard).refreshReader();
      }
      group.getStore(ARRIVED_SHARD).commitStore(new byte[0]);
      group.getStore(ARRIVED_SHARD).close();
      searchUntilServed(provider, group, List.of(0, 1));
      waitUntil(() -> !group.getSearcher().isImportingCopies());
      budget.setLimits(BackgroundBudget.Traffic.WRITES, 1 << 20, 1);
      budget.chargeBytes(WorkClass.ROUTINE_MERGE, 1 << 20);

      group.openShard(ARRIVED_SHARD);

      waitUntil(ArrivedCopyImportTest::isImportWaitingForBudget);
      waitUntil(group.getSearcher()::isImportingCopies);
      assertThat(provider.getSharedIndexes().computeStats().shardCount()).isEqualTo(ARRIVED_SHARD);
      searchUntilServed(provider, group, group.listShardNumbers());
      waitUntil(() -> !group.getSearcher().isImportingCopies());
    }
  }

  private static boolean isImportWaitingForBudget() {
    return Thread.getAllStackTraces().values().stream()
        .map(Arrays::toString)
        .anyMatch(
            stack ->
                Stream.of("parkNanos", Pacer.class.getName(), "SharedImport")
                    .allMatch(stack::contains));
  }

  private static void searchUntilServed(
      LuceneStoreProvider provider, SearchedGroup group, List<Integer> shardNumbers)
      throws IOException {
    waitUntil(
        () -> {
          List<Shard> shards = group.acquireShards(shardNumbers);
          try {
            group.compareWithSingleShards(SearchedGroup.parseJob(SEARCH), shards, SEARCH);
          } finally {
            SearchedGroup.releaseShards(shards);
          }
          return provider.getSharedIndexes().computeStats().shardCount() == shardNumbers.size();
        });
  }
}
