package wulan.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import wulan.bench.check.Violation;
import wulan.bench.workload.OperationKind;

class MeasurementTest {
  @Test
  void mergesHistogramsRatherThanPercentiles() {
    Measurement fast = createMeasurement(995, 1);
    Measurement slow = createMeasurement(5, 5000);
    fast.setCpuSeconds(Map.of("data-0", 2.0), 0);
    slow.setCpuSeconds(Map.of("data-0", 2.0, "data-1", 1.0), 0);
    Measurement merged = Measurement.mergeJson(List.of(fast.toJson(), slow.toJson()));
    assertThat(slow.isWithinBounds()).isFalse();
    assertThat(merged.isWithinBounds()).isTrue();
    JsonNode json = merged.toJson();
    assertThat(json.at("/summary/goodput").asInt()).isEqualTo(1000);
    assertThat(json.at("/summary/cpu_s_per_1000_ops").asDouble()).isEqualTo(3);
    assertThat(json.at("/seconds/0/write/max_ms").asDouble()).isBetween(5000.0, 5050.0);
  }

  @Test
  void isOutOfBoundsAfterOneRejectionOrSlowVisibility() {
    Measurement rejected = createMeasurement(1000, 1);
    rejected.recordOperation(OperationKind.KEYWORDS, Counter.REJECTED, 0, 1);
    assertThat(rejected.isWithinBounds()).isFalse();
    Measurement delayed = createMeasurement(1000, 1);
    delayed.recordLatency(Latency.SEARCHABLE, Duration.ofSeconds(4).toNanos());
    assertThat(delayed.isWithinBounds()).isFalse();
  }

  @Test
  void countsLostWritesSeparatelyFromWrongAnswers() {
    Measurement measurement = createMeasurement(1, 1);
    measurement.recordViolation(new Violation(Violation.Reason.LOST_WRITE, "test-0/1"));
    assertThat(measurement.getCount(Counter.LOST_WRITES)).isEqualTo(1);
    assertThat(measurement.getCount(Counter.WRONG_ANSWERS)).isZero();
    assertThat(measurement.isCorrect()).isFalse();
  }

  @Test
  void mergesResultThatLacksAKindOfOperation() {
    JsonNode result = createMeasurement(10, 1).toJson();
    assertThat(result.withObjectProperty("latencies").remove("fresh_keywords")).isNotNull();
    assertThat(Measurement.mergeJson(List.of(result)).toJson().at("/latencies/price/count").asInt())
        .isEqualTo(10);
  }

  private static Measurement createMeasurement(int writeCount, int latencyMillis) {
    Measurement measurement = new Measurement(Duration.ofSeconds(3));
    measurement.setInterval(writeCount, 0, 1);
    for (int count = 0; count < writeCount; count++) {
      measurement.recordOperation(
          OperationKind.PRICE, Counter.SUCCESSFUL, 0, latencyMillis * 1_000_000L);
    }
    return measurement;
  }
}
