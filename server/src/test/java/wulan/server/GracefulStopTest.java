package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.ConnectException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GracefulStopTest {
  @TempDir Path directory;

  /** Only a recorded clean shutdown lets one copy start without the other. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void masterOutlastsTheDataNodesInAStopOfTheWholeCluster(boolean loadBalanced) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, "--shutdown-grace", "6s")) {
      cluster.sendOk("PUT", "/_cluster/drain/node-0", null);
      cluster.sendOk("PUT", "/listings/_doc/1", "{}");
      cluster.waitForGreen();
      if (loadBalanced) {
        cluster.sendOk(1, "GET", "/_ready", null);
        cluster.sendOk(2, "GET", "/_ready", null);
      }
      try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
        for (int index : List.of(0, 1, 2)) {
          var _ =
              executor.submit(
                  () -> {
                    cluster.stopNodeGracefully(index);
                    return null;
                  });
        }
      }

      cluster.startNode(0);
      cluster.startNode(1);
      assertThat(cluster.sendOk("GET", "/listings/_doc/1", null).path("found").asBoolean())
          .isTrue();
    }
  }

  @Test
  void servesWithConnectionCloseWhileReadinessFailsAndThenClosesIdleConnections() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 2, "--shutdown-grace", "3s")) {
      cluster.sendOk("PUT", "/listings/_doc/1", "{}");
      cluster.waitForGreen();
      cluster.sendOk(1, "GET", "/_ready", null);
      URI uri = cluster.getUri(1);
      try (Socket used = new Socket(uri.getHost(), uri.getPort());
          Socket idle = new Socket(uri.getHost(), uri.getPort());
          ExecutorService executor = Executors.newSingleThreadExecutor()) {
        var stop =
            executor.submit(
                () -> {
                  cluster.stopNodeGracefully(1);
                  return null;
                });
        TestCluster.waitUntil(
            () -> cluster.sendRequest(1, "GET", "/_ready", null).body().contains("shutting_down"));

        used.getOutputStream()
            .write(
                "GET /listings/_doc/1 HTTP/1.1\r\nHost: localhost\r\n\r\n"
                    .getBytes(StandardCharsets.UTF_8));
        assertThat(new String(used.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
            .contains("200 OK", "connection: close", "\"found\":true");
        assertThat(idle.getInputStream().read()).isEqualTo(-1);
        assertThatThrownBy(() -> new Socket(uri.getHost(), uri.getPort()).close())
            .isInstanceOf(ConnectException.class);
        stop.get();
      }

      TestCluster.waitUntil(
          () ->
              cluster.sendOk("GET", "/_cluster/health", null).path("number_of_nodes").asInt() == 1);
      cluster.sendOk("PUT", "/listings/_doc/2?refresh=true", "{}");
    }
  }
}
