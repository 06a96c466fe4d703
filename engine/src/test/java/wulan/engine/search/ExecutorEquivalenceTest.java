package wulan.engine.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import wulan.api.search.Hit;
import wulan.api.search.SearchAfter;
import wulan.api.search.SearchBody;
import wulan.dsl.search.SearchBodyParser;
import wulan.engine.document.IndexSchemas;
import wulan.engine.store.LuceneStoreProvider;
import wulan.engineapi.search.NodeSearcher;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.PartialResult;
import wulan.engineapi.search.ScoreStatistics;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStore;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

/**
 * The executor returns exactly what Lucene's collectors return from the same snapshots, scores bit
 * for bit, while another thread edits, refreshes and commits the shards.
 */
class ExecutorEquivalenceTest {
  private static final int SHARD_COUNT = 3;
  private static final int SEARCH_COUNT = 800;
  private static final int SITE_SEARCH_COUNT = 200;

  private final IndexSchemas schemas = new IndexSchemas();
  private final List<ShardStore> stores = new ArrayList<>();
  private final long[] nextSeqNos = new long[SHARD_COUNT];
  private IndexMetadata index;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("wulan.test.seed_count", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void returnsWhatLuceneReturns(int seed, @TempDir Path directory) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    SortedMap<String, JsonNode> settings = new TreeMap<>();
    ObjectNode properties = (ObjectNode) Json.parseJson(RandomSearches.PROPERTIES);
    boolean sorted = seed % 3 == 2;
    if (sorted) {
      settings.put("index.sort.field", new TextNode("price"));
      properties.putObject("parts").put("type", "object").put("enabled", false);
    }
    if (seed % 8 >= 6) {
      Map.of(
              "filter.rules.type",
              "synonym_graph",
              "filter.rules.synonyms",
              "w1, w9\nw2, w3, w40\nw4, w300, absent\nw5 => w6, w7\nw8, w10 w1",
              "analyzer.default_search.tokenizer",
              "standard",
              "analyzer.default_search.filter",
              "rules")
          .forEach((key, value) -> settings.put("index.analysis." + key, new TextNode(value)));
    }
    index =
        new IndexMetadata(
            new IndexUuid(1),
            "listings",
            SHARD_COUNT,
            0,
            new Settings(settings),
            Mapping.EMPTY.mergePatch(Json.createObject().set("properties", properties)),
            new TreeMap<>());

    try (LuceneStoreProvider provider = new LuceneStoreProvider(directory, schemas);
        ExecutorService editor = Executors.newSingleThreadExecutor()) {
      RandomSearches documents = new RandomSearches(random.split());
      SplittableRandom editRandom = random.split();
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        ShardId id = new ShardId(index.uuid(), shard);
        stores.add(provider.openStore(id, index));
        // Random searches have no common filter, so these decide the segments' first order.
        Set<String> filteredFields =
            seed % 2 == 0 ? Set.of("kind", "place") : Set.of("stock", "sold", "tags");
        for (int i = 0; i < 100; i++) {
          provider.findFilterStatistics(id).recordSearch(filteredFields);
        }
        editShard(
            shard,
            List.of(4_000, 150, seed % 2 == 0 ? 1_500 : 12_000).get(shard),
            true,
            documents,
            editRandom);
      }
      LuceneNodeSearcher executor = new LuceneNodeSearcher(provider, schemas);
      LuceneNodeSearcher lucene = new LuceneNodeSearcher(provider, schemas, LuceneExecutor::new);
      RandomSearches searches = new RandomSearches(random.split());
      for (int i = 0; i < SEARCH_COUNT + SITE_SEARCH_COUNT; i++) {
        Future<?> edit =
            editor.submit(
                () ->
                    editShard(
                        editRandom.nextInt(SHARD_COUNT),
                        editRandom.nextInt(15),
                        editRandom.nextInt(40) == 0,
                        documents,
                        editRandom));
        String json =
            i >= SEARCH_COUNT
                ? searches.generateSiteBody()
                : i % 2 == 0 ? searches.generateBody() : searches.generatePrunedBody();
        compareResults(
            executor,
            lucene,
            sorted
                ? json.replace("\"path\":\"parts\"", "\"path\":\"absent\",\"ignore_unmapped\":true")
                : json,
            random);
        edit.get();
      }
    }
  }

  private Unit editShard(
      int shard,
      int operationCount,
      boolean commits,
      RandomSearches documents,
      SplittableRandom random)
      throws IOException {
    List<Operation> operations = new ArrayList<>();
    for (int i = 0; i < operationCount; i++) {
      byte[] source = random.nextInt(10) == 0 ? null : documents.generateDocument().getBytes(UTF_8);
      long seqNo = nextSeqNos[shard]++;
      operations.add(
          new Operation(
              1,
              seqNo,
              "id" + random.nextInt(shard == 2 ? 20_000 : 6_000),
              null,
              seqNo + 1,
              source,
              index.mapping().version(),
              Operation.NO_EXTERNAL_VERSION,
              0));
    }
    ShardStore store = stores.get(shard);
    store.applyOperations(index, operations);
    if (commits) {
      store.commitStore(new byte[0]);
    }
    store.refreshReader();
    return Unit.INSTANCE;
  }

  private void compareResults(
      LuceneNodeSearcher executor, LuceneNodeSearcher lucene, String json, SplittableRandom random)
      throws IOException {
    SearchBody body = SearchBodyParser.parseBody(Json.parseJson(json), null, false).body();
    List<Shard> shards =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(number -> new ShardId(index.uuid(), number))
            .map(id -> new Shard(id.number(), id, index, null, executor.acquireReader(id)))
            .toList();
    try {
      ScoreStatistics statistics =
          random.nextInt(6) == 0
              ? lucene.collectStatistics(new ShardSearchRequest(body, 0, null), shards, () -> {})
              : null;
      List<Hit> hits =
          compareJob(executor, lucene, new ShardSearchRequest(body, 0, statistics), shards, json);
      if (!hits.isEmpty() && body.collapse() == null && body.rescore() == null) {
        Hit last = hits.get(random.nextInt(hits.size()));
        SearchAfter after =
            body.hits().sort().isEmpty() || random.nextBoolean()
                ? SearchAfter.ofHit(last)
                : SearchAfter.ofValues(last.sortValues());
        List<Hit> nextHits =
            compareJob(
                executor,
                lucene,
                new ShardSearchRequest(body.toNextPage(after), 0, statistics),
                shards,
                json + " after " + after);
        if (after.equals(SearchAfter.ofHit(last))) {
          List<Hit> remainingHits = hits.subList(hits.indexOf(last) + 1, hits.size());
          assertThat(nextHits.stream().limit(remainingHits.size()))
              .as("%s after %s", json, after)
              .containsExactlyElementsOf(remainingHits);
        }
      }
    } finally {
      shards.forEach(shard -> shard.reader().releaseReference());
    }
  }

  /** Tasks that share the compiled queries on several threads return what separate searches do. */
  private static void compareConcurrentTasks(
      LuceneNodeSearcher executor, ShardSearchRequest job, List<Shard> shards, String description)
      throws IOException {
    if (Math.floorMod(description.hashCode(), 8) != 0) {
      return;
    }
    NodeSearcher.PreparedSearch search = executor.prepareSearch(job);
    search.compileSearch(shards, () -> {});
    List<ForkJoinTask<PartialResult>> tasks =
        shards.stream()
            .map(
                shard ->
                    ForkJoinPool.commonPool()
                        .submit(() -> search.searchShards(List.of(shard), () -> {})))
            .toList();
    for (int i = 0; i < shards.size(); i++) {
      PartialResult expected = executor.searchShards(job, List.of(shards.get(i)), () -> {});
      assertThat(tasks.get(i).join().hits()).as(description).isEqualTo(expected.hits());
    }
  }

  private static List<Hit> compareJob(
      LuceneNodeSearcher executor,
      LuceneNodeSearcher lucene,
      ShardSearchRequest job,
      List<Shard> shards,
      String description)
      throws IOException {
    PartialResult expected = lucene.searchShards(job, shards, () -> {});
    PartialResult actual = executor.searchShards(job, shards, () -> {});
    SearchBody body = job.body();
    compareConcurrentTasks(executor, job, shards, description);
    SearchedGroup.assertEqualResults(body, expected, actual, description);
    return expected.hits().hits();
  }
}
