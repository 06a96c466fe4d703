package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import wulan.engine.cases.JsonComparison;
import wulan.engine.cases.Scenario;
import wulan.server.TestCluster;

/**
 * Sends random searches to Wulan Search and to OpenSearch 3.5, and compares the responses. {@code
 * bin/test-differential} starts the peer. Options: {@code -Dwulan.peer.url}, {@code
 * -Dwulan.differential.seed}, {@code -Dwulan.differential.count}.
 */
@EnabledIfSystemProperty(named = SearchServer.PEER_PROPERTY, matches = ".+")
class DifferentialTest {
  private static final long SEED = Long.getLong("wulan.differential.seed", 1);
  private static final int REQUEST_COUNT = Integer.getInteger("wulan.differential.count", 1000);
  private static final int CONCURRENCY = 4;
  private static final String SINGLE_INDEX = "wulan-test-single-" + SEED;
  private static final String SHARDED_INDEX = "wulan-test-sharded-" + SEED;

  private static final String ANALYSIS_INDEX = "wulan-test-analysis-" + SEED;
  private static final String NUMBER_INDEX = "wulan-test-numbers-" + SEED;

  private static final String LARGE_INDEX = "wulan-test-large-" + SEED;

  private static TestCluster cluster;
  private static SearchServer actualServer;
  private static SearchServer peer;

  @BeforeAll
  static void loadIndices(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 2);
    actualServer = new SearchServer(cluster.getUri(0));
    peer = new SearchServer(URI.create(System.getProperty(SearchServer.PEER_PROPERTY)));
    List<ObjectNode> documents =
        IntStream.range(0, 200).mapToObj(new RandomRequests(SEED)::createDocument).toList();
    for (SearchServer server : List.of(actualServer, peer)) {
      server.loadIndex(SINGLE_INDEX, RandomRequests.createIndexDefinition(1), documents);
      server.loadIndex(SHARDED_INDEX, RandomRequests.createIndexDefinition(4), documents);
      server.loadIndex(
          ANALYSIS_INDEX,
          RandomAnalysisRequests.createIndexDefinition(server.equals(peer)),
          new RandomAnalysisRequests(SEED).createDocuments());
      server.loadIndex(
          NUMBER_INDEX,
          RandomNumberRequests.createIndexDefinition(),
          IntStream.range(0, 60).mapToObj(new RandomNumberRequests(SEED)::createDocument).toList());
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void matchesAndScoresAsThePeerDoes() {
    compareSearches(SINGLE_INDEX, false, new RandomRequests(SEED)::createQuerySearch);
  }

  @Test
  void scoresWithGlobalStatisticsAsThePeerDoes() {
    RandomRequests requests = new RandomRequests(SEED + 1);
    // OpenSearch omits the statistics of a shard on which a fuzzy term has no expansion.
    compareSearches(
        SHARDED_INDEX,
        true,
        () ->
            Stream.generate(requests::createQuerySearch)
                .filter(body -> !body.get("query").has("fuzzy"))
                .findFirst()
                .orElseThrow());
  }

  /** The shard is large enough for top tiers, and for a count that ends at track_total_hits. */
  @Test
  void ranksTheFirstPageOfALargeShardAsThePeerDoes() {
    RandomRequests requests = new RandomRequests(SEED + 2);
    List<ObjectNode> documents =
        IntStream.range(0, 20_000).mapToObj(requests::createDocument).toList();
    for (SearchServer server : List.of(actualServer, peer)) {
      server.loadIndex(LARGE_INDEX, RandomRequests.createIndexDefinition(1), documents);
      server.sendRequest("POST", "/" + LARGE_INDEX + "/_flush", "");
    }
    compareSearches(
        LARGE_INDEX,
        false,
        () -> requests.createQuerySearch().put("size", 10).put("track_total_hits", 100));
  }

  @Test
  void aggregatesAsThePeerDoes() {
    compareSearches(SHARDED_INDEX, false, new RandomRequests(SEED)::createAggregationSearch);
  }

  @Test
  void highlightsAsThePeerDoes() {
    compareSearches(SINGLE_INDEX, false, new RandomRequests(SEED)::createHighlightSearch);
  }

  @Test
  void searchesAnalyzedFieldsAsThePeerDoes() {
    compareSearches(ANALYSIS_INDEX, false, new RandomAnalysisRequests(SEED)::createSearch);
  }

  /** Earlier indices store these tokens, which the searches above do not compare. */
  @Test
  void analyzesFlatSynonymsAsThePeerDoes() {
    String path = "/" + ANALYSIS_INDEX + "/_analyze";
    for (ObjectNode document : new RandomAnalysisRequests(SEED).createDocuments()) {
      ObjectNode request = document.objectNode().put("analyzer", "synonym_filter");
      String body = request.set("text", document.get("synonym_filter")).toString();
      assertThat(actualServer.sendRequest("POST", path, body).required("tokens"))
          .as(body)
          .isEqualTo(peer.sendRequest("POST", path, body).required("tokens"));
    }
  }

  @Test
  void handlesExtremeNumbersAsThePeerDoes() {
    compareSearches(NUMBER_INDEX, false, new RandomNumberRequests(SEED)::createSearch);
  }

  /** The engine's own tests run these cases on Wulan Search. */
  @Test
  void peerReturnsTheExpectedResultsOfTheScenarios() throws IOException {
    List<String> differences = new ArrayList<>();
    for (Scenario scenario : Scenario.readScenarios()) {
      for (Scenario.Index index : scenario.indices()) {
        peer.loadIndex(index.name(), index.definition().toString(), index.documents());
      }
      String names =
          scenario.indices().stream().map(Scenario.Index::name).collect(Collectors.joining(","));
      for (Scenario.Case testCase : scenario.cases()) {
        JsonNode actual =
            peer.summarizeSearch(names, testCase.body(), testCase.usesGlobalStatistics());
        String difference = JsonComparison.findDifference("", testCase.expected(), actual, true);
        if ((difference == null) != testCase.openSearchDifference().isEmpty()) {
          differences.add(
              testCase.name()
                  + ": "
                  + (difference == null ? "no difference" : difference)
                  + " in "
                  + actual);
        }
      }
    }
    assertThat(String.join("\n", differences)).isEmpty();
  }

  private static void compareSearches(
      String index, boolean usesGlobalStatistics, Supplier<ObjectNode> generator) {
    List<String> differences =
        Stream.generate(generator)
            .limit(REQUEST_COUNT)
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENCY,
                    body ->
                        Optional.ofNullable(findDifference(index, body, usesGlobalStatistics))
                            .map(difference -> body + "\n    " + difference)))
            .flatMap(Optional::stream)
            .sorted(Comparator.comparingInt(difference -> difference.indexOf('\n')))
            .toList();

    assertThat(differences.size())
        .withFailMessage(
            "seed %d: %d of %d searches differ; the shortest:\n%s",
            SEED,
            differences.size(),
            REQUEST_COUNT,
            String.join("\n", differences.subList(0, Math.min(25, differences.size()))))
        .isZero();
  }

  /** Describes how the two responses differ, or returns null if they do not. */
  private static String findDifference(
      String index, ObjectNode body, boolean usesGlobalStatistics) {
    // With a limit, OpenSearch omits matches of a range that is the negative clause of boosting.
    ObjectNode exactBody = body.deepCopy().put("track_total_hits", true);
    ObjectNode expected = (ObjectNode) peer.summarizeSearch(index, exactBody, usesGlobalStatistics);
    int maxTotal = body.path("track_total_hits").asInt(Integer.MAX_VALUE);
    if (expected.path("total").asInt() > maxTotal) {
      expected.put("total", maxTotal);
    }
    JsonNode actual = actualServer.summarizeSearch(index, body, usesGlobalStatistics);
    if (expected.path("status").asInt() >= 500 || expected.path("failed").asInt() > 0) {
      return actual.path("status").asInt() >= 500 ? actual.toString() : null;
    } else if (expected.has("status") || actual.has("status")) {
      return expected.path("status").equals(actual.path("status"))
          ? null
          : "expected " + expected.path("error") + ", but was " + actual.path("error");
    }
    return JsonComparison.findDifference("", removeTiedIds(expected), removeTiedIds(actual), false);
  }

  /** A page by score that omits matches can end in a tie, so only its scores are comparable. */
  private static JsonNode removeTiedIds(JsonNode summary) {
    if (summary.has("order") || summary.path("total").asInt() <= summary.path("ids").size()) {
      return summary;
    }
    ObjectNode result = summary.<ObjectNode>deepCopy().without("ids");
    summary.path("scores").forEach(result.putArray("scores")::add);
    return result;
  }
}
