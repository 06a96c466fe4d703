package wulan.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import wulan.bench.report.Measurement;

@Command(
    name = "merge",
    mixinStandardHelpOptions = true,
    description = "Merges the --json results of generators that ran at the same time.")
final class MergeCommand implements Callable<Integer> {
  @Spec
  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  CommandSpec spec;

  @Mixin OutputOptions outputOptions = new OutputOptions();

  @Parameters(arity = "1..*", paramLabel = "FILE")
  List<Path> files = new ArrayList<>();

  @Override
  public Integer call() {
    try {
      List<JsonNode> results = new ArrayList<>();
      for (Path file : files) {
        results.add(new ObjectMapper().readTree(file.toFile()));
      }
      Measurement merged = Measurement.mergeJson(results);
      outputOptions.writeReport(merged.toJson(), spec.commandLine().getOut());
      return merged.isCorrect() ? 0 : BenchCommand.EXIT_WRONG_ANSWER;
    } catch (IOException | IllegalArgumentException e) {
      return BenchCommand.reportFailure(spec, e);
    }
  }
}
