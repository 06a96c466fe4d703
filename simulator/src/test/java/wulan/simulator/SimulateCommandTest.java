package wulan.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class SimulateCommandTest {
  private static final int SEEDS_PER_CORE = 100;

  private final StringWriter output = new StringWriter();

  @Test
  void guaranteesHoldUnderRandomFaults() {
    int seedCount = SEEDS_PER_CORE * Runtime.getRuntime().availableProcessors();
    assertThat(runCommand("--count", Integer.toString(seedCount))).as(output::toString).isZero();
    assertThat(output.toString())
        .startsWith(String.format(Locale.ROOT, "%,d seeds, 0 failed", seedCount));
  }

  @Test
  void seedsReplayExactlyInAFreshJvm() throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-ea",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                SimulateCommand.class.getName(),
                "--count",
                "30",
                "--threads",
                "1")
            .redirectErrorStream(true)
            .start();
    runCommand("--count", "30", "--threads", "2");
    String freshOutput = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(freshOutput).isZero();
    assertThat(freshOutput).endsWith(takeTraceHash());
  }

  @Test
  void tracePrintsTheRunWithoutChangingIt() {
    runCommand("--seed", "7");
    String traceHash = takeTraceHash();
    runCommand("--seed", "7", "--trace", "messages");
    assertThat(output.toString())
        .contains("enabled faults", "sends to master-0")
        .endsWith(traceHash);
  }

  @Test
  void refusesATraceOfSeveralSeeds() {
    assertThat(runCommand("--count", "2", "--trace", "log")).isEqualTo(2);
    assertThat(output.toString()).startsWith("--trace needs --count 1, but it was 2");
  }

  @Test
  void scaleRunLosesNothingInItsLargeFailures() {
    assertThat(runCommand("scale", "--data-nodes", "30", "--indices", "9", "--shards", "50"))
        .as(output::toString)
        .isZero();
    assertThat(output.toString()).contains("| refresh and read every shard |");
  }

  private int runCommand(String... arguments) {
    PrintWriter writer = new PrintWriter(output);
    return SimulateCommand.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
  }

  private String takeTraceHash() {
    String traceHash = output.toString().substring(output.toString().lastIndexOf("trace hash"));
    output.getBuffer().setLength(0);
    return traceHash;
  }
}
