package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.search.Hit;
import wulan.engine.document.IndexSchemas;
import wulan.engine.store.LuceneStoreProvider;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.ShardSearchRequest;

/** The {@code knn} searches that promise an exact result, against {@code knn_score}. */
class KnnExactnessTest {
  private static final int DIMENSION = 1024;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<String> vectors = new ArrayList<>();
  private LuceneStoreProvider provider;
  private SearchedGroup group;
  private String space;
  @TempDir Path directory;

  @AfterEach
  void closeProvider() throws IOException {
    provider.close();
  }

  /** Each shard has 1,000 live vectors, of at most 1,024, and 100 deleted ones. */
  @Test
  void searchesEachSmallShardOfAGroupExactly() throws IOException {
    openGroup("l2", 2, 1100, DIMENSION);
    for (int id = 0; id < 200; id++) {
      group.applyEdit(id % 2, "id" + id, null);
    }
    group.refreshShards();

    for (int i = 0; i < 60; i++) {
      String vector = createVector(DIMENSION);
      assertThat(findNeighbors(vector, "'k': 100")).isEqualTo(findExactly(vector));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"l2", "cosinesimil", "innerproduct"})
  void findsEveryVectorWithinARadiusIfFewComponentsAreUsed(String spaceType) throws IOException {
    openGroup(spaceType, 1, 1300, 2);

    int foundCount = 0;
    for (String vector : vectors.subList(0, 150)) {
      List<Hit> expected = findExactly(vector);
      assertThat(findNeighbors(vector, "'min_score': " + expected.get(20).score()))
          .startsWith(expected.subList(0, 21).toArray(Hit[]::new));
      foundCount +=
          (int)
              findNeighbors(vector, "'k': 10").stream()
                  .filter(expected::contains)
                  .filter(hit -> hit.score() >= expected.get(9).score())
                  .count();
    }
    assertThat(foundCount / 1500.0).as("the recall of k: 10").isGreaterThan(0.93);
  }

  private void openGroup(
      String spaceType, int shardCount, int countPerShard, int usedComponentCount)
      throws IOException {
    space = spaceType;
    IndexSchemas schemas = new IndexSchemas();
    provider = new LuceneStoreProvider(directory, schemas);
    group = new SearchedGroup(provider, schemas, shardCount);
    group.addFields(
        TypedSearches.toJson(
            "{'v': {'type': 'knn_vector', 'dimension': %d, 'space_type': '%s', 'compression_level': '1x'}}"
                .formatted(DIMENSION, space)));
    for (int id = 0; id < shardCount * countPerShard; id++) {
      vectors.add(createVector(usedComponentCount));
      group.applyEdit(id % shardCount, "id" + id, "{\"v\": " + vectors.getLast() + "}");
    }
    for (int shard = 0; shard < shardCount; shard++) {
      group.getStore(shard).commitStore(new byte[0]);
    }
    group.refreshShards();
  }

  private String createVector(int usedComponentCount) {
    long[] vector = new long[DIMENSION];
    Arrays.setAll(
        vector, i -> i < usedComponentCount ? Math.round(1000 * random.nextGaussian()) : 0);
    return Arrays.toString(vector);
  }

  private List<Hit> findNeighbors(String vector, String limit) throws IOException {
    return findHits("{'knn': {'v': {'vector': %s, %s}}}".formatted(vector, limit));
  }

  private List<Hit> findExactly(String vector) throws IOException {
    return findHits(
        """
        {'script_score': {'query': {'match_all': {}}, 'script': {'lang': 'knn', 'source': 'knn_score',
          'params': {'field': 'v', 'space_type': '%s', 'query_value': %s}}}}"""
            .formatted(space, vector));
  }

  private List<Hit> findHits(String query) throws IOException {
    List<Shard> shards = group.acquireShards(group.listShardNumbers());
    try {
      ShardSearchRequest job =
          SearchedGroup.parseJob(TypedSearches.toJson("{'size': 100, 'query': " + query + "}"));
      return SearchedGroup.resolveDocs(
              group.getSearcher().searchShards(job, shards, () -> {}), shards)
          .hits()
          .hits();
    } finally {
      SearchedGroup.releaseShards(shards);
    }
  }
}
