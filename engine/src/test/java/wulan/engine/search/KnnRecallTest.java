package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.search.Hit;
import wulan.api.search.Hits;
import wulan.engine.document.IndexSchemas;
import wulan.engine.store.LuceneStoreProvider;
import wulan.engine.store.TestIndices;
import wulan.engine.store.file.StoreDirectory;
import wulan.engine.store.shared.SharedLimits;
import wulan.engine.vector.VectorClusters;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.runtime.IndexUuid;

/** The approximate selection of {@code knn}, against {@code knn_score} on the same readers. */
class KnnRecallTest {
  private static final int SHARD_COUNT = 2;
  private static final IndexUuid INDEX = new IndexUuid(1);
  private static final int QUERY_COUNT = 40;
  private static final String ALL = "{'exists': {'field': 'v'}}";
  private static final String FEW = "{'term': {'kind': 'k1'}}";

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Integer, String> sourcesOfFirstShard = new HashMap<>();
  private LuceneStoreProvider provider;
  private SearchedGroup group;
  private String space;
  private int topicCount = 300;
  private int dimension = 160;
  private int idCount = 8000;

  /** The mean of every component, which makes all vectors point in nearly one direction. */
  private float mean;

  /** The standard deviation of the logarithm of a vector's length. */
  private double lengthDeviation;

  @TempDir Path directory;

  @AfterEach
  void closeProvider() throws IOException {
    provider.close();
  }

  @ParameterizedTest
  @CsvSource({"l2, 4x, 20", "cosinesimil, 1x, 3", "innerproduct, 4x, -1"})
  void findsNearlyAllNeighborsWithTheirExactScores(
      String spaceType, String compressionLevel, float componentMean) throws IOException {
    openGroup(spaceType, compressionLevel, componentMean);

    assertThat(measureRecall(FEW, 10)).isGreaterThan(0.97);
    assertThat(measureRecall(ALL, 10)).isGreaterThan(0.95);
    waitForPostings();
    assertThat(measureRecall(ALL, 10)).isGreaterThan(0.95);
  }

  @Test
  void findsEveryDocumentThatReachesAMinimumScore() throws IOException {
    topicCount = Integer.MAX_VALUE;
    openGroup("l2", "1x", 0);

    for (int i = 0; i < QUERY_COUNT / 4; i++) {
      String vector = createVector();
      Hits expected = searchGroup(formatExactSearch(vector, ALL, 1000));
      String search =
          "{'size': 1000, 'query': {'knn': {'v': {'vector': %s, 'min_score': %s}}}}"
              .formatted(vector, expected.hits().getLast().score());
      assertThat(listKeys(searchGroup(search))).isEqualTo(listKeys(expected));
    }
  }

  /** The nearest clusters of such a query have only a small part of its neighbors. */
  @Test
  void keepsItsRecallOnVectorsWithoutClusters() throws IOException {
    topicCount = Integer.MAX_VALUE;
    openGroup("l2", "1x", 0);
    waitForPostings();

    assertThat(measureRecall(ALL, 10)).isGreaterThan(0.93);
  }

  /** The best products are those of long vectors, whichever clusters they are in. */
  @ParameterizedTest
  @ValueSource(doubles = {0.3, 2})
  void keepsItsRecallOnProductsWithVectorsOfDifferentLengths(double deviation) throws IOException {
    topicCount = Integer.MAX_VALUE;
    lengthDeviation = deviation;
    dimension = 64;
    idCount = 27_000;
    openGroup("innerproduct", "1x", 0);
    waitForPostings();

    assertThat(measureRecall(ALL, 10)).isGreaterThan(0.95);
  }

  @Test
  void assignsNoVectorToClustersAgainAfterAMerge() throws IOException {
    openGroup("l2", "1x", 0);
    mergeShards();
    waitForPostings();
    long assignedCount = provider.getVectorClusters().getAssignedCount(INDEX, "v");
    for (int id = 1; id < 1000; id++) {
      group.applyEdit(0, "id" + id, sourcesOfFirstShard.get(id).replace(": \"k", ": \"changed"));
    }
    mergeShards();
    waitForPostings();

    assertThat(provider.getVectorClusters().getAssignedCount(INDEX, "v"))
        .isEqualTo(assignedCount)
        .isGreaterThan(idCount);
  }

  @Test
  void findsTheSameNeighborsInAPointInTimeOnceItHasClusters() throws IOException {
    topicCount = 3000;
    openGroup("l2", "1x", 0);
    mergeShards();
    List<Shard> readers = new ArrayList<>();
    for (Shard shard : group.acquireShards(group.listShardNumbers())) {
      readers.add(shard.withReader(group.getSearcher().acquireLongLivedReader(shard)));
      shard.reader().releaseReference();
    }
    Map<String, Hits> expectedBySearch = new HashMap<>();
    for (int i = 0; i < QUERY_COUNT; i++) {
      String search = formatKnn(createVector(), ALL, 10);
      expectedBySearch.put(search, searchShards(search, readers));
    }
    waitForPostings();

    for (String search : expectedBySearch.keySet()) {
      assertThat(searchShards(search, readers)).isEqualTo(expectedBySearch.get(search));
    }
    SearchedGroup.releaseShards(readers);
  }

  private void mergeShards() throws IOException {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      group.getStore(shard).forceMerge(1);
    }
    group.refreshShards();
  }

  private void waitForPostings() throws IOException {
    String search = formatKnn(Arrays.toString(new int[dimension]).replace('0', '1'), ALL, 1);
    TestIndices.waitUntil(
        () -> {
          searchGroup(search);
          List<Shard> shards = group.acquireShards(group.listShardNumbers());
          boolean lacksPostings =
              shards.stream()
                  .map(LuceneNodeSearcher::getSnapshot)
                  .anyMatch(snapshot -> VectorClusters.lacksPostings(snapshot, "v"));
          SearchedGroup.releaseShards(shards);
          return !lacksPostings;
        });
  }

  @Test
  void returnsTheSameHitsWhileASharedIndexServes() throws IOException {
    openGroup("l2", "1x", 0);
    // With more neighbors than matches, no merge can change the selection.
    String search = formatKnn(createVector(), FEW, 1000);
    Hits expected = searchGroup(search);
    group.waitUntilServed();

    assertThat(listKeys(searchGroup(search))).isEqualTo(listKeys(expected)).hasSizeGreaterThan(500);
    assertThat(measureRecall(ALL, 10)).isGreaterThan(0.95);
  }

  /** Each shard has a large segment with deletions, a small one and a tail. */
  private void openGroup(String spaceType, String compressionLevel, float componentMean)
      throws IOException {
    space = spaceType;
    mean = componentMean;
    IndexSchemas schemas = new IndexSchemas();
    SharedLimits limits = new SharedLimits(64 << 20, 4 << 20, 20, 1, Integer.MAX_VALUE, 5, 0, 20);
    provider = TestIndices.createProvider(directory, schemas, limits, StoreDirectory::new);
    group = new SearchedGroup(provider, schemas, SHARD_COUNT);
    group.addFields(
        "{'v': {'type': 'knn_vector', 'dimension': %d, 'space_type': '%s', 'compression_level': '%s'}}"
            .formatted(dimension, spaceType, compressionLevel)
            .replace('\'', '"'));
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      for (int id = 0; id < idCount; id++) {
        writeDocument(shard, id);
      }
      for (int editCount : new int[] {40, 200}) {
        group.getStore(shard).commitStore(new byte[0]);
        for (int i = 0; i < editCount; i++) {
          writeDocument(shard, random.nextInt(idCount));
        }
      }
    }
    group.refreshShards();
  }

  private void writeDocument(int shard, int id) throws IOException {
    String vector = id % 11 == 0 ? "null" : createVector();
    String source = "{\"kind\": \"k%d\", \"v\": %s}".formatted(id % 20, vector);
    group.applyEdit(shard, "id" + id, source);
    if (shard == 0) {
      sourcesOfFirstShard.put(id, source);
    }
  }

  /** Returns a point near one of the topics. A few components vary far more than the others. */
  private String createVector() {
    SplittableRandom topic = new SplittableRandom(random.nextInt(topicCount));
    double scale =
        16 * (lengthDeviation == 0 ? 1 : Math.exp(random.nextGaussian(1, lengthDeviation)));
    long[] vector = new long[dimension];
    for (int i = 0; i < dimension; i++) {
      double value =
          (topic.nextGaussian() + 0.7 * random.nextGaussian())
              * (i < 4 && lengthDeviation == 0 ? 4 : 1);
      vector[i] = Math.round(scale * (mean + value));
    }
    return Arrays.toString(vector);
  }

  /** Also asserts that each hit is a match of {@code filter}, with its exact score. */
  private double measureRecall(String filter, int size) throws IOException {
    int foundCount = 0;
    for (int i = 0; i < QUERY_COUNT; i++) {
      String vector = createVector();
      List<String> expected = listKeys(searchGroup(formatExactSearch(vector, filter, 10 * size)));
      // With a min_score, each shard selects its neighbors by itself.
      String options = i % 2 == 0 ? "{" : "{'min_score': 0, ";
      Hits actual = searchGroup(options + formatKnn(vector, filter, size).substring(1));
      assertThat(actual.totalCount()).isEqualTo((long) SHARD_COUNT * size);
      assertThat(listKeys(actual)).hasSize(size);
      assertThat(expected).containsSubsequence(listKeys(actual));
      foundCount +=
          (int) listKeys(actual).stream().filter(expected.subList(0, size)::contains).count();
    }
    return (double) foundCount / (QUERY_COUNT * size);
  }

  private String formatExactSearch(String vector, String filter, int size) {
    return """
          {'size': %d, 'query': {'script_score': {'query': %s, 'script': {'lang': 'knn',
           'source': 'knn_score', 'params': {'field': 'v', 'space_type': '%s', 'query_value': %s}}}}}"""
        .formatted(size, filter, space, vector);
  }

  private static String formatKnn(String vector, String filter, int size) {
    return "{'size': %d, 'query': {'knn': {'v': {'k': %d, 'vector': %s, 'filter': %s}}}}"
        .formatted(size, size, vector, filter);
  }

  private Hits searchGroup(String search) throws IOException {
    List<Shard> shards = group.acquireShards(group.listShardNumbers());
    try {
      return searchShards(search, shards);
    } finally {
      SearchedGroup.releaseShards(shards);
    }
  }

  private Hits searchShards(String search, List<Shard> shards) throws IOException {
    return group
        .getSearcher()
        .searchShards(SearchedGroup.parseJob(search.replace('\'', '"')), shards, () -> {})
        .hits();
  }

  private static List<String> listKeys(Hits hits) {
    return hits.hits().stream().map(KnnRecallTest::formatKey).toList();
  }

  private static String formatKey(Hit hit) {
    return hit.shardOrdinal() + "/" + hit.seqNo() + "=" + hit.score();
  }
}
