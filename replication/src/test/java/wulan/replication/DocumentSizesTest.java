package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.replication.write.DocumentSizes;

final class DocumentSizesTest {
  private static final long MAX_BYTES = 10_000_000;

  @ParameterizedTest
  @CsvSource({
    "100, 10000000, true",
    "100, 10000001, false",
    "10000000, 10000020, true",
    "10000000, 10002000, false",
    "11048570, 11048580, false",
    "300000000, 300000020, true",
    "300000000, 300002000, false",
    "300000000, 200000000, true"
  })
  void acceptsOnlySmallEditsAboveTheLimit(long oldBytes, long newBytes, boolean accepted) {
    Throwable refusal =
        catchThrowable(() -> DocumentSizes.checkGrowth("a", oldBytes, newBytes, MAX_BYTES));

    assertThat(refusal == null).isEqualTo(accepted);
  }
}
