package wulan.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.bench.http.HttpResult;
import wulan.bench.workload.OperationKind;

class FailureKindsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PRICE  | 0 | -1  | cannot connect | write/not_sent
          FACETS | 0 | -2  | timeout | search/no_response
          GET    | 0 | 502 | <html> | get/502/unknown
          SOLD   | 0 | 429 | {"error":{"type":"a"},"status":429} | write/429/a
          SOLD   | 1 | 200 | {"items":[{"index":{"status":429,"error":{"type":"a"}}},{"update":{"status":503,"error":{"type":"b"}}}]} | write/503/b
          FACETS | 0 | 200 | {"_shards":{"failures":[{"reason":{"type":"c"}}]},"hits":{}} | search/partial/c
          """)
  void namesTheOperationTheStatusAndTheErrorType(
      OperationKind kind, int itemIndex, int status, String body, String expected) {
    FailureKinds failureKinds = new FailureKinds(new HttpResult(status, body.getBytes(UTF_8)));

    assertThat(failureKinds.describeFailure(kind, itemIndex)).isEqualTo(expected);
  }
}
