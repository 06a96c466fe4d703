package wulan.server;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
