package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.Json;
import wulan.server.TestCluster;

/** Exports return each document once, and the parts of a response describe the same documents. */
class SearchCompletenessTest {
  private static final List<String> NUMERIC_TYPES =
      List.of("long", "float", "double", "half_float", "integer", "scaled_float");
  private static final List<Number> PRICES =
      List.of(
          4.9,
          19.99,
          19.99,
          2049,
          -0.0,
          24_999_999,
          24_999_999,
          25_000_001,
          (1L << 53) + 1,
          (1L << 53) + 1,
          Long.MAX_VALUE,
          1e30);
  private static final int DOCUMENT_COUNT = NUMERIC_TYPES.size() * PRICES.size();
  private static final int SELLER_COUNT = 2_000;

  private static TestCluster cluster;
  private static SearchServer server;

  @BeforeAll
  static void loadIndices(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
    server = new SearchServer(cluster.getUri(0));
    for (String type : NUMERIC_TYPES) {
      List<ObjectNode> documents = new ArrayList<>();
      for (Number price : PRICES) {
        documents.add(
            Json.createObject().put("id", type + documents.size()).putPOJO("price", price));
      }
      loadIndex(
          "prices-" + type,
          "'price': {'type': '%s', 'ignore_malformed': true%s}"
              .formatted(type, type.equals("scaled_float") ? ", 'scaling_factor': 100" : ""),
          documents);
    }
    loadIndex(
        "sellers",
        "'seller': {'type': 'keyword'}",
        IntStream.range(0, 3 * SELLER_COUNT)
            .mapToObj(
                i -> Json.createObject().put("id", "d" + i).put("seller", "s" + i % SELLER_COUNT))
            .toList());
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"asc", "desc"})
  void scrollsOverAFieldWithSeveralNumericTypes(String order) {
    String sort = "'sort': [{'price': '%s'}]".formatted(order);
    List<String> ids = new ArrayList<>();
    JsonNode page = sendPost("/prices-*/_search?scroll=1m", "{'size': 1, %s}".formatted(sort));
    while (!listIds(page).isEmpty() && ids.size() <= DOCUMENT_COUNT) {
      ids.addAll(listIds(page));
      page =
          sendPost(
              "/_search/scroll",
              "{'scroll': '1m', 'scroll_id': %s}".formatted(page.get("_scroll_id")));
    }
    assertThat(ids)
        .hasSize(DOCUMENT_COUNT)
        .isEqualTo(listIds(sendPost("/prices-*/_search", "{'size': 100, %s}".formatted(sort))));
  }

  @ParameterizedTest
  @ValueSource(strings = {"asc", "desc"})
  void pagesWithSearchAfterOverAFieldWithSeveralNumericTypes(String order) {
    // The last two prices are omitted. A range query for that would fail on the integer field.
    List<String> omittedIds =
        NUMERIC_TYPES.stream().map(type -> "'%1$s10', '%1$s11'".formatted(type)).toList();
    String options =
        "'query': {'bool': {'filter': {'exists': {'field': 'price'}}, 'must_not': {'ids': {'values': %s}}}}, 'sort': [{'price': '%s'}, '_id']"
            .formatted(omittedIds, order);
    List<String> expectedIds =
        listIds(sendPost("/prices-*/_search", "{'size': 100, %s}".formatted(options)));
    List<String> ids = new ArrayList<>();
    JsonNode page = sendPost("/prices-*/_search", "{'size': 1, %s}".formatted(options));
    while (!listIds(page).isEmpty() && ids.size() <= DOCUMENT_COUNT) {
      ids.addAll(listIds(page));
      page =
          sendPost(
              "/prices-*/_search",
              "{'size': 1, %s, 'search_after': %s}"
                  .formatted(options, page.at("/hits/hits/0/sort")));
    }
    assertThat(ids).hasSizeGreaterThan(DOCUMENT_COUNT / 2).isEqualTo(expectedIds);
  }

  @ParameterizedTest
  @ValueSource(strings = {"float", "half_float", "scaled_float"})
  void roundsASearchAfterValueAsTheFieldDoes(String type) {
    String index = "ratings-" + type;
    indexRatings(index, type, List.of(4.604, 4.704, 4.804));
    String body = "{'sort': [{'rating': '%s'}], 'search_after': [4.704]}";
    assertThat(listIds(sendPost("/" + index + "/_search", body.formatted("asc"))))
        .containsExactly(index + "-2");
    assertThat(listIds(sendPost("/" + index + "/_search", body.formatted("desc"))))
        .containsExactly(index + "-0");
  }

  @Test
  void doesNotRoundTheSearchAfterValueOfAnotherIndex() {
    indexRatings("mixed-float", "float", List.of(4.7));
    indexRatings("mixed-half", "half_float", List.of(4.7));
    JsonNode page = sendPost("/mixed-*/_search", "{'size': 1, 'sort': [{'rating': 'desc'}]}");
    assertThat(listIds(page)).containsExactly("mixed-float-0");
    String body =
        "{'sort': [{'rating': 'desc'}], 'search_after': %s}"
            .formatted(page.at("/hits/hits/0/sort"));
    assertThat(listIds(sendPost("/mixed-*/_search", body))).containsExactly("mixed-half-0");
  }

  private static void indexRatings(String index, String type, List<Double> ratings) {
    String options = type.equals("scaled_float") ? ", 'scaling_factor': 100" : "";
    loadIndex(
        index,
        "'rating': {'type': '%s'%s}".formatted(type, options),
        IntStream.range(0, ratings.size())
            .mapToObj(
                i -> Json.createObject().put("id", index + "-" + i).put("rating", ratings.get(i)))
            .toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "'collapse': {'field': 'seller'},"})
  void aggregatesTheMatchesOfABoostedMinimumScore(String options) {
    JsonNode response =
        sendPost(
            "/sellers/_search",
            """
            {%s 'query': {'function_score': {'boost': 2, 'min_score': 1.5}},
             'aggs': {'sellers': {'terms': {'field': 'seller'}},
                      'count': {'value_count': {'field': 'seller'}}}}
            """
                .formatted(options));
    assertThat(response.at("/hits/total/value").asInt()).isEqualTo(3 * SELLER_COUNT);
    assertThat(response.at("/aggregations/count/value").asInt()).isEqualTo(3 * SELLER_COUNT);
  }

  @Test
  void writesANegativeZeroSortValueAsAStringThatPagesCorrectly() {
    loadIndex(
        "changes",
        "'change': {'type': 'float'}",
        IntStream.range(0, 2)
            .mapToObj(i -> Json.createObject().put("id", "d" + i).put("change", -0.0))
            .toList());
    JsonNode position =
        sendPost("/changes/_search", "{'size': 1, 'sort': ['change', '_id']}")
            .at("/hits/hits/0/sort");
    assertThat(position.get(0).textValue()).isEqualTo("-0.0");
    assertThat(
            listIds(
                sendPost(
                    "/changes/_search",
                    "{'sort': ['change', '_id'], 'search_after': " + position + "}")))
        .containsExactly("d1");
  }

  @Test
  void showsAFailedItemThatTheFilterPathWouldHide() {
    String searches = "{'index': 'absent'}\n{}\n{'index': 'sellers'}\n{}\n";
    JsonNode responses =
        sendPost("/_msearch?filter_path=responses.hits", searches).get("responses");
    assertThat(responses).map(response -> response.has("error")).containsExactly(true, false);

    String gets =
        "{'docs': [{'_index': 'absent', '_id': 'd1'}, {'_index': 'sellers', '_id': 'd1'}]}";
    assertThat(sendPost("/_mget?filter_path=docs._source", gets).get("docs"))
        .map(document -> document.has("error"))
        .containsExactly(true, false);

    String write = "{'create': {'_id': 'd1'}}\n{}\n";
    assertThat(sendPost("/sellers/_bulk?filter_path=items.*._id", write).path("errors").asBoolean())
        .isTrue();
    assertThat(sendPost("/sellers/_bulk?filter_path=items.*.error", write).fieldNames())
        .toIterable()
        .containsExactly("items");
  }

  private static void loadIndex(String name, String properties, List<ObjectNode> documents) {
    server.loadIndex(
        name,
        "{'settings': {'number_of_shards': 2, 'number_of_replicas': 0}, 'mappings': {'properties': {%s}}}"
            .formatted(properties)
            .replace('\'', '"'),
        documents);
  }

  private static JsonNode sendPost(String path, String body) {
    return cluster.sendExpecting(200, "POST", path, body);
  }

  private static List<String> listIds(JsonNode response) {
    return response.at("/hits/hits").findValuesAsText("_id");
  }
}
