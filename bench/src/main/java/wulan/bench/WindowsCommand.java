package wulan.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import wulan.bench.report.IntervalLog;
import wulan.bench.report.TextReport;

@Command(
    name = "windows",
    mixinStandardHelpOptions = true,
    description = "Merges the --interval-log files of generators into windows of time.")
final class WindowsCommand implements Callable<Integer> {
  @Spec
  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  CommandSpec spec;

  @Option(
      names = "--from",
      paramLabel = "EPOCH",
      description = "The Unix time at which the first window starts. Default: 0.")
  long fromEpochSecond;

  @Option(
      names = "--to",
      paramLabel = "EPOCH",
      description = "The Unix time at which the last window ends. Default: the end of the logs.")
  long toEpochSecond = Long.MAX_VALUE;

  @Option(
      names = "--window",
      paramLabel = "SECONDS",
      description = "The length of a window. Default: 10.")
  int windowSeconds = 10;

  @Parameters(arity = "1..*", paramLabel = "FILE")
  List<Path> files = new ArrayList<>();

  @Override
  public Integer call() {
    try {
      if (windowSeconds < 1) {
        throw new IllegalArgumentException("--window must be at least 1, but was " + windowSeconds);
      }
      TextReport.printWindows(
          IntervalLog.mergeWindows(files, fromEpochSecond, toEpochSecond, windowSeconds),
          spec.commandLine().getOut());
      return 0;
    } catch (IOException | IllegalArgumentException e) {
      return BenchCommand.reportFailure(spec, e);
    }
  }
}
