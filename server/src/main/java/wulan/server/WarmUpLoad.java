package wulan.server;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.bench.http.ClientSettings;
import wulan.bench.run.Benchmark;
import wulan.bench.run.Schedule;
import wulan.bench.workload.Dataset;
import wulan.bench.workload.Traffic;
import wulan.server.launcher.NodeClient;

/** Sends generated listings, edits and searches to a temporary cluster, as fast as it answers. */
final class WarmUpLoad {
  private static final int SHARD_COUNT = 2;
  private static final int LISTINGS_PER_SHARD = 3000;

  /** Single writes and bulks take different paths. */
  private static final List<Traffic> TRAFFICS =
      List.of(
          Traffic.parseMix("6:5:1", 1, true).withQueryOptions(25, false).excludeNewListings(),
          Traffic.parseMix("12:5:1", 20, true).withQueryOptions(25, false));

  private static final Duration ROUND_DURATION = Duration.ofMillis(500);
  private static final double FIRST_RATE = 200;
  private static final double MAX_RATE_FACTOR = 1.6;

  /** More operations a second would only take CPU time from the compiler. */
  private static final double MAX_RATE = 3000;

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  private final ClientSettings settings;
  private final NodeClient client;

  WarmUpLoad(List<URI> urls, @Nullable Path caCertificate, @Nullable String credential)
      throws IOException {
    settings = new ClientSettings(urls, REQUEST_TIMEOUT, caCertificate, credential);
    client = new NodeClient(caCertificate, credential);
  }

  /** Sends the load until {@code end}, or a little longer. */
  void sendLoad(Instant end) throws IOException, InterruptedException {
    sendRequest("GET", "/_cluster/health?wait_for_nodes=" + settings.urls().size());
    client.disableDiskWatermarks(settings.urls().getFirst().toString());
    try (Benchmark singleWrites = createBenchmark(0);
        Benchmark bulks = createBenchmark(1)) {
      List<Benchmark> benchmarks = List.of(singleWrites, bulks);
      for (Benchmark benchmark : benchmarks) {
        benchmark.getLoader().createIndices(Map.of());
        benchmark.getLoader().loadListings(2, _ -> {});
      }
      sendRequest("POST", "/_flush");
      double rate = FIRST_RATE;
      for (int round = 0; Instant.now().isBefore(end); round++) {
        long startNanos = System.nanoTime();
        benchmarks
            .get(round % benchmarks.size())
            .runSchedule(Schedule.createSchedule(rate, Duration.ZERO, ROUND_DURATION));
        // A round ends with its last response, so it takes longer when the nodes fall behind.
        double speed = (double) ROUND_DURATION.toNanos() / (System.nanoTime() - startNanos);
        rate = Math.clamp(rate * speed * MAX_RATE_FACTOR, FIRST_RATE, MAX_RATE);
      }
    }
  }

  private Benchmark createBenchmark(int number) {
    Dataset dataset = new Dataset(1, "warm-up-" + number + "-", 1, SHARD_COUNT, LISTINGS_PER_SHARD);
    return new Benchmark(
        Benchmark.Settings.createSettings(settings, dataset, TRAFFICS.get(number)));
  }

  private void sendRequest(String method, String path) throws IOException, InterruptedException {
    NodeClient.Response response =
        client.sendRequest(method, settings.urls().getFirst() + path, null, REQUEST_TIMEOUT);
    if (response.status() != 200) {
      throw new IOException(method + " " + path + " answered " + response);
    }
  }
}
