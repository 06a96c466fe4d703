package wulan.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests that the HTTP server must refuse before any handler sees them. */
class HttpGuardTest {
  private static final String JSON_POST =
      "POST /listings/_doc HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1, "--max-content-length", "1mb");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    assertThat(cluster.sendOk("GET", "/_cat/indices?format=json", null)).isEmpty();
    cluster.close();
  }

  private static String sendRaw(String head, byte[] body) throws IOException {
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), cluster.getUri(0).getPort())) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write((head + "Connection: close\r\n\r\n").getBytes(UTF_8));
      socket.getOutputStream().write(body);
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static String sendWithLength(String head, byte[] body) throws IOException {
    return sendRaw(head + "Content-Length: " + body.length + "\r\n", body);
  }

  @Test
  void refusesRequestsFromOtherOrigins() throws IOException {
    byte[] body = "{}".getBytes(UTF_8);
    assertThat(sendWithLength(JSON_POST + "Origin: https://shop.example\r\n", body))
        .startsWith("HTTP/1.1 403")
        .doesNotContainIgnoringCase("access-control");
    assertThat(sendWithLength(JSON_POST.replace("localhost", "rebound.example"), body))
        .startsWith("HTTP/1.1 403");
    assertThat(sendWithLength(JSON_POST.replace("application/json", "text/plain"), body))
        .startsWith("HTTP/1.1 406");
    assertThat(
            sendRaw(
                "GET / HTTP/1.1\r\nHost: localhost:1\r\nOrigin: http://localhost:1\r\n",
                new byte[0]))
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void refusesBodyOverLimitBeforeItIsSent() throws IOException {
    assertThat(
            sendRaw(JSON_POST + "Expect: 100-continue\r\nContent-Length: 2000000\r\n", new byte[0]))
        .startsWith("HTTP/1.1 413")
        .contains("max-content-length");
    assertThat(sendWithLength(JSON_POST, new byte[2_000_000])).startsWith("HTTP/1.1 413");
  }

  @Test
  void appliesBodyLimitAfterDecompression() throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (GZIPOutputStream gzip = new GZIPOutputStream(compressed)) {
      gzip.write(new byte[20_000_000]);
    }
    assertThat(sendWithLength(JSON_POST + "Content-Encoding: gzip\r\n", compressed.toByteArray()))
        .startsWith("HTTP/1.1 413");
    assertThat(
            sendWithLength(
                JSON_POST + "Content-Encoding: gzip\r\n",
                "this is not a gzip stream".getBytes(UTF_8)))
        .startsWith("HTTP/1.1 400");
  }

  @Test
  void answersMalformedRequestsWith4xx() throws IOException {
    assertThat(sendRaw("GARBAGE\r\n", new byte[0])).startsWith("HTTP/1.1 400");
    assertThat(sendRaw("GET /a%zz/_search HTTP/1.1\r\n", new byte[0])).startsWith("HTTP/1.1 400");
    assertThat(sendRaw("PATCH /_search HTTP/1.1\r\n", new byte[0])).startsWith("HTTP/1.1 405");
    assertThat(cluster.sendRequest("GET", "/_search?sise=1", null).body())
        .contains("unrecognized parameter: [sise]");
    assertThat(cluster.sendRequest("POST", "/_search", "[".repeat(101)).body())
        .contains("nesting depth");
  }

  @Test
  void servesOthersWhileClientStallsInMidBody() throws IOException {
    try (Socket stalled =
        new Socket(InetAddress.getLoopbackAddress(), cluster.getUri(0).getPort())) {
      stalled
          .getOutputStream()
          .write((JSON_POST + "Content-Length: 1000\r\n\r\n{").getBytes(UTF_8));
      assertThat(cluster.sendOk("GET", "/?filter_path=version.dist*", null).toString())
          .isEqualTo("{\"version\":{\"distribution\":\"opensearch\"}}");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "http.idle_timeout,''",
    "http.idle_timeout,'GET / HTTP/1.1\r\n\r\n'",
    "http.transfer_timeout,'GET / HTTP/1.1\r\nHost: loc'"
  })
  void closesConnectionAfterTimeout(String setting, String sentText) throws IOException {
    String update = "{\"transient\":{\"" + setting + "\":%s}}";
    String head = "PUT /_cluster/settings HTTP/1.1\r\nContent-Type: application/json\r\n";
    assertThat(sendWithLength(head, update.formatted("\"1s\"").getBytes(UTF_8)))
        .startsWith("HTTP/1.1 200");
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), cluster.getUri(0).getPort())) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write(sentText.getBytes(UTF_8));
      assertThat(socket.getInputStream().readAllBytes().length > 0)
          .isEqualTo(sentText.endsWith("\n"));
    } finally {
      sendWithLength(head, update.formatted("null").getBytes(UTF_8));
    }
  }

  @Test
  void endsHealthWaitWhenClientDisconnects() throws Exception {
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), cluster.getUri(0).getPort())) {
      socket
          .getOutputStream()
          .write(
              "GET /_cluster/health?wait_for_nodes=9&timeout=-1 HTTP/1.1\r\n\r\n".getBytes(UTF_8));
    }
    TestCluster.waitUntil(
        () ->
            cluster
                .sendRequest("GET", "/_metrics", null)
                .body()
                .lines()
                .anyMatch(line -> line.contains("/_cluster/health") && line.contains("\"4")));
  }

  @Test
  void doesNotInflateRefusedBody() throws IOException {
    // Inflating the body would find it malformed, and close the connection before the second
    // request.
    String refused =
        "POST /_unknown/path/a/b HTTP/1.1\r\nContent-Encoding: gzip\r\nContent-Length: 20\r\n\r\n"
            + "x".repeat(20);
    assertThat(sendRaw(refused + "GET / HTTP/1.1\r\n", new byte[0]))
        .containsSubsequence("no handler found", "HTTP/1.1 200");
  }

  @Test
  void answersPipelinedRequestsInOrder() throws IOException {
    assertThat(sendRaw("GET /absent/_search HTTP/1.1\r\n\r\nGET / HTTP/1.1\r\n", new byte[0]))
        .containsSubsequence("HTTP/1.1 404", "HTTP/1.1 200");
  }

  @Test
  void refusesGetThatPageOfOtherOriginTriggers() throws IOException {
    String get = "GET /_flush HTTP/1.1\r\nHost: localhost\r\nSec-Fetch-Site: ";
    for (String site : List.of("cross-site", "same-site")) {
      assertThat(sendRaw(get + site + "\r\n", new byte[0])).startsWith("HTTP/1.1 403");
    }
    for (String site : List.of("same-origin", "none", "cross-site\r\nSec-Fetch-User: ?1")) {
      assertThat(sendRaw(get + site + "\r\n", new byte[0])).startsWith("HTTP/1.1 200");
    }
  }
}
