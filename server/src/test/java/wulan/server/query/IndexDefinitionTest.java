package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.server.TestCluster;

/** The parts of index definitions for which the peer, which has no plugins, gives no reference. */
class IndexDefinitionTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      'analyzer':'icu_analyzer'                                        | Ｃafé จักรยานมือสอง | cafe จักรยาน มือ สอง
      'tokenizer':'keyword','char_filter':['icu_normalizer']           | ﬁＸ㎏         | fixkg
      'filter':[{'type':'icu_normalizer','name':'nfkc'}]               | ﬁＸ           | fiX
      'filter':[{'type':'icu_folding','unicode_set_filter':'[^å]'}]    | Blåbær        | blåbaer
      'tokenizer':'keyword','filter':[{'type':'icu_transform','id':'Any-Latin'}] | велосипед | velosiped
      'tokenizer':'standard','filter':[{'type':'phonetic','replace':false}]      | joe bloggs 42 | J joe BLKS bloggs 42
      'tokenizer':'standard','filter':[{'type':'phonetic','encoder':'double_metaphone'}] | Smith | SM0 XMT
      'tokenizer':'standard','filter':[{'type':'phonetic','encoder':'soundex'}]  | Robert Müller | R163 Müller
      'tokenizer':'standard','filter':[{'type':'phonetic','encoder':'cologne'}]  | Meyer Maier | 67 67
      'tokenizer':'standard','filter':[{'type':'phonetic','encoder':'beider_morse','languageset':'french'}] | Angelo 12 | anzilo onzilo 12
      'tokenizer':'keyword','filter':[{'type':'phonetic','encoder':'beider_morse'}] | de de de de de x | de de de de de x
      """)
  void analyzesWithPluginComponents(String components, String text, String expectedTerms) {
    JsonNode response =
        cluster.sendExpecting(
            200, "POST", "/_analyze", "{" + components + ",'text':'" + text + "'}");

    assertThat(String.join(" ", response.findValuesAsText("token"))).isEqualTo(expectedTerms);
  }

  @Test
  void namesEveryUnsupportedPartInOneError() {
    JsonNode response =
        cluster.sendExpecting(
            400,
            "PUT",
            "/unsupported",
            """
            {'settings': {'first_setting': '1', 'second_setting': 2, 'max_result_window': 'many',
               'analysis.filter.a.type': 'first_filter', 'analysis.filter.b.type': 'second_filter'},
             'mappings': {'properties': {'x': {'type': 'first_type'}, 'y': {'type': 'long', 'second_parameter': 1}}}}""");

    assertThat(response.at("/error/reason").asText())
        .contains("first_setting", "second_setting", "many", "first_filter", "second_filter")
        .contains("first_type", "second_parameter");
  }

  @Test
  void refusesToChangeABranchOfAMultiplexerThatIndexes() {
    cluster.sendExpecting(
        200,
        "PUT",
        "/multiplexed",
        """
        {'settings': {'analysis': {'analyzer': {'a': {'tokenizer': 'standard', 'filter': ['m']}},
           'filter': {'m': {'type': 'multiplexer', 'filters': ['lowercase, short']}, 'short': {'type': 'truncate', 'length': 3}}}},
         'mappings': {'properties': {'title': {'type': 'text', 'analyzer': 'a'}}}}""");

    JsonNode response =
        cluster.sendExpecting(
            400, "PUT", "/multiplexed/_settings", "{'analysis.filter.short.length':4}");

    assertThat(response.toString()).contains("a mapped field is indexed with it");
  }

  @Test
  void refusesAMultiplexerThatNamesItself() {
    JsonNode response =
        cluster.sendExpecting(
            400,
            "PUT",
            "/cyclic",
            "{'settings':{'analysis.filter.m':{'type':'multiplexer','filters':['m']}}}");

    assertThat(response.toString()).contains("cannot name the multiplexer [m]");
  }

  /** A search for all documents prunes nothing, so it is the reference for the score bounds. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      flat    | 'type':'BM25','b':0
      steep   | 'type':'BM25','k1':20,'b':1
      idf     | 'type':'BM25','k1':0
      boolean | 'type':'boolean'
      """)
  void prunesNoCompetitiveHitUnderAnySimilarity(String index, String definition) {
    cluster.sendExpecting(
        200,
        "PUT",
        "/" + index,
        "{'settings':{'number_of_replicas':0,'similarity.default':{" + definition + "}}}");
    Random random = new Random(1);
    StringBuilder bulk = new StringBuilder();
    for (int number = 0; number < 8000; number++) {
      bulk.append("{\"index\":{}}\n{\"title\":\"");
      random
          .ints(1 + random.nextInt(40), 1, 30)
          .forEach(bound -> bulk.append(" w").append(random.nextInt(bound)));
      bulk.append("\"}\n");
    }
    cluster.sendOk("POST", "/" + index + "/_bulk", bulk.toString());
    cluster.sendOk("POST", "/" + index + "/_forcemerge?max_num_segments=1", null);

    for (String words : List.of("w0", "w20", "w1 w9 w27")) {
      assertThat(listScores(index, words, 10))
          .isEqualTo(listScores(index, words, 10_000).subList(0, 10));
    }
  }

  private static List<String> listScores(String index, String words, int size) {
    String body =
        "{'query':{'match':{'title':'%s'}},'size':%d,'_source':false,'track_total_hits':false}"
            .formatted(words, size);
    return cluster
        .sendExpecting(200, "POST", "/" + index + "/_search", body)
        .findValuesAsText("_score");
  }
}
