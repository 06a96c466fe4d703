package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.server.TestCluster;

/** Listing {@code i} has the price {@code i} and the seller {@code i / 3}. Every fifth is paid. */
class ResultPageApiTest {
  private static final int LISTING_COUNT = 30;
  private static final String PAGE =
      """
      'size': 4, 'sort': 'price', 'collapse': {'field': 'seller', 'max_hits_per_group': 2},
      'promote': {'query': {'term': {'paid': true}}, 'sort': {'price': 'desc'}, 'positions': [1], 'every': 4}""";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 2);
    loadIndex(cluster, "listings");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void continuesACursorAfterWritesWithoutRepeatedOrSoldListings() {
    loadIndex(cluster, "edited");
    JsonNode first = sendSearch("/edited/_search", "{%s, 'cursor': '*'}".formatted(PAGE));
    assertThat(listIds(first)).containsExactly("0", "25*", "1", "3");

    cluster.sendExpecting(200, "DELETE", "/edited/_doc/20", null);
    for (int i = 0; i < 10; i++) {
      cluster.sendExpecting(
          201, "PUT", "/edited/_doc/new" + i, "{'price': -1, 'seller': %d}".formatted(100 + i));
    }
    String secondBody = "{%s, 'cursor': '%s'}".formatted(PAGE, first.get("next_cursor").asText());
    assertThat(listIds(sendSearch("/edited/_search", secondBody)))
        .containsExactly("4", "15*", "6", "7");
  }

  @Test
  void pagesAPointInTimeThroughAnyNode() {
    loadIndex(cluster, "pinned");
    String id =
        sendSearch("/pinned/_search/point_in_time?keep_alive=1m", "").get("pit_id").asText();
    cluster.sendExpecting(200, "DELETE", "/pinned/_doc/20", null);
    String cursor = "*";
    for (List<String> expected :
        List.of(List.of("0", "25*", "1", "3"), List.of("4", "20*", "6", "7"))) {
      String body = "{%s, 'cursor': '%s', 'pit': {'id': '%s'}}".formatted(PAGE, cursor, id);
      JsonNode response = cluster.sendOk(1, "POST", "/_search", body.replace('\'', '"'));
      assertThat(listIds(response)).isEqualTo(expected);
      cursor = response.get("next_cursor").asText();
    }
  }

  @Test
  void appliesTheAliasFilterToPromotedHits() {
    cluster.sendExpecting(
        200, "PUT", "/listings/_alias/cheap", "{'filter': {'range': {'price': {'lt': 12}}}}");
    assertThat(listIds(sendSearch("/cheap/_search", "{" + PAGE + "}")))
        .containsExactly("0", "10*", "1", "3");
  }

  @Test
  void describesAPromotedHitByItsOwnQueryAndGlobalStatistics() {
    String promotedQuery = "{'match': {'title': {'query': 'paid', '_name': 'advertisement'}}}";
    String path = "/listings/_search?search_type=dfs_query_then_fetch";
    JsonNode hits =
        sendSearch(
                path,
                """
                {'query': {'match': {'title': 'bike'}}, 'highlight': {'fields': {'title': {}}}, 'explain': true,
                 'collapse': {'field': 'seller', 'inner_hits': {'name': 'more'}},
                 'promote': {'query': %s, 'positions': 0}}"""
                    .formatted(promotedQuery))
            .at("/hits/hits");
    assertThat(hits.at("/0/highlight/title/0").asText()).isEqualTo("<em>paid</em> bike");
    assertThat(hits.at("/0/matched_queries/0").asText()).isEqualTo("advertisement");
    assertThat(hits.at("/0/inner_hits/more/hits/hits")).hasSize(3);
    assertThat(hits.at("/0/_score"))
        .isEqualTo(hits.at("/0/_explanation/value"))
        .isEqualTo(sendSearch(path, "{'query': " + promotedQuery + "}").at("/hits/max_score"));
    assertThat(hits.at("/1/highlight/title/0").asText()).isEqualTo("<em>bike</em>");
  }

  @Test
  void listsAPromotedHitAmongTheInnerHitsOfItsGroup() {
    JsonNode hit =
        sendSearch(
                "/listings/_search",
                """
                {'query': {'term': {'seller': 0}}, 'collapse': {'field': 'seller', 'inner_hits': {'name': 'more'}},
                 'promote': {'query': {'term': {'price': 25}}, 'positions': 0}}""")
            .at("/hits/hits/0");
    assertThat(listIds(hit.at("/inner_hits/more"))).containsExactly("25");
  }

  @Test
  void refusesOneNameForTheInnerHitsOfACollapseAndANestedQuery() {
    cluster.sendExpecting(
        200, "PUT", "/nested", "{'mappings': {'properties': {'variants': {'type': 'nested'}}}}");
    cluster.sendExpecting(201, "PUT", "/nested/_doc/1", "{'seller': 1, 'variants': [{'size': 2}]}");
    String body =
        """
        {'query': %1$s, 'promote': {'query': %1$s, 'positions': 0}, 'collapse': {'field': 'seller', 'inner_hits': {'name': '%%s'}}}"""
            .formatted(
                "{'nested': {'path': 'variants', 'query': {'match_all': {}}, 'inner_hits': {'name': 'best'}}}");

    assertThat(sendSearch("/nested/_search", body.formatted("more")).at("/hits/hits/0/inner_hits"))
        .hasSize(2);
    assertThat(
            cluster
                .sendExpecting(400, "POST", "/nested/_search", body.formatted("best"))
                .toString())
        .contains("[best]");
  }

  @Test
  void refusesACollapsedSearchAfterItsFieldAndAFurtherKey() {
    String body =
        "{'size': 2, 'collapse': {'field': 'seller'}, 'sort': ['seller', 'price'], 'search_after': [1, 3]}";
    assertThat(cluster.sendExpecting(400, "POST", "/listings/_search", body).toString())
        .contains("collapse field and sort field must be the same");
  }

  @Test
  void continuesACollapsedAndRescoredSearchAfterAScore() {
    String body =
        """
        {'size': 2, 'collapse': {'field': 'seller'}, 'search_after': [27],
         'rescore': {'window_size': 30, 'query': {'rescore_query': {'function_score': {'field_value_factor': {'field': 'price'}}}}}}""";
    assertThat(listIds(sendSearch("/listings/_search", body))).containsExactly("23", "20");
  }

  @Test
  void refusesAPageBeyondTheResultWindow() {
    loadIndex(cluster, "shallow");
    cluster.sendExpecting(200, "PUT", "/shallow/_settings", "{'index.max_result_window': 6}");
    String body =
        "{'size': 2, 'query': {'function_score': {'field_value_factor': {'field': 'price'}}}, 'sort': {'_score': 'asc'}, 'collapse': {'field': 'seller'}, 'search_after': [%d]}";
    assertThat(listIds(sendSearch("/shallow/_search", body.formatted(9))))
        .containsExactly("12", "15");
    assertThat(
            cluster.sendExpecting(400, "POST", "/shallow/_search", body.formatted(12)).toString())
        .contains("index.max_result_window");
  }

  @Test
  void reportsAMissingShard(@TempDir Path directory) throws IOException {
    try (TestCluster partial = new TestCluster(directory, 2)) {
      loadIndex(partial, "listings");
      partial.stopNodeGracefully(1);
      String body =
          "{'size': 30, 'promote': {'query': {'term': {'paid': true}}, 'positions': [0, 1]}}";
      String path = "/listings/_search?timeout=2s&allow_partial_search_results=true";
      JsonNode response = partial.sendExpecting(200, "POST", path, body);
      JsonNode plain = partial.sendExpecting(200, "POST", path, "{'size': 30}");
      assertThat(response.at("/_shards/failed").asInt()).isEqualTo(2);
      assertThat(response.at("/hits/hits").findValuesAsText("_id"))
          .containsExactlyInAnyOrderElementsOf(listIds(plain));
      partial.sendExpecting(
          503, "POST", "/listings/_search?timeout=2s&allow_partial_search_results=false", body);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          "" | {'cursor': 'AAAAAAEAAAAAAA'} | [next_cursor]
          "" | {'cursor': '?'} | [next_cursor]
          "" | {'cursor': '*', 'from': 1} | [from]
          "" | {'cursor': '*', 'sort': 'price', 'search_after': [1]} | [search_after]
          "" | {'promote': {'positions': [0]}} | [query]
          "" | {'promote': {'query': {'match_all': {}}}} | [positions]
          "" | {'promote': {'query': {'match_all': {}}, 'positions': [-1]}} | [positions]
          "" | {'promote': {'query': {'match_all': {}}, 'positions': [5], 'every': 5}} | [every]
          "" | {'promote': {'query': {'term': {'price': 'low'}}, 'positions': [50]}} | low
          "" | {'collapse': {'field': 'seller', 'max_hits_per_group': 0}} | [max_hits_per_group]
          "" | {'collapse': {'field': 'seller'}, 'rescore': {'query': {'rescore_query': {'match_all': {}}, 'query_weight': -1}}} | [query_weight]
          ?scroll=1m | {'cursor': '*'} | scroll
          """)
  void refusesInvalidSearches(String parameters, String body, String expectedText) {
    assertThat(
            cluster.sendExpecting(400, "POST", "/listings/_search" + parameters, body).toString())
        .contains(expectedText);
  }

  @Test
  void refusesTheCursorOfAnotherSort() {
    String cursor = sendSearch("/listings/_search", "{'cursor': '*'}").get("next_cursor").asText();
    String body = "{'sort': 'price', 'cursor': '" + cursor + "'}";
    assertThat(cluster.sendExpecting(400, "POST", "/listings/_search", body).toString())
        .contains("sort keys");
  }

  private static void loadIndex(TestCluster target, String index) {
    target.sendExpecting(
        200,
        "PUT",
        "/" + index,
        "{'settings': {'number_of_shards': 4, 'number_of_replicas': 0, 'routing.allocation.total_shards_per_node': 2}}");
    String bulk =
        IntStream.range(0, LISTING_COUNT)
            .mapToObj(
                i ->
                    "{'index': {'_id': '%d'}}\n{'price': %d, 'seller': %d, 'paid': %b, 'title': '%s'}\n"
                        .formatted(i, i, i / 3, i % 5 == 0, i % 5 == 0 ? "paid bike" : "bike"))
            .collect(Collectors.joining());
    assertThat(
            target
                .sendExpecting(200, "POST", "/" + index + "/_bulk", bulk)
                .get("errors")
                .asBoolean())
        .isFalse();
  }

  private static JsonNode sendSearch(String path, String body) {
    return cluster.sendExpecting(200, "POST", path, body);
  }

  /** The ID of a promoted hit ends with {@code *}. */
  private static List<String> listIds(JsonNode response) {
    return response
        .at("/hits/hits")
        .valueStream()
        .map(hit -> hit.get("_id").asText() + (hit.has("_promoted") ? "*" : ""))
        .toList();
  }
}
