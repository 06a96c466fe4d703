package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class DrainCommandTest {
  @Test
  @Timeout(180)
  void ignoresTheShardsOfAFailedRestore(@TempDir Path directory) throws IOException {
    try (SnapshotCluster backups = new SnapshotCluster(directory, 2)) {
      backups.createIndex("cars", "");
      backups.takeSnapshot("backups/monday", "cars");
      backups.send(200, "POST", "/cars/_close", null);
      for (Path manifest : backups.listBlobs("backups", "-manifest-")) {
        Files.writeString(manifest, "corrupt bytes");
      }
      assertThat(backups.restoreSnapshot("backups/monday", null)).isEqualTo(2);

      String url = backups.cluster.getUri(0).toString();
      assertThat(Wulan.createCommandLine().execute("admin", "drain", "node-1", "--url", url))
          .isZero();

      backups.cluster.stopNodeGracefully(1);
      backups.send(200, "POST", "/cars/_open", null);
      backups.send(200, "GET", "/cars/_doc/first", null);
      backups.cluster.waitForGreen();
    }
  }

  @Test
  void waitsUntilTheNodeHasDeletedItsFiles() throws IOException {
    AtomicInteger storedCount = new AtomicInteger(3);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String body =
              switch (exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath()) {
                case "GET /_nodes/http" ->
                    "{\"nodes\":{\"id\":{\"name\":\"data-1\",\"roles\":[\"data\"]}}}";
                case "GET /_cat/shards" -> "[]";
                case "GET /_cluster/drain/data-1" ->
                    "{\"stored_copies\":" + storedCount.decrementAndGet() + "}";
                default -> "{}";
              };
          exchange.sendResponseHeaders(200, body.length());
          exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
          exchange.close();
        });
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      assertThat(Wulan.createCommandLine().execute("admin", "drain", "data-1", "--url", url))
          .isZero();
      assertThat(storedCount).hasValue(0);
    } finally {
      server.stop(0);
    }
  }
}
