package wulan.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.api.job.ItemFailure;
import wulan.runtime.Failure;

class JobSummaryTest {
  @Test
  void truncatesReasonsThatQuoteALargeField() {
    Failure cause = new Failure(400, "parse_exception", "\ud83d\ude97".repeat(150_000));
    Failure failure = new Failure(400, "mapper_parsing_exception", "short").withCause(cause);

    JobSummary summary =
        new JobSummary(
            true,
            0,
            1,
            1,
            List.of(),
            0,
            0,
            0,
            List.of(new ItemFailure("cars", "1", failure)),
            cause,
            false);

    Failure stored = summary.failures().getFirst().failure();
    assertThat(stored.reason()).isEqualTo("short");
    assertThat(stored.cause().reason()).isEqualTo("\ud83d\ude97".repeat(997) + "...");
    assertThat(summary.abortCause()).isEqualTo(stored.cause());
  }
}
