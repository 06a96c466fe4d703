package wulan.bench.feature;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeatureTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @Test
  void everyBodyIsJsonAndNoSearchRepeats() throws IOException {
    FeatureIndex index = new FeatureIndex("listings", 2000);
    List<JsonNode> responses =
        List.of(
            MAPPER.readTree(
                "{\"_scroll_id\": \"s\", \"pit_id\": \"p\", \"next_cursor\": \"c\", \"hits\": {\"hits\": [{\"sort\": [1]}]}}"));
    List<Feature> features = Feature.readFeatures();
    assertThat(features).hasSizeGreaterThan(100).map(Feature::name).doesNotHaveDuplicates();
    for (Feature feature : features) {
      Set<String> firstBodies = new HashSet<>();
      for (long seed = 0; seed < 5; seed++) {
        Placeholders placeholders = new Placeholders(index, seed);
        for (Feature.Step step : feature.steps()) {
          for (String line : placeholders.expandTemplate(step.body(), responses).lines().toList()) {
            assertThat(MAPPER.readTree(line).isObject()).as(feature.name()).isTrue();
          }
        }
        firstBodies.add(placeholders.expandTemplate(feature.steps().getFirst().body(), responses));
      }
      if (feature.steps().getFirst().path().contains("_search?")) {
        assertThat(firstBodies).as(feature.name()).hasSizeGreaterThan(1);
      }
    }
  }

  /** A page is written as the ID and the score of each hit. */
  @ParameterizedTest
  @CsvSource({
    "a9 b8 c8 d7, a9 c8 b8 d7, false",
    "a9 b8 c7 d6, a9 b8 c7 e6, false",
    "a9 b8 c7 d6, a9 e8 c7 d6, true",
    "a9 b8 c7 d6, a9 b8 c7 d5, true",
    "a9 b8 c7 d6, a9 b8 c7, true"
  })
  void onlyHitsThatCanTieMayDiffer(String actual, String expected, boolean differs) {
    AnswerComparator comparator = new AnswerComparator(Feature.readFeatures().getFirst());
    assertThat(comparator.findDifference("", createPage(actual), createPage(expected)) != null)
        .isEqualTo(differs);
  }

  private static JsonNode createPage(String hits) {
    ObjectNode response = MAPPER.createObjectNode().put("took", hits.hashCode());
    ArrayNode page = response.putObject("hits").putArray("hits");
    for (String hit : hits.split(" ", -1)) {
      page.addObject()
          .put("_id", hit.substring(0, 1))
          .put("_score", Double.parseDouble(hit.substring(1)));
    }
    return response;
  }
}
