package wulan.simulator;

import static java.util.Objects.requireNonNull;

import ch.qos.logback.classic.Level;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import wulan.runtime.Nanos;

/** Prints the measurements of each phase of a {@link NoiseRun}. */
@Command(
    name = "noise",
    description = "Runs a large cluster on hosts that pause and lose packets, under a steady load.",
    showDefaultValues = true)
final class NoiseCommand implements Runnable {
  private static final int REPORTED_KIND_COUNT = 10;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  @Option(names = "--seed", description = "The seed.")
  long seed;

  @Option(names = "--hosts", description = "The number of hosts, each with eight data nodes.")
  int hostCount = 50;

  @Option(names = "--indices", description = "The number of indices of 100 shards.")
  int indexCount = 12;

  @Option(names = "--congested-percent", description = "The mean share of congested hosts.")
  int congestedPercent = 8;

  @Option(names = "--seconds", description = "The duration of the phase without a fault.")
  int steadySeconds = 180;

  @Option(names = "--warnings", description = "Prints the warnings of all nodes.")
  boolean printsWarnings;

  @Spec @Nullable CommandSpec spec;

  @Override
  public void run() {
    if (hostCount < 3 || indexCount < 1 || steadySeconds < 1) {
      throw new ParameterException(
          requireNonNull(spec).commandLine(),
          "--hosts must be at least 3, and --indices and --seconds at least 1");
    }
    PrintWriter output = requireNonNull(spec).commandLine().getOut();
    output.println(
        "| phase | write ms: p50, p90, p99, max | last offline mark ms | evictions | slow marks | promotions | new copies | red shards | versions | elections | failures | messages for each node and second |");
    output.println("|---".repeat(12) + "|");
    NoiseRun run = new NoiseRun(seed, hostCount, phase -> printPhase(output, phase));
    try (TracePrinter _ =
        printsWarnings ? new TracePrinter(run.getSimulation(), output, Level.WARN, false) : null) {
      run.executeRun(indexCount, congestedPercent, Nanos.ofSeconds(steadySeconds));
    }
  }

  private void printPhase(PrintWriter output, NoiseRun.Phase phase) {
    List<Long> millis = phase.writeMillis.stream().sorted().toList();
    output.printf(
        Locale.ROOT,
        "| %s | %s | %d | %d | %d | %d | %d | %d | %d | %d | %s | %s |%n",
        phase.name,
        millis.isEmpty()
            ? List.of()
            : List.of(50, 90, 99, 100).stream()
                .map(percentile -> millis.get((millis.size() - 1) * percentile / 100))
                .toList(),
        phase.detectionMillis,
        phase.evictionCount,
        phase.slowMarkCount,
        phase.promotionCount,
        phase.newCopyCount,
        phase.maxRedShardCount,
        phase.versionCount,
        phase.electionCount,
        phase.failureCounts,
        describeMessageRates(phase));
  }

  private String describeMessageRates(NoiseRun.Phase phase) {
    double nodeSeconds = phase.durationNanos / 1e9 * hostCount * NoiseRun.NODES_PER_HOST;
    return phase.messageCounts.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(REPORTED_KIND_COUNT)
        .map(
            entry ->
                String.format(
                    Locale.ROOT,
                    "%s %.1f",
                    entry.getKey().replaceAll(".*\\.", ""),
                    entry.getValue() / nodeSeconds))
        .collect(Collectors.joining(", "));
  }
}
