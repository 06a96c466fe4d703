package wulan.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.bench.check.Violation;
import wulan.bench.workload.OperationKind;

class IntervalLogTest {
  private static final long MILLISECOND = 1_000_000;

  @TempDir Path directory;

  @Test
  void mergesGeneratorsWithDifferentStartsIntoWindows() throws IOException {
    Path first =
        writeLog(
            "first",
            1000,
            measurement -> {
              measurement.recordOperation(OperationKind.PRICE, Counter.SUCCESSFUL, 2, MILLISECOND);
              measurement.recordOperation(OperationKind.PRICE, Counter.SUCCESSFUL, 3, MILLISECOND);
              measurement.recordOperation(OperationKind.FACETS, Counter.REJECTED, 13, MILLISECOND);
              measurement.recordOperation(OperationKind.PRICE, Counter.SUCCESSFUL, 23, MILLISECOND);
            });
    Path second =
        writeLog(
            "second",
            1010,
            measurement -> {
              measurement.recordOperation(OperationKind.SOLD, Counter.ERRORS, 2, 900 * MILLISECOND);
              measurement.recordGeneratorLag(2, 11 * MILLISECOND);
              measurement.recordGeneratorLag(2, 9 * MILLISECOND);
            });
    Files.writeString(second, "{\"epoch_s\":1005,\"oper", StandardOpenOption.APPEND);

    List<ObjectNode> windows = IntervalLog.mergeWindows(List.of(first, second), 1003, 1023, 10);

    assertThat(windows).map(window -> window.path("epoch_s").asInt()).containsExactly(1003, 1013);
    assertThat(windows).map(window -> window.path("operations").asInt()).containsExactly(2, 1);
    assertThat(windows).map(window -> window.path("failures").asInt()).containsExactly(1, 1);
    assertThat(windows).map(window -> window.path("rejected").asInt()).containsExactly(0, 1);
    assertThat(windows.getFirst().path("late_requests").asInt()).isOne();
    assertThat(windows.getFirst().path("longest_write_wait_ms").asDouble()).isEqualTo(900);
    assertThat(windows.getFirst().at("/write/max_ms").asDouble()).isBetween(1.0, 1.01);
  }

  @Test
  void keepsAWrongAnswerAmongManyErrors() throws IOException {
    Path file =
        writeLog(
            "log",
            1000,
            measurement -> {
              for (int count = 0; count < 100; count++) {
                measurement.recordErrorExample("HTTP 503");
              }
              measurement.recordViolation(new Violation(Violation.Reason.STALE_HIT, "listing 7"));
            });

    assertThat(Files.readString(file)).contains("HTTP 503", "STALE_HIT: listing 7");
    assertThat(IntervalLog.mergeWindows(List.of(file), 0, Long.MAX_VALUE, Integer.MAX_VALUE))
        .map(window -> window.path("violations").asInt())
        .containsExactly(1);
  }

  private Path writeLog(String name, long firstEpochSecond, Consumer<Measurement> recorder)
      throws IOException {
    Path file = directory.resolve(name);
    try (IntervalLog log = new IntervalLog(file, firstEpochSecond)) {
      recorder.accept(new Measurement(Duration.ofSeconds(3), log));
    }
    return file;
  }
}
