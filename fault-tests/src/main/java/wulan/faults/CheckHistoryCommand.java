package wulan.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import wulan.faults.check.HistoryChecker;
import wulan.faults.check.Violation;
import wulan.faults.history.History;
import wulan.faults.load.Workload;
import wulan.faults.load.WorkloadOptions;

/** {@code bin/check-history}. */
@Command(
    name = "check-history",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Records a load on a running cluster, waits for green, and checks the history against the guarantees."
            + " It injects no fault. The exit status is 1 after a violation, and 2 if no check took place.",
    exitCodeOnExecutionException = 2)
public final class CheckHistoryCommand implements Callable<Integer> {
  @Option(
      names = "--urls",
      split = ",",
      paramLabel = "URL",
      description = "The HTTP address of every node. Without it, the file of --history is checked.")
  List<String> urls = new ArrayList<>();

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description = "How long to send load: 90, 90s or 5m.")
  Duration duration = Duration.ofMinutes(1);

  @Option(
      names = "--window",
      paramLabel = "TIME",
      description = "The length of each row of statistics.")
  Duration window = Duration.ofSeconds(5);

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Where to store the history, as JSON lines.")
  @Nullable Path historyFile;

  @Mixin WorkloadOptions workloadOptions = new WorkloadOptions();

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new CheckHistoryCommand())
            .registerConverter(Duration.class, CheckHistoryCommand::parseDuration)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException, TimeoutException {
    PrintWriter output = new PrintWriter(System.out, true, UTF_8);
    History history;
    if (!urls.isEmpty()) {
      history = recordHistory(output);
    } else if (historyFile != null) {
      history = History.readHistory(historyFile);
    } else {
      throw new CommandLine.ParameterException(
          new CommandLine(this), "--urls or --history is required");
    }
    List<Violation> violations = HistoryChecker.findViolations(history);
    Report.printWindows(output, history, window);
    Report.printResult(output, history, violations);
    return violations.isEmpty() ? 0 : 1;
  }

  private History recordHistory(PrintWriter output)
      throws IOException, InterruptedException, TimeoutException {
    output.println("second 0 is " + Instant.now());
    try (Workload workload = new Workload(urls, workloadOptions)) {
      workload.startLoad();
      output.println("load started on index " + workloadOptions.indexName);
      Thread.sleep(duration);
      output.println("load stopped; waiting for green");
      History history = workload.finishHistory();
      if (historyFile != null) {
        history.writeHistory(historyFile);
      }
      return history;
    }
  }

  private static Duration parseDuration(String text) {
    if (!text.matches("[1-9]\\d{0,5}[smh]?")) {
      throw new CommandLine.TypeConversionException(
          "a time must be a positive integer with the unit s, m or h, but was " + text);
    }
    return Duration.parse("PT" + text + (text.matches("\\d+") ? "s" : ""));
  }
}
