package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.runtime.Json;
import wulan.server.TestCluster;

/**
 * No search request gives a 5xx. The Jazzer targets replay their stored inputs; with {@code
 * JAZZER_FUZZ=1}, the one selected by {@code -Dtest} searches for new ones.
 */
class SearchFuzzTest {
  private static final String INDEX = "wulan-test-fuzz";
  private static final JsonNode ODD_VALUES =
      Json.parseJson(
          """
          [null, true, 0, -1, 0.5, 1e-300, 1e300, -1e300, 2147483647, 9223372036854775807, -9223372036854775808,
           99999999999999999999, "", " ", "*", "\\\\", "NaN", "Infinity", "1e-999999999", "-1", "0", "1ms", "0s", "36500d",
           "now", "now+999999999y", "+999999999-12-31", "yyyy", "epoch_second", "#.0'", "{}", "(", "a{9999}", "\\ud800",
           "10.0.0.0/99", "91,181", "_id", "_count", "_key", "a>b", "parts", "parts.name", "title", "city", "code", "price",
           "rating", "sold", "posted", "address", "location", "absent", "keyword", [], [[]], [null], {}, {"": {}},
           {"match_all": {}}]
          """);
  private static final List<String> OPTION_KEYS =
      List.of(
          ("field missing format time_zone analyzer fuzziness rewrite flags lenient slop max_expansions boost _name size"
                  + " order include exclude min_doc_count extended_bounds hard_bounds offset interval from to path origin scale")
              .split(" "));

  private static TestCluster cluster;
  private static SearchServer server;

  /** The searches of the recorded requests, which cover the less common options. */
  private static final List<ObjectNode> RECORDED_SEARCHES = new ArrayList<>();

  @BeforeAll
  static void loadIndex(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
    server = new SearchServer(cluster.getUri(0));
    server.loadIndex(
        INDEX,
        RandomRequests.createIndexDefinition(2),
        IntStream.range(0, 20).mapToObj(new RandomRequests(1)::createDocument).toList());
    for (String name : List.of("aggregations", "search-options")) {
      for (JsonNode step : RecordedRequestsTest.readSteps(name)) {
        String path = step.get("path").asText();
        JsonNode body = step.path("body");
        if (path.matches("/a(/_bulk.*)?")) {
          server.sendRequest(
              step.get("method").asText(), path, body.isObject() ? body.toString() : body.asText());
        } else if (path.contains("/_search") && body instanceof ObjectNode search) {
          RECORDED_SEARCHES.add(search);
        }
      }
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void answersSeededMutationsOfValidSearches() {
    Random random = new Random(Long.getLong("wulan.fuzz.seed", 1));
    Map<String, JsonNode> bodiesByFailure = new TreeMap<>();
    for (int i = 0; i < Integer.getInteger("wulan.fuzz.count", 2000); i++) {
      JsonNode body =
          createMutatedSearch(
              random.nextLong(),
              random::nextInt,
              () -> ODD_VALUES.get(random.nextInt(ODD_VALUES.size())));
      String failure = findServerFailure(body.toString());
      if (failure != null) {
        bodiesByFailure.putIfAbsent(failure.replaceAll("\\d+", "N"), body);
      }
    }
    assertThat(bodiesByFailure).isEmpty();
  }

  @FuzzTest(maxDuration = "2m")
  void answersMutatedSearch(FuzzedDataProvider data) {
    JsonNode body =
        createMutatedSearch(
            data.consumeShort(),
            bound -> data.consumeInt(0, bound - 1),
            () ->
                data.consumeBoolean()
                    ? ODD_VALUES.get(data.consumeInt(0, ODD_VALUES.size() - 1))
                    : TextNode.valueOf(data.consumeString(40)));
    assertThat(findServerFailure(body.toString())).as("%s", body).isNull();
  }

  @FuzzTest(maxDuration = "2m")
  void answersAnyQuerySyntax(FuzzedDataProvider data) {
    String text = TextNode.valueOf(data.consumeRemainingAsString()).toString();
    for (String query :
        List.of(
            "{\"query_string\": {\"query\": " + text + "}}",
            "{\"simple_query_string\": {\"query\": " + text + "}}",
            "{\"regexp\": {\"city\": " + text + "}}",
            "{\"wildcard\": {\"city.folded\": " + text + "}}")) {
      assertThat(findServerFailure("{\"query\": " + query + "}")).as(query).isNull();
    }
  }

  private static String findServerFailure(String body) {
    JsonNode response = server.sendRequest("POST", "/_search", body);
    boolean failed =
        response.path("status").asInt() >= 500
            || response.at("/_shards/failures").toString().contains("internal_error");
    return failed ? response.findValuesAsText("reason").toString() : null;
  }

  /** Replaces or adds one or two values at random positions of a valid search. */
  private static JsonNode createMutatedSearch(
      long seed, IntUnaryOperator chooser, Supplier<JsonNode> values) {
    RandomRequests requests = new RandomRequests(seed);
    ObjectNode body =
        switch (chooser.applyAsInt(8)) {
          case 5, 6, 7 ->
              RECORDED_SEARCHES.get(chooser.applyAsInt(RECORDED_SEARCHES.size())).deepCopy();
          case 0, 1 -> requests.createQuerySearch();
          case 2, 3 -> requests.createAggregationSearch();
          default -> requests.createHighlightSearch();
        };
    for (int i = chooser.applyAsInt(2); i >= 0; i--) {
      List<ObjectNode> objects = new ArrayList<>();
      collectObjects(body, objects);
      ObjectNode target = objects.get(chooser.applyAsInt(objects.size()));
      List<String> keys =
          target.isEmpty() || chooser.applyAsInt(4) == 0
              ? OPTION_KEYS
              : target.propertyStream().map(Map.Entry::getKey).toList();
      target.set(keys.get(chooser.applyAsInt(keys.size())), values.get().deepCopy());
    }
    return body;
  }

  /**
   * Lists an object once for each scalar in it, so that options change more often than structure.
   */
  private static void collectObjects(JsonNode node, List<ObjectNode> objects) {
    if (node instanceof ObjectNode object) {
      objects.addAll(
          Collections.nCopies(
              1 + 2 * (int) object.valueStream().filter(JsonNode::isValueNode).count(), object));
    }
    node.forEach(child -> collectObjects(child, objects));
  }
}
