package wulan.engine.cases;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import wulan.runtime.Json;

/**
 * Indices and searches of them with their expected results, from a JSON file of this package.
 *
 * @param indices the documents of each index, and the body that creates it
 */
public record Scenario(String name, List<Index> indices, List<Case> cases) {
  private static final List<String> FILE_NAMES =
      List.of("listings", "sorting", "aggregations", "text", "values");

  /** Each document has its ID in the field {@code id}. */
  public record Index(String name, ObjectNode definition, List<ObjectNode> documents) {}

  /**
   * One search of all indices of a scenario.
   *
   * @param expected a part of the {@link SearchSummary}
   * @param openSearchDifference how OpenSearch 3.5 answers differently; empty if it does not
   */
  public record Case(
      String name,
      JsonNode body,
      boolean usesGlobalStatistics,
      JsonNode expected,
      String openSearchDifference) {}

  public static List<Scenario> readScenarios() throws IOException {
    List<Scenario> scenarios = new ArrayList<>();
    for (String fileName : FILE_NAMES) {
      try (InputStream input = Scenario.class.getResourceAsStream(fileName + ".json")) {
        Json.parseJson(input.readAllBytes()).forEach(json -> scenarios.add(parseScenario(json)));
      }
    }
    return scenarios;
  }

  private static Scenario parseScenario(JsonNode json) {
    List<Index> indices = new ArrayList<>();
    int documentCount = 0;
    for (JsonNode index : json.has("indices") ? json.get("indices") : List.of(json)) {
      List<ObjectNode> documents = new ArrayList<>();
      for (JsonNode document : index.get("documents")) {
        ObjectNode numbered = Json.createObject().put("id", Integer.toString(++documentCount));
        documents.add(numbered.setAll((ObjectNode) document));
      }
      indices.add(new Index("wulan-test-" + indices.size(), createDefinition(index), documents));
    }
    return new Scenario(
        json.get("name").asText(),
        indices,
        json.get("cases").valueStream().map(Scenario::parseCase).toList());
  }

  private static ObjectNode createDefinition(JsonNode index) {
    ObjectNode definition = Json.createObject();
    ObjectNode settings =
        definition
            .putObject("settings")
            .put("number_of_shards", index.path("shards").asInt(1))
            .put("number_of_replicas", 0);
    if (index.has("analysis")) {
      settings.set("analysis", index.get("analysis"));
    }
    ObjectNode properties = definition.putObject("mappings").putObject("properties");
    properties.putObject("id").put("type", "keyword");
    properties.setAll((ObjectNode) index.get("properties"));
    return definition;
  }

  private static Case parseCase(JsonNode json) {
    return new Case(
        json.get("name").asText(),
        json.get("body"),
        json.path("dfs").asBoolean(),
        json.get("expected"),
        json.path("opensearch").asText());
  }
}
