package wulan.rest.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.api.query.Query;
import wulan.dsl.query.QueryParser;
import wulan.runtime.Json;
import wulan.runtime.WulanException;

/** JSON is written with single quotes. */
class QueryParserTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'term': {'a': 1}}                            | {'term': {'a': {'value': 1}}}
          {'match': {'a': 'x'}}                         | {'match': {'a': {'query': 'x', 'operator': 'OR'}}}
          {'wildcard': {'a': {'wildcard': 'x*'}}}       | {'wildcard': {'a': 'x*'}}
          {'bool': {'must': {'match_all': {}}}}         | {'bool': {'must': [{'match_all': {}}]}}
          {'match_all': {'boost': '2'}}                 | {'match_all': {'boost': 2}}
          {'wrapper': {'query': 'eyJtYXRjaF9hbGwiOnt9fQ=='}} | {'match_all': {}}
          {'range': {'a': {'gt': 1, 'gte': 2}}}         | {'range': {'a': {'gte': 2}}}
          {'range': {'a': {'lte': 1, 'lt': 2}}}         | {'range': {'a': {'lt': 2}}}
          {'range': {'a': {'gt': 1, 'gte': null}}}      | {'range': {'a': {'gt': 1}}}
          {'range': {'a': {'include_lower': false, 'from': 1, 'to': null}}} | {'range': {'a': {'gt': 1}}}
          {'function_score': {'weight': 2}}             | {'function_score': {'functions': [{'weight': 2}]}}
          {'function_score': {'functions': [{'weight': 2, 'filter': [{'term': {'a': 1}}]}]}} \
            | {'function_score': {'functions': [{'weight': 2, 'filter': {'term': {'a': 1}}}]}}
          """)
  void notationsOfOneQueryAreEqual(String json, String equivalentJson) {
    assertThat(parseQuery(json)).isEqualTo(parseQuery(equivalentJson));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {}                                                    | empty clause
          {'span_near': {}}                                     | span_near
          {'term': {'a': 1}, 'match_all': {}}                   | malformed query
          {'term': {'a': 1, 'b': 2}}                            | multiple fields
          {'term': {'a': {'value': [1]}}}                       | [value]
          {'match': {'a': {'query': 'x', 'slope': 1}}}          | [slope]
          {'match': {'a': {'query': 'x', 'operator': 'xor'}}}   | [operator]
          {'match_phrase': {'a': {'query': 'x', 'slop': -1}}}   | [slop]
          {'match_all': {'boost': -1}}                          | [boost]
          {'range': {'a': {'gte': {}}}}                         | [gte]
          {'nested': {'query': {'match_all': {}}}}              | [path]
          {'function_score': {'functions': [{'filter': []}]}}   | missing a function
          {'function_score': {'functions': [{'weight': 1, 'filter': [1]}]}} | query malformed
          {'function_score': {'gauss': {'a': {'scale': 1, 'decay': 1}}}}    | [decay]
          {'more_like_this': {'like': 'x', 'max_query_terms': 0}}           | [max_query_terms]
          """)
  void aMalformedQueryIsA400ThatNamesTheCause(String json, String expectedText) {
    assertThatThrownBy(() -> parseQuery(json))
        .isInstanceOfSatisfying(
            WulanException.class,
            exception -> assertThat(exception.getFailure().status()).isEqualTo(400))
        .hasMessageContaining(expectedText);
  }

  private static Query parseQuery(String json) {
    return QueryParser.parseQuery(Json.parseJson(json.replace('\'', '"')));
  }
}
