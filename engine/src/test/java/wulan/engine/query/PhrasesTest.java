package wulan.engine.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.engine.cases.LocalIndices;
import wulan.engine.cases.Scenario;
import wulan.runtime.Json;

class PhrasesTest {
  private static final String DEFINITION =
      """
      {"settings": {"number_of_shards": 1, "analysis": {
         "filter": {
           "stops": {"type": "stop", "stopwords": ["dan", "di"]},
           "long": {"type": "length", "min": 3},
           "parts": {"type": "word_delimiter_graph", "catenate_all": true},
           "synonyms": {"type": "synonym_graph", "lenient": true, "synonyms": [
             "hpku, telepon genggam", "kipas, di ruang, ruang di, ruang di genggam", "tas, tas ruang", "murah, hemat",
             "dan, serta", "di, ada pada"]}},
         "analyzer": {"indexing": {"tokenizer": "whitespace", "filter": [%s]},
                      "searching": {"tokenizer": "whitespace", "filter": [%s]}}}},
       "mappings": {"properties": {"id": {"type": "keyword"},
         "title": {"type": "text", "analyzer": "indexing", "search_analyzer": "searching"}}}}
      """;
  private static final List<String> TEMPLATES =
      List.of(
          "{'match_phrase': {'title': %s}}",
          "{'match_phrase': {'title': {'query': %s, 'slop': 1}}}",
          "{'match_phrase_prefix': {'title': %s}}",
          "{'match_phrase_prefix': {'title': {'query': %s, 'slop': 1}}}",
          "{'match': {'title': {'query': %s, 'operator': 'and'}}}",
          "{'match_bool_prefix': {'title': {'query': %s, 'operator': 'and'}}}");
  private static final String[] WORDS = {
    "hpku", "telepon genggam", "kipas", "ruang", "genggam", "tas", "murah", "dan", "di", "abc-def"
  };

  @ParameterizedTest
  @CsvSource({
    "stops, synonyms stops",
    "stops, stops synonyms",
    "long, synonyms long lowercase",
    "word_delimiter_graph stops, parts stops"
  })
  void aTextFindsTheDocumentThatHasItWordForWord(
      String indexFilters, String searchFilters, @TempDir Path directory) throws IOException {
    Random random = new Random(1);
    List<ObjectNode> documents = new ArrayList<>();
    for (int i = 0; i < 150; i++) {
      String title =
          random
              .ints(1 + random.nextInt(5), 0, WORDS.length)
              .mapToObj(index -> WORDS[index])
              .collect(Collectors.joining(" "));
      if (!title.matches("(dan|di| )+")) {
        documents.add(Json.createObject().put("id", "d" + i).put("title", title));
      }
    }
    ObjectNode definition =
        (ObjectNode)
            Json.parseJson(
                DEFINITION.formatted(quoteNames(indexFilters), quoteNames(searchFilters)));
    List<String> misses = new ArrayList<>();
    try (LocalIndices indices =
        new LocalIndices(
            directory, List.of(new Scenario.Index("listings", definition, documents)))) {
      for (ObjectNode document : documents) {
        for (String template : TEMPLATES) {
          String query = template.replace('\'', '"').formatted(document.get("title"));

          JsonNode response =
              indices.runSearch(Json.parseJson("{\"size\": 150, \"query\": " + query + "}"), false);
          if (!response.findValues("_id").contains(document.get("id"))) {
            misses.add(query);
          }
        }
      }
    }
    assertThat(misses).isEmpty();
  }

  private static String quoteNames(String names) {
    return '"' + names.replace(" ", "\", \"") + '"';
  }
}
