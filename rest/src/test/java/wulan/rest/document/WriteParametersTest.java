package wulan.rest.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.rest.http.Authorizer;
import wulan.rest.http.RestRequest;
import wulan.runtime.Nanos;

class WriteParametersTest {
  @ParameterizedTest
  @CsvSource({"0, 10", "7, 3", "11, 0"})
  void deductsTheWaitForTheLeaseFromTheTimeout(long waitSeconds, long expectedSeconds) {
    RestRequest request =
        new RestRequest(
                "POST",
                "/_bulk",
                Map.of("timeout", "10s"),
                new byte[0],
                Authorizer.UNRESTRICTED,
                () -> false)
            .withLeaseWaitNanos(Nanos.ofSeconds(waitSeconds));

    assertThat(WriteParameters.parseRemainingOptions(request).timeoutNanos())
        .isEqualTo(Nanos.ofSeconds(expectedSeconds));
  }
}
