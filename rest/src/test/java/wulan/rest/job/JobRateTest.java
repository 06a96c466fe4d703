package wulan.rest.job;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JobRateTest {
  @Test
  void parsesAllDigitsThatClientsPrintForAComputedRate() {
    assertThat(JobRequestParser.parseRate("0.022222222222222223")).isEqualTo(1.0 / 45);
  }
}
