package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that has not joined decides no request by default settings and limits. */
class StartingNodeTest {
  @Test
  void parsesNoDocumentSearchOrJobBeforeItsJoin(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 2)) {
      cluster.stopNode(1);
      cluster.stopNode(0);
      cluster.startNode(1);

      // Each request is invalid, which a node finds only by parsing it.
      for (String path :
          new String[] {
            "/listings/_doc/1", "/_bulk", "/listings/_search", "/listings/_mget", "/_reindex"
          }) {
        TestCluster.Response response =
            cluster.sendRequest(1, "POST", path + "?timeout=10ms&unknown=1", "{}\n");
        assertThat(response.status()).as("%s: %s", path, response.body()).isEqualTo(503);
      }
      assertThat(cluster.sendRequest(1, "GET", "/", null).status()).isEqualTo(200);

      cluster.startNode(0);
      TestCluster.waitUntil(
          () -> cluster.sendRequest(1, "POST", "/_bulk?unknown=1", "{}\n").status() == 400);
    }
  }
}
