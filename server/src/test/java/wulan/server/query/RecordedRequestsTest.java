package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.AutoCloseableSoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.engine.cases.JsonComparison;
import wulan.runtime.Json;
import wulan.server.TestCluster;

/** Replays each file of recorded requests in order; the expected values are OpenSearch 3.5's. */
class RecordedRequestsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "requests",
        "aggregations",
        "search-options",
        "administration",
        "core",
        "values",
        "edge-cases",
        "definitions",
        "diagnosis",
        "field-types",
        "percolator",
        "scripts",
        "suggesters",
        "term-vectors",
        "vectors"
      })
  void answersAsOpenSearchDoes(String name, @TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 2);
        AutoCloseableSoftAssertions softly = new AutoCloseableSoftAssertions()) {
      // The responses were recorded with OpenSearch's default.
      cluster.sendExpecting(
          200,
          "PUT",
          "/_cluster/settings",
          "{'persistent': {'search.default_allow_partial_results': true}}");
      for (JsonNode step : readSteps(name)) {
        JsonNode body = step.path("body");
        TestCluster.Response response =
            cluster.sendRequest(
                step.get("method").asText(),
                step.get("path").asText(),
                body.isObject() ? body.toString() : body.asText());
        softly
            .assertThat(response.status())
            .as("%s: %s", step, response.body())
            .isEqualTo(step.get("status").asInt());
        softly
            .assertThat(
                JsonComparison.findDifference("", step.get("expected"), response.parseJson(), true))
            .as("%s", step)
            .isNull();
      }
    }
  }

  @Test
  void slicesPartitionTheDocuments(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.sendOk("POST", "/items/_bulk?refresh=true", "{\"index\":{}}\n{}\n".repeat(100));
      List<String> ids = new ArrayList<>();
      for (int sliceIndex = 0; sliceIndex < 3; sliceIndex++) {
        String body = "{\"size\":100,\"slice\":{\"id\":" + sliceIndex + ",\"max\":3}}";
        List<String> sliceIds =
            cluster.sendOk("POST", "/items/_search?scroll=1m", body).findValuesAsText("_id");
        assertThat(sliceIds).isNotEmpty();
        ids.addAll(sliceIds);
      }
      assertThat(ids).hasSize(100).doesNotHaveDuplicates();
    }
  }

  static JsonNode readSteps(String name) throws IOException {
    try (InputStream input =
        RecordedRequestsTest.class.getResourceAsStream("recorded-" + name + ".json")) {
      return Json.parseJson(input.readAllBytes());
    }
  }
}
