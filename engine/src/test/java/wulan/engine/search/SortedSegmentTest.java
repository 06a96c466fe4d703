package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.engine.store.TestIndices.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.engine.document.IndexSchemas;
import wulan.engine.index.Prefetcher;
import wulan.engine.index.format.FilterStatistics;
import wulan.engine.store.LuceneStoreProvider;
import wulan.engine.store.TestIndices;
import wulan.engine.store.file.StoreDirectory;
import wulan.engine.store.shared.SharedIndexes;
import wulan.engine.store.shared.SharedLimits;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.PartialResult;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.runtime.IndexUuid;
import wulan.runtime.memory.MemoryBudgets;

/**
 * A shared segment that is large and sorted by several keys, with many equal scores, returns what
 * Lucene's collectors return from the shards. Only such a segment has runs of documents, bitmaps of
 * ranges, bounds of groups and tracked terms, and ends its windows early.
 */
class SortedSegmentTest {
  private static final int SHARD_COUNT = 4;
  private static final int ID_COUNT = 9_000;
  private static final int SEARCH_COUNT = 600;
  private static final int SEARCHES_PER_OLD_SNAPSHOT = 10;
  private static final SharedLimits LIMITS =
      new SharedLimits(256 << 20, 256 << 20, 300, 1, Long.MAX_VALUE, 5, 0, 20);

  private final SplittableRandom random =
      new SplittableRandom(Integer.getInteger("wulan.test.seed", 1));
  private long time;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnsWhatLuceneReturns(boolean isHeapReserved, @TempDir Path directory)
      throws IOException {
    MemoryBudgets memory = new MemoryBudgets();
    memory.heap.addBytes(isHeapReserved ? memory.heap.getLimitBytes() : 0);
    IndexSchemas schemas = new IndexSchemas();
    try (LuceneStoreProvider provider =
        memory.callBound(
            () -> TestIndices.createProvider(directory, schemas, LIMITS, StoreDirectory::new))) {
      SearchedGroup group = new SearchedGroup(provider, schemas, SHARD_COUNT);
      group.addFields("{\"city\":{\"type\":\"keyword\"},\"status\":{\"type\":\"keyword\"}}");
      // A pause of this thread would count as the end of the load, and leave several small files.
      provider.getSharedIndexes().setEnabled(false);
      for (int id = 0; id < SHARD_COUNT * ID_COUNT; id++) {
        group.applyEdit(id % SHARD_COUNT, "id" + id, generateListing());
      }
      FilterStatistics filters = provider.findSharedIndex(new IndexUuid(1)).getFilterStatistics();
      for (int i = 0; i < 64; i++) {
        filters.recordSearch(Set.of("kind", "city", "status", "place"));
      }
      provider.getSharedIndexes().setEnabled(true);
      group.waitUntilServed();
      LuceneNodeSearcher lucene = new LuceneNodeSearcher(provider, schemas, LuceneExecutor::new);
      List<Shard> oldShards = group.acquireShards(group.listShardNumbers());
      for (int i = 0; i < SEARCH_COUNT; i++) {
        for (int id : random.ints(4, 0, SHARD_COUNT * ID_COUNT).toArray()) {
          group.applyEdit(id % SHARD_COUNT, "id" + id, id % 7 == 0 ? null : generateListing());
        }
        group.refreshShards();
        List<Shard> shards = group.acquireShards(group.listShardNumbers());
        compareResults(group, lucene, shards);
        if (i % SEARCHES_PER_OLD_SNAPSHOT == 0) {
          // Later searches have applied more deletions to the statistics.
          compareResults(group, lucene, oldShards);
          SearchedGroup.releaseShards(oldShards);
          oldShards = shards;
        } else {
          SearchedGroup.releaseShards(shards);
        }
      }
      SearchedGroup.releaseShards(oldShards);
      SharedIndexes.Stats stats = provider.getSharedIndexes().computeStats();
      assertThat(stats.lastFailure()).isNull();
      assertThat(stats.servedSearchCount()).isGreaterThanOrEqualTo(SEARCH_COUNT);
      assertThat(stats.termCountBytes() == 0).isEqualTo(isHeapReserved);
      provider.getSharedIndexes().setEnabled(false);
      waitUntil(() -> provider.getSharedIndexes().computeStats().termCountBytes() == 0);
    }
  }

  private void compareResults(SearchedGroup group, LuceneNodeSearcher lucene, List<Shard> shards)
      throws IOException {
    String json = generateBody().replace('\'', '"');
    ShardSearchRequest job = SearchedGroup.parseJob(json);
    List<PartialResult> parts = new ArrayList<>();
    for (Shard shard : shards) {
      parts.add(lucene.searchShards(job, List.of(shard), () -> {}));
    }
    PartialResult actual = group.getSearcher().searchShards(job, shards, () -> {});
    SearchedGroup.assertEqualResults(
        job.body(),
        PartialResult.mergeResults(job.body(), parts),
        actual.withHits(IndexFetch.resolveDocs(shards, actual.hits().hits(), new Prefetcher())),
        json);
  }

  private String generateListing() {
    int kind = sampleRank(6);
    int city = sampleRank(8);
    return """
        {"kind":"k%d","city":"c%d","status":"%s","title":"n%d%d %s","body":"%s","seller":"s%d",
         "price":%d,"time":%d,"place":%s}"""
        .formatted(
            kind,
            city,
            random.nextInt(8) == 0 ? "sold" : "active",
            kind,
            random.nextInt(2),
            generateWords(random.nextInt(1, 4)),
            generateWords(random.nextInt(3, 12)),
            sampleRank(3_000),
            random.nextInt(40_000 * (5 - kind), 300_000),
            random.nextInt(3) == 0 ? time += 1_000 : random.nextLong(time + 1),
            generatePoint(city));
  }

  private String generateBody() {
    List<String> filters = new ArrayList<>();
    addClause(filters, 90, "{'term':{'status':'active'}}");
    addClause(filters, 60, "{'term':{'kind':'k" + sampleRank(6) + "'}}");
    addClause(filters, 30, "{'term':{'city':'c" + sampleRank(8) + "'}}");
    addClause(filters, 10, "{'terms':{'city':['c2','c" + sampleRank(8) + "']}}");
    addClause(filters, 4, "{'term':{'seller':'s" + sampleRank(3_000) + "'}}");
    addClause(filters, 40, "{'range':{'price':{'gte':" + random.nextInt(200_000) + "}}}");
    String point = generatePoint(sampleRank(8));
    addClause(
        filters,
        20,
        "{'geo_distance':{'distance':'%dkm','place':%s}}".formatted(random.nextInt(1, 40), point));
    List<String> fields = new ArrayList<>();
    boolean hasText = random.nextInt(3) > 0;
    fields.add(
        "'query':{'bool':{'must':[%s],'filter':[%s]}}"
            .formatted(hasText ? generateTextQuery() : "", String.join(",", filters)));
    fields.add("'size':" + List.of(1, 1, 2, 3, 10, 10, 10, 300).get(random.nextInt(8)));
    fields.add("'track_total_hits':" + random.nextInt(1, 3_000));
    List<String> sortKeys =
        List.of("'price'", "{'time':'desc'}", "{'_geo_distance':{'place':" + point + "}}");
    addClause(fields, hasText ? 15 : 90, "'sort':[" + sortKeys.get(random.nextInt(3)) + "]");
    addClause(fields, 10, "'collapse':{'field':'seller'}");
    addClause(
        fields,
        15,
        """
        'aggs':{'cities':{'terms':{'field':'city'}},'kinds':{'terms':{'field':'kind'}},
         'prices':{'range':{'field':'price','ranges':[{'to':50000},{'from':50000,'to':400000}]}}}""");
    return "{" + String.join(",", fields) + "}";
  }

  private String generateTextQuery() {
    String noun = random.nextInt(4) == 0 ? "" : "n" + sampleRank(6) + random.nextInt(2);
    return "{'multi_match':{'query':'%s %s','fields':['title^%d','body'],'operator':'%s'}}"
        .formatted(
            noun,
            generateWords(random.nextInt(noun.isEmpty() ? 1 : 0, 3)),
            random.nextInt(1, 4),
            random.nextInt(5) == 0 ? "and" : "or");
  }

  private void addClause(List<String> clauses, int percent, String clause) {
    if (random.nextInt(100) < percent) {
      clauses.add(clause);
    }
  }

  private String generateWords(int count) {
    return Stream.generate(() -> "w" + sampleRank(2_000))
        .limit(count)
        .collect(Collectors.joining(" "));
  }

  private String generatePoint(int city) {
    return String.format(
        Locale.ROOT,
        "[%.4f,%.4f]",
        100 + city / 3.0 + random.nextDouble(0.3),
        random.nextDouble(0.3));
  }

  /** Returns a number below {@code count}, with a frequency of about 1 / (number + 1). */
  private int sampleRank(int count) {
    return (int) Math.pow(count + 1, random.nextDouble()) - 1;
  }
}
