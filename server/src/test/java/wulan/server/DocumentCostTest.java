package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.runtime.Json;
import wulan.server.launcher.ClusterLauncher;
import wulan.server.launcher.ClusterOptions;
import wulan.server.launcher.Manifest;

/** A node process with a 512 MB heap and many write threads indexes whatever it acknowledges. */
class DocumentCostTest {
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final String DEFINITION =
      """
      {'settings': {'number_of_shards': %d, 'number_of_replicas': 0, 'max_ngram_diff': 7, 'analysis': {
         'tokenizer': {'grams': {'type': 'ngram', 'min_gram': 3, 'max_gram': 10}},
         'analyzer': {'grams': {'tokenizer': 'grams'}}}},
       'mappings': {'properties': {'text': {'type': 'text', 'analyzer': 'grams'}, 'variants': {'type': 'nested'}}}}""";
  private static final String VARIANTS =
      "'variants':[" + String.join(",", Collections.nCopies(9000, "{'a':1}")) + "]";
  private static final String FIELDS =
      IntStream.range(0, 900).mapToObj(i -> "'f" + i + "':1").collect(Collectors.joining(","));

  private static Manifest manifest;

  private final Random random = new Random(1);

  @BeforeAll
  static void startNode(@TempDir Path directory) throws Exception {
    ClusterOptions options = new ClusterOptions();
    options.directory = directory;
    options.masterCount = 0;
    options.dataNodeCount = 1;
    options.heapSize = "512m";
    options.processorCount = 16;
    options.firstHttpPort = TestCluster.findFreePortRange(1);
    manifest = ClusterLauncher.startCluster(options);
  }

  @AfterAll
  static void stopNode() {
    manifest.killAll();
  }

  private static JsonNode sendRequest(String method, String path, String body)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(manifest.nodes().getFirst().http() + path))
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
            .build();
    HttpResponse<String> response = CLIENT.send(request, HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Json.parseJson(response.body());
  }

  /** Writes one document for each of {@code members}, and returns the items of the response. */
  private static JsonNode loadIndex(String name, int shardCount, List<String> members)
      throws IOException, InterruptedException {
    sendRequest("PUT", "/" + name, DEFINITION.formatted(shardCount));
    String body =
        IntStream.range(0, members.size())
            .mapToObj(i -> "{'index':{'_id':" + i + "}}\n{" + members.get(i) + "}\n")
            .collect(Collectors.joining());
    return sendRequest("POST", "/" + name + "/_bulk", body).path("items");
  }

  private static void assertFlushedCount(String name, int expectedCount) throws Exception {
    assertThat(sendRequest("POST", "/" + name + "/_flush", "").at("/_shards/failed").asInt(-1))
        .isZero();
    assertThat(sendRequest("GET", "/" + name + "/_count", "").path("count").asInt())
        .isEqualTo(expectedCount);
    sendRequest("DELETE", "/" + name, "");
  }

  private String createImageText(int byteCount) {
    byte[] image = new byte[byteCount];
    random.nextBytes(image);
    return "'text':'" + Base64.getEncoder().encodeToString(image) + "'";
  }

  @Test
  void refusesOnlyTheCostlyDocumentsOfABulkRequest() throws Exception {
    JsonNode items =
        loadIndex(
            "refused",
            1,
            List.of(createImageText(2_000_000), VARIANTS + "," + FIELDS, createImageText(1000)));

    assertThat(items.findValuesAsText("status")).containsExactly("400", "400", "201");
    assertThat(items.findValuesAsText("reason"))
        .allMatch(reason -> reason.contains("[document.max_indexing_memory]"));
    assertFlushedCount("refused", 1);
  }

  @Test
  void indexesDocumentsNearTheLimitOnManyShardsAtOnce() throws Exception {
    List<String> members = Stream.generate(() -> createImageText(64_000)).limit(24).toList();

    assertThat(loadIndex("concurrent", 24, members).findValuesAsText("status")).containsOnly("201");
    assertFlushedCount("concurrent", members.size());
  }

  @Test
  void indexesManyFieldsAfterManyNestedObjects() throws Exception {
    List<String> members =
        Stream.concat(Collections.nCopies(30, VARIANTS).stream(), Stream.of(FIELDS)).toList();

    assertThat(loadIndex("sparse", 1, members).findValuesAsText("status")).containsOnly("201");
    assertFlushedCount("sparse", members.size());
  }
}
