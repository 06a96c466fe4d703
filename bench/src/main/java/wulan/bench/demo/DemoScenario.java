package wulan.bench.demo;

import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import wulan.bench.http.ClientSettings;
import wulan.bench.report.Counter;
import wulan.bench.report.Latency;
import wulan.bench.report.Measurement;
import wulan.bench.run.Benchmark;
import wulan.bench.run.Loader;
import wulan.bench.run.Schedule;
import wulan.bench.workload.Dataset;
import wulan.bench.workload.Traffic;

/**
 * The script of {@code wulan demo}, for a running cluster with at least three data nodes. It takes
 * about 30 s, and leaves the index {@code listings-0} in the cluster.
 */
public final class DemoScenario {
  /** The data node that the demo kills. */
  public interface NodeControl {
    String getNodeName();

    /** Kills the node's process with SIGKILL. */
    void killNode();

    /** Starts the node again from its data directory. */
    void restartNode();
  }

  private static final Dataset DATASET = new Dataset(1, "listings-", 1, 6, 5000);
  private static final Traffic TRAFFIC = Traffic.parseMix("12:5:1", 1, false);

  /** Operations per second. Seven cold JVMs on two processors saturate below 300. */
  private static final int RATE = Math.min(300, 40 * Runtime.getRuntime().availableProcessors());

  private static final int LOAD_CONCURRENCY = 4;
  private static final int PROGRESS_BAR_WIDTH = 40;
  private static final int MAX_WARM_UP_SECONDS = 20;
  private static final double WARM_P99_MILLIS = 250;
  private static final Duration RUN_DURATION = Duration.ofSeconds(5);
  private static final Duration KILL_DELAY = Duration.ofSeconds(1);

  private final List<URI> urls;
  private final NodeControl node;
  private final PrintWriter output;
  private int printedBarWidth;

  /**
   * @param urls the HTTP addresses of the nodes; the first one appears in the printed examples
   */
  public DemoScenario(List<URI> urls, NodeControl node, PrintWriter output) {
    this.urls = List.copyOf(urls);
    this.node = node;
    this.output = output;
  }

  /** Runs the demo, and returns whether every answer was right and no write was lost. */
  public boolean runDemo() {
    try (Benchmark benchmark =
        new Benchmark(
            Benchmark.Settings.createSettings(
                ClientSettings.createSettings(urls), DATASET, TRAFFIC))) {
      Loader loader = benchmark.getLoader();
      loadListings(loader);

      printLine("%n2. Sending %d operations/s: sellers edit listings while buyers search%n", RATE);
      Measurement warmUp = warmUpNodes(benchmark);
      Measurement steady =
          benchmark.runSchedule(Schedule.createSchedule(RATE, Duration.ZERO, RUN_DURATION));
      printMeasurement(steady);

      printLine("%n3. Killing %s with SIGKILL under the same load%n", node.getNodeName());
      CompletableFuture<Void> kill =
          CompletableFuture.runAsync(
              node::killNode,
              CompletableFuture.delayedExecutor(KILL_DELAY.toMillis(), TimeUnit.MILLISECONDS));
      Measurement failover =
          benchmark.runSchedule(Schedule.createSchedule(RATE, Duration.ZERO, RUN_DURATION));
      kill.join();
      printMeasurement(failover);

      printLine("%n4. Comparing the remaining nodes with every acknowledged write%n");
      failover.addWrongAnswers(warmUp);
      failover.addWrongAnswers(steady);
      benchmark.verifyResults(failover);
      printVerification(failover);

      printLine("%n5. Restarting %s%n", node.getNodeName());
      node.restartNode();
      loader.waitUntilGreen();
      printLine("   Every shard has two copies again.%n");
      printExamples();
      return failover.isCorrect();
    }
  }

  private void loadListings(Loader loader) {
    printLine(
        "1. Loading %,d listings into %d shards with two copies each%n",
        DATASET.getListingsPerIndex(), DATASET.shardCount());
    loader.deleteIndices();
    loader.createIndices(Map.of());
    long startNanos = System.nanoTime();
    long listingCount = loader.loadListings(LOAD_CONCURRENCY, this::printProgress);
    loader.flushIndices();
    printLine(
        "%n   %,.0f listings/s%n", listingCount * 1e9 / (double) (System.nanoTime() - startNanos));
  }

  /**
   * Raises the rate in steps of a second, each once the last has kept up. The first searches load
   * and interpret their code, and a backlog of them would be measured as the later latency. Returns
   * a measurement with the wrong answers of all steps.
   */
  private Measurement warmUpNodes(Benchmark benchmark) {
    long startNanos = System.nanoTime();
    Measurement total = new Measurement(Benchmark.DEFAULT_VISIBILITY_BOUND);
    double rate = RATE / 4.0;
    while (rate <= RATE && System.nanoTime() - startNanos < MAX_WARM_UP_SECONDS * 1e9) {
      Measurement step =
          benchmark.runSchedule(
              Schedule.createSchedule(rate, Duration.ZERO, Duration.ofSeconds(1)));
      total.addWrongAnswers(step);
      rate *= step.getPercentileMillis(Latency.SEARCH, 99) < WARM_P99_MILLIS ? 2 : 1;
    }
    printLine("   the new JVMs warmed up for %.0f s%n", (System.nanoTime() - startNanos) / 1e9);
    return total;
  }

  private synchronized void printProgress(double fraction) {
    printedBarWidth = Math.max(printedBarWidth, (int) (fraction * PROGRESS_BAR_WIDTH));
    printLine(
        "\r   [%s%s] %3d%%",
        "#".repeat(printedBarWidth),
        " ".repeat(PROGRESS_BAR_WIDTH - printedBarWidth),
        100 * printedBarWidth / PROGRESS_BAR_WIDTH);
  }

  private void printMeasurement(Measurement measurement) {
    printLine(
        "   %,d of %,d operations succeeded%n",
        measurement.getCount(Counter.SUCCESSFUL), measurement.getCount(Counter.OPERATIONS));
    if (measurement.getCount(Counter.SUCCESSFUL) < measurement.getCount(Counter.OPERATIONS)) {
      printLine(
          "   %,d were rejected with 429, %,d were partial searches, %,d had a connection or other error%n",
          measurement.getCount(Counter.REJECTED),
          measurement.getCount(Counter.PARTIAL_SEARCHES),
          measurement.getCount(Counter.ERRORS));
    }
    printLine(
        "   search p99 %.0f ms, write p99 %.0f ms, longest write wait %.0f ms%n",
        measurement.getPercentileMillis(Latency.SEARCH, 99),
        measurement.getPercentileMillis(Latency.WRITE, 99),
        measurement.getPercentileMillis(Latency.WRITE_WAIT, 100));
    printLine(
        "   an edit was searchable after %.0f ms (median)%n",
        measurement.getPercentileMillis(Latency.SEARCHABLE, 50));
  }

  private void printVerification(Measurement measurement) {
    printLine(
        "   %,d listings and %d queries checked: %d writes lost, %d wrong answers%n",
        measurement.getCount(Counter.VERIFIED_LISTINGS),
        measurement.getCount(Counter.VERIFIED_QUERIES),
        measurement.getCount(Counter.LOST_WRITES),
        measurement.getCount(Counter.WRONG_ANSWERS));
    measurement.getViolationExamples().forEach(example -> printLine("   %s%n", example));
  }

  private void printExamples() {
    printLine(
        """

        Nodes: %3$s

        Try:
          curl '%1$s/_cat/shards?v'
          curl '%1$s/%2$s/_doc/42?pretty'
          curl '%1$s/%2$s/_search?pretty' -H 'Content-Type: application/json' \\
            -d '{"size":3,"query":{"match":{"title":"honda mulus"}},"aggs":{"cities":{"terms":{"field":"city"}}}}'
          curl '%1$s/%2$s/_update/42?pretty' -H 'Content-Type: application/json' \\
            -d '{"doc":{"status":"sold"},"doc_as_upsert":true}'
        """,
        urls.getFirst(),
        DATASET.getIndexName(0),
        String.join(" ", urls.stream().map(URI::toString).toList()));
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void printLine(String format, Object... arguments) {
    output.printf(Locale.ROOT, format, arguments);
    output.flush();
  }
}
