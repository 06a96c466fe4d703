package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import wulan.runtime.Json;
import wulan.server.TestCluster;

/**
 * Runs the searches of {@code search-cases.json}, whose expected values are OpenSearch 3.5's
 * answers. With {@code -Dwulan.peer.url}, it checks those values against the peer too.
 */
class SearchCasesTest {
  private static final String INDEX = "wulan-test-cases";
  private static final List<SearchServer> SERVERS = new ArrayList<>();
  private static TestCluster cluster;
  private static JsonNode file;

  @BeforeAll
  static void loadIndex(@TempDir Path directory) throws IOException {
    try (InputStream input = SearchCasesTest.class.getResourceAsStream("search-cases.json")) {
      file = Json.parseJson(input.readAllBytes());
    }
    cluster = new TestCluster(directory, 1);
    SERVERS.add(new SearchServer(cluster.getUri(0)));
    if (System.getProperty(SearchServer.PEER_PROPERTY) != null) {
      SERVERS.add(new SearchServer(URI.create(System.getProperty(SearchServer.PEER_PROPERTY))));
    }
    SERVERS.forEach(
        server ->
            server.loadIndex(
                INDEX,
                RandomRequests.createIndexDefinition(1),
                file.get("documents").valueStream().toList()));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @TestFactory
  Stream<DynamicTest> answersAsOpenSearchDoes() {
    return file.get("cases")
        .valueStream()
        .map(
            testCase ->
                DynamicTest.dynamicTest(testCase.get("name").asText(), () -> checkCase(testCase)));
  }

  private static void checkCase(JsonNode testCase) {
    for (SearchServer server : SERVERS) {
      JsonNode actual = server.summarizeSearch(INDEX, testCase.get("body"));
      assertThat(JsonComparison.findDifference("", testCase.get("expected"), actual, true))
          .as("%s on %s: %s", testCase.get("name"), server.uri(), actual)
          .isNull();
    }
  }
}
