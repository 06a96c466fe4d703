package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.state.shard.ShardRouting;

class RetentionKnownIssuesTest {
  /** A tail of term 1 that term 2 has replaced was never acknowledged, whatever followed. */
  @Test
  @ExpectedToFail(
      value = "After 8 promotions without proof, an unacknowledged tail needs an operator.",
      withExceptions = AssertionError.class)
  void earlyTermsStayInOneHistoryAfterManyLaterOnes() {
    ShardRouting routing = ShardRouting.UNASSIGNED;
    for (long term = 3; term < 12; term++) {
      routing = routing.withPrimary(term, 1).withNewHistory(false);
    }

    assertThat(routing.isInOneHistory(1, 2)).isTrue();
  }
}
