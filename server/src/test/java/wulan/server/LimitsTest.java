package wulan.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.Json;
import wulan.server.launcher.ClusterLauncher;
import wulan.server.launcher.ClusterOptions;
import wulan.server.launcher.Manifest;
import wulan.server.launcher.NodeProcess;

/** Exceeds each limit of a node process with a 512 MB heap, which must keep serving. */
class LimitsTest {
  private static final int MEGABYTE = 1 << 20;
  private static final int LISTING_COUNT = 20_000;
  private static final int MAX_CONNECTION_COUNT = 100;
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private static Manifest manifest;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws Exception {
    ClusterOptions options = new ClusterOptions();
    options.directory = directory;
    options.masterCount = 0;
    options.dataNodeCount = 1;
    options.heapSize = "512m";
    options.processorCount = 2;

    options.firstHttpPort = TestCluster.findFreePortRange(1);
    manifest = ClusterLauncher.startCluster(options);
    assertSuccess(
        sendRequest(
            "PUT",
            "/_cluster/settings",
            "{\"persistent\":{\"http.max_connections\":" + MAX_CONNECTION_COUNT + "}}"));
    sendRequest("PUT", "/repeats/_doc/1?refresh", "{\"text\":\"" + "a ".repeat(50_000) + "\"}");
    assertSuccess(
        sendRequest(
            "PUT",
            "/cars",
            "{\"mappings\": {\"properties\": {\"seller\": {\"type\": \"keyword\"}}}}"));
    assertSuccess(
        sendRequest(
            "POST",
            "/cars/_bulk?refresh",
            joinItems(
                LISTING_COUNT,
                "",
                i -> "{\"index\":{}}\n{\"seller\":\"s%d\",\"price\":%d}\n".formatted(i, i))));
  }

  @AfterAll
  static void stopNode() {
    manifest.killAll();
  }

  @AfterEach
  void assertNodeKeepsServing() throws Exception {
    NodeProcess node = manifest.nodes().getFirst();
    boolean running = node.findProcess().isPresent();
    String log = Files.readString(Path.of(node.logFile()));
    if (!running) {
      // Keeps one failure from failing all later tests.
      node.awaitExit();
      node.startProcess();
      TestCluster.waitUntil(
          () ->
              sendAsync("GET", "/cars/_count", new byte[0], "identity")
                  .handle((response, _) -> response != null && response.statusCode() == 200)
                  .join());
    }
    assertThat(running)
        .as(
            "whether the node runs; its log ends with: %s",
            log.substring(Math.max(0, log.length() - 300)))
        .isTrue();
    assertThat(Json.parseJson(sendRequest("GET", "/cars/_count", "").body()).path("count").asInt())
        .isEqualTo(LISTING_COUNT);
    TestCluster.waitUntil(
        () -> sendRequest("PUT", "/notes/_doc/1", "{\"text\": \"served\"}").statusCode() < 300);
  }

  static Stream<Arguments> listExcessiveRequests() {
    String search = "/cars/_search";
    return Stream.of(
        Arguments.of(
            "JSON depth",
            "/deep/_doc",
            "{\"a\":" + "[".repeat(10_000) + "]".repeat(10_000) + "}",
            "100"),
        Arguments.of(
            "query depth",
            search,
            "{\"query\":"
                + "{\"bool\":{\"must\":".repeat(101)
                + "{\"match_all\":{}}"
                + "}}".repeat(101)
                + "}",
            "100"),
        Arguments.of(
            "clauses",
            search,
            "{\"query\":{\"bool\":{\"should\":["
                + joinItems(1_025, ",", i -> "{\"term\":{\"seller\":\"s" + i + "\"}}")
                + "]}}}",
            "1024"),
        Arguments.of(
            "terms",
            search,
            "{\"query\":{\"terms\":{\"price\":["
                + joinItems(65_537, ",", Integer::toString)
                + "]}}}",
            "65536"),
        Arguments.of(
            "buckets",
            search,
            "{\"aggs\":{\"a\":{\"histogram\":{\"field\":\"price\",\"interval\":0.0001}}}}",
            "65535"),
        Arguments.of(
            "from + size", search, "{\"from\":9991,\"size\":10}", "index.max_result_window"),
        Arguments.of(
            "fields",
            "/wide/_doc",
            "{" + joinItems(1_001, ",", i -> "\"f" + i + "\":1") + "}",
            "1000"),
        Arguments.of(
            "highlight tags",
            "/repeats/_search",
            "{\"query\":{\"match\":{\"text\":\"a\"}},\"highlight\":{\"pre_tags\":[\""
                + "x".repeat(50_000)
                + "\"],\"post_tags\":[\"\"],\"fields\":{\"text\":{\"number_of_fragments\":0}}}}",
            "http.max_response_size"),
        Arguments.of("ID length", "/notes/_doc/" + "i".repeat(513), "{}", "512"),
        Arguments.of(
            "aggregation memory",
            search,
            "{\"aggs\":{\"a\":{\"terms\":{\"field\":\"seller\",\"size\":20000},\"aggs\":{"
                + joinItems(
                    900,
                    ",",
                    i ->
                        "\"m"
                            + i
                            + "\":{\"cardinality\":{\"field\":\"price\",\"precision_threshold\":40000}}")
                + "}}}}",
            "search.max_"),
        Arguments.of(
            "wildcard length",
            search,
            "{\"query\":{\"wildcard\":{\"seller\":\"" + "*a".repeat(100_000) + "\"}}}",
            "1000"),
        Arguments.of(
            "wildcard automaton size",
            search,
            "{\"query\":{\"wildcard\":{\"seller\":\"*a" + "?".repeat(500) + "\"}}}",
            "10000 effort"));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listExcessiveRequests")
  void refusesRequestAndNamesLimit(
      String limitName, String path, String body, String expectedText) {
    HttpResponse<String> response = sendRequest("POST", path, body);
    assertThat(response.statusCode()).as(limitName).isBetween(400, 499);
    assertThat(response.body()).contains(expectedText);
  }

  @ParameterizedTest(name = "Content-Encoding: {0}")
  @ValueSource(strings = {"identity", "gzip"})
  void refusesBodyOver100Megabytes(String encoding) throws IOException {
    byte[] body = encoding.equals("gzip") ? compressSpaces(1_024) : new byte[101 * MEGABYTE];
    HttpResponse<String> response = sendAsync("POST", "/notes/_bulk", body, encoding).join();
    assertThat(response.statusCode()).isEqualTo(413);
    assertThat(response.body()).contains("http.max_request_memory");
  }

  @Test
  void closesConnectionsOverLimit() throws Exception {
    URI uri = URI.create(manifest.nodes().getFirst().http());
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() <= MAX_CONNECTION_COUNT) {
        sockets.add(new Socket(uri.getHost(), uri.getPort()));
      }
      sockets.getLast().setSoTimeout(30_000);
      assertThat(sockets.getLast().getInputStream().read()).isEqualTo(-1);
    } finally {
      IOUtils.close(sockets);
    }
    TestCluster.waitUntil(
        () ->
            sendAsync("GET", "/", new byte[0], "identity")
                .handle((response, _) -> response != null)
                .join());
  }

  @Test
  void refusesScrollsOverLimitUntilTheyAreCleared() {
    for (int i = 0; i < 1_000; i++) {
      assertSuccess(sendRequest("POST", "/cars/_search?scroll=10m&size=1", ""));
    }
    HttpResponse<String> response = sendRequest("POST", "/cars/_search?scroll=10m&size=1", "");
    assertThat(response.statusCode()).isEqualTo(429);
    assertThat(response.body()).contains("search.max_open_scroll_context");
    assertSuccess(sendRequest("DELETE", "/_search/scroll/_all", ""));
    assertSuccess(sendRequest("POST", "/cars/_search?scroll=1s&size=1", ""));
    assertSuccess(sendRequest("DELETE", "/_search/scroll/_all", ""));
  }

  /** Checks the accounts against the real heap: each request alone takes a good part of it. */
  @Test
  void servesOrRefusesAMixOfExpensiveSearches() {
    assertSuccess(
        sendRequest(
            "PUT",
            "/cars/_mapping",
            "{\"properties\":{"
                + joinItems(300, ",", i -> "\"k" + i + "\":{\"type\":\"keyword\"}")
                + "}}"));
    String missing = "x".repeat(10_000);
    String words = joinItems(3_000, " ", i -> "w" + i);
    List<List<String>> requests =
        List.of(
            List.of("/cars/_search", "{'from':9990,'sort':[{'k0':{'missing':'" + missing + "'}}]}"),
            List.of(
                "/cars/_search",
                "{'aggs':{'a':{'terms':{'field':'seller','size':5000},'aggs':{'b':{'terms':{'field':'k0','missing':'"
                    + missing
                    + "'}}}}}}"),
            List.of(
                "/cars/_search",
                "{'query':{'multi_match':{'fields':['k*'],'query':'" + missing.repeat(50) + "'}}}"),
            List.of(
                "/cars/_search",
                "{'query':{'more_like_this':{'fields':['k*'],'analyzer':'standard','like':'"
                    + words
                    + "'}}}"),
            List.of(
                "/cars/_search?scroll=10m",
                "{'query':{'terms':{'seller':["
                    + joinItems(60_000, ",", i -> "'s" + i + "'")
                    + "]}}}"),
            List.of(
                "/_analyze",
                "{'tokenizer':'path_hierarchy','text':'" + "/abcd".repeat(8_000) + "'}"));
    for (int round = 0; round < 2; round++) {
      List<CompletableFuture<HttpResponse<String>>> responses =
          IntStream.range(0, 4 * requests.size())
              .mapToObj(i -> requests.get(i % requests.size()))
              .map(
                  request ->
                      sendAsync(
                          "POST",
                          request.getFirst(),
                          request.getLast().replace('\'', '"').getBytes(UTF_8),
                          "identity"))
              .toList();
      assertThat(responses).map(response -> response.join().statusCode()).isSubsetOf(200, 400, 429);
    }
    assertSuccess(sendRequest("DELETE", "/_search/scroll/_all", ""));
  }

  /** The request line, and the prefix, repeated element and suffix of the body. */
  static Stream<Arguments> listLargeBodies() {
    return Stream.of(
        Arguments.of(
            "bulk of 1 KB documents",
            "/large/_bulk",
            "",
            "{\"index\":{}}\n{\"text\":\"" + "sepeda ".repeat(140) + "\"}\n",
            ""),
        Arguments.of(
            "bulk of documents with many values",
            "/large/_bulk",
            "",
            "{\"index\":{}}\n{\"n\":[" + "1,".repeat(100_000) + "1]}\n",
            ""),
        Arguments.of("bulk of empty documents", "/large/_bulk", "", "{\"index\":{}}\n{}\n", ""),
        Arguments.of("bulk of invalid items", "/large/_bulk", "", "{\"delete\":{}}\n", ""),
        Arguments.of("document with many values", "/large/_doc", "{\"n\":[", "1,", "1]}"),
        Arguments.of(
            "update with many objects", "/notes/_update/1", "{\"doc\":{\"o\":[", "{},", "{}]}}"),
        Arguments.of("search with many objects", "/cars/_search", "{\"sort\":[", "{},", "{}]}"),
        Arguments.of("multi-get", "/cars/_mget", "{\"ids\":[", "\"1\",", "\"1\"]}"),
        Arguments.of("multi-search", "/cars/_msearch", "", "{}\n{}\n", ""));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listLargeBodies")
  void servesOrRefusesLargeBodies(
      String name, String path, String prefix, String element, String suffix) {
    for (int megabytes : new int[] {90, 12, 1}) {
      byte[] body =
          (prefix + element.repeat(megabytes * MEGABYTE / element.length()) + suffix)
              .getBytes(UTF_8);
      List<CompletableFuture<HttpResponse<String>>> responses =
          IntStream.range(0, 4).mapToObj(_ -> sendAsync("POST", path, body, "identity")).toList();
      assertThat(responses.stream().map(response -> response.join().statusCode()))
          .as("%s, %s MB, concurrent", name, megabytes)
          .allMatch(status -> status < 500);
      assertThat(sendAsync("POST", path, body, "identity").join().statusCode())
          .as("%s, %s MB, alone", name, megabytes)
          .isLessThan(500);
    }
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listRequestsWithExcessiveResponses")
  void refusesResponseThatDoesNotFitInHeap(String path, String body) {
    createScans();
    HttpResponse<String> response = sendRequest("POST", path, body);
    assertThat(response.statusCode()).isLessThan(500);
    assertThat(response.body().contains("http.max_response_size")).isTrue();
  }

  static Stream<Arguments> listRequestsWithExcessiveResponses() {
    String ids = "{\"ids\":[" + joinItems(1_000, ",", i -> "\"" + i % 300 + "\"") + "]}";
    return Stream.of(
        Arguments.of("/scans/_mget", ids),
        Arguments.of("/scans/_mget?realtime=false", ids),
        Arguments.of("/scans/_search", "{\"size\":300}"),
        Arguments.of("/cars/_search?size=10000", createHighlightSearch()),
        Arguments.of(
            "/scans/_search?size=300&_source=false",
            "{\"collapse\":{\"field\":\"id\",\"inner_hits\":{\"name\":\"all\"}}}"),
        Arguments.of("/scans/_msearch", "{}\n{\"size\":1}\n".repeat(1_000)));
  }

  @Test
  void executesBulkThatRewritesMoreThanTheHeap() {
    assertSuccess(sendRequest("PUT", "/manuals", "{\"mappings\":{\"dynamic\":false}}"));
    sendRequest("PUT", "/manuals/_doc/1", "{\"data\":\"" + "x".repeat(MEGABYTE) + "\"}");
    String updates =
        joinItems(
            1_000, "", i -> "{\"update\":{\"_id\":\"1\"}}\n{\"doc\":{\"price\":" + i + "}}\n");
    List<Integer> statuses =
        Json.parseJson(sendRequest("POST", "/manuals/_bulk?timeout=10m", updates).body())
            .path("items")
            .valueStream()
            .map(item -> item.at("/update/status").asInt())
            .toList();
    assertThat(statuses).hasSize(1_000).containsOnly(200);
    assertThat(
            Json.parseJson(sendRequest("GET", "/manuals/_source/1", "").body())
                .path("price")
                .asInt())
        .isEqualTo(999);
  }

  static Stream<Arguments> listRequestsWithLargeResponses() {
    String ids = "{\"ids\":[" + joinItems(25, ",", i -> "\"" + i + "\"") + "]}";
    return Stream.of(
        Arguments.of("/scans/_search?size=25", ""),
        Arguments.of("/scans/_search?size=25&pretty&filter_path=-took", ""),
        Arguments.of("/scans/_search?size=0", "{\"aggs\":{\"a\":{\"top_hits\":{\"size\":25}}}}"),
        Arguments.of("/cars/_search?size=250", createHighlightSearch()),
        Arguments.of("/scans/_mget", ids),
        Arguments.of("/scans/_mget?realtime=false", ids),
        Arguments.of("/scans/_msearch", "{}\n{\"size\":1}\n".repeat(25)));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listRequestsWithLargeResponses")
  void rejectsLargeResponsesWhileOthersAreUnread(String path, String body) throws Exception {
    createScans();
    URI uri = URI.create(manifest.nodes().getFirst().http());
    byte[] request =
        "POST %s HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(path, body.length(), body)
            .getBytes(UTF_8);
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < 30) {
        sockets.add(new Socket(uri.getHost(), uri.getPort()));
        sockets.getLast().setSoTimeout(120_000);
        sockets.getLast().getOutputStream().write(request);
      }
      for (Socket socket : sockets) {
        assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
            .isIn("HTTP/1.1 200", "HTTP/1.1 429");
      }
      assertSuccess(sendRequest("GET", "/cars/_search", ""));
    } finally {
      IOUtils.close(sockets);
    }
    TestCluster.waitUntil(() -> sendRequest("POST", path, body).body().length() > 23 * MEGABYTE);
  }

  @Test
  void executesUpdatesOfManyShardsThatRewriteMoreThanTheHeap() {
    assertSuccess(
        sendRequest(
            "PUT",
            "/catalogs",
            "{\"settings\":{\"number_of_shards\":24},\"mappings\":{\"dynamic\":false}}"));
    for (int id = 0; id < 40; id++) {
      sendRequest("PUT", "/catalogs/_doc/" + id, "{\"data\":\"" + "x".repeat(MEGABYTE) + "\"}");
    }
    String updates =
        joinItems(
            1_000,
            "",
            i -> "{\"update\":{\"_id\":\"%d\"}}\n{\"doc\":{\"price\":%d}}\n".formatted(i % 40, i));
    assertThat(
            Json.parseJson(sendRequest("POST", "/catalogs/_bulk?timeout=10m", updates).body())
                .findValuesAsText("status"))
        .hasSize(1_000)
        .containsOnly("200");
    assertSuccess(sendRequest("DELETE", "/catalogs", ""));
  }

  static Stream<Arguments> listLimitSettings() {
    return Stream.of(
        Arguments.of(
            "search.max_buckets",
            3,
            "/cars/_search",
            "{\"aggs\":{\"a\":{\"terms\":{\"field\":\"seller\"}}}}"),
        Arguments.of(
            "indices.query.bool.max_clause_count", 2, "/cars/_search?q=seller:(a+OR+b+OR+c)", ""),
        Arguments.of(
            "search.max_pattern_length",
            2,
            "/cars/_search",
            "{\"query\":{\"prefix\":{\"seller\":\"abc\"}}}"),
        Arguments.of("search.max_open_scroll_context", 0, "/cars/_search?scroll=1ms", ""),
        Arguments.of("document.max_id_bytes", 2, "/notes/_doc/abc", "{}"),
        Arguments.of("document.max_multi_get_count", 1, "/cars/_mget", "{\"ids\":[1,2]}"),
        Arguments.of(
            "http.max_json_depth",
            10,
            "/notes/_doc/2",
            "{\"n\":" + "[".repeat(10) + "]".repeat(10) + "}"),
        Arguments.of("http.max_response_size", "1mb", "/cars/_search?size=10000", ""),
        Arguments.of(
            "http.max_response_size",
            "1mb",
            "/cars/_search?size=0",
            "{\"aggs\":{\"empty\":{\"histogram\":{\"field\":\"absent\",\"interval\":1,\"extended_bounds\":{\"min\":0,\"max\":9000}},\"aggs\":{\"a\":{\"extended_stats\":{\"field\":\"price\"}}}}}}"),
        Arguments.of("http.max_response_memory", "1mb", "/cars/_search?size=10000", ""));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listLimitSettings")
  void appliesLimitFromClusterSetting(String key, Object value, String path, String body) {
    String update = "{\"transient\":{\"" + key + "\":%s}}";
    assertSuccess(sendRequest("PUT", "/_cluster/settings", update.formatted("\"" + value + "\"")));
    HttpResponse<String> refusal = sendRequest("POST", path, body);
    assertSuccess(sendRequest("PUT", "/_cluster/settings", update.formatted("null")));
    assertThat(refusal.statusCode()).isBetween(400, 499);
    assertThat(refusal.body()).contains(key);
    assertThat(sendRequest("POST", path, body).statusCode()).isBetween(200, 201);
  }

  @Test
  void sortsTableByRepeatedColumn() {
    assertSuccess(sendRequest("PUT", "/repeated", "{\"settings\":{\"number_of_shards\":2}}"));
    assertSuccess(sendRequest("GET", "/_cat/shards?s=" + "i,".repeat(8_100) + "i", ""));
  }

  @Test
  void servesBulkOf40Megabytes() {
    String item = "{\"index\":{}}\n{\"text\":\"" + "sepeda ".repeat(140) + "\"}\n";
    assertSuccess(
        sendRequest(
            "POST", "/large/_bulk?filter_path=errors", item.repeat(40 * MEGABYTE / item.length())));
  }

  @Test
  void refusesResponsesWithTooManySourceBytes() {
    String item = "{\"index\":{\"_id\":\"%d\"}}\n{\"text\":\"" + "a".repeat(MEGABYTE) + "\"}\n";
    assertSuccess(sendRequest("PUT", "/photos", "{\"mappings\": {\"enabled\": false}}"));
    for (int firstId : new int[] {0, 40}) {
      assertSuccess(
          sendRequest(
              "POST",
              "/photos/_bulk?refresh",
              joinItems(40, "", i -> item.formatted(firstId + i))));
    }
    assertSuccess(sendRequest("POST", "/photos/_flush", ""));
    assertSuccess(sendRequest("POST", "/photos/_search?size=80&_source=false", ""));

    assertThat(
            List.of(
                sendRequest("POST", "/photos/_search?size=80", ""),
                sendRequest(
                    "POST",
                    "/photos/_mget",
                    "{\"ids\":[" + joinItems(2_000, ",", _ -> "\"0\"") + "]}"),
                sendRequest("POST", "/photos/_msearch", "{}\n{}\n".repeat(100))))
        .extracting(
            response ->
                response.statusCode() < 500 && response.body().contains("http.max_response_size"))
        .containsExactly(true, true, true);
  }

  /** Returns a search in which the highlight of each hit has 100,000 characters. */
  private static String createHighlightSearch() {
    return """
   {"query": {"prefix": {"seller": "s"}},
    "highlight": {"pre_tags": ["%s"], "post_tags": [""], "fields": {"seller": {}}}}
   """
        .formatted("x".repeat(100_000));
  }

  private static void createScans() {
    if (sendRequest("GET", "/scans", "").statusCode() == 404) {
      assertSuccess(
          sendRequest(
              "PUT",
              "/scans",
              "{\"mappings\":{\"dynamic\":false,\"properties\":{\"id\":{\"type\":\"long\"}}}}"));
      for (int i = 0; i < 300; i++) {
        String scan = "{\"id\":" + i + ",\"data\":\"" + "x".repeat(2 * MEGABYTE) + "\"}";
        assertThat(sendRequest("PUT", "/scans/_doc/" + i, scan).statusCode()).isEqualTo(201);
      }
      assertSuccess(sendRequest("POST", "/scans/_refresh", ""));
    }
  }

  private static byte[] compressSpaces(int megabytes) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    byte[] spaces = " ".repeat(MEGABYTE).getBytes(UTF_8);
    try (GZIPOutputStream gzip = new GZIPOutputStream(output)) {
      for (int i = 0; i < megabytes; i++) {
        gzip.write(spaces);
      }
    }
    return output.toByteArray();
  }

  private static String joinItems(int count, String separator, IntFunction<String> createItem) {
    return IntStream.range(0, count).mapToObj(createItem).collect(Collectors.joining(separator));
  }

  private static void assertSuccess(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response::body).isEqualTo(200);
  }

  private static HttpResponse<String> sendRequest(String method, String path, String body) {
    return sendAsync(method, path, body.getBytes(UTF_8), "identity").join();
  }

  private static CompletableFuture<HttpResponse<String>> sendAsync(
      String method, String path, byte[] body, String encoding) {
    return CLIENT.sendAsync(
        HttpRequest.newBuilder(URI.create(manifest.nodes().getFirst().http() + path))
            .timeout(Duration.ofMinutes(2))
            .header("Content-Type", "application/json")
            .header("Content-Encoding", encoding)
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
