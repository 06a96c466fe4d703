package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class DrainCommandTest {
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
