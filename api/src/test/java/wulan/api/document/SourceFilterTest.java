package wulan.api.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.runtime.Json;

class SourceFilterTest {
  @Test
  void limitsThePatternsOfARequestButNotThoseOfAMapping() {
    JsonNode patterns = Json.parseJson("[" + "\"a*\",".repeat(4096) + "\"b\"]");

    assertThatThrownBy(() -> SourceFilter.parseFilter(patterns))
        .hasMessageContaining("at most 4096");
    assertThatThrownBy(
            () -> SourceFilter.parseFilter(Json.parseJson("[" + "\"a*\",".repeat(256) + "\"b*\"]")))
        .hasMessageContaining("256 with a wildcard");
    assertThat(SourceFilter.parseMappingFilter(patterns).includes()).hasSize(4097);
  }

  private static final String SOURCE =
      """
       { "price" : 1.50, "seller": {"id": "s\\"}", "phone": 7}, "tags": [{"a": 1}, {"b": 2}, 3], "x.\\u0079": [] }""";

  @Test
  void keepsTheEmptyElementsOfAnArrayWhoseNameOnlyStartsAPattern() {
    String source = "{\"photos\": [{}, [], {\"url\": \"b.jpg\"}]}";
    SourceFilter filter = new SourceFilter(true, List.of(), List.of("photos_raw", "photos_*"));

    assertThat(new String(filter.filterSource(source.getBytes(UTF_8)), UTF_8)).isEqualTo(source);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "price"                                       | {"price" : 1.50}
      ["seller.id", "tags.a"]                       | {"seller": {"id": "s\\"}"},"tags": [{"a": 1}]}
      "*.phone"                                     | {"seller": {"phone": 7}}
      "x"                                           | {"x.\\u0079": []}
      "sell"                                        | {}
      {"includes": "seller", "excludes": "seller.*"} | {"seller": {}}
      {"excludes": ["seller", "x.y", "tags.b"]}     | {"price" : 1.50,"tags": [{"a": 1},3]}
      """)
  void copiesTheSelectedValuesAsWritten(String filter, String expected) {
    assertThat(
            new String(
                SourceFilter.parseFilter(Json.parseJson(filter))
                    .filterSource(SOURCE.getBytes(UTF_8)),
                UTF_8))
        .isEqualTo(expected);
  }
}
