package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.engine.cases.LocalIndices;
import wulan.engine.cases.Scenario;
import wulan.runtime.Json;
import wulan.runtime.memory.MemoryBudgets;

/** The copies of a large source that a highlight needs count toward the node's memory. */
class ParsedSourceMemoryTest {
  private static final String DEFINITION =
      """
      {"settings": {"number_of_shards": 1},
       "mappings": {"properties": {"id": {"type": "keyword"}, "text": {"type": "text"}}}}
      """;
  private static final JsonNode SEARCH =
      Json.parseJson(
          """
          {"_source": false, "query": {"match": {"text": "bike"}},
           "highlight": {"fields": {"text": {"boundary_scanner": "word"}}}}
          """);

  @Test
  void rejectsAHighlightThatDoesNotFitBesideOtherWork(@TempDir Path directory) throws IOException {
    ObjectNode document =
        Json.createObject().put("id", "1").put("text", "bike " + "/".repeat(900_000));
    var index =
        new Scenario.Index("listings", (ObjectNode) Json.parseJson(DEFINITION), List.of(document));
    MemoryBudgets memory = new MemoryBudgets();
    try (LocalIndices indices = new LocalIndices(directory, List.of(index))) {
      assertThat(memory.callBound(() -> indices.runSearch(SEARCH, false)).toString())
          .contains("<em>bike</em>");

      memory.responses.addBytes(memory.responses.getLimitBytes() - (4 << 20));

      assertThat(memory.callBound(() -> indices.runSearch(SEARCH, false)).toString())
          .contains("429");
    }
  }
}
