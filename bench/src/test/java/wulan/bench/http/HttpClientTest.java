package wulan.bench.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HttpClientTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final HttpCall CALL = HttpCall.createCall("GET", "/");

  private final Set<Integer> clientPorts = ConcurrentHashMap.newKeySet();
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(ANY_PORT, 0);
    server.createContext(
        "/",
        exchange -> {
          clientPorts.add(exchange.getRemoteAddress().getPort());
          exchange.sendResponseHeaders(200, 0);
          exchange
              .getResponseBody()
              .write(
                  String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"))
                      .getBytes(UTF_8));
          exchange.close();
        });
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void reusesOneConnectionAndSendsCredentials() {
    List<URI> urls = List.of(createUrl(server.getAddress().getPort()));
    try (HttpClient client =
        new HttpClient(new ClientSettings(urls, Duration.ofSeconds(30), null, "a:b"))) {
      for (int count = 0; count < 3; count++) {
        assertThat(client.sendAndWait(CALL).body()).asString(UTF_8).isEqualTo("Basic YTpi");
      }
    }
    assertThat(clientPorts).hasSize(1);
  }

  @Test
  void skipsNodeThatRefusesConnections() throws IOException {
    try (Socket notListening = new Socket()) {
      notListening.bind(ANY_PORT);
      URI refusingUrl = createUrl(notListening.getLocalPort());
      try (HttpClient client =
              new HttpClient(
                  ClientSettings.createSettings(
                      List.of(refusingUrl, createUrl(server.getAddress().getPort()))));
          HttpClient clientWithoutNodes =
              new HttpClient(ClientSettings.createSettings(List.of(refusingUrl)))) {
        for (int count = 0; count < 4; count++) {
          assertThat(client.sendAndWait(CALL).status()).isEqualTo(200);
        }
        assertThat(clientWithoutNodes.sendAndWait(CALL).status()).isEqualTo(HttpResult.NOT_SENT);
      }
    }
  }

  @Test
  void completesRequestOnItsEventLoopWhenNoSocketCanBeCreated() {
    ChannelFactory<Channel> exhaustedFactory =
        () -> {
          throw new ChannelException("Too many open files");
        };
    ClientSettings settings =
        new ClientSettings(
            List.of(createUrl(server.getAddress().getPort())),
            Duration.ofSeconds(30),
            null,
            null,
            (loop, url) ->
                new Bootstrap()
                    .group(loop)
                    .channelFactory(exhaustedFactory)
                    .remoteAddress(url.getHost(), url.getPort()));
    try (HttpClient client = new HttpClient(settings)) {
      CompletableFuture<Boolean> ranOnEventLoop = new CompletableFuture<>();

      client.sendRequest(CALL, _ -> ranOnEventLoop.complete(client.getEventLoop().inEventLoop()));

      assertThat(ranOnEventLoop.join()).isTrue();
    }
  }

  @Test
  void reportsUnknownOutcomeAfterTimeout() throws IOException {
    try (ServerSocket unresponsive = new ServerSocket(0, 1, ANY_PORT.getAddress());
        HttpClient client =
            new HttpClient(
                new ClientSettings(
                    List.of(createUrl(unresponsive.getLocalPort())),
                    Duration.ofSeconds(1),
                    null,
                    null))) {
      assertThat(client.sendAndWait(CALL).status()).isEqualTo(HttpResult.NO_RESPONSE);
    }
  }

  private static URI createUrl(int port) {
    return URI.create("http://127.0.0.1:" + port);
  }
}
