package wulan.engine.search;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.engine.document.IndexSchemas;
import wulan.engine.store.LuceneStoreProvider;
import wulan.engine.store.file.SectionReader;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.PartialResult;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.rest.admin.SettingsJson;
import wulan.runtime.Json;
import wulan.runtime.budget.BackgroundBudget;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.memory.NodeMemory;

/**
 * With a block cache of no capacity, each read of a section frees the memory of the previous one.
 * So a merge or a search that keeps such memory fails.
 */
class BlockReleaseTest {
  private static final int SEARCH_COUNT = Integer.getInteger("wulan.test.search_count", 150);
  private static final int SEGMENT_DOC_COUNT = 150;

  private final IndexSchemas schemas = new IndexSchemas();

  @Test
  void mergesAndSearchesAsWithALargeCache(@TempDir Path directory) throws IOException {
    try (LuceneStoreProvider cachingProvider = createProvider(directory.resolve("a"), 256 << 20);
        LuceneStoreProvider releasingProvider = createProvider(directory.resolve("b"), 0)) {
      SearchedGroup caching = SectionReader.callTask(() -> createMergedShard(cachingProvider));
      SearchedGroup releasing = SectionReader.callTask(() -> createMergedShard(releasingProvider));
      TypedSearches searches = new TypedSearches(new SplittableRandom(2));
      for (int i = 0; i < SEARCH_COUNT; i++) {
        String json = searches.generateBody();
        ShardSearchRequest job = SearchedGroup.parseJob(json);
        SearchedGroup.assertEqualResults(
            job.body(), searchShard(caching, job), searchShard(releasing, job), json);
      }
    }
  }

  private LuceneStoreProvider createProvider(Path directory, long blockCacheBytes)
      throws IOException {
    return new LuceneStoreProvider(
        directory,
        schemas,
        new NodeMemory(512 << 20, blockCacheBytes),
        FormatVersions::getLatest,
        new BackgroundBudget(System::nanoTime));
  }

  private SearchedGroup createMergedShard(LuceneStoreProvider provider) throws IOException {
    TypedSearches documents = new TypedSearches(new SplittableRandom(1));
    SearchedGroup group =
        new SearchedGroup(
            provider,
            schemas,
            1,
            SettingsJson.parseSettings(Json.parseJson(documents.generateSettings()), "index."));
    group.addFields(TypedSearches.PROPERTIES);
    for (int segment = 0; segment < 2; segment++) {
      for (int i = 0; i < SEGMENT_DOC_COUNT; i++) {
        group.applyEdit(0, segment + "-" + i, documents.generateDocument());
      }
      group.getStore(0).commitStore(new byte[0]);
    }
    group.getStore(0).forceMerge(1);
    group.refreshShards();
    return group;
  }

  private static PartialResult searchShard(SearchedGroup group, ShardSearchRequest job)
      throws IOException {
    List<Shard> shards = group.acquireShards(List.of(0));
    try {
      return SectionReader.callTask(() -> group.getSearcher().searchShards(job, shards, () -> {}));
    } finally {
      SearchedGroup.releaseShards(shards);
    }
  }
}
