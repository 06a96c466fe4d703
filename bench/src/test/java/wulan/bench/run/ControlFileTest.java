package wulan.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.bench.http.ClientSettings;
import wulan.bench.report.Counter;
import wulan.bench.report.Measurement;
import wulan.bench.workload.Dataset;
import wulan.bench.workload.Traffic;

class ControlFileTest {
  @TempDir Path directory;
  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void pausedRunSendsNothing() throws IOException {
    URI url = startServer(new Semaphore(0));
    ControlFile controlFile = new ControlFile(writeFile("{\"rate\": 0}"), warnings::add);
    try (Benchmark benchmark = createBenchmark(List.of(url))) {
      Schedule schedule = Schedule.createSchedule(1000, Duration.ZERO, Duration.ofMillis(300));

      assertThat(benchmark.runSchedule(schedule, controlFile, null).getCount(Counter.OPERATIONS))
          .isZero();
    }
  }

  @Test
  void runFollowsTheRateTheExclusionsAndTheStop() throws Exception {
    Semaphore includedRequests = new Semaphore(0);
    Semaphore excludedRequests = new Semaphore(0);
    URI excludedUrl = startServer(excludedRequests);
    ControlFile controlFile = new ControlFile(writeFile("{\"rate\": 0}"), _ -> {});
    try (Benchmark benchmark =
        createBenchmark(List.of(startServer(includedRequests), excludedUrl))) {
      // At the scheduled rate, 20 requests would take hours.
      Schedule schedule = Schedule.createSchedule(0.001, Duration.ZERO, Duration.ofHours(1));
      CompletableFuture<Measurement> run =
          CompletableFuture.supplyAsync(() -> benchmark.runSchedule(schedule, controlFile, null));

      writeFile(
          "{\"rate\": 200, \"excluded_nodes\": [\"%s\"]}".formatted(excludedUrl.getAuthority()));
      assertThat(includedRequests.tryAcquire(20, 1, TimeUnit.MINUTES)).isTrue();
      assertThat(excludedRequests.availablePermits()).isZero();
      writeFile("{\"rate\": 200}");
      assertThat(excludedRequests.tryAcquire(1, 1, TimeUnit.MINUTES)).isTrue();
      writeFile("{\"stop\": true}");

      assertThat(run.get(1, TimeUnit.MINUTES).getCount(Counter.OPERATIONS)).isGreaterThan(20);
    }
  }

  @Test
  void invalidContentIsRefusedAtTheStartAndIgnoredLater() throws IOException {
    assertThatThrownBy(() -> new ControlFile(writeFile("{\"rate\": -1}"), warnings::add))
        .hasMessageContaining("rate must be at least 0, but was -1");
    ControlFile controlFile = new ControlFile(writeFile("{\"rate\": 5}"), warnings::add);

    for (String content : List.of("", "{\"rate\": 7", "{\"rat\": 7}", "null")) {
      writeFile(content);
      assertThat(controlFile.readContent().rate()).isEqualTo(5);
    }
    assertThat(warnings).hasSize(1);
  }

  private Path writeFile(String content) throws IOException {
    return Files.writeString(directory.resolve("control.json"), content);
  }

  private static Benchmark createBenchmark(List<URI> urls) {
    return new Benchmark(
        Benchmark.Settings.createSettings(
            ClientSettings.createSettings(urls),
            new Dataset(1, "test-", 1, 1, 100),
            Traffic.parseMix("0:0:1", 1, false)));
  }

  /** Starts a server that refuses every request, and releases one permit for each. */
  private URI startServer(Semaphore requests) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1000);
    server.createContext(
        "/",
        exchange -> {
          requests.release();
          exchange.sendResponseHeaders(429, 0);
          exchange.getResponseBody().write("{}".getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    servers.add(server);
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }
}
