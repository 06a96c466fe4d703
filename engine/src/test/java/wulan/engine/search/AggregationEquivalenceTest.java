package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.Bucket;
import wulan.engine.document.IndexSchemas;
import wulan.engine.store.LuceneStoreProvider;
import wulan.engine.store.TestIndices;
import wulan.engine.store.file.StoreDirectory;
import wulan.engine.store.shared.SharedLimits;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.ShardSearchRequest;

/**
 * Empty buckets and sums equal those of the visible documents of the searched shards, whichever
 * segments hold them, with and without a shared index.
 */
class AggregationEquivalenceTest {
  private static final int SHARD_COUNT = 4;
  private static final SharedLimits LIMITS =
      new SharedLimits(500_000, 256 << 20, 40, 1, Long.MAX_VALUE, 5, 0, 20);
  private static final String BODY =
      """
      {"query": {"term": {"kind": "k1"}}, "aggs": {
        "labels": {"terms": {"field": "label", "size": 5000, "min_doc_count": 0}},
        "amounts": {"terms": {"field": "amount", "size": 5000, "min_doc_count": 0}},
        "total": {"extended_stats": {"field": "amount"}},
        "weight": {"sum": {"field": "weight"}},
        "halves": {"range": {"field": "weight", "ranges": [{"to": 1}, {"from": 1}]},
          "aggs": {"weight": {"extended_stats": {"field": "weight"}}}}}}
      """;

  private record Listing(int shard, boolean isMatch, String label, long amount, double weight) {
    String toSource() {
      return "{\"kind\":\"%s\",\"label\":\"%s\",\"amount\":%d,\"weight\":%s}"
          .formatted(isMatch ? "k1" : "k2", label, amount, weight);
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Listing> listingsById = new HashMap<>();

  @Test
  void dependsOnlyOnVisibleDocuments(@TempDir Path directory) throws IOException {
    IndexSchemas schemas = new IndexSchemas();
    try (LuceneStoreProvider provider =
        TestIndices.createProvider(directory, schemas, LIMITS, StoreDirectory::new)) {
      SearchedGroup group = new SearchedGroup(provider, schemas, SHARD_COUNT);
      group.addFields(
          """
          {"label": {"type": "keyword"}, "amount": {"type": "long"}, "weight": {"type": "double"}}
          """);
      applyEdits(group, 1_000);
      group.waitUntilServed();
      long servedCount = provider.getSharedIndexes().computeStats().servedSearchCount();
      for (int round = 0; round < 30; round++) {
        applyEdits(group, 40);
        List<Listing> visible = List.copyOf(listingsById.values());
        if (round % 7 == 6) {
          group.getStore(round % SHARD_COUNT).forceMerge(1);
        }
        group.refreshShards();
        List<Integer> numbers = round / 5 % 2 == 0 ? group.listShardNumbers() : List.of(0, 1, 3);
        List<Shard> shards = group.acquireShards(numbers);
        applyEdits(group, 10);
        compareWithListings(
            group,
            shards,
            visible.stream().filter(listing -> numbers.contains(listing.shard)).toList());
        SearchedGroup.releaseShards(shards);
      }
      assertThat(provider.getSharedIndexes().computeStats().servedSearchCount())
          .isGreaterThan(servedCount + 30);
    }
  }

  private void applyEdits(SearchedGroup group, int editCount) throws IOException {
    for (int i = 0; i < editCount; i++) {
      int number = random.nextInt(600);
      Listing listing =
          new Listing(
              number % SHARD_COUNT,
              random.nextBoolean(),
              "label" + random.nextInt(900),
              random.nextLong() >> 11 << random.nextInt(11),
              Math.scalb(random.nextDouble(), random.nextInt(-70, 70)));
      boolean isDelete = random.nextInt(5) == 0;
      group.applyEdit(listing.shard, "id" + number, isDelete ? null : listing.toSource());
      listingsById.compute("id" + number, (_, _) -> isDelete ? null : listing);
    }
  }

  private static void compareWithListings(
      SearchedGroup group, List<Shard> shards, List<Listing> listings) throws IOException {
    ShardSearchRequest job = SearchedGroup.parseJob(BODY);
    List<AggregationResult> results =
        group.getSearcher().searchShards(job, shards, () -> {}).aggregations();
    assertCounts(results.get(0), listings, Listing::label);
    assertCounts(results.get(1), listings, Listing::amount);
    assertSum(results.get(2), listings, listing -> new BigDecimal(listing.amount));
    assertSum(results.get(3), listings, listing -> new BigDecimal(listing.weight));
    for (int variant = 0; variant < 4; variant++) {
      // One of four consecutive descriptions also selects a search in parts.
      group.compareWithSingleShards(job, shards, "variant " + variant);
    }
  }

  private static void assertCounts(
      AggregationResult result, List<Listing> listings, Function<Listing, Object> getKey) {
    assertThat(result.buckets().stream().collect(Collectors.toMap(Bucket::key, Bucket::docCount)))
        .isEqualTo(
            listings.stream()
                .collect(Collectors.toMap(getKey, each -> each.isMatch ? 1L : 0L, Long::sum)));
  }

  private static void assertSum(
      AggregationResult result, List<Listing> listings, Function<Listing, BigDecimal> getValue) {
    BigDecimal expected =
        listings.stream()
            .filter(Listing::isMatch)
            .map(getValue)
            .reduce(BigDecimal.ZERO, BigDecimal::add);
    assertThat(((AggregationResult.Stats) result).sum()).isEqualTo(expected.doubleValue());
  }
}
