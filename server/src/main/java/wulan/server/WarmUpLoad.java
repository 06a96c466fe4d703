package wulan.server;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import wulan.bench.http.ClientSettings;
import wulan.bench.http.HttpCall;
import wulan.bench.http.HttpClient;
import wulan.bench.report.Counter;
import wulan.bench.report.Measurement;
import wulan.bench.run.Benchmark;
import wulan.bench.run.Schedule;
import wulan.bench.workload.Dataset;
import wulan.bench.workload.Traffic;
import wulan.server.launcher.NodeClient;

/**
 * Sends generated listings, edits and searches to a temporary cluster, as fast as it answers. Every
 * search needs several nodes, and one of them fails near the end.
 */
final class WarmUpLoad implements AutoCloseable {
  private static final Duration ROUND_DURATION = Duration.ofMillis(250);
  private static final Duration FAILOVER_DURATION = Duration.ofSeconds(1);
  private static final double FIRST_RATE = 200;
  private static final double MAX_RATE_FACTOR = 1.6;

  /** More operations a second would only take CPU time from the compiler. */
  private static final double MAX_RATE = 3000;

  /** Bounds the bytes that a long warm-up writes: later rounds have only searches and gets. */
  private static final long MAX_WRITING_OPERATION_COUNT = 20_000;

  private static final Dataset SMALL_INDEX = new Dataset(1, "warm-up-small-", 1, 3, 100);

  /** Its shards are large enough to be flushed and reordered. */
  private static final Dataset LARGE_INDEX = new Dataset(1, "warm-up-large-", 1, 3, 1200);

  private final ClientSettings settings;
  private final Benchmark singleWrites;
  private final Benchmark bulks;
  private final Benchmark reads;
  private double rate = FIRST_RATE;
  private long successCount;
  private long operationCount;

  WarmUpLoad(ClientSettings settings) {
    this.settings = settings;
    singleWrites = createBenchmark(SMALL_INDEX, "6:5:1", 1);
    bulks = createBenchmark(LARGE_INDEX, "12:8:1", 20);
    reads = createBenchmark(LARGE_INDEX, "0:8:1", 1);
  }

  /**
   * Sends the load until {@code end}, and at least one round before and after it closes {@code
   * failingNode}. Returns the number of operations that succeeded.
   */
  long sendLoad(Instant end, Closeable failingNode) throws IOException {
    try (HttpClient client = new HttpClient(settings)) {
      client.fetchJson(
          HttpCall.createCall("GET", "/_cluster/health?wait_for_nodes=" + settings.urls().size()));
      client.fetchJson(
          HttpCall.createCall("PUT", "/_cluster/settings", NodeClient.NO_DISK_WATERMARKS));
      for (Benchmark benchmark : List.of(singleWrites, bulks)) {
        benchmark.getLoader().createIndices(Map.of());
        benchmark.getLoader().loadListings(2, _ -> {});
      }
      client.fetchJson(HttpCall.createCall("POST", "/_flush"));
    }
    sendRounds(end.minus(FAILOVER_DURATION));
    failingNode.close();
    sendRounds(end);
    return successCount;
  }

  @Override
  public void close() {
    List.of(singleWrites, bulks, reads).forEach(Benchmark::close);
  }

  /** Single writes and bulks take different paths. */
  private void sendRounds(Instant end) {
    do {
      for (Benchmark benchmark :
          operationCount < MAX_WRITING_OPERATION_COUNT
              ? List.of(bulks, singleWrites)
              : List.of(reads)) {
        long startNanos = System.nanoTime();
        Measurement round =
            benchmark.runSchedule(Schedule.createSchedule(rate, Duration.ZERO, ROUND_DURATION));
        operationCount += round.getCount(Counter.OPERATIONS);
        successCount += round.getCount(Counter.SUCCESSFUL);
        // A round ends with its last response, so it takes longer when the nodes fall behind.
        double speed = (double) ROUND_DURATION.toNanos() / (System.nanoTime() - startNanos);
        rate = Math.clamp(rate * speed * MAX_RATE_FACTOR, FIRST_RATE, MAX_RATE);
      }
    } while (Instant.now().isBefore(end));
  }

  private Benchmark createBenchmark(Dataset dataset, String mix, int bulkSize) {
    Traffic traffic =
        Traffic.parseMix(mix, bulkSize, true).withQueryOptions(25, true).excludeNewListings();
    return new Benchmark(Benchmark.Settings.createSettings(settings, dataset, traffic));
  }
}
