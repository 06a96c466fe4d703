package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.engine.cases.JsonComparison;

/**
 * Checks that OpenSearch 3.5 gives the responses that {@link RecordedRequestsTest} expects for date
 * formats, word lists, rare combinations of options, and searches of several indices whose field
 * types differ.
 */
@EnabledIfSystemProperty(named = SearchServer.PEER_PROPERTY, matches = ".+")
class RecordedValuesDifferentialTest {
  @ParameterizedTest
  @ValueSource(strings = {"values", "edge-cases", "definitions", "diagnosis"})
  void peerReturnsTheRecordedResponses(String name) throws IOException {
    SearchServer peer =
        new SearchServer(URI.create(System.getProperty(SearchServer.PEER_PROPERTY)));
    for (JsonNode step : RecordedRequestsTest.readSteps(name)) {
      JsonNode body = step.path("body");
      SearchServer.Response response =
          peer.fetchResponse(
              step.get("method").asText(),
              step.get("path").asText(),
              body.isObject() ? body.toString() : body.asText());
      assertThat(response.status()).as("%s", step).isEqualTo(step.get("status").asInt());
      assertThat(JsonComparison.findDifference("", step.get("expected"), response.body(), true))
          .as("%s", step)
          .isNull();
    }
  }
}
