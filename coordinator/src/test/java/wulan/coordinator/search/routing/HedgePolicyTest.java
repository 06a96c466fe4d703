package wulan.coordinator.search.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.runtime.Nanos;

class HedgePolicyTest {
  private static final long DEADLINE_NANOS = Nanos.ofSeconds(30);

  private final HedgePolicy policy = new HedgePolicy();
  private final SearchPeer peer = CopySelectorTest.createPeer(0);

  @Test
  void hedgesABurstAndThenOneRequestForTenResponses() {
    assertThat(countHedges(Nanos.ofSeconds(4))).isZero();
    assertThat(countHedges(Nanos.ofSeconds(6))).isEqualTo(200);

    IntStream.range(0, 100).forEach(_ -> policy.recordLatency(Nanos.ofSeconds(6)));

    assertThat(countHedges(Nanos.ofSeconds(6))).isEqualTo(10);
  }

  @Test
  void chargesEachRequestOfAHedge() {
    countHedges(Nanos.ofSeconds(6));
    policy.chargeFurtherRequests(9);

    IntStream.range(0, 100).forEach(_ -> policy.recordLatency(Nanos.ofSeconds(6)));

    assertThat(countHedges(Nanos.ofSeconds(6))).isEqualTo(1);
  }

  @Test
  void hedgesEveryRequestThatHasUsedHalfOfItsTime() {
    assertThat(countHedges(DEADLINE_NANOS / 2)).isEqualTo(1_000);
  }

  /** Returns how many of 1,000 requests of {@code ageNanos} are hedged. */
  private long countHedges(long ageNanos) {
    return IntStream.range(0, 1_000)
        .filter(_ -> policy.tryStartHedge(peer, 0, DEADLINE_NANOS, ageNanos))
        .count();
  }
}
