package wulan.engine.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.engine.cases.LocalIndices;
import wulan.engine.cases.Scenario;
import wulan.runtime.Json;

class RandomScoreTest {
  private static final String DEFINITION =
      """
      {"settings": {"number_of_shards": 2}, "mappings": {"properties": {
        "id": {"type": "keyword"}, "parts": {"type": "nested", "properties": {"n": {"type": "long"}}}}}}
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'function_score': {'random_score': {'seed': 7}}}",
        "{'function_score': {'random_score': {'seed': 'visitor', 'field': '_id'}}}",
        "{'nested': {'path': 'parts', 'query': {'function_score': {'random_score': {'seed': 7}}}}}"
      })
  void editsAndCommitsKeepASeededOrder(String query, @TempDir Path directory) throws IOException {
    List<ObjectNode> documents = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      documents.add(Json.createObject().put("id", "d" + i));
      documents.getLast().putObject("parts").put("n", i);
    }
    JsonNode body = Json.parseJson("{\"size\": 200, \"query\": " + query.replace('\'', '"') + "}");
    Scenario.Index index =
        new Scenario.Index("listings", (ObjectNode) Json.parseJson(DEFINITION), documents);
    try (LocalIndices indices = new LocalIndices(directory, List.of(index))) {
      JsonNode before = indices.runSearch(body, false);
      assertThat(before.findValuesAsText("_score")).hasSize(200).doesNotHaveDuplicates();

      indices.putDocuments("listings", documents.subList(50, 150).reversed());
      assertThat(indices.runSearch(body, false)).isEqualTo(before);
      indices.commitStores();
      assertThat(indices.runSearch(body, false)).isEqualTo(before);
    }
  }
}
