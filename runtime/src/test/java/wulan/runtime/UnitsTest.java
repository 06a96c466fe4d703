package wulan.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnitsTest {
  @ParameterizedTest
  @ValueSource(strings = {"1M", "12M", "1.5M", " 1 M ", "1w", "1y", "1mo"})
  void refusesCalendarUnitsInATimeValue(String text) {
    assertThatThrownBy(() -> Units.parseNanos("max_age", text))
        .isInstanceOf(WulanException.class)
        .hasMessageContainingAll("[max_age]", "[" + text + "]");
  }

  @ParameterizedTest
  @CsvSource({"1m, 60000", "1H, 3600000", "2D, 172800000", "5MS, 5", "3S, 3000"})
  void parsesTheOtherUnitsInEitherCase(String text, long expectedMillis) {
    assertThat(Nanos.toMillis(Units.parseNanos("timeout", text))).isEqualTo(expectedMillis);
  }
}
