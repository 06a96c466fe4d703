package wulan.engine.aggregation;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.aggregation.BucketComparators;
import wulan.engine.cases.LocalIndices;
import wulan.engine.cases.Scenario;
import wulan.runtime.Json;

/** Compares aggregations with far more buckets than a node returns with those of a full scan. */
class ManyBucketsTest {
  private record Listing(String id, String seller, String city, long price, long day) {}

  private static final int SHARD_COUNT = 6;
  private static final long DAY_MILLIS = 86_400_000;
  private static final List<Listing> LISTINGS = new ArrayList<>();
  private static LocalIndices indices;

  /** Each shard has two sealed segments and a tail. */
  @BeforeAll
  static void loadListings(@TempDir Path directory) throws IOException {
    indices = createIndex(directory, "listings", SHARD_COUNT);
    SplittableRandom random = new SplittableRandom(1);
    for (int segment = 0; segment < 3; segment++) {
      indices.commitStores();
      List<ObjectNode> documents = new ArrayList<>();
      for (int i = 0; i < 10_000; i++) {
        Listing listing =
            new Listing(
                "d" + LISTINGS.size(),
                "s" + (int) (Math.pow(random.nextDouble(), 1.3) * 12_000),
                "c" + random.nextInt(7),
                (long) Math.exp(random.nextDouble(14)) - 2000,
                random.nextInt(400) * DAY_MILLIS);
        LISTINGS.add(listing);
        documents.add(Json.MAPPER.valueToTree(listing));
      }
      indices.putDocuments("listings", documents);
    }
  }

  @AfterAll
  static void closeIndices() throws IOException {
    indices.close();
  }

  @ParameterizedTest
  @CsvSource({
    "avg, desc, 1",
    "avg, asc, 1",
    "avg, desc, 4",
    "sum, desc, 1",
    "sum, asc, 1",
    "max, desc, 1",
    "max, asc, 1",
    "min, desc, 1",
    "min, asc, 1",
    "count, desc, 1",
    "count, asc, 1"
  })
  void orderByMetricIsExact(String metric, String direction, int minDocCount) throws IOException {
    JsonNode terms =
        runAggregation(
            """
            {"terms": {"field": "seller", "min_doc_count": %d, "order": {"b.%s": "%s"}},
             "aggs": {"c": {"max": {"field": "day"}}, "b": {"stats": {"field": "price"}}}}
            """
                .formatted(minDocCount, metric, direction));
    ToDoubleFunction<List<Listing>> getMetric =
        listings -> {
          LongSummaryStatistics prices =
              listings.stream().mapToLong(Listing::price).summaryStatistics();
          return switch (metric) {
            case "avg" -> prices.getAverage();
            case "sum" -> (double) prices.getSum();
            case "max" -> (double) prices.getMax();
            case "min" -> (double) prices.getMin();
            default -> (double) prices.getCount();
          };
        };
    for (JsonNode bucket : terms.get("buckets")) {
      assertThat(bucket.at("/c/value").asLong())
          .as("the deferred child")
          .isEqualTo(
              LISTINGS.stream()
                  .filter(listing -> listing.seller.equals(bucket.get("key").asText()))
                  .mapToLong(Listing::day)
                  .max()
                  .orElseThrow());
    }
    int sign = direction.equals("asc") ? 1 : -1;
    assertThat(terms.get("doc_count_error_upper_bound").asLong()).isZero();
    assertThat(terms.get("buckets"))
        .map(bucket -> bucket.get("key").asText() + " " + bucket.at("/b/" + metric).asDouble())
        .isEqualTo(
            rankSellers(LISTINGS, listings -> sign * getMetric.applyAsDouble(listings))
                .filter(listings -> listings.size() >= minDocCount)
                .limit(10)
                .map(
                    listings ->
                        listings.getFirst().seller + " " + getMetric.applyAsDouble(listings))
                .toList());
  }

  /** One shard's segments have enough sellers to be counted in an array by term ID. */
  @ParameterizedTest
  @ValueSource(strings = {"_count", "_key"})
  void countsOfLargeSegmentsAreExact(String order, @TempDir Path directory) throws IOException {
    try (LocalIndices single = createIndex(directory, "single", 1)) {
      for (List<Listing> part :
          List.of(
              LISTINGS.subList(0, 20_000),
              LISTINGS.subList(20_000, 29_900),
              LISTINGS.subList(29_900, 30_000))) {
        single.commitStores();
        single.putDocuments(
            "single", part.stream().<ObjectNode>map(Json.MAPPER::valueToTree).toList());
      }
      JsonNode terms =
          runAggregation(
              single,
              "{\"terms\": {\"field\": \"seller\", \"size\": 900, \"order\": {\"%s\": \"%s\"}}}"
                  .formatted(order, order.equals("_key") ? "asc" : "desc"));
      List<List<Listing>> expected =
          rankSellers(LISTINGS, listings -> order.equals("_key") ? 0 : -listings.size())
              .limit(900)
              .toList();
      assertThat(terms.get("buckets"))
          .map(bucket -> bucket.get("key").asText() + " " + bucket.get("doc_count"))
          .isEqualTo(
              expected.stream().map(each -> each.getFirst().seller + " " + each.size()).toList());
      assertThat(terms.get("sum_other_doc_count").asInt())
          .isEqualTo(LISTINGS.size() - expected.stream().mapToInt(List::size).sum());
    }
  }

  /** The seller that is second overall is rare in one index, which omits it at first. */
  @Test
  void unevenlySpreadTermIsCountedEverywhere(@TempDir Path directory) throws IOException {
    List<Scenario.Index> unevenIndices = new ArrayList<>();
    for (String counts : List.of("a400 b300 c5", "a400 d290 c299")) {
      List<ObjectNode> documents = new ArrayList<>();
      List<String> sellers =
          new ArrayList<>(IntStream.range(0, 50).mapToObj(i -> "s" + i).toList());
      for (String count : counts.split(" ", -1)) {
        sellers.addAll(
            Collections.nCopies(Integer.parseInt(count.substring(1)), count.substring(0, 1)));
      }
      for (String seller : sellers) {
        documents.add(Json.createObject().put("id", "d" + documents.size()).put("seller", seller));
      }
      unevenIndices.add(
          new Scenario.Index("uneven" + unevenIndices.size(), createDefinition(1), documents));
    }
    try (LocalIndices uneven = new LocalIndices(directory, unevenIndices)) {
      JsonNode terms = runAggregation(uneven, "{\"terms\": {\"field\": \"seller\", \"size\": 2}}");
      assertThat(terms.get("buckets"))
          .map(bucket -> bucket.get("key").asText() + bucket.get("doc_count"))
          .containsExactly("a800", "c304");
      assertThat(terms.get("doc_count_error_upper_bound").asLong()).isZero();
    }
  }

  @Test
  void metricsOfWholeSegmentsEqualThoseOfAScan() throws IOException {
    LongSummaryStatistics prices = LISTINGS.stream().mapToLong(Listing::price).summaryStatistics();
    JsonNode bucket =
        runAggregation(
            """
            {"global": {}, "aggs": {
              "min": {"min": {"field": "price"}}, "max": {"max": {"field": "price"}},
              "count": {"value_count": {"field": "price"}}, "cities": {"cardinality": {"field": "city"}},
              "weeks": {"date_histogram": {"field": "day", "fixed_interval": "7d"}}}}
            """);
    assertThat(Stream.of("min", "max", "count", "cities"))
        .map(name -> bucket.at("/" + name + "/value").asLong())
        .containsExactly(prices.getMin(), prices.getMax(), prices.getCount(), 7L);
    assertThat(bucket.at("/weeks/buckets"))
        .map(week -> Map.entry(week.get("key").asLong(), week.get("doc_count").asLong()))
        .containsExactlyElementsOf(
            LISTINGS.stream()
                .collect(
                    groupingBy(
                        listing -> listing.day - listing.day % (7 * DAY_MILLIS),
                        TreeMap::new,
                        Collectors.counting()))
                .entrySet());
  }

  /** Most sellers are first seen after their children have begun to be deferred. */
  @Test
  void deferredChildrenSeeEveryDocumentOfTheirBucket() throws IOException {
    JsonNode cities =
        runAggregation(
            """
            {"terms": {"field": "city"}, "aggs": {"b": {
              "terms": {"field": "seller", "size": 5, "order": {"_key": "desc"}},
              "aggs": {"c": {"sum": {"field": "price"}},
                       "d": {"top_hits": {"size": 100, "sort": ["id"]}},
                       "e": {"terms": {"field": "id", "size": 100}}}}}}
            """);
    assertThat(cities.get("buckets")).hasSize(7);
    for (JsonNode city : cities.get("buckets")) {
      List<List<Listing>> expected =
          rankSellers(filterListings(city.get("key").asText()), _ -> 0).toList().reversed();
      assertThat(city.at("/b/buckets")).hasSize(5);
      for (int i = 0; i < 5; i++) {
        JsonNode seller = city.at("/b/buckets/" + i);
        List<String> ids = expected.get(i).stream().map(Listing::id).sorted().toList();
        assertThat(seller.at("/c/value").asLong())
            .isEqualTo(expected.get(i).stream().mapToLong(Listing::price).sum());
        assertThat(seller.at("/d/hits/hits")).map(hit -> hit.get("_id").asText()).isEqualTo(ids);
        assertThat(seller.at("/e/buckets")).map(id -> id.get("key").asText()).isEqualTo(ids);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 700})
  void orderByCountIsExact(int size) throws IOException {
    JsonNode terms =
        runAggregation(
            """
            {"terms": {"field": "seller", "size": %d}, "aggs": {"b": {"max": {"field": "price"}}}}
            """
                .formatted(size));
    assertThat(terms.get("doc_count_error_upper_bound").asLong()).isZero();
    assertThat(terms.get("buckets"))
        .map(bucket -> List.of(bucket.get("key").asText(), bucket.at("/b/value").asLong()))
        .isEqualTo(
            rankSellers(LISTINGS, listings -> -listings.size())
                .limit(size)
                .map(
                    listings ->
                        List.of(
                            listings.getFirst().seller,
                            listings.stream().mapToLong(Listing::price).max().orElseThrow()))
                .toList());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          seller | asc  | "terms": {"field": "seller"
          seller | desc | "terms": {"field": "seller"
          price  | asc  | "terms": {"field": "price"
          price  | desc | "terms": {"field": "price"
          range  | asc  | "histogram": {"field": "price", "interval": 1000
          range  | desc | "histogram": {"field": "price", "interval": 1000
          day    | asc  | "date_histogram": {"field": "day", "calendar_interval": "day"
          day    | desc | "date_histogram": {"field": "day", "calendar_interval": "day"
          """)
  void compositePagesListEveryCombinationOnce(String key, String direction, String source)
      throws IOException {
    Function<Listing, Object> getKey =
        listing ->
            switch (key) {
              case "seller" -> listing.seller;
              case "price" -> listing.price;
              case "range" -> Math.floorDiv(listing.price, 1000) * 1000;
              default -> listing.day;
            };
    Comparator<Listing> byKey = comparing(getKey, BucketComparators::compareKeys);
    Map<Listing, Long> expected =
        LISTINGS.stream()
            .collect(
                groupingBy(
                    Function.identity(),
                    () ->
                        new TreeMap<>(
                            (direction.equals("asc") ? byKey : byKey.reversed())
                                .thenComparing(Listing::city)),
                    Collectors.counting()));
    List<String> actual = new ArrayList<>();
    for (String after = ""; after != null; ) {
      JsonNode page =
          runAggregation(
              """
              {"composite": {"size": 997, %s "sources": [
                {"x": {%s, "order": "%s"}}}, {"y": {"terms": {"field": "city"}}}]}}
              """
                  .formatted(after, source, direction));
      for (JsonNode bucket : page.get("buckets")) {
        JsonNode first = bucket.at("/key/x");
        actual.add(
            (first.isNumber() ? Long.toString(first.asLong()) : first.asText())
                + bucket.at("/key/y").asText()
                + " "
                + bucket.get("doc_count"));
      }
      after = page.has("after_key") ? "\"after\": " + page.get("after_key") + "," : null;
    }
    assertThat(actual)
        .isEqualTo(
            expected.entrySet().stream()
                .map(
                    each ->
                        getKey.apply(each.getKey()) + each.getKey().city + " " + each.getValue())
                .toList());
  }

  /** The shard has more terms than a node may return, and all have one document. */
  @Test
  void uniqueFieldReturnsErrorBound(@TempDir Path directory) throws IOException {
    try (LocalIndices unique = createIndex(directory, "unique", 1)) {
      unique.putDocuments(
          "unique",
          IntStream.range(0, 70_000)
              .mapToObj(i -> Json.createObject().put("id", "d" + i))
              .toList());
      JsonNode terms = runAggregation(unique, "{\"terms\": {\"field\": \"id\", \"size\": 3}}");
      assertThat(terms.get("buckets"))
          .map(bucket -> bucket.get("key").asText())
          .containsExactly("d0", "d1", "d10");
      assertThat(terms.get("doc_count_error_upper_bound").asLong()).isOne();
      assertThat(terms.get("sum_other_doc_count").asLong()).isEqualTo(69_997);
    }
  }

  private static List<Listing> filterListings(String city) {
    return LISTINGS.stream().filter(listing -> listing.city.equals(city)).toList();
  }

  /** Returns each seller's listings, by ascending {@code rank} and then by seller. */
  private static Stream<List<Listing>> rankSellers(
      List<Listing> listings, ToDoubleFunction<List<Listing>> rank) {
    return listings.stream().collect(groupingBy(Listing::seller)).values().stream()
        .sorted(comparingDouble(rank).thenComparing(group -> group.getFirst().seller));
  }

  private static LocalIndices createIndex(Path directory, String name, int shardCount)
      throws IOException {
    return new LocalIndices(
        directory, List.of(new Scenario.Index(name, createDefinition(shardCount), List.of())));
  }

  private static ObjectNode createDefinition(int shardCount) {
    return (ObjectNode)
        Json.parseJson(
            """
            {"settings": {"number_of_shards": %d}, "mappings": {"properties": {
              "id": {"type": "keyword"}, "seller": {"type": "keyword"}, "city": {"type": "keyword"},
              "price": {"type": "long"}, "day": {"type": "date"}}}}
            """
                .formatted(shardCount));
  }

  private static JsonNode runAggregation(String aggregation) throws IOException {
    return runAggregation(indices, aggregation);
  }

  /** Returns the result without the types in the names of the aggregations. */
  private static JsonNode runAggregation(LocalIndices target, String aggregation)
      throws IOException {
    JsonNode response =
        target.runSearch(
            Json.parseJson("{\"size\": 0, \"aggs\": {\"a\": " + aggregation + "}}"), false);
    assertThat(response.get("error")).isNull();
    return Json.parseJson(response.toString().replaceAll("\"\\w+#", "\"")).at("/aggregations/a");
  }
}
