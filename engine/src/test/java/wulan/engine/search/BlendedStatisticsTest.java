package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.engine.cases.LocalIndices;
import wulan.engine.cases.Scenario;
import wulan.runtime.Json;

/** With global statistics, a clause that blends a term does not change other clauses' scores. */
class BlendedStatisticsTest {
  private static final String DEFINITION =
      """
      {'settings': {'number_of_shards': 2}, 'mappings': {'properties': {
        'id': {'type': 'keyword'}, 'title': {'type': 'text'}, 'note': {'type': 'text'},
        'city': {'type': 'text'}}}}""";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'fuzzy':{'title':'merah'}}",
        "{'multi_match':{'query':'merah','fields':['title','note'],'type':'cross_fields'}}"
      })
  void scoresARareTermWithItsOwnFrequency(String blendingClause, @TempDir Path directory)
      throws IOException {
    try (LocalIndices indices = createIndices(directory, "murah")) {
      for (String clause :
          List.of("{'term':{'title':'merah'}}", "{'match_phrase':{'title':'sepeda merah'}}")) {
        assertThat(computeTopScore(indices, clause + "," + blendingClause))
            .isEqualTo(computeTopScore(indices, clause))
            .isGreaterThan(computeTopScore(indices, blendingClause));
      }
    }
  }

  @Test
  void scoresATermOfTwoBlendingClausesWithTheFrequencyOfEach(@TempDir Path directory)
      throws IOException {
    String rareClause = "{'fuzzy':{'title':{'value':'merah','prefix_length':2}}}";
    String frequentClause =
        "{'multi_match':{'query':'merah','fields':['title','note'],'type':'cross_fields'}}";
    try (LocalIndices indices = createIndices(directory, "mewah")) {
      assertThat(computeTopScore(indices, rareClause + "," + frequentClause))
          .isEqualTo(computeTopScore(indices, rareClause));
    }
  }

  @Test
  void scoresEveryPairOfClausesWithTheSumOfTheirScores(@TempDir Path directory) throws IOException {
    List<String> clauses =
        List.of(
            "{'term':{'title':'merah'}}",
            "{'fuzzy':{'title':'merah'}}",
            "{'fuzzy':{'title':'mewah'}}",
            "{'fuzzy':{'title':{'value':'merah','prefix_length':2}}}",
            "{'fuzzy':{'title':{'value':'merah','fuzziness':0}}}",
            "{'prefix':{'title':{'value':'m','rewrite':'top_terms_blended_freqs_9'}}}",
            "{'prefix':{'title':{'value':'me','rewrite':'top_terms_blended_freqs_9'}}}",
            "{'regexp':{'title':{'value':'m[eU]rah','rewrite':'top_terms_blended_freqs_9'}}}",
            "{'regexp':{'title':{'value':'m[eU]rah','rewrite':'top_terms_blended_freqs_9',"
                + "'case_insensitive':true}}}",
            "{'multi_match':{'query':'merah','fields':['title','note'],'type':'cross_fields'}}",
            "{'multi_match':{'query':'merah','fields':['title','city'],'type':'cross_fields'}}",
            "{'query_string':{'query':'merah','fields':['*t*'],'type':'cross_fields'}}");
    try (LocalIndices indices = createIndices(directory, "mewah")) {
      for (String first : clauses) {
        for (String second : clauses) {
          Map<String, Double> expected = computeScores(indices, first);
          computeScores(indices, second)
              .forEach((key, score) -> expected.merge(key, score, Double::sum));
          assertThat(computeScores(indices, first + "," + second))
              .as("%s and %s", first, second)
              .isNotEmpty()
              .containsOnlyKeys(expected.keySet())
              .allSatisfy(
                  (key, score) -> assertThat(score).isCloseTo(expected.get(key), within(1e-5)));
        }
      }
    }
  }

  @Test
  void scoresEqualDocumentsEquallyInIndicesWithDifferentFields(@TempDir Path directory)
      throws IOException {
    Scenario.Index otherIndex =
        new Scenario.Index(
            "other",
            parseObject(DEFINITION.replace("city", "region")),
            List.of(parseObject("{'id':'0','title':'sepeda merah','note':'merah'}")));
    try (LocalIndices indices =
        new LocalIndices(directory, List.of(createIndex("mewah"), otherIndex))) {
      Map<String, Double> scores =
          computeScores(
              indices,
              "{'multi_match':{'query':'merah','fields':['title','note','city'],'type':'cross_fields'}}");
      assertThat(scores.get("other/0")).isPositive().isEqualTo(scores.get("listings/0"));
    }
  }

  /** Returns the scores of a disjunction by index and ID, which their explanations must confirm. */
  private static Map<String, Double> computeScores(LocalIndices indices, String clauses)
      throws IOException {
    JsonNode body =
        parseObject("{'size':20,'explain':true,'query':{'bool':{'should':[" + clauses + "]}}}");
    Map<String, Double> scores = new HashMap<>();
    for (JsonNode hit : indices.runSearch(body, true).requiredAt("/hits/hits")) {
      double score = hit.required("_score").asDouble();
      assertThat(hit.requiredAt("/_explanation/value").asDouble()).isCloseTo(score, within(1e-5));
      scores.put(hit.required("_index").asText() + "/" + hit.required("_id").asText(), score);
    }
    return scores;
  }

  private static LocalIndices createIndices(Path directory, String similarWord) throws IOException {
    return new LocalIndices(directory, List.of(createIndex(similarWord)));
  }

  private static Scenario.Index createIndex(String similarWord) {
    List<ObjectNode> documents =
        IntStream.range(0, 12)
            .mapToObj(
                id ->
                    parseObject(
                        "{'id':'%d','title':'sepeda %s','note':'merah'}"
                            .formatted(id, id == 0 ? "merah" : id < 3 ? similarWord : "murah")))
            .toList();
    return new Scenario.Index("listings", parseObject(DEFINITION), documents);
  }

  private static double computeTopScore(LocalIndices indices, String clauses) throws IOException {
    JsonNode body = parseObject("{'query':{'dis_max':{'queries':[" + clauses + "]}}}");
    return indices.runSearch(body, true).requiredAt("/hits/hits/0/_score").asDouble();
  }

  private static ObjectNode parseObject(String json) {
    return (ObjectNode) Json.parseJson(json.replace('\'', '"'));
  }
}
