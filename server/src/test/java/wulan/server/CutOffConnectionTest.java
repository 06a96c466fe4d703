package wulan.server;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A load balancer moves a pooled client to another node only when its connection closes. */
class CutOffConnectionTest {
  @Test
  void closesConnectionsOnlyWithoutAStateLease(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3);
        HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      URI uri = cluster.getUri(2).resolve("/");
      TestCluster.waitUntil(() -> !closesConnection(client, uri));

      cluster.stopNode(0);
      cluster.stopNode(1);

      TestCluster.waitUntil(() -> closesConnection(client, uri));
    }
  }

  private static boolean closesConnection(HttpClient client, URI uri) throws Exception {
    return client
        .send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.discarding())
        .headers()
        .allValues("connection")
        .contains("close");
  }
}
