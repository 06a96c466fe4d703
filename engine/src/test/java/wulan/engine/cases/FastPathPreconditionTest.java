package wulan.engine.cases;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.Json;

/**
 * Searches that lack the precondition of a shortcut which a comparison with Lucene cannot turn off.
 */
class FastPathPreconditionTest {
  private static final String FUNCTION =
      "{'function_score': {'field_value_factor': {'field': 'likes'}, 'min_score': 2}}";
  private static final String SCRIPT = "{'script': {'script': 'doc.likes.value > 2'}}";
  private static final String NEGATED_SCRIPT = "{'script': {'script': 'doc.likes.value < 2'}}";
  private static final String GUARD = "{'script': {'script': 'doc.likes.size() > 0'}}";
  private static final String DAYS =
      "'date_histogram': {'field': 'time', 'calendar_interval': 'day', 'time_zone': 'America/St_Johns'}";

  @TempDir Path directory;
  private LocalIndices indices;

  @AfterEach
  void closeIndices() throws IOException {
    indices.close();
  }

  @Test
  void ordersTermsByTheScoresOfABatchWithAMissingValue() throws IOException {
    openIndex(
        "{'title': {'type': 'text'}, 'brand': {'type': 'keyword'}}",
        List.of(
            "{'title': 'bike a b', 'brand': 'alpha'}",
            "{'title': 'bike', 'brand': 'beta'}",
            "{'title': 'bike'}"));

    JsonNode response =
        runSearch(
            """
            {'query': {'match': {'title': 'bike'}}, 'aggs': {'a': {
              'terms': {'field': 'brand', 'order': {'best': 'desc'}}, 'aggs': {'best': {'max': {'script': '_score'}}}}}}""");

    assertThat(response.at("/aggregations/a/buckets").findValuesAsText("key"))
        .containsExactly("beta", "alpha");
  }

  @Test
  void selectsEmptyBucketsByTheFirstKeyOrder() throws IOException {
    openIndex(
        "{'brand': {'type': 'long'}}",
        IntStream.range(0, 100).mapToObj("{'brand': %d}"::formatted).toList());

    JsonNode response =
        runSearch(
            """
            {'query': {'term': {'brand': 50}}, 'aggs': {'a': {'terms': {'field': 'brand', 'size': 3, 'min_doc_count': 0,
              'order': [{'_count': 'desc'}, {'_key': 'desc'}, {'top': 'asc'}]}, 'aggs': {'top': {'max': {'field': 'brand'}}}}}}""");

    assertThat(response.at("/aggregations/a/buckets").findValuesAsText("key"))
        .containsExactly("50", "99", "98");
  }

  /** At 02:31Z, the clocks went back from 00:01 on November 7 to 23:01 on November 6. */
  @ParameterizedTest
  @ValueSource(ints = {1, 200})
  void countsTheDaysThatAChangeOfTheClocksInterleaves(int copyCount) throws IOException {
    List<String> sources = new ArrayList<>();
    for (int i = 0; i < copyCount; i++) {
      sources.add("{'time': '2010-11-07T15:00:00Z'}");
      sources.add("{'time': '2010-11-07T02:45:00Z'}");
      sources.add(
          "{'time': ['2010-11-07T01:00:00Z', '2010-11-07T02:30:30Z', '2010-11-07T02:45:00Z', '2010-11-07T15:00:00Z']}");
    }
    openIndex("{'time': {'type': 'date'}}", sources);
    String count = Integer.toString(2 * copyCount);

    assertThat(runSearch("{'aggs': {'a': {%s}}}".formatted(DAYS)).findValuesAsText("doc_count"))
        .containsExactly(count, count);
    assertThat(
            runSearch(
                    "{'aggs': {'a': {'composite': {'size': 1, 'sources': [{'day': {%s}}]}}}}"
                        .formatted(DAYS))
                .findValuesAsText("doc_count"))
        .containsExactly(count);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'must': " + FUNCTION + ", 'filter': {'term': {'status': 'active'}}",
        "'must': " + FUNCTION + ", 'must_not': {'term': {'status': 'draft'}}",
        "'must': " + FUNCTION + ", 'filter': " + GUARD,
        "'must': " + GUARD + ", 'filter': " + FUNCTION,
        "'filter': [" + SCRIPT + ", " + GUARD + "]",
        "'must_not': [" + NEGATED_SCRIPT + ", {'term': {'status': 'draft'}}]",
        "'must_not': " + NEGATED_SCRIPT + ", 'filter': " + GUARD,
        "'must_not': " + NEGATED_SCRIPT + ", 'should': {'term': {'status': 'active'}}",
        "'should': ["
            + SCRIPT
            + ", {'match_none': {}}], 'minimum_should_match': 1, 'filter': "
            + GUARD
      })
  void failsOnNoDocumentThatAnotherClauseExcludes(String clauses) throws IOException {
    openLikes();

    for (String options : List.of("'size': 10", "'size': 0", "'sort': ['id']")) {
      JsonNode response = runSearch("{'query': {'bool': {%s}}, %s}".formatted(clauses, options));
      assertThat(response.at("/hits/total/value").asInt()).as("%s", response).isEqualTo(1);
    }
  }

  @Test
  void failsOnADocumentThatNoClauseExcludes() throws IOException {
    openLikes();

    assertThat(
            runSearch("{'query': {'bool': {'filter': [%s, %s]}}}".formatted(SCRIPT, FUNCTION))
                .path("status")
                .asInt())
        .isEqualTo(400);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.0, -0.0", "-0.0, 0.0"})
  void ordersBothZerosWhicheverComesFirst(String values) throws IOException {
    openIndex(
        "{'x': {'type': 'double'}}",
        Stream.of(values.split(", ")).map("{'x': '%s'}"::formatted).toList());

    JsonNode stats = runSearch("{'aggs': {'a': {'stats': {'field': 'x'}}}}").at("/aggregations/a");

    assertThat(List.of(stats.get("min").asText(), stats.get("max").asText()))
        .containsExactly("-0.0", "0.0");
  }

  @Test
  void matchesAnEmptyKeywordByAnEmptyPattern() throws IOException {
    openIndex("{'tag': {'type': 'keyword'}}", List.of("{'tag': ''}", "{'tag': 'a'}"));

    assertThat(
            runSearch("{'query': {'wildcard': {'tag': ''}}}")
                .at("/hits/hits")
                .findValuesAsText("_id"))
        .containsExactly("d0");
  }

  private void openLikes() throws IOException {
    openIndex(
        "{'likes': {'type': 'long'}, 'status': {'type': 'keyword', 'index': false}}",
        List.of(
            "{'status': 'draft'}",
            "{'status': 'active', 'likes': 5}",
            "{'status': 'active', 'likes': 1}"));
  }

  private void openIndex(String properties, List<String> sources) throws IOException {
    ObjectNode definition =
        parseObject(
            "{'settings': {'number_of_shards': 1}, 'mappings': {'properties': %s}}"
                .formatted(properties));
    definition.withObject("/mappings/properties/id").put("type", "keyword");
    List<ObjectNode> documents =
        IntStream.range(0, sources.size())
            .mapToObj(index -> parseObject(sources.get(index)).put("id", "d" + index))
            .toList();
    indices =
        new LocalIndices(directory, List.of(new Scenario.Index("listings", definition, documents)));
  }

  /** Removes the type from the name of the aggregation {@code a}. */
  private JsonNode runSearch(String body) throws IOException {
    return Json.parseJson(
        indices.runSearch(parseObject(body), false).toString().replaceAll("\"\\w+#a\"", "\"a\""));
  }

  private static ObjectNode parseObject(String json) {
    return (ObjectNode) Json.parseJson(json.replace('\'', '"'));
  }
}
