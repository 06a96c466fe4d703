package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.runtime.Json;
import wulan.server.TestCluster;

/** Terms facets over several nodes are exact, and oversized searches are refused. */
class ExactTermsAndLimitsTest {
  private static final String INDEX = "wulan-test-terms";
  private static final int DOCUMENT_COUNT = 30_000;
  private static final List<ObjectNode> DOCUMENTS = new ArrayList<>();
  private static TestCluster cluster;
  private static SearchServer server;

  @BeforeAll
  static void loadIndex(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 3);
    server = new SearchServer(cluster.getUri(0));
    Random random = new Random(1);
    for (int i = 0; i < DOCUMENT_COUNT; i++) {
      // The counts of "tags" are so even that no node's top terms are the cluster's.
      DOCUMENTS.add(
          Json.createObject()
              .put("id", "d" + i)
              .put("tags", "t" + random.nextInt(6000))
              .put("city", "c" + random.nextInt(3))
              .put("price", random.nextInt(1_000_000)));
    }
    server.loadIndex(INDEX, RandomRequests.createIndexDefinition(6), DOCUMENTS);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void returnsTheTrueTopTermsOfAnEvenDistribution() {
    checkTopTags(
        sendSearch("{'aggs': {'tags': {'terms': {'field': 'tags'}}}}").at("/aggregations/tags"),
        DOCUMENTS);
  }

  @Test
  void returnsTheTrueTopTermsUnderEachParentBucket() {
    JsonNode cities =
        sendSearch(
                "{'aggs': {'cities': {'terms': {'field': 'city'}, 'aggs': {'tags': {'terms': {'field': 'tags'}}}}}}")
            .at("/aggregations/cities/buckets");
    assertThat(cities).hasSize(3);
    for (JsonNode city : cities) {
      checkTopTags(
          city.get("tags"),
          DOCUMENTS.stream()
              .filter(document -> document.get("city").equals(city.get("key")))
              .toList());
    }
  }

  @Test
  void ordersByASubAggregationOverAllTerms() {
    Map<String, Long> sums =
        DOCUMENTS.stream()
            .collect(
                Collectors.groupingBy(
                    document -> document.get("tags").asText(),
                    Collectors.summingLong(document -> document.get("price").asLong())));
    JsonNode response =
        sendSearch(
            "{'aggs': {'tags': {'terms': {'field': 'tags', 'order': {'total': 'desc'}}, 'aggs': {'total': {'sum': {'field': 'price'}}}}}}");
    assertThat(response.at("/aggregations/tags/buckets").findValuesAsText("key"))
        .isEqualTo(listTopKeys(sums));
  }

  @Test
  void estimatesAHighCardinalityWithinThreePercent() {
    long count =
        sendSearch("{'aggs': {'ids': {'cardinality': {'field': 'id'}}}}")
            .at("/aggregations/ids/value")
            .asLong();
    assertThat(count).isBetween(DOCUMENT_COUNT * 97L / 100, DOCUMENT_COUNT * 103L / 100);
  }

  @Test
  void refusesTooManyBuckets() {
    checkRefusal(
        "{'aggs': {'prices': {'histogram': {'field': 'price', 'interval': 0.001}}}}",
        "too many buckets");
  }

  @Test
  void refusesAnAggregationThatWouldExhaustTheHeapAndKeepsServing() {
    String ranges = String.join(",", Collections.nCopies(3000, "{'to': -1}"));
    String inner = "'aggs': {'inner': {'range': {'field': 'price', 'ranges': [" + ranges + "]}}}";
    checkRefusal(
        "{'aggs': {'ids': {'terms': {'field': 'id'}, 'aggs': {'outer': {'range': {'field': 'price', 'ranges': ["
            + "{'from': 0},".repeat(49)
            + "{'from': 0}]}, "
            + inner
            + "}}}}}",
        "max_aggregation_memory");
    returnsTheTrueTopTermsOfAnEvenDistribution();
  }

  @Test
  void refusesTooManyClausesAndTerms() {
    String clauses =
        IntStream.range(0, 600)
            .mapToObj(i -> "{'term': {'tags': 't" + i + "'}}")
            .collect(Collectors.joining(",", "[", "]"));
    checkRefusal(
        "{'query': {'bool': {'should': "
            + clauses
            + ", 'must': {'bool': {'should': "
            + clauses
            + "}}}}}",
        "max_clause_count");
    checkRefusal(
        "{'query': {'match': {'body': '" + "kata ".repeat(1025) + "'}}}", "max_clause_count");
    checkRefusal("{'query': {'terms': {'price': [" + "1,".repeat(65_536) + "1]}}}", "65536");
  }

  @Test
  void refusesPatternsWithHugeAutomata() {
    String fuzzyFilter = "{'fuzzy': {'tags': '" + "a".repeat(200) + "'}}";
    checkRefusal(
        "{'aggs': {'a': {'filters': {'filters': ["
            + String.join(",", Collections.nCopies(6, fuzzyFilter))
            + "]}}}}",
        "too complex");
    checkRefusal("{'query': {'regexp': {'tags': '((a{1000}){1000}){1000}'}}}", "too complex");
    checkRefusal("{'query': {'regexp': {'tags': '[ab]*a[ab]{40}'}}}", "effort");
    checkRefusal("{'query': {'wildcard': {'tags': '*a" + "?".repeat(40) + "'}}}", "effort");
    checkRefusal(
        "{'query': {'prefix': {'tags': '" + "a".repeat(1001) + "'}}}", "max_pattern_length");
    checkRefusal("{'query': {'fuzzy': {'tags': '" + "a".repeat(256) + "'}}}", "fuzzy term");
    checkRefusal("{'query': {'query_string': {'query': '" + "(".repeat(5000) + "a'}}}", "depth");
  }

  @Test
  void lenientQueryReportsAnExceededPatternLimit() {
    for (String text :
        List.of(
            "/t[0-9]{1,3000}/",
            "t".repeat(1001) + "*",
            "t".repeat(256) + "~1",
            ("t".repeat(200) + "~1 ").repeat(6),
            "*abcdefghijklmnopqrstuvwxyz0123456789* ".repeat(800))) {
      checkRefusal(
          "{'query': {'query_string': {'lenient': true, 'fields': ['tags'], 'query': '"
              + text
              + "'}}}",
          "failed to create query");
    }
  }

  @Test
  void numericDatesOfAnAggregationUseTheFormatOfTheField() {
    String index = "wulan-test-seconds";
    server.loadIndex(
        index,
        "{'mappings': {'properties': {'sold': {'type': 'date', 'format': 'epoch_second'}}}}"
            .replace('\'', '"'),
        List.of(
            Json.createObject().put("id", "a").put("sold", 1_700_000_000),
            Json.createObject().put("id", "b")));
    String body =
        "{'aggs': {'range': {'date_range': {'field': 'sold', 'ranges': [{'to': 1800000000}]}},"
            + " 'latest': {'max': {'field': 'sold', 'missing': 1800000000}}}}";
    JsonNode results =
        server
            .sendRequest("POST", "/" + index + "/_search", body.replace('\'', '"'))
            .get("aggregations");
    assertThat(results.at("/range/buckets/0/doc_count").asLong()).isOne();
    assertThat(results.at("/latest/value").asLong()).isEqualTo(1_800_000_000_000L);
  }

  @Test
  void fractionalMissingValueOfAnIntegerFieldIsNotTruncated() {
    String index = "wulan-test-missing";
    server.loadIndex(
        index,
        "{}",
        List.of(
            Json.createObject().put("id", "a").put("price", 0),
            Json.createObject().put("id", "b")));
    for (double missing : new double[] {0.0001, 12_345_678.5}) {
      String body = "{'aggs': {'total': {'sum': {'field': 'price', 'missing': " + missing + "}}}}";
      assertThat(
              server
                  .sendRequest("POST", "/" + index + "/_search", body.replace('\'', '"'))
                  .at("/aggregations/total/value")
                  .asDouble())
          .isEqualTo(missing);
    }
  }

  private static void checkTopTags(JsonNode terms, List<ObjectNode> documents) {
    Map<String, Long> counts =
        documents.stream()
            .collect(
                Collectors.groupingBy(
                    document -> document.get("tags").asText(), Collectors.counting()));
    List<String> keys = listTopKeys(counts);
    assertThat(terms.get("buckets").findValuesAsText("key")).isEqualTo(keys);
    assertThat(terms.get("buckets").findValues("doc_count").stream().map(JsonNode::asLong))
        .isEqualTo(keys.stream().map(counts::get).toList());
    assertThat(terms.get("doc_count_error_upper_bound").asLong()).isZero();
    assertThat(terms.get("sum_other_doc_count").asLong())
        .isEqualTo(documents.size() - keys.stream().mapToLong(counts::get).sum());
  }

  private static List<String> listTopKeys(Map<String, Long> values) {
    return values.keySet().stream()
        .sorted(Comparator.comparing((String key) -> -values.get(key)).thenComparing(key -> key))
        .limit(10)
        .toList();
  }

  private static void checkRefusal(String body, String expectedReason) {
    JsonNode response = sendSearch(body);
    assertThat(response.path("status").asInt()).as("%s", response).isBetween(400, 429);
    assertThat(response.get("error").toString()).contains(expectedReason);
  }

  private static JsonNode sendSearch(String body) {
    return server.sendRequest("POST", "/" + INDEX + "/_search?size=0", body.replace('\'', '"'));
  }
}
