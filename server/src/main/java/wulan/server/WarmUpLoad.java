package wulan.server;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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
 * Sends generated listings, edits and searches to a temporary cluster, as fast as it answers. The
 * searches of one index need several nodes, and one of those fails near the end. No answer is
 * checked.
 */
final class WarmUpLoad implements AutoCloseable {
  private static final Duration ROUND_DURATION = Duration.ofMillis(250);
  private static final Duration FAILOVER_DURATION = Duration.ofSeconds(1);
  private static final double FIRST_RATE = 200;
  private static final double MAX_RATE_FACTOR = 2;

  /** More operations a second would only take CPU time from the compiler. */
  private static final double MAX_RATE = 3000;

  /** Bounds the bytes that a long warm-up writes: later rounds have only searches and gets. */
  private static final long MAX_WRITING_OPERATION_COUNT = 20_000;

  /** Its shards are too small for a compression dictionary, whose training warms up nothing. */
  private static final Dataset WIDE_INDEX = new Dataset(1, "warm-up-wide-", 1, 6, 60);

  /** Its only shard is large enough to be reordered, and to have every kind of index structure. */
  private static final Dataset LARGE_INDEX = new Dataset(1, "warm-up-large-", 1, 1, 2200);

  private final ClientSettings settings;
  private final long maxSuccessCount;
  private final Benchmark singleWrites;
  private final Benchmark bulks;
  private final Benchmark largeSearches;
  private final Benchmark reads;
  private double rate = FIRST_RATE;
  private long successCount;
  private long operationCount;

  /** The load ends early once {@code maxSuccessCount} operations have succeeded. */
  WarmUpLoad(ClientSettings settings, long maxSuccessCount) {
    this.maxSuccessCount = maxSuccessCount;
    this.settings = settings;
    singleWrites = createBenchmark(WIDE_INDEX, "4:5:1", 1);
    bulks = createBenchmark(WIDE_INDEX, "12:5:1", 10);
    largeSearches = createBenchmark(LARGE_INDEX, "1:8", 5);
    reads = createBenchmark(WIDE_INDEX, "0:8:1", 1);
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
      largeSearches.getLoader().createIndices(Map.of("number_of_replicas", "0"));
      CompletableFuture<?> largeLoad =
          CompletableFuture.runAsync(
              () -> {
                largeSearches.getLoader().loadListings(2, _ -> {});
                largeSearches.getLoader().flushIndices();
              },
              task -> Thread.ofPlatform().name("warm-up-load").daemon().start(task));
      bulks.getLoader().createIndices(Map.of());
      bulks.getLoader().loadListings(1, _ -> {});
      // The first requests mostly load classes, which can overlap with the load.
      do {
        sendRounds(Instant.MIN, List.of(bulks, singleWrites));
      } while (!largeLoad.isDone());
      largeLoad.join();
    }
    sendRounds(
        end.minus(FAILOVER_DURATION), List.of(largeSearches, bulks, largeSearches, singleWrites));
    failingNode.close();
    sendRounds(end, List.of(singleWrites, bulks));
    return successCount;
  }

  @Override
  public void close() {
    List.of(singleWrites, bulks, largeSearches, reads).forEach(Benchmark::close);
  }

  /**
   * Sends a round of each of {@code benchmarks} in turn, at least once, and until {@code end} or
   * {@link #maxSuccessCount}.
   */
  private void sendRounds(Instant end, List<Benchmark> benchmarks) {
    for (int index = 0;
        index < benchmarks.size()
            || (successCount < maxSuccessCount && Instant.now().isBefore(end));
        index++) {
      Benchmark benchmark =
          operationCount < MAX_WRITING_OPERATION_COUNT
              ? benchmarks.get(index % benchmarks.size())
              : reads;
      long startNanos = System.nanoTime();
      Measurement round =
          benchmark.runSchedule(Schedule.createSchedule(rate, Duration.ZERO, ROUND_DURATION));
      operationCount += round.getCount(Counter.OPERATIONS);
      successCount += round.getCount(Counter.SUCCESSFUL);
      // A round ends with its last response, so it takes longer when the nodes fall behind.
      double speed = (double) ROUND_DURATION.toNanos() / (System.nanoTime() - startNanos);
      rate = Math.clamp(rate * speed * MAX_RATE_FACTOR, FIRST_RATE, MAX_RATE);
    }
  }

  private Benchmark createBenchmark(Dataset dataset, String mix, int bulkSize) {
    Traffic traffic =
        Traffic.parseMix(mix, bulkSize, true).withQueryOptions(25, true).excludeNewListings();
    return new Benchmark(Benchmark.Settings.createSettings(settings, dataset, traffic));
  }
}
