package wulan.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.Release;

/** Sends requests as raw bytes, and reads until the node closes the connection. */
class HttpProtocolTest {
  private static final String CLOSE = "Connection: close\r\n";
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
    cluster.sendOk("PUT", "/listings/_doc/1", "{}");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  private static String formatRequest(String requestLine, String headers, String body) {
    String bodyHeaders =
        body.isEmpty()
            ? ""
            : "Content-Type: application/json\r\nContent-Length: " + body.length() + "\r\n";
    return requestLine + " HTTP/1.1\r\nHost: localhost\r\n" + headers + bodyHeaders + "\r\n" + body;
  }

  private static String sendBytes(String text) throws IOException {
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), cluster.getUri(0).getPort())) {
      socket.setSoTimeout(60_000);
      socket.getOutputStream().write(text.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static String sendRequest(String requestLine, String headers) throws IOException {
    return sendBytes(formatRequest(requestLine, CLOSE + headers, ""));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Content-Length: x",
        "Bad Name: a",
        "Content-Length: 1\r\nContent-Length: 2",
        "Content-Length: 2\r\nTransfer-Encoding: chunked"
      })
  void answersMalformedHeaderAtOnce(String header) throws IOException {
    assertThat(sendBytes(formatRequest("POST /_search", header + "\r\n", "")))
        .startsWith("HTTP/1.1 400");
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET /_recovery", "GET /_segments", "DELETE /_data_stream"})
  void namesAnAbsentEndpoint(String requestLine) throws IOException {
    assertThat(sendRequest(requestLine, ""))
        .startsWith("HTTP/1.1 400")
        .contains("no handler found for uri [" + requestLine.split(" ")[1]);
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET /", "GET /_nodes"})
  void namesTheRelease(String requestLine) throws IOException {
    assertThat(sendRequest(requestLine, ""))
        .contains("\"build_hash\":\"wulan-search-" + Release.VERSION);
  }

  @Test
  void acceptsLargeHeadersUpToTheLimit() throws IOException {
    assertThat(sendRequest("GET /", "Cookie: " + "a".repeat(16_000) + "\r\n"))
        .startsWith("HTTP/1.1 200");
    assertThat(sendRequest("GET /", "Cookie: " + "a".repeat(33_000) + "\r\n"))
        .startsWith("HTTP/1.1 431");
  }

  @Test
  void answersEveryPipelinedRequest() throws IOException {
    String requests =
        IntStream.range(0, 600)
            .mapToObj(
                id -> formatRequest("PUT /pipelined/_doc/" + id, id == 599 ? CLOSE : "", "{}"))
            .collect(Collectors.joining());
    assertThat(sendBytes(requests).split("HTTP/1.1 201", -1)).hasSize(601);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE //listings",
        "DELETE //_all",
        "POST /,/_delete_by_query?q=*",
        "POST /%2C%2C/_delete_by_query?q=*",
        "POST /,/_close",
        "PUT /,/_block/write",
        "DELETE /listings//",
        "DELETE /listings//_doc/1",
        "GET /listings/_doc//1"
      })
  void refusesEmptyPathSegment(String requestLine) throws IOException {
    assertThat(sendRequest(requestLine, "")).startsWith("HTTP/1.1 400");
    cluster.sendOk("GET", "/listings/_doc/1", null);
    assertThat(sendRequest("GET //_count", "")).startsWith("HTTP/1.1 200");
  }

  @Test
  void sendsTheHeadersThatOpenSearchSends() throws IOException {
    assertThat(sendRequest("DELETE /listings/_search", ""))
        .startsWith("HTTP/1.1 405")
        .contains("allow: GET,POST\r\n");
    assertThat(sendRequest("OPTIONS /listings/_search", ""))
        .startsWith("HTTP/1.1 200")
        .contains("allow: GET,POST\r\n");
    assertThat(sendRequest("GET /absent", "X-Opaque-Id: a 1\r\n")).contains("X-Opaque-Id: a 1\r\n");
    assertThat(sendRequest("GET /_cat/count", "Accept: application/json\r\n"))
        .contains("[{\"epoch\"");
    assertThat(sendRequest("GET /_cat/count?format=text", "Accept: application/json\r\n"))
        .contains("text/plain");
    String creation = formatRequest("PUT /listings/_doc/a%2F%0D%0Ab?routing=c+d", CLOSE, "{}");
    assertThat(sendBytes(creation))
        .contains("location: /listings/_doc/a%2F%0D%0Ab?routing=c%20d\r\n");
    assertThat(sendBytes(creation)).doesNotContain("location:");
  }

  @Test
  void namesNoEncodingInTheResponseToAHeadRequest() throws IOException {
    cluster.sendOk(
        "PUT", "/listings/_doc/large", "{\"title\":\"" + "sepeda ".repeat(9_000) + "\"}");
    String headers = "Accept-Encoding: gzip\r\n";

    assertThat(sendRequest("GET /listings/_doc/large", headers))
        .containsIgnoringCase("content-encoding");
    assertThat(sendRequest("HEAD /listings/_doc/large", headers))
        .startsWith("HTTP/1.1 200")
        .doesNotContainIgnoringCase("content-encoding");
  }
}
