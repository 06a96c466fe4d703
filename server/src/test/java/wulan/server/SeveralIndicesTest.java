package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  void sortsAMissingIntegerLastInTopHits() {
    JsonNode response =
        searchIndices("integer,long", "{'aggs': {'a': {'top_hits': {'size': 4, 'sort': ['n']}}}}");

    assertThat(response.at("/aggregations/a/hits/hits/3/_source/n").isNull()).isTrue();
  }

  @Test
  @ExpectedToFail("a missing long sorts as 2^63 - 1, before greater values of another index")
  void sortsAMissingLongAfterEveryDouble() {
    createIndex("sparse", "long", "null");
    createIndex("huge", "double", "1e19");

    assertThat(
            searchIndices("sparse,huge", "{'sort': ['n']}")
                .at("/hits/hits")
                .findValuesAsText("_index"))
        .containsExactly("huge", "sparse");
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
