package wulan.replication.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.engineapi.source.LargeValues;
import wulan.engineapi.source.PartialSource;
import wulan.engineapi.source.ValueSelector;

class ManyValuesTest {
  /** A scan of the previous source for each value would hash 200 GB. */
  @Test
  void restoresManyValuesOfEqualLengthFromThePreviousSource() throws IOException {
    String text = "x".repeat(LargeValues.MIN_VALUE_BYTES);
    PartialSource whole =
        PartialSource.wrapWhole(
            IntStream.range(0, 20_000)
                .mapToObj(number -> "\"key%d\":\"%05d%s\"".formatted(number, number, text))
                .collect(Collectors.joining(",", "{\"photos\":{", "}}"))
                .getBytes(UTF_8));
    PartialSource head = whole.omitLargeValues((_, _) -> true);
    assertThat(head.omittedValues()).hasSize(20_000);

    PartialSource restored = head.restoreValuesFrom(ValueSelector.ALL, whole);

    assertThat(restored.json()).isEqualTo(whole.json());
  }
}
