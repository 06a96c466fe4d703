package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.page.PageCursor;

/** Searches of indices that give one field different types. */
class SeveralIndicesTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 2);
    createIndex("integer", "integer", "7", "null");
    createIndex("long", "long", "7", "3000000000");
    createIndex("double", "double", "7", "7.5", "3000000000");
    createIndex("float", "float", "7", "7.5");
    createIndex("sparse", "long", "null", "8");
    createIndex("huge", "double", "1e19", "null", "-1e19");
    createIndex("unpriced", "integer", "null", "null", "null");
    createIndex("limits", "long", "2147483647", "-2147483648", "3000000000", "-3000000000");
    createIndex("wide", "long", "3000000000");
    createIndex("keyword", "keyword", "7");
    createIndex("date", "date", "null", "null");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  private static void createIndex(String name, String type, String... values) {
    cluster.sendExpecting(
        200,
        "PUT",
        "/" + name,
        "{'settings': {'number_of_shards': 1}, 'mappings': {'properties': {'n': {'type': '%s'}}}}"
            .formatted(type));
    for (String value : values) {
      cluster.sendExpecting(201, "POST", "/" + name + "/_doc?refresh", "{'n': " + value + "}");
    }
  }

  @Test
  void collapsesEqualNumbersIntoOneGroup() {
    assertThat(searchIndices("long,double,float", "{'collapse': {'field': 'n'}}").at("/hits/hits"))
        .hasSize(3);
    assertThat(
            cluster
                .sendExpecting(400, "POST", "/long,keyword/_search", "{'collapse': {'field': 'n'}}")
                .toString())
        .contains("numeric in one index and a keyword in another");
  }

  @Test
  void countsEqualNumbersOnce() {
    JsonNode response =
        searchIndices(
            "integer,long,double,float", "{'aggs': {'a': {'cardinality': {'field': 'n'}}}}");

    assertThat(response.at("/aggregations/a/value").asInt()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"'integer,long', 4", "'integer,double', 5"})
  void sortsAMissingIntegerAfterEveryWiderValue(String indices, int hitCount) {
    JsonNode hits = searchIndices(indices, "{'sort': ['n']}").at("/hits/hits");
    JsonNode nextHits =
        searchIndices(
                indices,
                "{'sort': ['n'], 'search_after': %s}".formatted(hits.get(hitCount - 2).get("sort")))
            .at("/hits/hits");

    assertThat(hits.get(hitCount - 1).at("/_source/n").isNull()).isTrue();
    assertThat(nextHits).containsExactly(hits.get(hitCount - 1));
  }

  @ParameterizedTest
  @CsvSource({"asc, long", "desc, long", "asc, float", "desc, float"})
  void continuesAmongMissingIntegersAfterTheIndicesChange(String order, String addedIndex) {
    String sort = "'sort': [{'n': '%s'}, '_id']".formatted(order);
    String indices = "unpriced," + addedIndex;
    JsonNode firstPage =
        searchIndices("unpriced", "{%s, 'size': 1, 'cursor': '*'}".formatted(sort));
    List<String> ids = searchIndices("unpriced", "{" + sort + "}").findValuesAsText("_id");
    JsonNode widenedPosition = searchIndices(indices, "{" + sort + "}").at("/hits/hits/2/sort");

    for (JsonNode page :
        List.of(
            searchIndices(
                indices, "{%s, 'cursor': %s}".formatted(sort, firstPage.get("next_cursor"))),
            searchIndices(
                indices,
                "{%s, 'search_after': %s}".formatted(sort, firstPage.at("/hits/hits/0/sort"))),
            searchIndices(
                "unpriced", "{%s, 'search_after': %s}".formatted(sort, widenedPosition)))) {
      assertThat(page.findValuesAsText("_id")).isEqualTo(ids.subList(1, 3));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"asc", "desc"})
  void continuesAfterALongThatEqualsTheSortValueOfAMissingInteger(String order) {
    String sort = "'sort': [{'n': '%s'}, '_id']".formatted(order);
    JsonNode hits = searchIndices("integer,limits", "{" + sort + "}").at("/hits/hits");

    for (int rank = 1; rank < hits.size(); rank++) {
      String body = "{%s, 'search_after': %s}".formatted(sort, hits.get(rank - 1).get("sort"));
      assertThat(searchIndices("integer,limits", body).at("/hits/hits"))
          .containsExactlyElementsOf(hits.valueStream().skip(rank).toList());
    }
  }

  @Test
  void keepsTheOrderOfACursorFromAnEarlierFormat() {
    String sort = "'sort': ['n', '_id']";
    PageCursor cursor =
        PageCursor.parseToken(
            searchIndices("unpriced", "{%s, 'size': 1, 'cursor': '*'}".formatted(sort))
                .get("next_cursor")
                .asText());
    String token =
        new PageCursor(cursor.offset(), cursor.organic(), cursor.promoted(), null).toToken();
    List<String> values = new ArrayList<>();

    for (int i = 0; i < 3; i++) {
      JsonNode page =
          searchIndices("unpriced,wide", "{%s, 'size': 1, 'cursor': '%s'}".formatted(sort, token));
      values.addAll(page.findValuesAsText("n"));
      token = page.path("next_cursor").asText();
    }

    assertThat(values).containsExactly("null", "null", "3000000000");
  }

  @Test
  void sortsAMissingIntegerLastAmongPromotedHits() {
    JsonNode response =
        searchIndices(
            "integer,long",
            "{'promote': {'query': {'match_all': {}}, 'positions': [0], 'every': 1, 'sort': ['n']}}");

    assertThat(response.findValuesAsText("n")).containsExactly("7", "7", "3000000000", "null");
  }

  @ParameterizedTest
  @ValueSource(strings = {"integer,long", "integer,double", "float,huge", "long,huge"})
  void expandsAGroupWhoseKeyIsBeyondTheRangeOfAnotherIndex(String indices) {
    JsonNode response =
        searchIndices(indices, "{'collapse': {'field': 'n', 'inner_hits': {'name': 'group'}}}");

    assertThat(
            response
                .at("/hits/hits")
                .valueStream()
                .mapToInt(hit -> hit.at("/inner_hits/group/hits/hits").size())
                .sum())
        .isEqualTo(response.at("/hits/total/value").asInt());
  }

  @Test
  void sortsAMissingIntegerLastInTopHits() {
    JsonNode response =
        searchIndices("integer,long", "{'aggs': {'a': {'top_hits': {'size': 4, 'sort': ['n']}}}}");

    assertThat(response.at("/aggregations/a/hits/hits/3/_source/n").isNull()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"asc, false", "desc, false", "asc, true", "desc, true"})
  void sortsAMissingLongAfterEveryDouble(String order, boolean roundsSortValues) {
    String indices = "sparse,huge,integer";
    String sort = "'sort': [{'n': '%s'}, '_id']".formatted(order);
    JsonNode hits = searchIndices(indices, "{" + sort + "}").at("/hits/hits");
    List<String> values = hits.findValuesAsText("n");

    assertThat(order.equals("asc") ? values.subList(0, 4) : values.subList(0, 4).reversed())
        .map(Double::valueOf)
        .containsExactly(-1e19, 7.0, 8.0, 1e19);
    assertThat(values.subList(4, values.size())).containsExactly("null", "null", "null");
    for (int rank = 1; rank < hits.size(); rank++) {
      ArrayNode position = hits.get(rank - 1).get("sort").deepCopy();
      if (roundsSortValues && position.get(0).isNumber()) {
        position.set(0, position.get(0).asDouble());
      }
      assertThat(
              searchIndices(indices, "{%s, 'search_after': %s}".formatted(sort, position))
                  .at("/hits/hits"))
          .containsExactlyElementsOf(hits.valueStream().skip(rank).toList());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"asc", "desc"})
  void acceptsTheSortValueOfAMissingDateAsADouble(String order) {
    String sort =
        "'sort': [{'n': {'numeric_type': 'double', 'order': '%s'}}, '_id']".formatted(order);
    JsonNode hits = searchIndices("date", "{" + sort + "}").at("/hits/hits");

    assertThat(
            searchIndices("date", "{%s, 'search_after': %s}".formatted(sort, hits.at("/0/sort")))
                .at("/hits/hits"))
        .containsExactly(hits.get(1));
  }

  private static JsonNode searchIndices(String indices, String body) {
    return cluster.sendExpecting(200, "POST", "/" + indices + "/_search", body);
  }
}
