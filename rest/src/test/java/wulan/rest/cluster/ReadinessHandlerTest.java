package wulan.rest.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.rest.http.Authorizer;
import wulan.rest.http.RequestGuard;

class ReadinessHandlerTest {
  @ParameterizedTest
  @CsvSource({
    "GET, /_ready, false",
    "HEAD, /_ready, false",
    "PUT, /_ready, true",
    "GET, /_ready/_search, true",
    "GET, /_cluster/health, true"
  })
  void onlyTheProbeNeedsNoCredential(String method, String uri, boolean expectedChecked) {
    AtomicBoolean checked = new AtomicBoolean();
    RequestGuard guard =
        ReadinessHandler.exemptProbe(
            _ -> {
              checked.set(true);
              return Authorizer.UNRESTRICTED;
            });

    guard.admitRequest(
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.valueOf(method), uri));

    assertThat(checked.get()).isEqualTo(expectedChecked);
  }
}
