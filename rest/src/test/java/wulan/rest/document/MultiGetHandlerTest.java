package wulan.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.rest.http.Authorizer;
import wulan.rest.http.RestRequest;

class MultiGetHandlerTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"ids": [1.10]} | [_id] must be a string or an integer
          {"docs": [{"_id": 1, "routing": 1e3}]} | [routing] must be a string or an integer
          {"ids": ["\\ud800"]} | _id must not contain an unpaired surrogate
          """)
  void refusesAnIdThatWouldNameAnotherDocument(String body, String expectedMessage) {
    RestRequest request =
        new RestRequest(
            "POST",
            "/a/_mget",
            Map.of("index", "a"),
            body.getBytes(UTF_8),
            Authorizer.UNRESTRICTED,
            () -> false);

    assertThatThrownBy(() -> new MultiGetHandler(null, null).prepareAction(request))
        .hasMessageContaining(expectedMessage);
  }
}
