package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.server.TestCluster;

/** The first query scores a, b and c with 4, 2 and 1, and the second c, d and a with 5, 3 and 1. */
class HybridSearchTest {
  private static final String QUERIES =
      "'queries': [%s, %s]".formatted(createScoreQuery("first"), createScoreQuery("second"));
  private static final String QUERY = "'query': {'hybrid': {" + QUERIES + "}}";
  private static final String RANK_PIPELINE =
      "{'description': 'ranks', 'phase_results_processors': [{'score-ranker-processor': {'combination': {'technique': 'rrf', 'rank_constant': 1}}}]}";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 2);
    loadIndex("listings");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          normalization-processor | {} | 0.5005 0.166667 0.5005 0.25
          normalization-processor | {'combination': {'parameters': {'weights': [0.75, 0.25]}}} | 0.75025 0.25 0.25075 0.125
          normalization-processor | {'combination': {'technique': 'geometric_mean'}} | 0.031623 0.333333 0.031623 0.5
          normalization-processor | {'combination': {'technique': 'harmonic_mean'}} | 0.001998 0.333333 0.001998 0.5
          normalization-processor | {'normalization': {'technique': 'l2'}} | 0.520951 0.218218 0.531686 0.253546
          normalization-processor | {'normalization': {'technique': 'z_score'}} | 0.546045 0.0005 0.5005 0.0005
          normalization-processor | {'normalization': {'parameters': {'lower_bounds': [{'min_score': 0}, {'mode': 'clip', 'min_score': 4}]}}} | 0.5005 0.25 0.625 0.0005
          normalization-processor | {'normalization': {'parameters': {'upper_bounds': [{'mode': 'clip', 'max_score': 1.5}, {'max_score': 4}]}}} | 0.5005 0.5 0.5005 0.333333
          score-ranker-processor | {} | 0.032266 0.016129 0.032266 0.016129
          score-ranker-processor | {'combination': {'rank_constant': 1, 'parameters': {'weights': [0.2, 0.8]}}} | 0.3 0.066667 0.45 0.266667
          """)
  void fusesScoresByThePipeline(String processor, String options, String expectedScores) {
    JsonNode hits =
        sendSearch(
                "/listings/_search",
                "{%s, 'explain': true, 'search_pipeline': {'phase_results_processors': [{'%s': %s}]}}"
                    .formatted(QUERY, processor, options))
            .get("hits");
    String[] expected = expectedScores.split(" ", -1);
    assertThat(hits.get("hits")).hasSize(4);
    assertThat(hits.get("max_score")).isEqualTo(hits.at("/hits/0/_score"));
    for (JsonNode hit : hits.get("hits")) {
      assertThat(hit.get("_score").asDouble())
          .as("%s", hit)
          .isCloseTo(
              Double.parseDouble(expected[hit.get("_id").asText().charAt(0) - 'a']), within(1e-6));
      assertThat(hit.at("/_explanation/value")).isEqualTo(hit.get("_score"));
    }
  }

  @Test
  void storesPipelinesAndSelectsThemByNameOrByDefault() {
    loadIndex("defaults");
    String body = "{" + QUERY + "}";
    cluster.sendExpecting(200, "PUT", "/_search/pipeline/Ranks", RANK_PIPELINE);
    assertThat(
            cluster
                .sendOk(1, "GET", "/_search/pipeline/Ra*", null)
                .at("/Ranks/description")
                .asText())
        .isEqualTo("ranks");
    assertThat(cluster.sendOk("GET", "/_index_template", null).get("index_templates")).isEmpty();

    assertThat(readMaxScore("/defaults/_search", body)).isEqualTo(0.5005);
    assertThat(readMaxScore("/defaults/_search?search_pipeline=Ranks", body)).isEqualTo(0.75);
    assertThat(
            readMaxScore("/defaults/_search", "{%s, 'search_pipeline': 'Ranks'}".formatted(QUERY)))
        .isEqualTo(0.75);
    assertThat(sendSearch("/defaults/_search?search_pipeline=Ranks&from=1", "{}").at("/hits/hits"))
        .hasSize(4);

    cluster.sendExpecting(
        200, "PUT", "/defaults/_settings", "{'index.search.default_pipeline': 'Ranks'}");
    assertThat(readMaxScore("/defaults/_search", body)).isEqualTo(0.75);
    assertThat(readMaxScore("/defaults/_search?search_pipeline=_none", body)).isEqualTo(0.5005);
    assertThat(
            sendSearch("/defaults/_msearch", "{}\n" + body + "\n")
                .at("/responses/0/hits/max_score")
                .asDouble())
        .isEqualTo(0.75);
    String pointInTime =
        sendSearch("/defaults/_search/point_in_time?keep_alive=1m", "").get("pit_id").asText();
    assertThat(readMaxScore("/_search", "{%s, 'pit': {'id': '%s'}}".formatted(QUERY, pointInTime)))
        .isEqualTo(0.75);

    cluster.sendExpecting(200, "DELETE", "/_search/pipeline/Ranks", null);
    cluster.sendExpecting(404, "DELETE", "/_search/pipeline/Ranks", null);
    cluster.sendExpecting(404, "GET", "/_search/pipeline/Ranks", null);
    checkRefusal("POST", "/defaults/_search", body, "Pipeline Ranks is not defined");
    checkRefusal("POST", "/listings/_search?search_pipeline=Ranks", "{}", "Ranks is not defined");
    sendSearch("/defaults/_search", "{}");
  }

  @Test
  void appliesFiltersBeforeTheDepthAndCountsAllMatches() {
    JsonNode response =
        sendSearch(
            "/listings/_search",
            """
            {'query': {'hybrid': {%s, 'pagination_depth': 1, 'filter': {'range': {'price': {'gt': 1}}}}},
             'post_filter': {'range': {'price': {'lt': 4}}}, 'aggs': {'total': {'sum': {'field': 'price'}}}}"""
                .formatted(QUERIES));
    assertThat(listIds(response)).containsExactlyInAnyOrder("b", "c");
    assertThat(response.at("/hits/total/value").asInt()).isEqualTo(2);
    assertThat(response.at("/aggregations/total/value").asInt()).isEqualTo(2 + 3 + 4);
  }

  @Test
  void appliesTheFilterBeforeTheNeighborCountOfAKnnQuery() {
    cluster.sendExpecting(
        200,
        "PUT",
        "/vectors",
        "{'mappings': {'properties': {'embedding': {'type': 'knn_vector', 'dimension': 1}}}, 'settings': {'number_of_replicas': 0}}");
    for (int i = 0; i < 6; i++) {
      cluster.sendExpecting(
          201,
          "PUT",
          "/vectors/_doc/" + i,
          "{'embedding': [%d], 'price': %d, 'title': '%s'}"
              .formatted(i, i, i % 4 == 1 ? "bike" : "bicycle"));
    }
    JsonNode response =
        sendSearch(
            "/vectors/_search",
            """
            {'query': {'hybrid': {'filter': {'range': {'price': {'gt': 1}}}, 'queries': [
               {'match': {'title': 'bike'}},
               {'knn': {'embedding': {'vector': [0], 'k': 2, 'filter': {'range': {'price': {'gte': 3}}}}}}]}},
             'search_pipeline': {'phase_results_processors': [{'score-ranker-processor':
               {'combination': {'parameters': {'weights': [0.4, 0.6]}}}}]}}""");
    assertThat(listIds(response)).containsExactly("3", "4", "5");
    assertThat(response.at("/hits/total/value").asInt()).isEqualTo(3);
  }

  @Test
  void supportsMinScoreFieldSortsAndCounts() {
    JsonNode response = sendSearch("/listings/_search", "{%s, 'min_score': 0.2}".formatted(QUERY));
    assertThat(listIds(response)).containsExactlyInAnyOrder("a", "c", "d");
    assertThat(response.at("/hits/total/value").asInt()).isEqualTo(3);
    assertThat(
            listIds(
                sendSearch(
                    "/listings/_search",
                    "{%s, 'sort': {'price': 'desc'}, 'search_after': [4]}".formatted(QUERY))))
        .containsExactly("c", "b", "a");
    assertThat(sendSearch("/listings/_count", "{" + QUERY + "}").get("count").asInt()).isEqualTo(4);
    assertThat(sendSearch("/listings/_validate/query", "{" + QUERY + "}").get("valid").asBoolean())
        .isTrue();
    checkRefusal("POST", "/listings/_explain/b", "{" + QUERY + "}", "top level query of a search");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'query': {'bool': {'must': {'hybrid': {%s}}}}} | top level
          {'query': {'hybrid': {'queries': []}}} | 1 to 5
          {'query': {'hybrid': {%s, 'boost': 2}}} | [boost]
          {'query': {'hybrid': {%s}}, 'from': 1} | pagination_depth
          {'query': {'hybrid': {%s}}, 'cursor': '*'} | pagination_depth
          {'query': {'hybrid': {%s, 'pagination_depth': 1}}, 'from': 3} | increase pagination_depth
          {'query': {'hybrid': {%s, 'pagination_depth': 10001}}} | index.max_result_window
          {'query': {'hybrid': {%s}}, 'sort': ['_score', 'price']} | [_score]
          {'query': {'hybrid': {%s}}, 'terminate_after': 1} | terminate_after
          {'query': {'hybrid': {%s}}, 'search_pipeline': {'phase_results_processors': [{'normalization-processor': {'combination': {'parameters': {'weights': [1]}}}}]}} | number of [weights]
          """)
  void refusesInvalidSearches(String body, String expectedText) {
    checkRefusal("POST", "/listings/_search", body.replace("%s", QUERIES), expectedText);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'request_processors': [{'filter_query': {}}]} | [filter_query]
          {'response_processors': [{'rerank': {}}]} | [rerank]
          {'response_processors': [{'normalization-processor': {}}]} | [response_processors]
          {'phase_results_processors': [{'normalization-processor': {}}, {'score-ranker-processor': {}}]} | at most one
          {'phase_results_processors': [{'normalization-processor': {'normalization': {'technique': 'log'}}}]} | [log]
          {'phase_results_processors': [{'score-ranker-processor': {'combination': {'rank_constant': 0}}}]} | [rank_constant]
          {'phase_results_processors': [{'score-ranker-processor': {'combination': {'parameters': {'weights': [0.5, 0.6]}}}}]} | sum 1
          {'processors': []} | [processors]
          """)
  void refusesInvalidPipelines(String definition, String expectedText) {
    checkRefusal("PUT", "/_search/pipeline/invalid", definition, expectedText);
    checkRefusal(
        "POST", "/listings/_search", "{'search_pipeline': " + definition + "}", expectedText);
  }

  private static void loadIndex(String index) {
    cluster.sendExpecting(
        200, "PUT", "/" + index, "{'settings': {'number_of_shards': 3, 'number_of_replicas': 0}}");
    sendSearch(
        "/" + index + "/_bulk",
        """
        {'index': {'_id': 'a'}}
        {'first': 4, 'second': 1, 'price': 1}
        {'index': {'_id': 'b'}}
        {'first': 2, 'price': 2}
        {'index': {'_id': 'c'}}
        {'first': 1, 'second': 5, 'price': 3}
        {'index': {'_id': 'd'}}
        {'second': 3, 'price': 4}
        {'index': {'_id': 'e'}}
        {'price': 5}
        """);
  }

  private static String createScoreQuery(String field) {
    return "{'function_score': {'query': {'exists': {'field': '%s'}}, 'field_value_factor': {'field': '%s'}}}"
        .formatted(field, field);
  }

  private static JsonNode sendSearch(String path, String body) {
    return cluster.sendExpecting(200, "POST", path, body);
  }

  private static double readMaxScore(String path, String body) {
    return sendSearch(path, body).at("/hits/max_score").asDouble();
  }

  private static List<String> listIds(JsonNode response) {
    return response.at("/hits/hits").findValuesAsText("_id");
  }

  private static void checkRefusal(String method, String path, String body, String expectedText) {
    assertThat(cluster.sendExpecting(400, method, path, body).toString()).contains(expectedText);
  }
}
