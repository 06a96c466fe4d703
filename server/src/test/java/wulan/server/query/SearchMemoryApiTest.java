package wulan.server.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import wulan.runtime.Json;
import wulan.server.TestCluster;

/** Small requests that need much heap are counted, under limits of a few megabytes. */
class SearchMemoryApiTest {
  private static final int CITY_COUNT = 50;
  private static final int FIELD_COUNT = 300;
  private static final int PART_COUNT = 100;
  private static final String PART = "{'text':'%s'}".formatted("zz ".repeat(100));
  private static final String LIMITS =
      "{'transient': {'http.max_response_size': %s, 'http.max_response_memory': %s}}";

  private static TestCluster cluster;

  @BeforeAll
  static void loadIndices(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 2);
    SearchServer server = new SearchServer(cluster.getUri(0));
    List<ObjectNode> listings = new ArrayList<>();
    for (int i = 0; i < 2 * CITY_COUNT * CITY_COUNT; i++) {
      ObjectNode listing =
          Json.createObject()
              .put("id", "d" + i)
              .put("number", i)
              .put("city", "c" + i % CITY_COUNT)
              .put("category", "c" + i / CITY_COUNT % CITY_COUNT);
      listing.putObject("photo").put("number", i).put("data", "x".repeat(2_000));
      listings.add(listing);
    }
    server.loadIndex(
        "listings",
        """
        {"settings": {"number_of_shards": 2, "number_of_replicas": 0},
         "mappings": {"dynamic": false, "properties": {
           "number": {"type": "long"}, "city": {"type": "keyword"}, "category": {"type": "keyword"},
           "seller": {"type": "keyword"},
           "photo": {"type": "nested", "properties": {"number": {"type": "long"}}}}}}
        """,
        listings);
    ObjectNode wideDocument = Json.createObject().put("id", "1");
    IntStream.range(0, FIELD_COUNT).forEach(i -> wideDocument.put("f" + i, "zz ".repeat(100)));
    server.loadIndex(
        "wide",
        """
        {"settings": {"number_of_shards": 1, "number_of_replicas": 0, "analysis": {
          "tokenizer": {"paths": {"type": "path_hierarchy", "reverse": true}},
          "analyzer": {"paths": {"tokenizer": "paths"}}}}}
        """,
        List.of(wideDocument));
    cluster.sendExpecting(
        200,
        "PUT",
        "/parts",
        """
        {'settings': {'number_of_shards': 1, 'number_of_replicas': 0},
         'mappings': {'properties': {'query': {'type': 'percolator'}, 'text': {'type': 'text'},
           'offers': {'type': 'nested'}}}}
        """);
    cluster.sendExpecting(
        201,
        "PUT",
        "/parts/_doc/1?refresh=true",
        "{'query':{'match':{'text':'zz'}},'offers':[%s]}".formatted(joinParts(_ -> PART)));
    cluster.sendExpecting(200, "PUT", "/_cluster/settings", LIMITS.formatted("'4mb'", "'12mb'"));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.sendExpecting(200, "PUT", "/_cluster/settings", LIMITS.formatted(null, null));
    cluster.close();
  }

  @Test
  void countsTheKeysOfACompositeAggregation() {
    new SearchServer(cluster.getUri(0))
        .loadIndex(
            "long-keys",
            "{\"settings\":{\"number_of_replicas\":0},\"mappings\":{\"properties\":{\"key\":{\"type\":\"keyword\"}}}}",
            IntStream.range(0, 100)
                .mapToObj(
                    id -> Json.createObject().put("id", id).put("key", id + "x".repeat(1_000)))
                .toList());
    String sources =
        IntStream.range(0, 30)
            .mapToObj("{'s%d':{'terms':{'field':'key'}}}"::formatted)
            .collect(Collectors.joining(","));
    String limit = "{'transient':{'search.max_aggregation_memory':%s}}";
    cluster.sendExpecting(200, "PUT", "/_cluster/settings", limit.formatted("'1500kb'"));
    try {
      assertThat(
              cluster
                  .sendExpecting(
                      429,
                      "POST",
                      "/long-keys/_search",
                      "{'size':0,'aggs':{'keys':{'composite':{'size':100,'sources':["
                          + sources
                          + "]}}}}")
                  .toString())
          .contains("search.max_aggregation_memory");
    } finally {
      cluster.sendExpecting(200, "PUT", "/_cluster/settings", limit.formatted("null"));
    }
  }

  /** The nodes' buckets have 10 MB of sources, of which the response has a twenty-fifth. */
  @Test
  void fetchesOnlyTheTopHitsOfTheBucketsInTheResponse() {
    JsonNode response =
        cluster.sendExpecting(
            200,
            "POST",
            "/listings/_search",
            """
            {'size': 3, 'highlight': {'fields': {'city': {}}},
             'aggs': {'cities': {'terms': {'field': 'city', 'order': {'last': 'desc'}}, 'aggs': {
               'last': {'max': {'field': 'number'}},
               'categories': {'terms': {'field': 'category'}, 'aggs': {
                 'listings': {'top_hits': {'size': 2, 'sort': ['number']}},
                 'photos': {'nested': {'path': 'photo'}, 'aggs': {
                   'first': {'top_hits': {'size': 1, 'sort': ['photo.number'], '_source': 'photo.number'}}}}}}}}}}
            """);
    assertThat(response.at("/_shards/failed").asInt()).isZero();
    assertThat(response.at("/hits/hits")).hasSize(3);
    assertThat(response.at("/aggregations/cities/buckets")).hasSize(10);
    for (JsonNode city : response.at("/aggregations/cities/buckets")) {
      assertThat(city.at("/categories/buckets")).hasSize(10);
      for (JsonNode category : city.at("/categories/buckets")) {
        int number = parseKey(city) + CITY_COUNT * parseKey(category);
        assertThat(category.at("/listings/hits/hits"))
            .map(hit -> hit.at("/_source/number").asInt())
            .containsExactly(number, number + CITY_COUNT * CITY_COUNT);
        assertThat(category.at("/photos/first/hits/hits/0/_source/number").asInt(-1))
            .isEqualTo(number);
      }
    }
  }

  @Test
  void failsAPageThatExceedsTheResponseSizeInsteadOfDroppingShards() {
    assertThat(cluster.sendExpecting(400, "POST", "/listings/_search", "{'size': 2500}").toString())
        .contains("http.max_response_size");
  }

  static Stream<Arguments> listExpandingRequests() {
    String words = IntStream.range(0, 2_000).mapToObj(i -> "w" + i).collect(joining(" "));
    String filters = String.join(",", Collections.nCopies(20, "'lowercase'"));
    return Stream.of(
        Arguments.of(
            "sort values",
            "/listings/_search",
            "{'from': 4990, 'sort': [{'seller': {'missing': '%s'}}]}".formatted("x".repeat(5_000))),
        Arguments.of(
            "a term for each field",
            "/wide/_search",
            "{'query': {'multi_match': {'query': '%s', 'fields': ['*.keyword']}}}"
                .formatted("x".repeat(60_000))),
        Arguments.of(
            "a term for each field of a lenient query",
            "/wide/_search",
            "{'query': {'multi_match': {'query': '%s', 'fields': ['*.keyword'], 'lenient': true}}}"
                .formatted("x".repeat(60_000))),
        Arguments.of(
            "similar text",
            "/wide/_search",
            "{'query': {'more_like_this': {'like': '%s'}}}".formatted(words)),
        Arguments.of(
            "tokens of a query",
            "/wide/_search",
            "{'query': {'match': {'f1': {'analyzer': 'paths', 'query': '%s'}}}}"
                .formatted("a/".repeat(500) + "b".repeat(30_000))),
        Arguments.of(
            "analyzed tokens",
            "/_analyze",
            "{'tokenizer': 'path_hierarchy', 'text': '%s'}".formatted("/abcdefghi".repeat(2_000))),
        Arguments.of(
            "explained stages",
            "/_analyze",
            "{'tokenizer': 'standard', 'explain': true, 'filter': [%s], 'text': '%s'}"
                .formatted(filters, words)));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listExpandingRequests")
  void rejectsARequestThatExpandsBeyondTheMemoryLimit(String name, String path, String body) {
    assertThat(cluster.sendExpecting(429, "POST", path, body).toString())
        .as(name)
        .contains("http.max_response_memory");
  }

  @Test
  void sendsOnlyTheEmptyBucketsThatCanBeInTheResponse() {
    JsonNode response =
        cluster.sendExpecting(
            200,
            "POST",
            "/listings/_search",
            """
            {'size': 0, 'aggs': {'cities': {'terms': {'field': 'city', 'min_doc_count': 0},
              'aggs': {'categories': {'terms': {'field': 'category', 'size': 2, 'min_doc_count': 0, 'include': ['c0', 'c1']},
                'aggs': {'numbers': {'terms': {'field': 'number', 'size': 4, 'min_doc_count': 0}}}}}}}}
            """);
    assertThat(response.at("/aggregations/cities/buckets/0/categories/buckets/1/numbers/buckets"))
        .map(bucket -> bucket.get("key") + ":" + bucket.get("doc_count"))
        .containsExactly("50:1", "2550:1", "0:0", "1:0");
  }

  @Test
  void countsOnlyThePassagesThatAHighlighterKeeps() {
    cluster.sendExpecting(
        200,
        "PUT",
        "/long-text",
        """
        {'settings': {'number_of_shards': 1, 'number_of_replicas': 0}, 'mappings': {'properties': {
          'text': {'type': 'text', 'term_vector': 'with_positions_offsets'}}}}
        """);
    String text = "b ".repeat(100_000) + "c " + "b ".repeat(100_000);
    cluster.sendExpecting(201, "PUT", "/long-text/_doc/1?refresh=true", "{'text':'" + text + "'}");
    String path = "/long-text/_search";
    String body =
        """
        {'_source': false, 'query': {'match': {'text': 'b c'}},
         'highlight': {'fields': {'text': {'boundary_scanner': 'word', %s}}}}
        """;

    assertThat(
            cluster
                .sendExpecting(200, "POST", path, body.formatted("'number_of_fragments': 5"))
                .at("/hits/hits/0/highlight/text"))
        .hasSize(5)
        .map(JsonNode::asText)
        .contains("<em>c</em>");
    for (String option : List.of("'number_of_fragments': 100000", "'type': 'fvh'")) {
      assertThat(cluster.sendExpecting(429, "POST", path, body.formatted(option)).toString())
          .contains("http.max_response_memory");
    }
  }

  @Test
  void countsTheEntitiesOfAnHtmlHighlight() {
    cluster.sendExpecting(
        200,
        "PUT",
        "/slashes",
        """
        {'settings': {'number_of_shards': 1, 'number_of_replicas': 0}, 'mappings': {'properties': {
          'text': {'type': 'text', 'term_vector': 'with_positions_offsets'}}}}
        """);
    cluster.sendExpecting(
        201, "PUT", "/slashes/_doc/1", "{'text': ['b " + "/".repeat(400_000) + "', 'c <&/']}");
    String path = "/slashes/_search";
    String body =
        """
        {'_source': false, 'query': {'match': {'text': '%s'}}, 'highlight': {'encoder': '%s',
         'fields': {'text': {'type': '%s', 'number_of_fragments': 0}}}}
        """;

    for (String type : List.of("unified", "plain", "fvh")) {
      cluster.sendExpecting(200, "POST", path, body.formatted("b", "default", type));
      assertThat(
              cluster
                  .sendExpecting(429, "POST", path, body.formatted("b", "html", type))
                  .toString())
          .contains("http.max_response_memory");
    }
    assertThat(
            cluster
                .sendExpecting(200, "POST", path, body.formatted("c", "html", "unified"))
                .at("/hits/hits/0/highlight/text/0")
                .asText())
        .isEqualTo("<em>c</em> &lt;&amp;&#x2F;");
  }

  @Test
  void addsUpTheHighlightsOfAllFields() {
    String body =
        """
        {'query': {'match': {'f1': 'zz'}}, 'highlight': {'require_field_match': false,
         'number_of_fragments': 0, 'pre_tags': ['%s'], 'post_tags': ['y'], 'fields': {'f*': {}}}}
        """
            .formatted("x".repeat(200));
    assertThat(cluster.sendExpecting(400, "POST", "/wide/_search", body).toString())
        .contains("http.max_response_size");
  }

  /**
   * Each part is under the limit of a response, and the whole hit is over that of the node. A hit
   * that were counted only once it is complete would get a 429, if it fitted in the heap.
   */
  @ParameterizedTest
  @MethodSource
  void addsUpThePartsOfOneHitWhileItIsFetched(String body) {
    assertThat(cluster.sendExpecting(400, "POST", "/parts/_search", body).toString())
        .contains("http.max_response_size");
  }

  static List<String> addsUpThePartsOfOneHitWhileItIsFetched() {
    String highlight = createHighlight(2_000);
    String nested =
        "{'nested':{'path':'offers','query':{'match':{'offers.text':'zz'}},'inner_hits':{%s}}}";
    String script =
        "{'script':{'source':'String s = params.s; for (int i = 0; i < 19; i++) { s += s; } return s;','params':{'s':'x'}}}";
    return List.of(
        "{'query':%s}".formatted(nested.formatted("'size':%d,%s".formatted(PART_COUNT, highlight))),
        "{'query':{'bool':{'should':[%s]}}}"
            .formatted(
                joinParts(i -> nested.formatted("'name':'n" + i + "','size':1," + highlight))),
        "{'query':{'percolate':{'field':'query','documents':[%s]}},%s}"
            .formatted(
                String.join(",", Collections.nCopies(30, "{'text':'zz'}")),
                createHighlight(500_000)),
        "{'script_fields':{%s}}"
            .formatted(
                IntStream.range(0, 32)
                    .mapToObj(i -> "'s" + i + "':" + script)
                    .collect(joining(","))));
  }

  private static String createHighlight(int tagLength) {
    return "'highlight':{'number_of_fragments':0,'pre_tags':['%s'],'post_tags':['y'],'fields':{'*':{}}}"
        .formatted("x".repeat(tagLength));
  }

  private static String joinParts(IntFunction<String> createPart) {
    return IntStream.range(0, PART_COUNT).mapToObj(createPart).collect(joining(","));
  }

  @Test
  void countsTheKeyOfAFlatObjectInEachTerm() {
    cluster.sendExpecting(
        200,
        "PUT",
        "/flat",
        """
        {'settings': {'number_of_replicas': 0},
         'mappings': {'properties': {'query': {'type': 'percolator'}, 'attributes': {'type': 'flat_object'}}}}
        """);
    String body =
        "{'query':{'terms':{'attributes.%s':%s}}}"
            .formatted("k".repeat(30_000), IntStream.range(0, 1_000).boxed().toList());

    assertThat(cluster.sendExpecting(429, "POST", "/flat/_search", body).toString())
        .contains("http.max_response_memory");
    assertThat(cluster.sendExpecting(400, "PUT", "/flat/_doc/1", body).toString())
        .contains("http.max_response_memory");
  }

  @Test
  void countsTheScoresThatEachClauseKeeps() {
    new SearchServer(cluster.getUri(0))
        .loadIndex(
            "scored",
            "{\"settings\":{\"number_of_shards\":1,\"number_of_replicas\":0}}",
            IntStream.range(0, 10_000).mapToObj(id -> Json.createObject().put("id", id)).toList());
    cluster.sendExpecting(200, "POST", "/scored/_forcemerge?max_num_segments=1", null);
    String clauses =
        IntStream.range(1, 400)
            .mapToObj("{'function_score':{'weight':%d,'min_score':0.5}}"::formatted)
            .collect(joining(","));

    assertExceedsResponseMemory(
        "/scored/_search", "{'query':{'bool':{'should':[" + clauses + "]}}}");
  }

  /** Each finished result has at least 15 MB, and the limit stops its search before that. */
  @Test
  void countsCollapseKeysAndFinishedRankingsWhileASearchRuns() {
    new SearchServer(cluster.getUri(0))
        .loadIndex(
            "grouped",
            """
            {"settings": {"number_of_shards": 1, "number_of_replicas": 0},
             "mappings": {"properties": {"group": {"type": "keyword"}}}}
            """,
            IntStream.range(0, 1_000)
                .mapToObj(
                    id -> Json.createObject().put("id", id).put("group", id + "x".repeat(15_000)))
                .toList());
    String queries = Collections.nCopies(5, "{'match_all':{}}").toString();

    assertStopsNearTheLimit("{'from':990,'collapse':{'field':'group'}}");
    assertStopsNearTheLimit(
        "{'query':{'hybrid':{'pagination_depth':220,'queries':%s}},'collapse':{'field':'group'}}"
            .formatted(queries));
  }

  private static void assertStopsNearTheLimit(String body) {
    Matcher required =
        Pattern.compile("needs at least \\[(\\d+)] bytes")
            .matcher(cluster.sendExpecting(429, "POST", "/grouped/_search", body).toString());
    assertThat(required.find()).isTrue();
    assertThat(Long.parseLong(required.group(1))).isLessThan(14_000_000);
  }

  @Test
  void rendersManyFieldCapabilitiesOffTheEventLoops() throws Exception {
    String path = "/_nodes/stats/thread_pool?filter_path=nodes.*.thread_pool.request.completed";
    long completedCount = sumCompletedTasks(path);

    cluster.sendExpecting(200, "GET", "/wide/_field_caps?fields=*", null);

    TestCluster.waitUntil(() -> sumCompletedTasks(path) > completedCount);
  }

  private static long sumCompletedTasks(String path) {
    return cluster.sendExpecting(200, "GET", path, null).findValues("completed").stream()
        .mapToLong(JsonNode::asLong)
        .sum();
  }

  @Test
  void countsTheValuesOfTermsQueries() {
    String terms = "{'terms':{'number':%s}}".formatted(Collections.nCopies(60_000, 1));

    assertExceedsResponseMemory(
        "/listings/_search",
        "{'query':{'bool':{'should':%s}}}".formatted(Collections.nCopies(8, terms)));
  }

  @Test
  void countsTheTermsOfTermVectors() {
    assertExceedsResponseMemory(
        "/wide/_termvectors",
        "{'doc':{'f0':'%s'},'per_field_analyzer':{'f0':'paths'}}"
            .formatted(("/" + "x".repeat(9)).repeat(1_500)));
  }

  private static void assertExceedsResponseMemory(String path, String body) {
    assertThat(cluster.sendExpecting(429, "POST", path, body).toString())
        .contains("http.max_response_memory");
  }

  @Test
  void countsWhatAHandlerCopiesOrReadsIntoTheBody() {
    cluster.sendExpecting(
        201,
        "PUT",
        "/parts/_doc/large?refresh=true",
        "{'views':%s}".formatted(Collections.nCopies(5_000, "{}")));
    String limit = "{'transient':{'http.max_request_memory':%s}}";
    cluster.sendExpecting(200, "PUT", "/_cluster/settings", limit.formatted("'8mb'"));
    try {
      cluster.sendExpecting(
          413,
          "POST",
          "/wide/_mtermvectors",
          "{'docs':%s,'parameters':{'doc':{'other':'%s'}}}"
              .formatted(Collections.nCopies(100, "{}"), "x".repeat(100_000)));
      String search =
          "{}\n{'query':{'percolate':{'field':'query','index':'parts','id':'large'}}}\n";
      cluster.sendExpecting(200, "POST", "/parts/_msearch", search);
      cluster.sendExpecting(413, "POST", "/parts/_msearch", search.repeat(50));
    } finally {
      cluster.sendExpecting(200, "PUT", "/_cluster/settings", limit.formatted("null"));
    }
  }

  @Test
  void refusesMappingsThatExceedTheResponseSize() {
    String properties =
        IntStream.range(0, 900)
            .mapToObj(i -> "'" + "f".repeat(1_000) + i + "': {'type': 'long'}")
            .collect(joining(","));
    for (int i = 0; i < 6; i++) {
      cluster.sendExpecting(
          200,
          "PUT",
          "/mapped-" + i,
          "{'settings': {'number_of_shards': 1, 'number_of_replicas': 0}, 'mappings': {'properties': {%s}}}"
              .formatted(properties));
    }
    cluster.sendExpecting(200, "GET", "/mapped-0/_mapping", null);
    assertThat(cluster.sendExpecting(400, "GET", "/mapped-*/_mapping", null).toString())
        .contains("http.max_response_size");
  }

  @Test
  void cutsOffTheReasonThatEachShardRepeats() {
    String body = "{'query': {'term': {'number': '%s'}}}".formatted("x".repeat(100_000));
    assertThat(cluster.sendExpecting(400, "POST", "/listings/_search", body).toString())
        .hasSizeLessThan(20_000);
  }

  private static int parseKey(JsonNode bucket) {
    return Integer.parseInt(bucket.get("key").asText().substring(1));
  }
}
