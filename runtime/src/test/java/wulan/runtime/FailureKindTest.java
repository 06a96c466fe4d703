package wulan.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailureKindTest {
  @ParameterizedTest
  @CsvSource({
    "400,INVALID_REQUEST,false",
    "401,UNAUTHENTICATED,false",
    "403,FORBIDDEN,false",
    "404,NOT_FOUND,false",
    "409,CONFLICT,false",
    "413,INVALID_REQUEST,false",
    "429,REJECTED,true",
    "499,ABANDONED,false",
    "500,INTERNAL_ERROR,false",
    "503,UNAVAILABLE,true",
    "504,TIMEOUT,true",
    "507,INTERNAL_ERROR,false"
  })
  void classifiesAFailureByItsStatus(int status, FailureKind expectedKind, boolean retryable) {
    Failure failure = new Failure(status, "type", "reason");

    assertThat(failure.getKind()).isEqualTo(expectedKind);
    assertThat(failure.isRetryable()).isEqualTo(retryable);
    assertThat(failure.getKind().isServerError()).isEqualTo(status >= 500);
  }
}
