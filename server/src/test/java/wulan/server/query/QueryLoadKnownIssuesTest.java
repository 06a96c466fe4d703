package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.server.TestCluster;

class QueryLoadKnownIssuesTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 3);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  @ExpectedToFail(
      value = "The coordinator does not bound the sum of the sources that updates return.",
      withExceptions = AssertionError.class)
  void boundsTheSourcesThatTheUpdatesOfABulkReturn() {
    StringBuilder updates = new StringBuilder();
    cluster.sendOk(
        "PUT",
        "/photos",
        """
        {"settings": {"number_of_shards": 8, "number_of_replicas": 0}, "mappings": {"dynamic": false}}""");
    for (int i = 0; i < 48; i++) {
      cluster.sendOk("PUT", "/photos/_doc/" + i, "{\"data\": \"" + "x".repeat(600_000) + "\"}");
      updates.append(
          "{'update': {'_id': '%d'}}\n{'doc': {'sold': true}, '_source': true}\n".formatted(i));
    }
    String sizeLimit = "{'transient': {'http.max_response_size': %s}}";
    cluster.sendExpecting(200, "PUT", "/_cluster/settings", sizeLimit.formatted("'1mb'"));
    int responseLength =
        cluster
            .sendRequest("POST", "/photos/_bulk", updates.toString().replace('\'', '"'))
            .body()
            .length();
    cluster.sendExpecting(200, "PUT", "/_cluster/settings", sizeLimit.formatted("null"));
    assertThat(responseLength).isLessThan(3 << 19);
  }
}
