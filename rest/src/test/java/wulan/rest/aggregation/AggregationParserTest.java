package wulan.rest.aggregation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.dsl.aggregation.AggregationParser;
import wulan.runtime.Json;
import wulan.runtime.WulanException;

/** JSON is written with single quotes. */
class AggregationParserTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {}                                                           | Missing definition
          {'rare_terms': {'field': 'a'}}                               | [rare_terms]
          {'min': {'field': 'a'}, 'max': {'field': 'a'}}               | second definition
          {'min': {}}                                                  | [field]
          {'min': {'field': 'a'}, 'aggs': {'y': {'max': {'field': 'a'}}}} | cannot accept sub-aggregations
          {'terms': {'field': 'a', 'size': 0}}                         | [size]
          {'terms': {'field': 'a', 'order': {'absent': 'asc'}}}        | absent
          {'terms': {'field': 'a'}, 'aggs': {'y': {'global': {}}}}     | [global]
          {'range': {'field': 'a', 'ranges': []}}                      | [ranges]
          {'range': {'field': 'a', 'ranges': [{'gte': 1}]}}            | [gte]
          {'histogram': {'field': 'a', 'interval': 0}}                 | [interval]
          {'percentiles': {'field': 'a', 'percents': [101]}}           | [percents]
          {'composite': {'sources': [{'s': {'terms': {'field': 'a'}}}], 'after': {}}} | the source [s]
          """)
  void aMalformedAggregationIsA400ThatNamesTheCause(String json, String expectedText) {
    JsonNode aggregations = Json.createObject().set("x", Json.parseJson(json.replace('\'', '"')));
    assertThatThrownBy(() -> AggregationParser.parseAggregations(aggregations))
        .isInstanceOfSatisfying(
            WulanException.class,
            exception -> assertThat(exception.getFailure().status()).isEqualTo(400))
        .hasMessageContaining(expectedText);
  }
}
