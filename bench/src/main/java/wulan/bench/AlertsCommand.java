package wulan.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import wulan.bench.FeaturesCommand.Phase;
import wulan.bench.http.HttpClient;
import wulan.bench.run.AlertBenchmark;

@Command(
    name = "alerts",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    showDefaultValues = true,
    description =
        "Percolates new listings against generated saved searches, and pages through all matches."
            + " Exits with 1 if an answer is wrong.")
final class AlertsCommand implements Callable<Integer> {
  @Spec
  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  CommandSpec spec;

  @Mixin TargetOptions target = new TargetOptions();

  @Option(
      names = "--index",
      paramLabel = "NAME",
      description = "The index, which the load replaces.")
  String indexName = "bench-alerts";

  @Option(names = "--searches", paramLabel = "N", description = "The number of saved searches.")
  int searchCount = 1_000_000;

  @Option(names = "--shards", paramLabel = "N")
  int shardCount = 4;

  @Option(names = "--replicas", paramLabel = "N")
  int replicaCount;

  @Option(names = "--phase", paramLabel = "NAME", description = "LOAD, RUN, or ALL.")
  Phase phase = Phase.ALL;

  @Option(names = "--rate", paramLabel = "N", description = "Listings per second.")
  double rate = 25;

  @Option(names = "--warmup", paramLabel = "TIME", converter = DurationConverter.class)
  Duration warmup = Duration.ofSeconds(30);

  @Option(names = "--duration", paramLabel = "TIME", converter = DurationConverter.class)
  Duration duration = Duration.ofSeconds(60);

  @Option(
      names = "--checked",
      paramLabel = "N",
      description = "The listings whose answers are compared with every saved search.")
  int checkedCount = 50;

  @Option(names = "--seed", paramLabel = "N", description = "Must be the same for LOAD and RUN.")
  long seed = 1;

  @Override
  public Integer call() {
    try (HttpClient client = new HttpClient(target.readClientSettings())) {
      if (searchCount < 1 || !(rate > 0) || !duration.isPositive() || checkedCount < 0) {
        throw new IllegalArgumentException(
            "--searches, --rate and --duration must be positive, and --checked must not be negative");
      }
      AlertBenchmark benchmark = new AlertBenchmark(client, indexName, searchCount, seed);
      if (phase != Phase.RUN) {
        benchmark.loadSearches(shardCount, replicaCount);
      }
      if (phase == Phase.LOAD) {
        return 0;
      }
      benchmark.percolateListings(rate, warmup, 0, seed + 1, target.readPidFiles());
      return printResult(
          benchmark.percolateListings(
              rate, duration, checkedCount, seed + 2, target.readPidFiles()));
    } catch (IOException
        | UncheckedIOException
        | IllegalArgumentException
        | CompletionException exception) {
      return BenchCommand.reportFailure(spec, exception);
    }
  }

  private int printResult(AlertBenchmark.Result result) {
    long listingCount = result.latencies().getTotalCount();
    spec.commandLine()
        .getOut()
        .printf(
            Locale.ROOT,
            "%d listings, each with %d matches and %.1f ms of CPU time; median %.0f ms, p99 %.0f ms, maximum %.0f ms; %d wrong pairs%n",
            listingCount,
            result.matchCount() / listingCount,
            result.cpuSeconds() * 1000 / (double) listingCount,
            (double) result.latencies().getValueAtPercentile(50) / 1e6,
            (double) result.latencies().getValueAtPercentile(99) / 1e6,
            (double) result.latencies().getMaxValue() / 1e6,
            result.wrongCount())
        .flush();
    return result.wrongCount() == 0 ? 0 : BenchCommand.EXIT_WRONG_ANSWER;
  }
}
