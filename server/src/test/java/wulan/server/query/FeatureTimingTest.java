package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.URI;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Prints the table of docs/feature-timings.md: the latency of each feature on the cluster at {@code
 * -Dwulan.timing.url} and on the peer. It asserts that both count the same matches.
 */
@EnabledIfSystemProperty(named = "wulan.timing.url", matches = ".+")
class FeatureTimingTest {
  private static final int[] DOCUMENT_COUNTS = {2_000, 100_000};
  private static final int SHARD_COUNT = 4;
  private static final int ROUND_COUNT = Integer.getInteger("wulan.timing.rounds", 60);

  /** {@code WORD} and {@code NUMBER} change in every round. */
  private static final String FEATURES =
      """
      term and range filter, sorted = {'query': {'bool': {'filter': [{'term': {'tags': 'WORD'}}, {'range': {'price': {'gte': NUMBER}}}]}}, 'sort': {'posted': 'desc'}}
      match = {'query': {'match': {'title': 'WORD bekas'}}}
      match_phrase = {'query': {'match_phrase': {'body': 'WORD bekas'}}}
      match_phrase_prefix = {'query': {'match_phrase_prefix': {'body': 'WORD ke'}}}
      match with fuzziness = {'query': {'match': {'title': {'query': 'WORDx', 'fuzziness': 'AUTO'}}}}
      multi_match cross_fields = {'query': {'multi_match': {'query': 'WORD baru', 'type': 'cross_fields', 'fields': ['body', 'note']}}}
      query_string = {'query': {'query_string': {'query': 'title:WORD AND price:>NUMBER -city:Medan'}}}
      wildcard = {'query': {'wildcard': {'tags': '*WORD*'}}}
      nested = {'query': {'nested': {'path': 'parts', 'query': {'match': {'parts.text': 'WORD'}}}}}
      geo_distance, sorted = {'query': {'geo_distance': {'distance': '2NUMBERm', 'location': [106.5, -6.5]}}, 'sort': {'price': 'asc'}}
      function_score = {'query': {'function_score': {'query': {'match': {'title': 'WORD'}}, 'gauss': {'posted': {'origin': '2025-07-01', 'scale': '30d'}}}}}
      highlight = {'query': {'match': {'body': 'WORD'}}, 'highlight': {'fields': {'body': {}}}}
      terms facets = {FILTER, 'aggs': {'a': {'terms': {'field': 'city'}}, 'b': {'terms': {'field': 'tags'}}}}
      range facet = {FILTER, 'aggs': {'a': {'range': {'field': 'price', 'ranges': [{'to': 200}, {'from': 200, 'to': 600}, {'from': 600}]}}}}
      terms with stats = {FILTER, 'aggs': {'a': {'terms': {'field': 'city'}, 'aggs': {'b': {'stats': {'field': 'price'}}}}}}
      histogram = {FILTER, 'aggs': {'a': {'histogram': {'field': 'price', 'interval': 100}}}}
      date_histogram = {FILTER, 'aggs': {'a': {'date_histogram': {'field': 'posted', 'calendar_interval': 'week', 'time_zone': 'Asia/Jakarta'}}}}
      filter with terms = {FILTER, 'aggs': {'a': {'filter': {'term': {'sold': false}}, 'aggs': {'b': {'terms': {'field': 'city'}}}}}}
      nested terms = {FILTER, 'aggs': {'a': {'nested': {'path': 'parts'}, 'aggs': {'b': {'terms': {'field': 'parts.name'}}}}}}
      cardinality of a unique field = {FILTER, 'aggs': {'a': {'cardinality': {'field': 'id'}}}}
      percentiles = {FILTER, 'aggs': {'a': {'percentiles': {'field': 'price'}}}}
      composite = {FILTER, 'aggs': {'a': {'composite': {'sources': [{'c': {'terms': {'field': 'city'}}}, {'d': {'date_histogram': {'field': 'posted', 'calendar_interval': 'month'}}}]}}}}
      geotile_grid with geo_centroid = {FILTER, 'aggs': {'a': {'geotile_grid': {'field': 'location', 'precision': 10}, 'aggs': {'b': {'geo_centroid': {'field': 'location'}}}}}}
      rescore = {'query': {'match': {'title': 'WORD bekas'}}, 'rescore': {'window_size': 50, 'query': {'rescore_query': {'match_phrase': {'body': 'WORD bekas'}}}}}
      more_like_this = {'query': {'more_like_this': {'fields': ['title'], 'like': 'WORD bekas baru', 'min_term_freq': 1}}}
      distance_feature = {'query': {'bool': {'must': {'match': {'title': 'WORD'}}, 'should': {'distance_feature': {'field': 'posted', 'origin': '2025-07-01', 'pivot': '7d'}}}}}
      terms with top_hits = {FILTER, 'aggs': {'a': {'terms': {'field': 'city'}, 'aggs': {'b': {'top_hits': {'size': 1, 'sort': {'price': 'asc'}}}}}}}
      """;

  private static final List<String> WORDS =
      List.of("sepatu", "murah", "kamera", "celana", "pendek");

  @Test
  void countsTheSameMatchesAsThePeer() {
    List<SearchServer> servers =
        Stream.of("wulan.timing.url", SearchServer.PEER_PROPERTY)
            .map(name -> new SearchServer(URI.create(System.getProperty(name))))
            .toList();
    Map<String, String> rows = new LinkedHashMap<>();
    for (int documentCount : DOCUMENT_COUNTS) {
      String index = "wulan-test-timing-" + documentCount;
      List<ObjectNode> documents =
          IntStream.range(0, documentCount)
              .mapToObj(new RandomRequests(1)::createDocument)
              .toList();
      servers.parallelStream()
          .forEach(
              server ->
                  server.loadIndex(
                      index, RandomRequests.createIndexDefinition(SHARD_COUNT), documents));
      // The first pass warms up both servers.
      FEATURES.lines().forEach(line -> measureFeature(servers, index, line.split(" = ")[1]));
      FEATURES
          .lines()
          .map(line -> line.split(" = "))
          .forEach(
              parts ->
                  rows.merge(parts[0], measureFeature(servers, index, parts[1]), String::concat));
    }
    rows.forEach((feature, cells) -> System.out.println("| " + feature + " |" + cells));
  }

  /** Returns a table cell with the median milliseconds of each server. */
  private static String measureFeature(List<SearchServer> servers, String index, String template) {
    long[][] nanos = new long[servers.size()][ROUND_COUNT];
    for (int round = 0; round < ROUND_COUNT; round++) {
      String body =
          template
              .replace("FILTER", "'size': 0, 'query': {'range': {'price': {'gte': NUMBER}}}")
              .replace("WORD", WORDS.get(round % WORDS.size()))
              .replace("NUMBER", Integer.toString(400 + round % 200))
              .replace('\'', '"');
      Set<String> totals = new HashSet<>();
      for (int i = 0; i < servers.size(); i++) {
        long startNanos = System.nanoTime();
        JsonNode response =
            servers.get(i).sendRequest("POST", "/" + index + "/_search?request_cache=false", body);
        nanos[i][round] = System.nanoTime() - startNanos;
        totals.add(response.required("hits").at("/total/value").asText());
      }
      assertThat(totals).as(body).hasSize(1);
    }
    Arrays.stream(nanos).forEach(Arrays::sort);
    return Arrays.stream(nanos)
        .map(times -> String.format(Locale.ROOT, " %.1f |", (double) times[ROUND_COUNT / 2] / 1e6))
        .collect(Collectors.joining());
  }
}
