package wulan.jobs;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import wulan.jobs.SecondPassRounds.BacklogTracker;

class SecondPassRoundsTest {
  private final BacklogTracker backlog = new BacklogTracker();

  @Test
  void failsAJobWhoseBacklogDoesNotShrink() {
    LongStream.range(0, BacklogTracker.MAX_STALLED_ROUND_COUNT)
        .forEach(round -> backlog.recordRound(50_000 + round % 2 * 10_000));

    assertThatThrownBy(() -> backlog.recordRound(50_000))
        .hasMessageContaining("50000 operations behind");
  }

  @Test
  void toleratesBurstsWhileTheBacklogShrinks() {
    assertThatCode(
            () ->
                LongStream.range(0, 100)
                    .forEach(
                        round -> backlog.recordRound(round % 5 == 0 ? 50_000 - round : 90_000)))
        .doesNotThrowAnyException();
  }
}
