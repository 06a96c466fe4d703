package wulan.rest.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.rest.http.Authorizer;
import wulan.rest.http.RestRequest;
import wulan.runtime.Json;

/** JSON is written with single quotes. */
class SearchParametersTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          sort | _id:desc | {'sort': [{'price': 'asc'}]} | {'sort': [{'price': 'asc'}, {'_id': 'desc'}]}
          sort | a,b:asc  | {'sort': 'price'}            | {'sort': ['price', 'a', {'b': 'asc'}]}
          sort | a        | {'sort': null}               | {'sort': ['a']}
          size | 5        | {'size': 1, 'sort': 'price'} | {'size': '5', 'sort': 'price'}
          """)
  void aParameterExtendsTheSortAndReplacesOtherKeys(
      String name, String value, String body, String expected) {
    RestRequest request =
        new RestRequest(
            "POST",
            "/_search",
            Map.of(name, value),
            body.replace('\'', '"').getBytes(StandardCharsets.UTF_8),
            Authorizer.UNRESTRICTED,
            () -> false);
    assertThat((JsonNode) SearchParameters.parseBodyWithParameters(request))
        .isEqualTo(Json.parseJson(expected.replace('\'', '"')));
  }
}
