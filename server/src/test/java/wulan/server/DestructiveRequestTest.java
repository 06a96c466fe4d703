package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A request changes only the indices and aliases that it names. {@code cars-2} is the live one. */
class DestructiveRequestTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void createIndices() {
    cluster.sendExpecting(200, "PUT", "/cars-1", "{'aliases':{'cars-all':{}}}");
    cluster.sendExpecting(
        200, "PUT", "/cars-2", "{'aliases':{'cars':{},'cars-all':{'is_write_index':true}}}");
    cluster.sendExpecting(201, "PUT", "/cars-1/_doc/1", "{}");
    cluster.sendExpecting(201, "PUT", "/cars-2/_doc/1", "{}");
  }

  @AfterEach
  void deleteIndices() {
    setRequiresName("null");
    cluster.sendExpecting(200, "DELETE", "/cars-*", null);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          400|DELETE|/cars-*,-cars|
          400|DELETE|/cars-*,-cars?ignore_unavailable=true|
          400|DELETE|/cars-*,-*s|
          404|DELETE|/cars-*,-cars_2|
          404|DELETE|/cars-*,-|
          200|DELETE|/cars-*?expand_wildcards=|
          200|DELETE|/cars-*,-cars-2|
          200|POST|/cars*,-cars-2/_close|
          404|POST|/cars-*,-cars_2/_close|
          400|POST|/cars-*,-cars/_close|
          200|PUT|/cars*,-cars-2/_block/write|
          200|PUT|/cars*,-cars-2/_settings|{'index.blocks.read':true}
          400|PUT|/cars-*,-cars/_settings|{'index.blocks.read':true}
          400|PUT|/cars-*,-cars/_mapping|{'properties':{'added':{'type':'long'}}}
          400|PUT|/cars-a*/_mapping?write_index_only=true|{'properties':{'added':{'type':'long'}}}
          200|POST|/cars*,-cars-2/_delete_by_query|{'query':{'match_all':{}}}
          400|POST|/cars-*,-cars/_delete_by_query|{'query':{'match_all':{}}}
          400|POST|/cars-all,x*,-cars-2/_delete_by_query|{'query':{'match_all':{}}}
          400|POST|/cars/_delete_by_query?routing=|{'query':{'match_all':{}}}
          400|POST|/cars/_update_by_query|{'query':null}
          400|POST|/_reindex|{'source':{'index':'cars-1','query':null},'dest':{'index':'cars'}}
          400|POST|/_aliases|{'actions':[{'remove_index':{'indices':['cars-*','-cars']}}]}
          400|POST|/_aliases|{'actions':[{'remove_index':{'index':'cars-1,cars-2'}}]}
          200|DELETE|/cars-1/_alias/cars*|
          404|DELETE|/cars-2/_alias/cars*,-carz|
          400|GET|/,/_search|
          400|GET|/_search?index=,|
          """)
  void leavesTheLiveIndexUnchanged(int expectedStatus, String method, String path, String body) {
    JsonNode definition = cluster.sendOk("GET", "/cars-2", null);

    cluster.sendExpecting(expectedStatus, method, path, body);

    assertThat(cluster.sendOk("GET", "/cars-2", null)).isEqualTo(definition);
    cluster.sendExpecting(200, "GET", "/cars/_doc/1", null);
  }

  @Test
  void swapsAnAliasThatIsAddedBeforeAWildcardRemovesIt() {
    String swap =
        "{'actions':[{'add':{'index':'cars-1','alias':'cars'}},{'remove':{'index':'cars-*','alias':'cars'}}]}";
    for (int attempt = 0; attempt < 2; attempt++) {
      cluster.sendExpecting(200, "POST", "/_aliases", swap);

      assertThat(listAliasedIndices("cars")).containsExactly("cars-1");
    }
  }

  @Test
  void takesListsAndExclusionsInTheNamesOfAnAction() {
    cluster.sendExpecting(
        200,
        "POST",
        "/_aliases",
        "{'actions':[{'add':{'index':'cars-1, cars-2','alias':'both,pair'}}]}");
    cluster.sendExpecting(
        200,
        "POST",
        "/_aliases",
        "{'actions':[{'remove':{'index':'cars-*,-cars-2','alias':'pair'}}]}");

    assertThat(listAliasedIndices("both")).containsExactlyInAnyOrder("cars-1", "cars-2");
    assertThat(listAliasedIndices("pair")).containsExactly("cars-2");
  }

  @Test
  void keepsAnExcludedAlias() {
    cluster.sendExpecting(200, "DELETE", "/cars-2/_alias/cars*,-cars", null);

    assertThat(listAliasedIndices("cars")).containsExactly("cars-2");
    assertThat(listAliasedIndices("cars-all")).containsExactly("cars-1");
  }

  @Test
  void mustExistAppliesToEachIndexOfARemoval() {
    String removal = "{'actions':[{'remove':{'index':'%s','alias':'sole','must_exist':true}}]}";
    cluster.sendExpecting(200, "PUT", "/cars-1/_alias/sole", null);

    cluster.sendExpecting(404, "POST", "/_aliases", removal.formatted("cars-*"));

    assertThat(listAliasedIndices("sole")).containsExactly("cars-1");
    cluster.sendExpecting(200, "POST", "/_aliases", removal.formatted("cars-1"));
  }

  @Test
  void guardsRemoveIndexAsADeletion() {
    String removal = "{'actions':[{'remove_index':{'index':'cars-*'}}]}";
    cluster.sendExpecting(200, "POST", "/cars-1/_close", null);
    setRequiresName("true");
    cluster.sendExpecting(400, "POST", "/_aliases", removal);

    setRequiresName("false");
    cluster.sendExpecting(200, "POST", "/_aliases", removal);

    cluster.sendExpecting(200, "GET", "/cars-1", null);
    cluster.sendExpecting(404, "GET", "/cars-2", null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"*", "**", "_all", "cars-1,*", "*?expand_wildcards=all"})
  void deletesEveryIndexOnlyIfTheSettingIsExplicitlyFalse(String expression) {
    assertThat(cluster.sendExpecting(400, "DELETE", "/" + expression, null).toString())
        .contains("action.destructive_requires_name");
    cluster.sendExpecting(400, "POST", "/_aliases", "{'actions':[{'remove_index':{'index':'*'}}]}");
    assertThat(listAliasedIndices("cars-all")).hasSize(2);

    setRequiresName("false");
    cluster.sendExpecting(200, "DELETE", "/" + expression, null);

    cluster.sendExpecting(404, "GET", "/cars-2", null);
  }

  private static void setRequiresName(String value) {
    cluster.sendExpecting(
        200,
        "PUT",
        "/_cluster/settings",
        "{'persistent':{'action.destructive_requires_name':" + value + "}}");
  }

  private static List<String> listAliasedIndices(String alias) {
    return cluster.sendOk("GET", "/_alias/" + alias, null).properties().stream()
        .map(Map.Entry::getKey)
        .toList();
  }
}
