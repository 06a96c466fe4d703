package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.engine.cases.LocalIndices;
import wulan.engine.cases.Scenario;
import wulan.runtime.Json;

/** With global statistics, a clause that blends a term does not change other clauses' scores. */
class BlendedStatisticsTest {
  private static final String DEFINITION =
      """
      {'settings': {'number_of_shards': 2}, 'mappings': {'properties': {
        'id': {'type': 'keyword'}, 'title': {'type': 'text'}, 'note': {'type': 'text'}}}}""";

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
  @ExpectedToFail(
      value = "journal/blended-global-statistics.md",
      withExceptions = AssertionError.class)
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

  private static LocalIndices createIndices(Path directory, String similarWord) throws IOException {
    List<ObjectNode> documents =
        IntStream.range(0, 12)
            .mapToObj(
                id ->
                    parseObject(
                        "{'id':'%d','title':'sepeda %s','note':'merah'}"
                            .formatted(id, id == 0 ? "merah" : id < 3 ? similarWord : "murah")))
            .toList();
    Scenario.Index index = new Scenario.Index("listings", parseObject(DEFINITION), documents);
    return new LocalIndices(directory, List.of(index));
  }

  private static double computeTopScore(LocalIndices indices, String clauses) throws IOException {
    JsonNode body = parseObject("{'query':{'dis_max':{'queries':[" + clauses + "]}}}");
    return indices.runSearch(body, true).requiredAt("/hits/hits/0/_score").asDouble();
  }

  private static ObjectNode parseObject(String json) {
    return (ObjectNode) Json.parseJson(json.replace('\'', '"'));
  }
}
