package wulan.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackoffTest {
  @ParameterizedTest
  @CsvSource({"0,10", "1,20", "5,320", "6,500", "59,500", "60,500", "64,500", "2147483647,500"})
  void doublesTheDelayUpToItsMaximumWithoutOverflow(int retryCount, long expectedNanos) {
    assertThat(new Backoff(10, 500).computeDelayNanos(retryCount)).isEqualTo(expectedNanos);
  }
}
