package wulan.engine.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.api.write.WriteFilter;
import wulan.dsl.query.QueryParser;
import wulan.engine.cases.LocalIndices;
import wulan.engine.cases.Scenario;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.IndexSchemas;
import wulan.engine.search.SourceMatcher;
import wulan.engineapi.store.Operation;
import wulan.rest.admin.SettingsJson;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;

/** Release 0.4.0 has stored a {@code simple_query_string} of any depth. */
class DeepQueryStringTest {
  private static final ObjectNode DEFINITION =
      parseJson(
          """
          {'settings': {'number_of_shards': 1}, 'mappings': {'properties': {
             'id': {'type': 'keyword'}, 'title': {'type': 'text'}, 'query': {'type': 'percolator'}}}}
          """);
  private static final IndexMetadata INDEX =
      new IndexMetadata(
          new IndexUuid(1),
          "alerts",
          1,
          0,
          SettingsJson.parseSettings(DEFINITION.get("settings"), "index."),
          Mapping.EMPTY.mergePatch(DEFINITION.get("mappings")),
          new TreeMap<>());
  private static final int SMALL_STACK_BYTES = 200 * 1024;

  @TempDir Path directory;

  @Test
  void percolatesWithAnAcceptedSavedSearch() throws IOException {
    try (LocalIndices indices = createIndices(createSavedSearch(170))) {
      JsonNode response =
          indices.runSearch(
              parseJson(
                  "{'query': {'percolate': {'field': 'query', 'document': {'title': 'a c'}}}}"),
              false);

      assertThat(response.findValuesAsText("_id")).as("%s", response).containsExactly("deep");
    }
  }

  @Test
  void searchesThroughAnAcceptedAliasFilter() throws IOException {
    try (LocalIndices indices = createIndices(parseJson("{'id': 'listing', 'title': 'a c'}"))) {
      JsonNode response =
          indices.runConfinedSearch(
              parseJson("{}"), false, QueryParser.parseAcceptedQuery(createQuery(170)));

      assertThat(response.findValuesAsText("_id")).as("%s", response).containsExactly("listing");
    }
  }

  @Test
  void refusesAnExplanationThatIsTooDeepForAResponse() throws IOException {
    try (LocalIndices indices = createIndices(parseJson("{'id': 'listing', 'title': 'a b c'}"))) {
      ObjectNode search = Json.createObject().put("explain", true);

      assertThat(
              indices
                  .runSearch(search.set("query", createQuery(100)), false)
                  .findValues("_explanation"))
          .hasSize(1);
      assertThat(indices.runSearch(search.set("query", createQuery(245)), false).toString())
          .contains("can nest at most 480 levels");
    }
  }

  @Test
  void refusesANewSavedSearch() {
    IndexSchema schema = new IndexSchemas().getSchema(INDEX);
    schema.checkNewSource("deep", Json.toBytes(createSavedSearch(140)));

    assertThatThrownBy(() -> schema.checkNewSource("deep", Json.toBytes(createSavedSearch(170))))
        .hasMessageContaining("failed to parse field [query]");
  }

  @Test
  void refusesAWriteWhoseFilterOverflowsTheStack() throws Exception {
    WriteFilter filter = new WriteFilter(QueryParser.parseAcceptedQuery(createQuery(510)), 0);
    byte[] source = Json.toBytes(parseJson("{'title': 'a c'}"));
    Operation operation =
        new Operation(
            1,
            0,
            "listing",
            null,
            1,
            source,
            INDEX.mapping().version(),
            Operation.NO_EXTERNAL_VERSION,
            0);
    SourceMatcher matcher = new SourceMatcher(new IndexSchemas());
    // Initializes the classes, which an overflow would leave unusable for other tests.
    assertThat(
            matcher
                .compileFilter(INDEX, new WriteFilter(QueryParser.parseQuery(createQuery(3)), 0))
                .matchesDocument(operation))
        .isTrue();
    FutureTask<Boolean> task =
        new FutureTask<>(() -> matcher.compileFilter(INDEX, filter).matchesDocument(operation));

    Thread.ofPlatform().stackSize(SMALL_STACK_BYTES).start(task).join();

    assertThat(task.exceptionNow())
        .isInstanceOf(WulanException.class)
        .hasMessageContaining("nested too deeply");
  }

  private LocalIndices createIndices(ObjectNode document) throws IOException {
    return new LocalIndices(
        directory, List.of(new Scenario.Index("alerts", DEFINITION, List.of(document))));
  }

  private static ObjectNode createSavedSearch(int repetitionCount) {
    return Json.createObject().put("id", "deep").set("query", createQuery(repetitionCount));
  }

  /** Each repetition nests two levels. */
  private static ObjectNode createQuery(int repetitionCount) {
    return parseJson(
        "{'simple_query_string': {'query': '%sc', 'fields': ['title']}}"
            .formatted("a|b+".repeat(repetitionCount)));
  }

  private static ObjectNode parseJson(String text) {
    return (ObjectNode) Json.parseJson(text.replace('\'', '"'));
  }
}
