package wulan.server;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Values are validated, indexed and returned as their source spells them. */
class StoredValuesTest {
  private static final String PATTERN_INDEX =
      """
      {'settings': {'number_of_shards': 1, 'analysis': {
         'char_filter': {'strip': {'type': 'pattern_replace', 'pattern': '%s', 'replacement': ' '}},
         'analyzer': {'stripped': {'tokenizer': 'standard', 'char_filter': ['strip']}}}},
       'mappings': {'properties': {'title': {'type': 'text'}, 'status': {'type': 'keyword'},
         'description': {'type': 'text', 'analyzer': 'stripped'}}}}
      """;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void refusesAStringThatSpellsTheStoredNumber() {
    cluster.sendExpecting(
        200,
        "PUT",
        "/prices",
        "{'mappings':{'properties':{'price':{'type':'long','coerce':false}}}}");
    cluster.sendExpecting(201, "PUT", "/prices/_doc/1", "{'price':5000}");

    cluster.sendExpecting(400, "PUT", "/prices/_doc/1", "{'price':'5000'}");
  }

  @Test
  void analyzesAnOrdinaryTextWithAPatternOfManyAlternatives() {
    String pattern =
        IntStream.range(0, 1000).mapToObj(" *phrase%03d"::formatted).collect(joining("|"));
    cluster.sendExpecting(200, "PUT", "/phrases", PATTERN_INDEX.formatted(pattern));

    cluster.sendExpecting(
        201, "PUT", "/phrases/_doc/1", "{'description':'" + "sepeda ".repeat(700) + "'}");
  }

  @Test
  void searchesADocumentWhoseTextFailsInALaterCopyTarget() {
    cluster.sendExpecting(
        200, "PUT", "/copies", PATTERN_INDEX.formatted("([a-z]+[0-9]*){1,12}[0-9]"));
    cluster.sendExpecting(201, "PUT", "/copies/_doc/1", "{'title':'" + "a".repeat(80) + "'}");
    cluster.sendExpecting(
        200,
        "PUT",
        "/copies/_mapping",
        "{'properties':{'title':{'type':'text','copy_to':'description'}}}");
    cluster.sendExpecting(200, "POST", "/copies/_update/1?refresh", "{'doc':{'status':'sold'}}");

    cluster.sendExpecting(200, "GET", "/copies/_search?q=status:sold", null);
  }

  @Test
  void fetchesAStoredTextThatARequestCouldNotAnalyze() {
    createIndexWithLaterCopies("quadratic", ".*@", "-".repeat(7000) + " sepeda");

    JsonNode hit = searchCopies("quadratic", "unified");

    assertThat(hit.at("/fields/code")).hasSize(2);
    assertThat(hit.at("/highlight/description")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"unified", "plain", "fvh"})
  void fetchesTheTextsBesideOneThatIndexingHasSkipped(String highlighterType) {
    createIndexWithLaterCopies(
        highlighterType, "x" + "(|)".repeat(30) + "(?=y{9000000})", "x sepeda");

    JsonNode hit = searchCopies(highlighterType, highlighterType);

    assertThat(hit.at("/fields/code")).extracting(JsonNode::asText).containsExactly("sepeda");
    assertThat(hit.at("/highlight/description"))
        .extracting(JsonNode::asText)
        .containsExactly("<em>sepeda</em>");
  }

  @Test
  void searchesLikeAStoredTextThatARequestCouldNotAnalyze() {
    createIndexWithLaterCopies("similar", ".*@", "-".repeat(7000) + " sepeda");
    cluster.sendExpecting(201, "PUT", "/similar/_doc/2?refresh", "{'title':'sepeda'}");
    String body =
        "{'query':{'more_like_this':{'fields':['description'],'min_doc_freq':1,'like':[%s]}}}";
    String suppliedItem = "{'_id':'3','doc':{'title':'" + "-".repeat(7000) + "'}}";

    JsonNode response =
        cluster.sendExpecting(200, "POST", "/similar/_search", body.formatted("{'_id':'1'}"));

    assertThat(response.at("/hits/hits").findValuesAsText("_id")).containsExactly("2");
    cluster.sendExpecting(
        400, "POST", "/similar/_search", body.formatted(suppliedItem + ",{'_id':'1'}"));
  }

  @Test
  void returnsANumberInAStoredKeywordAsItWasSent() {
    cluster.sendExpecting(
        200,
        "PUT",
        "/sizes",
        "{'mappings':{'properties':{'size':{'type':'keyword','store':true}}}}");
    cluster.sendExpecting(201, "PUT", "/sizes/_doc/1", "{'size':1.50}");

    assertThat(
            cluster
                .sendOk("GET", "/sizes/_doc/1?stored_fields=size", null)
                .at("/fields/size/0")
                .asText())
        .isEqualTo("1.50");
  }

  /**
   * Stores {@code text} and one word, and then copies them to fields that apply {@code pattern}.
   */
  private static void createIndexWithLaterCopies(String index, String pattern, String text) {
    cluster.sendExpecting(
        200,
        "PUT",
        "/" + index,
        """
        {'settings': {'number_of_shards': 1, 'analysis': {
           'char_filter': {'strip': {'type': 'pattern_replace', 'pattern': '%s'}},
           'analyzer': {'stripped': {'tokenizer': 'standard', 'char_filter': ['strip']}},
           'normalizer': {'stripped': {'char_filter': ['strip']}}}},
         'mappings': {'properties': {'title': {'type': 'text'},
           'code': {'type': 'keyword', 'normalizer': 'stripped'},
           'description': {'type': 'text', 'analyzer': 'stripped', 'term_vector': 'with_positions_offsets'}}}}
        """
            .formatted(pattern));
    String source = "{'title':['" + text + "','sepeda']}";
    cluster.sendExpecting(201, "PUT", "/" + index + "/_doc/1", source);
    cluster.sendExpecting(
        200,
        "PUT",
        "/" + index + "/_mapping",
        "{'properties':{'title':{'type':'text','copy_to':['description','code']}}}");
    cluster.sendExpecting(200, "PUT", "/" + index + "/_doc/1?refresh", source);
  }

  private static JsonNode searchCopies(String index, String highlighterType) {
    String body =
        """
        {"query": {"match": {"description": "sepeda"}}, "fields": ["code"],
         "highlight": {"type": "%s", "number_of_fragments": 0, "fields": {"description": {}}}}"""
            .formatted(highlighterType);
    return cluster.sendOk("POST", "/" + index + "/_search", body).requiredAt("/hits/hits/0");
  }
}
