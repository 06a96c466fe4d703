package wulan.runtime.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RepeatedCallFilterTest {
  private final RepeatedCallFilter filter = new RepeatedCallFilter();

  @Test
  void acceptsReorderedCallsOfEachSenderOnce() {
    assertThat(Stream.of(5, 3, 5, 4, 3, 6).map(callId -> filter.acceptCall(1, callId)))
        .containsExactly(true, true, false, true, false, true);
    assertThat(filter.acceptCall(2, 5)).isTrue();
  }

  @Test
  void dropsRepetitionThatHasLeftTheWindow() {
    for (int callId = 1; callId <= 2 * RepeatedCallFilter.WINDOW_SIZE; callId++) {
      assertThat(filter.acceptCall(1, callId)).isTrue();
    }
    assertThat(filter.acceptCall(1, 1)).isFalse();
  }
}
