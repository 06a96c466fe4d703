package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What term vectors do beyond the recorded responses of OpenSearch. */
class TermVectorsApiTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 2);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void countsTheLiveDocumentsOfAllShardsForAGivenDocument() {
    cluster.sendExpecting(200, "PUT", "/words", "{'settings':{'number_of_shards':3}}");
    for (int id = 0; id < 9; id++) {
      cluster.sendExpecting(
          201,
          "PUT",
          "/words/_doc/" + id,
          "{'title':'sepeda " + (id == 0 ? "terjual" : "baru") + "'}");
    }
    cluster.sendOk("DELETE", "/words/_doc/0", null);

    JsonNode terms =
        cluster
            .sendExpecting(
                200,
                "POST",
                "/words/_termvectors?term_statistics",
                "{'doc':{'title':'sepeda terjual'}}")
            .at("/term_vectors/title/terms");

    assertThat(terms.at("/sepeda/doc_freq").asInt()).isEqualTo(8);
    assertThat(terms.path("terjual").fieldNames())
        .toIterable()
        .containsExactly("term_freq", "tokens");
    cluster.sendExpecting(409, "GET", "/words/_termvectors/1?version=7", null);
  }

  @Test
  void countsNoPostingOfAReplacedDocument() {
    cluster.sendExpecting(200, "PUT", "/edited", "{'settings':{'number_of_shards':1}}");
    for (int write = 0; write < 12; write++) {
      cluster.sendOk("PUT", "/edited/_doc/" + write % 10, "{\"title\":\"red red bike\"}");
    }

    JsonNode title =
        cluster
            .sendOk("GET", "/edited/_termvectors/0?fields=title&term_statistics", null)
            .at("/term_vectors/title");

    assertThat(title.at("/field_statistics/sum_doc_freq").asInt()).isEqualTo(20);
    assertThat(title.findValuesAsText("ttf")).containsExactly("10", "20");
  }

  @Test
  void countsKeywordsThatExceedTheLimitsOfPatterns() {
    cluster.sendExpecting(
        200, "PUT", "/links", "{'mappings':{'properties':{'url':{'type':'keyword'}}}}");
    String longUrl = "a?b*" + "c".repeat(2000);
    String manyUrls =
        IntStream.range(0, 900)
            .mapToObj(number -> "'" + number + "d".repeat(200) + "'")
            .collect(Collectors.joining(","));
    cluster.sendExpecting(201, "PUT", "/links/_doc/1", "{'url':'" + longUrl + "'}");
    cluster.sendExpecting(201, "PUT", "/links/_doc/2", "{'url':[" + manyUrls + "]}");

    JsonNode documents =
        cluster.sendOk("GET", "/links/_mtermvectors?ids=2,1&fields=url&term_statistics", null);

    assertThat(documents.findValues("error")).isEmpty();
    assertThat(documents.findValuesAsText("doc_freq")).hasSize(901).containsOnly("1");
    assertThat(documents.at("/docs/1/term_vectors/url/terms").has(longUrl)).isTrue();
  }

  @Test
  void refusesAGivenDocumentOnWhichTheAnalyzerFails() {
    cluster.sendExpecting(
        200,
        "PUT",
        "/shingles",
        """
        {'settings': {'analysis': {
           'filter': {'grams': {'type': 'edge_ngram', 'min_gram': 1, 'max_gram': 200}},
           'analyzer': {'grams': {'tokenizer': 'whitespace', 'filter': ['grams']}}}},
         'mappings': {'properties': {'title': {'type': 'search_as_you_type', 'analyzer': 'grams'}}}}""");
    // Lucene's shingle filter keeps at most 100 tokens.
    String source = "{'title':'" + "a".repeat(200) + " b'}";

    cluster.sendExpecting(400, "PUT", "/shingles/_doc/1", source);
    assertThat(
            cluster
                .sendExpecting(
                    400,
                    "POST",
                    "/shingles/_termvectors?fields=title._2gram",
                    "{'doc':" + source + "}")
                .toString())
        .contains("failed to analyze field [title._2gram]");
  }

  @Test
  void hasStatisticsForMoreTermsThanAQueryHasClauses() {
    String text =
        IntStream.range(0, 2500).mapToObj(index -> "w" + index).collect(Collectors.joining(" "));
    cluster.sendExpecting(201, "PUT", "/long/_doc/1", "{'text':'" + text + "'}");

    JsonNode response =
        cluster.sendOk("GET", "/long/_termvectors/1?fields=text&term_statistics", null);

    assertThat(response.findValuesAsText("doc_freq")).hasSize(2500).containsOnly("1");
    assertThat(response.at("/term_vectors/text/field_statistics/doc_count").asInt()).isOne();
    assertThat(
            cluster
                .sendExpecting(
                    400,
                    "POST",
                    "/long/_termvectors",
                    "{'doc':{'text':'" + "a ".repeat(100_001) + "'}}")
                .toString())
        .contains("too many tokens");
  }

  @Test
  void omitsFlatObjects() {
    cluster.sendExpecting(
        200, "PUT", "/flat", "{'mappings':{'properties':{'specs':{'type':'flat_object'}}}}");
    cluster.sendExpecting(201, "PUT", "/flat/_doc/1", "{'specs':{'color':'merah'}}");

    assertThat(cluster.sendOk("GET", "/flat/_termvectors/1?fields=*", null).path("term_vectors"))
        .isEmpty();
  }

  @Test
  void omitsTheValuesThatTheMappingExcludesFromTheSource() {
    cluster.sendExpecting(
        200, "PUT", "/private", "{'mappings':{'_source':{'excludes':['phone']}}}");
    cluster.sendExpecting(201, "PUT", "/private/_doc/1", "{'title':'meja','phone':'secret'}");

    assertThat(cluster.sendOk("GET", "/private/_termvectors/1?fields=*", null).toString())
        .contains("meja")
        .doesNotContain("secret");
  }
}
