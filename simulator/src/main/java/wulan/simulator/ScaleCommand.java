package wulan.simulator;

import static java.util.Objects.requireNonNull;

import java.io.PrintWriter;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Prints the costs of each phase of a {@link ScaleRun}. */
@Command(
    name = "scale",
    description =
        "Runs one large cluster, with one replica of each shard, through its large failures.",
    showDefaultValues = true)
final class ScaleCommand implements Runnable {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  @Option(names = "--seed", description = "The seed.")
  long seed;

  @Option(names = "--data-nodes", description = "The number of data nodes.")
  int dataNodeCount = 400;

  @Option(names = "--indices", description = "The number of indices.")
  int indexCount = 120;

  @Option(names = "--shards", description = "The number of shards of each index.")
  int shardCount = 100;

  @Spec @Nullable CommandSpec spec;

  @Override
  public void run() {
    if (dataNodeCount < 3 || indexCount < 1 || shardCount < 1) {
      throw new ParameterException(
          requireNonNull(spec).commandLine(),
          "--data-nodes must be at least 3, and --indices and --shards at least 1");
    }
    PrintWriter output = requireNonNull(spec).commandLine().getOut();
    output.println(
        "| phase | virtual ms: answered | settled | versions | elections | masters: CPU ms | longest task ms | data node: mean CPU ms | longest task ms | messages | one master's peak MB/s | sent by the masters |");
    output.println("|---".repeat(12) + "|");
    new ScaleRun(seed, dataNodeCount, indexCount, shardCount, phase -> printPhase(output, phase))
        .executeRun();
  }

  private void printPhase(PrintWriter output, ScaleRun.Phase phase) {
    CostMeter.Costs costs = phase.costs();
    output.printf(
        Locale.ROOT,
        "| %s | %,d | %,d | %,d | %d | %,.0f | %.1f | %,.1f | %.1f | %,d | %.1f | %,d kB: %s |%n",
        phase.name(),
        phase.answeredMillis(),
        phase.settledMillis(),
        phase.versionCount(),
        phase.electionCount(),
        costs.masterCpuNanos / 1e6,
        costs.longestMasterTaskNanos / 1e6,
        costs.dataCpuNanos / 1e6 / dataNodeCount,
        costs.longestDataTaskNanos / 1e6,
        costs.messageCount,
        costs.peakMasterBytesPerSecond / 1e6,
        costs.getMasterBytes() / 1000,
        costs.describeLargestKinds());
  }
}
