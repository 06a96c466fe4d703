package wulan.server.query;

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
import wulan.server.TestCluster;

/** A query finds every value that the mapping gives a document, or it is refused. */
class FieldVariantTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
    cluster.sendExpecting(
        200,
        "PUT",
        "/listings",
        """
        {'settings':{'number_of_shards':1,'analysis':{
           'analyzer':{'compound':{'tokenizer':'keyword','filter':'parts'}},
           'filter':{'parts':{'type':'dictionary_decompounder','word_list':'ab'}}}},
         'mappings':{'properties':{'vertical':{'type':'constant_keyword','value':'bikes'},
           'title':{'type':'search_as_you_type'},'specs':{'type':'flat_object'},'code':{'type':'keyword'},
           'note':{'type':'text'},'offers':{'type':'nested','properties':{'price':{'type':'long'}}}}}}""");
    cluster.sendExpecting(
        201,
        "PUT",
        "/listings/_doc/1?refresh",
        "{'title':'big red bike','note':'a tv','code':'c','specs':{'color':'red'},'offers':[{'price':5},{'price':6}]}");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'term':{'vertical':'bikes'}}",
        "{'terms':{'vertical':['cars','bikes']}}",
        "{'exists':{'field':'vertical'}}",
        "{'exists':{'field':'vert*'}}",
        "{'prefix':{'vertical':'bi'}}",
        "{'range':{'vertical':{'gte':'a'}}}",
        "{'fuzzy':{'vertical':'bakes'}}",
        "{'match':{'vertical':'bikes'}}",
        "{'multi_match':{'query':'bikes','fields':['vertical','code'],'type':'cross_fields'}}",
        "{'query_string':{'query':'vertical:bikes AND vertical:bik*'}}",
        "{'script':{'script':{'source':'doc[params.f].value == params.v','params':{'f':'vertical','v':'bikes'}}}}"
      })
  void matchesAConstantInsideANestedQuery(String query) {
    String nested = "{'nested':{'path':'offers','query':%s}}";

    assertThat(countMatches(nested.formatted(query))).isOne();
    assertThat(countMatches(nested.formatted("{'bool':{'must_not':" + query + "}}"))).isZero();
    assertThat(countMatches(nested.formatted("{'term':{'vertical':'cars'}}"))).isZero();
  }

  @Test
  void aggregatesAConstantOnEveryLevel() {
    String terms = "{'terms':{'field':'vertical'}}";
    JsonNode response =
        runSearch(
            200,
            "{'aggs':{'top':%s,'n':{'nested':{'path':'offers'},'aggs':{'v':%s}}}}"
                .formatted(terms, terms));

    assertThat(response.at("/aggregations/top/buckets"))
        .hasToString("[{\"key\":\"bikes\",\"doc_count\":1}]");
    assertThat(response.at("/aggregations/n/v/buckets"))
        .hasToString("[{\"key\":\"bikes\",\"doc_count\":2}]");
  }

  @Test
  void refusesACopyIntoAKeyOfAFlatObject() {
    String copy = "{'type':'keyword','copy_to':'specs.size'}";
    cluster.sendExpecting(400, "PUT", "/listings/_mapping", "{'properties':{'size':" + copy + "}}");
    cluster.sendExpecting(
        200, "PUT", "/later", "{'mappings':{'properties':{'size':" + copy + "}}}");
    cluster.sendExpecting(
        400, "PUT", "/later/_mapping", "{'properties':{'specs':{'type':'flat_object'}}}");
    cluster.sendExpecting(
        400,
        "PUT",
        "/dynamic",
        "{'mappings':{'properties':{'specs':{'type':'flat_object'}},'dynamic_templates':[{'t':{'match':'size','mapping':%s}}]}}"
            .formatted(copy));
  }

  @Test
  void refusesALenientQueryThatItCannotAnswer() {
    runSearch(400, "{'query':{'query_string':{'query':'specs.color:rad~1'}}}");
    runSearch(
        400,
        "{'query':{'query_string':{'analyzer':'compound','query':'note:%s'}}}"
            .formatted("ab".repeat(600)));
  }

  @ParameterizedTest
  @CsvSource({
    "title, red b, 1",
    "title, big red b, 1",
    "title._2gram, bik, 1",
    "title._3gram, red bi, 1",
    "title._2gram, big red b, 1",
    "title, big b, 0"
  })
  void matchesAPrefixAtEachWordOfASearchAsYouTypeField(
      String field, String prefix, int expectedCount) {
    assertThat(countMatches("{'prefix':{'%s':'%s'}}".formatted(field, prefix)))
        .isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"plain", "unified"})
  void highlightsWithAShortFuzzyTermOrALongTerm(String type) {
    String search =
        "{'query':%s,'highlight':{'type':'" + type + "','fields':{'note':{},'code':{}}}}";
    String fuzzy = "{'match':{'note':{'query':'tv','fuzziness':2%s}}}";

    assertThat(
            runSearch(200, search.formatted(fuzzy.formatted(""))).findValue("highlight").toString())
        .contains("<em>tv</em>");
    assertThat(countMatches(fuzzy.formatted(",'fuzzy_rewrite':'scoring_boolean'"))).isOne();
    assertThat(
            runSearch(200, search.formatted("{'terms':{'code':['c','" + "x".repeat(2000) + "']}}"))
                .findValue("highlight")
                .toString())
        .contains("<em>c</em>");
  }

  @Test
  void appliesThePipelineOfAMultiSearch() {
    cluster.sendExpecting(
        200,
        "PUT",
        "/_search/pipeline/ranks",
        "{'phase_results_processors':[{'score-ranker-processor':{'combination':{'technique':'rrf'}}}]}");
    cluster.sendExpecting(
        200, "PUT", "/ranked", "{'settings':{'index.search.default_pipeline':'ranks'}}");
    cluster.sendExpecting(201, "PUT", "/ranked/_doc/1?refresh", "{'title':'bike'}");
    String lines = "{}\n{'query':{'hybrid':{'queries':[{'match':{'title':'bike'}}]}}}\n";

    JsonNode response =
        cluster.sendExpecting(200, "POST", "/ranked/_msearch?search_pipeline=_none", lines);

    assertThat(response.at("/responses/0/hits/hits/0/_score").asDouble()).isOne();
  }

  private static int countMatches(String query) {
    return runSearch(200, "{'query':" + query + "}").at("/hits/total/value").asInt();
  }

  private static JsonNode runSearch(int expectedStatus, String body) {
    return cluster.sendExpecting(expectedStatus, "POST", "/listings/_search", body);
  }
}
