package wulan.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import wulan.bench.feature.Feature;
import wulan.bench.feature.FeatureIndex;
import wulan.bench.feature.FeatureTimer;
import wulan.bench.http.ClientSettings;
import wulan.bench.http.HttpClient;

@Command(
    name = "features",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description =
        "Times each API feature, one request at a time, and compares the latencies and answers with those of a peer."
            + " Prints Markdown rows. Exits with 1 if a request fails or an answer differs.")
final class FeaturesCommand implements Callable<Integer> {
  enum Phase {
    LOAD,
    RUN,
    ALL
  }

  private static final int WRITE_TIME_DIVISOR = 4;

  @Spec
  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  CommandSpec spec;

  @Mixin TargetOptions target = new TargetOptions();

  @Option(
      names = "--peer-urls",
      split = ",",
      paramLabel = "URL",
      description = "The nodes of the cluster to compare with, without TLS or authentication.")
  List<URI> peerUrls = new ArrayList<>();

  @Option(
      names = "--index",
      paramLabel = "NAME",
      description =
          "The index. It and the indices NAME-* are deleted and created. Default: bench-features.")
  String indexName = "bench-features";

  @Option(names = "--listings", paramLabel = "N", description = "Default: 1000000.")
  int listingCount = 1_000_000;

  @Option(names = "--phase", paramLabel = "NAME", description = "LOAD, RUN, or ALL (default).")
  Phase phase = Phase.ALL;

  @Option(
      names = "--only",
      paramLabel = "REGEX",
      description = "Runs the features whose `area: name` contains a match.")
  Pattern selection = Pattern.compile("");

  @Option(
      names = "--warmup",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "Unmeasured requests before the reads; the writes get a quarter. Default: 10m.")
  Duration warmup = Duration.ofMinutes(10);

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "The measured time of the reads; the writes get a quarter. Default: 4m.")
  Duration duration = Duration.ofMinutes(4);

  @Option(names = "--seed", paramLabel = "N", description = "Default: a new one for each run.")
  long seed = System.nanoTime();

  @Option(names = "--no-compare", description = "Does not compare the answers.")
  boolean skipsComparison;

  @Override
  public Integer call() {
    List<HttpClient> clients = new ArrayList<>();
    try {
      List<Feature> features =
          Feature.readFeatures().stream()
              .filter(feature -> selection.matcher(feature.area() + ": " + feature.name()).find())
              .toList();
      if (features.isEmpty()) {
        throw new IllegalArgumentException("--only matches no feature: " + selection);
      }
      clients.add(new HttpClient(target.readClientSettings()));
      if (!peerUrls.isEmpty()) {
        clients.add(new HttpClient(new ClientSettings(peerUrls, target.timeout, null, null)));
      }
      FeatureIndex index = new FeatureIndex(indexName, listingCount);
      if (phase != Phase.RUN) {
        clients.forEach(index::loadListings);
      }
      return phase == Phase.LOAD ? 0 : runFeatures(features, index, clients);
    } catch (IOException | UncheckedIOException | IllegalArgumentException exception) {
      return BenchCommand.reportFailure(spec, exception);
    } finally {
      clients.forEach(HttpClient::close);
    }
  }

  private int runFeatures(List<Feature> features, FeatureIndex index, List<HttpClient> clients) {
    FeatureTimer timer = new FeatureTimer(index, clients, seed);
    List<FeatureTimer.Timing> timings = new ArrayList<>();
    // The writes run apart, so that their merges do not slow the reads.
    for (boolean writes : List.of(false, true)) {
      List<Feature> group =
          features.stream().filter(feature -> feature.isWrite() == writes).toList();
      if (!group.isEmpty()) {
        int divisor = writes ? WRITE_TIME_DIVISOR : 1;
        clients.forEach(index::resetWrites);
        timer.warmUp(group, warmup.dividedBy(divisor));
        clients.forEach(index::resetWrites);
        timings.addAll(timer.timeFeatures(group, duration.dividedBy(divisor)));
      }
    }
    PrintWriter out = spec.commandLine().getOut();
    out.println(
        "| area | feature | rounds | median ms | p90 ms | peer median | peer p90 | ratio |");
    out.println("|---|---|---|---|---|---|---|---|");
    List<Double> ratios = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    for (FeatureTimer.Timing timing : timings) {
      Feature feature = timing.feature();
      Histogram own = timing.latencies().getFirst();
      Histogram peer = timing.latencies().getLast();
      String failure =
          timing.failure() == null && timing.latencies().size() > 1 && !skipsComparison
              ? timer.compareAnswers(feature)
              : timing.failure();
      if (failure != null) {
        failures.add(feature.name() + ": " + failure);
      }
      out.printf(
          "| %s | %s | %d | %s |",
          feature.area(), feature.name(), own.getTotalCount(), formatLatencies(own));
      if (timing.latencies().size() > 1 && own.getTotalCount() > 0) {
        ratios.add(getMillis(peer, 50) / getMillis(own, 50));
        out.printf(Locale.ROOT, " %s | %.1f |", formatLatencies(peer), ratios.getLast());
      }
      out.println();
      out.flush();
    }
    if (!ratios.isEmpty()) {
      ratios.sort(null);
      out.printf(
          Locale.ROOT,
          "%nMedian ratio %.1f; %d of %d features are under 2. Seed %d.%n",
          ratios.get(ratios.size() / 2),
          ratios.stream().filter(ratio -> ratio < 2).count(),
          ratios.size(),
          seed);
    }
    failures.forEach(failure -> out.println("FAILED " + failure));
    out.flush();
    return failures.isEmpty() ? 0 : BenchCommand.EXIT_WRONG_ANSWER;
  }

  private static String formatLatencies(Histogram nanos) {
    return String.format(Locale.ROOT, "%.2f | %.2f", getMillis(nanos, 50), getMillis(nanos, 90));
  }

  private static double getMillis(Histogram nanos, double percentile) {
    return (double) nanos.getValueAtPercentile(percentile) / 1e6;
  }
}
