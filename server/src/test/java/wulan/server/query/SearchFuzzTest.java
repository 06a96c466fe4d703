package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.Json;
import wulan.runtime.codec.BinaryWriter;
import wulan.server.TestCluster;

/**
 * No search request gives a 5xx. The Jazzer targets replay their stored inputs; with {@code
 * JAZZER_FUZZ=1}, the one selected by {@code -Dtest} searches for new ones.
 */
class SearchFuzzTest {
  private static final String INDEX = "wulan-test-fuzz";
  private static final int SYNTAX_INPUT_COUNT = Integer.getInteger("wulan.fuzz.count", 400);
  private static final JsonNode ODD_VALUES =
      Json.parseJson(
          """
          [null, true, 0, -1, 0.5, 1e-300, 1e300, -1e300, 2147483647, 9223372036854775807, -9223372036854775808,
           99999999999999999999, "", " ", "*", "\\\\", "NaN", "Infinity", "1e-999999999", "-1", "0", "1ms", "0s", "36500d",
           "now", "now+999999999y", "+999999999-12-31", "yyyy", "epoch_second", "#.0'", "{}", "(", "a{9999}", "\\ud800",
           "10.0.0.0/99", "91,181", "_id", "_count", "_key", "a>b", "parts", "parts.name", "title", "city", "code", "price",
           "rating", "sold", "posted", "address", "location", "absent", "keyword", [], [[]], [null], {}, {"": {}},
           {"match_all": {}}]
          """);
  private static final List<String> OPTION_KEYS =
      List.of(
          ("field missing format time_zone analyzer fuzziness rewrite flags lenient slop max_expansions boost _name size"
                  + " order include exclude min_doc_count extended_bounds hard_bounds offset interval from to path origin scale")
              .split(" "));

  private static TestCluster cluster;
  private static SearchServer server;

  /** The searches of the recorded requests, which cover the less common options. */
  private static final List<ObjectNode> RECORDED_SEARCHES = new ArrayList<>();

  @BeforeAll
  static void loadIndex(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
    server = new SearchServer(cluster.getUri(0));
    server.loadIndex(
        INDEX,
        RandomRequests.createIndexDefinition(2),
        IntStream.range(0, 20).mapToObj(new RandomRequests(1)::createDocument).toList());
    for (String name : List.of("aggregations", "search-options")) {
      for (JsonNode step : RecordedRequestsTest.readSteps(name)) {
        String path = step.get("path").asText();
        JsonNode body = step.path("body");
        if (path.matches("/a(/_bulk.*)?")) {
          server.sendRequest(
              step.get("method").asText(), path, body.isObject() ? body.toString() : body.asText());
        } else if (path.contains("/_search") && body instanceof ObjectNode search) {
          RECORDED_SEARCHES.add(search);
        }
      }
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void answersSeededMutationsOfValidSearches() {
    Random random = new Random(Long.getLong("wulan.fuzz.seed", 1));
    Map<String, JsonNode> bodiesByFailure = new TreeMap<>();
    for (int i = 0; i < Integer.getInteger("wulan.fuzz.count", 2000); i++) {
      JsonNode body =
          createMutatedSearch(
              random.nextLong(),
              random::nextInt,
              () -> ODD_VALUES.get(random.nextInt(ODD_VALUES.size())));
      String failure = findServerFailure(body.toString());
      if (failure != null) {
        bodiesByFailure.putIfAbsent(failure.replaceAll("\\d+", "N"), body);
      }
    }
    assertThat(bodiesByFailure).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'query': {'query_string': {'query': %s, 'analyze_wildcard': true}}}",
        "{'query': {'query_string': {'query': %s, 'fields': ['title', 'city'], 'default_operator': 'and'}}}",
        "{'query': {'simple_query_string': {'query': %s}}}",
        "{'query': {'regexp': {'city': %s}}}"
      })
  void answersSeededQuerySyntax(String template) {
    checkSeededTexts(
        template,
        "title: city: price: posted: _exists_: *: AND OR NOT TO && || + - ! ( ) ( ) [ ] { } \" \" / ~ ~2 ^ ^2 * ? \\ \\u00 : > <= | # @ & . , 1 -1 1e99 2147483648 a red now _ _ _ _");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'query': {'range': {'posted': {'lte': %s, 'time_zone': 'America/Sao_Paulo'}}}}",
        "{'aggs': {'a': {'date_range': {'field': 'posted', 'ranges': [{'from': %s}]}}}}",
        "{'sort': 'posted', 'search_after': [%s]}",
        "{'query': {'range': {'posted': {'gte': '2020', 'format': %s}}}}",
        "{'docvalue_fields': [{'field': 'posted', 'format': %s}]}",
        "{'aggs': {'a': {'date_histogram': {'field': 'posted', 'fixed_interval': %s, 'min_doc_count': 1}}}}",
        "{'aggs': {'a': {'date_histogram': {'field': 'posted', 'calendar_interval': 'year', 'offset': %s}}}}"
      })
  void answersSeededDateSyntax(String template) {
    checkSeededTexts(
        template,
        "now now 2020-01-31|| 2020-02-29 T23:59:59 .999 Z +07:00 || + - + - / /d /y y M w d h m s ms 0 1 12 999999999 9223372036854775807 e yyyy MM VV zzzz xxx n pp [ ] ' epoch_millis strict_date _");
  }

  /** The checksum is computed again, so that the changed bytes reach the decoder and the search. */
  @ParameterizedTest
  @ValueSource(strings = {"'sort': ['price', 'city']", "'query': {'exists': {'field': 'title'}}"})
  void answersSeededCursors(String options) {
    String template = ("{'size': 3, 'cursor': '%s', " + options + "}").replace('\'', '"');
    String token =
        server
            .sendRequest("POST", "/" + INDEX + "/_search", template.formatted("*"))
            .get("next_cursor")
            .asText();
    Random random = new Random(Long.getLong("wulan.fuzz.seed", 1));
    for (int i = 0; i < SYNTAX_INPUT_COUNT; i++) {
      byte[] bytes = Base64.getUrlDecoder().decode(token);
      random
          .ints(1 + random.nextInt(2), Integer.BYTES, bytes.length)
          .forEach(index -> bytes[index] = (byte) random.nextInt(random.nextBoolean() ? 8 : 256));
      CRC32C checksum = new CRC32C();
      checksum.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
      BinaryWriter header = new BinaryWriter();
      header.writeFixedInt((int) checksum.getValue());
      System.arraycopy(header.toByteArray(), 0, bytes, 0, Integer.BYTES);
      String body =
          template.formatted(Base64.getUrlEncoder().withoutPadding().encodeToString(bytes));

      assertThat(findServerFailure("/" + INDEX, body)).as(body).isNull();
    }
  }

  /** Sends random sequences of {@code tokens}, in which an underscore alone stands for a space. */
  private static void checkSeededTexts(String template, String tokens) {
    List<String> parts =
        Stream.of(tokens.split(" ")).map(token -> token.equals("_") ? " " : token).toList();
    Random random = new Random(Long.getLong("wulan.fuzz.seed", 1));
    Map<String, String> bodiesByFailure = new TreeMap<>();
    for (int i = 0; i < SYNTAX_INPUT_COUNT; i++) {
      String text =
          random
              .ints(1 + random.nextInt(1 + random.nextInt(10)), 0, parts.size())
              .mapToObj(parts::get)
              .collect(Collectors.joining());
      String body = template.replace('\'', '"').formatted(TextNode.valueOf(text));
      String failure = findServerFailure("/" + INDEX, body);
      if (failure != null) {
        bodiesByFailure.putIfAbsent(failure.replaceAll("\\d+", "N"), body);
      }
    }
    assertThat(bodiesByFailure).isEmpty();
  }

  @FuzzTest(maxDuration = "2m")
  void answersMutatedSearch(FuzzedDataProvider data) {
    JsonNode body =
        createMutatedSearch(
            data.consumeShort(),
            bound -> data.consumeInt(0, bound - 1),
            () ->
                data.consumeBoolean()
                    ? ODD_VALUES.get(data.consumeInt(0, ODD_VALUES.size() - 1))
                    : TextNode.valueOf(data.consumeString(40)));
    assertThat(findServerFailure(body.toString())).as("%s", body).isNull();
  }

  @FuzzTest(maxDuration = "2m")
  void answersAnyQuerySyntax(FuzzedDataProvider data) {
    String text = TextNode.valueOf(data.consumeRemainingAsString()).toString();
    for (String query :
        List.of(
            "{\"query_string\": {\"query\": " + text + "}}",
            "{\"simple_query_string\": {\"query\": " + text + "}}",
            "{\"regexp\": {\"city\": " + text + "}}",
            "{\"wildcard\": {\"city.folded\": " + text + "}}")) {
      assertThat(findServerFailure("{\"query\": " + query + "}")).as(query).isNull();
    }
  }

  private static String findServerFailure(String body) {
    return findServerFailure("", body);
  }

  private static String findServerFailure(String indexPath, String body) {
    JsonNode response = server.sendRequest("POST", indexPath + "/_search", body);
    boolean failed =
        response.path("status").asInt() >= 500
            || response.at("/_shards/failures").toString().contains("internal_error");
    return failed ? response.findValuesAsText("reason").toString() : null;
  }

  /** Replaces or adds one or two values at random positions of a valid search. */
  private static JsonNode createMutatedSearch(
      long seed, IntUnaryOperator chooser, Supplier<JsonNode> values) {
    RandomRequests requests = new RandomRequests(seed);
    ObjectNode body =
        switch (chooser.applyAsInt(8)) {
          case 5, 6, 7 ->
              RECORDED_SEARCHES.get(chooser.applyAsInt(RECORDED_SEARCHES.size())).deepCopy();
          case 0, 1 -> requests.createQuerySearch();
          case 2, 3 -> requests.createAggregationSearch();
          default -> requests.createHighlightSearch();
        };
    for (int i = chooser.applyAsInt(2); i >= 0; i--) {
      List<ObjectNode> objects = new ArrayList<>();
      collectObjects(body, objects);
      ObjectNode target = objects.get(chooser.applyAsInt(objects.size()));
      List<String> keys =
          target.isEmpty() || chooser.applyAsInt(4) == 0
              ? OPTION_KEYS
              : target.propertyStream().map(Map.Entry::getKey).toList();
      target.set(keys.get(chooser.applyAsInt(keys.size())), values.get().deepCopy());
    }
    return body;
  }

  /**
   * Lists an object once for each scalar in it, so that options change more often than structure.
   */
  private static void collectObjects(JsonNode node, List<ObjectNode> objects) {
    if (node instanceof ObjectNode object) {
      objects.addAll(
          Collections.nCopies(
              1 + 2 * (int) object.valueStream().filter(JsonNode::isValueNode).count(), object));
    }
    node.forEach(child -> collectObjects(child, objects));
  }
}
