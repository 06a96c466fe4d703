package wulan.api.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ValueOrderTest {
  @Test
  void numbersOfMixedTypesAreInOneExactOrder() {
    List<Number> ascending =
        List.of(
            Double.NEGATIVE_INFINITY,
            Long.MIN_VALUE,
            -0.5f,
            0L,
            4.7f,
            4.7,
            0x1p53,
            (1L << 53) + 1,
            0x1p53 + 2,
            Long.MAX_VALUE,
            0x1p63,
            Float.POSITIVE_INFINITY);
    for (int i = 0; i < ascending.size(); i++) {
      for (int j = 0; j < ascending.size(); j++) {
        assertThat(Integer.signum(ValueOrder.compareNumbers(ascending.get(i), ascending.get(j))))
            .as("%s and %s", ascending.get(i), ascending.get(j))
            .isEqualTo(Integer.compare(i, j));
      }
    }
    assertThat(ValueOrder.compareNumbers(1L << 60, 0x1p60)).isZero();
  }

  @Test
  void aSupplementaryCharacterSortsAfterEveryOtherOne() {
    assertThat(ValueOrder.compareStrings("a\uFF5E", "a\uD83D\uDE00")).isNegative();
    assertThat(ValueOrder.compareStrings("ab", "a")).isPositive();
  }
}
