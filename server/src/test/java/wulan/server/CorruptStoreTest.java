package wulan.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bytes of a shard's files change while its store is open. */
class CorruptStoreTest {
  private static final int DOCUMENT_COUNT = 50;

  /** Starts a segment file, and is followed by its index. */
  private static final String SEGMENT_HEADER = "WulanSegment";

  private static final String SOURCE_42 = "{\"title\":\"motor 42";

  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 2);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void lastCopyRepairsItselfWhenAFileCopyFails() throws Exception {
    int primary = createIndex(0);
    rollOverWal();
    corruptFile(primary, "WulanCommit", 16, 1);
    corruptFile(primary, SEGMENT_HEADER, 60, 1);
    cluster.sendOk("PUT", "/ads/_settings", "{\"number_of_replicas\": 1}");
    cluster.waitForGreen();
    assertBothCopiesAnswer();
  }

  @Test
  void getOfACorruptRecordIsAnsweredByTheOtherCopy() throws Exception {
    Path file = corruptFile(createIndex(1), SOURCE_42, 12, 1);
    assertThat(cluster.sendOk("GET", "/ads/_doc/42", null).at("/_source/title").asText())
        .isEqualTo("motor 42");
    assertCopyIsRebuilt(file);
  }

  @Test
  void searchOfACorruptRecordRebuildsTheCopy() throws Exception {
    int replica = 1 - createIndex(1);
    Path file = corruptFile(replica, SOURCE_42, 12, 1);
    assertCompleteAnswer(replica, "_local");
    assertCopyIsRebuilt(file);
  }

  /** The index has several blocks, so that the search is the first to read the corrupt one. */
  @Test
  void searchOfACorruptIndexBlockRebuildsTheCopy() throws Exception {
    int replica = 1 - createIndex(1);
    cluster.sendOk(
        "POST",
        "/ads/_bulk?refresh=true",
        IntStream.range(0, 10_000)
            .mapToObj("{\"index\":{}}\n{\"title\":\"bike %d\"}\n"::formatted)
            .collect(Collectors.joining()));
    cluster.sendOk("POST", "/ads/_forcemerge?max_num_segments=1", null);
    cluster.sendOk("POST", "/ads/_flush", null);
    Path file = corruptFile(replica, SEGMENT_HEADER, 52, 300_000);
    assertCompleteAnswer(replica, "_local");
    assertCopyIsRebuilt(file);
  }

  /** The request's search is the first to read the corrupt blocks, on the only copy it may use. */
  @Test
  void deleteByQueryOverCorruptIndexBlocksDeletesOnlyMatches() throws Exception {
    int replica = 1 - createIndex(1);
    cluster.sendOk(
        "POST",
        "/ads/_bulk?refresh=true",
        IntStream.range(0, 10_000)
            .mapToObj(i -> "{\"index\":{}}\n{\"price\":%d}\n".formatted(500 + i * 1_000_003L))
            .collect(Collectors.joining()));
    cluster.sendOk("POST", "/ads/_forcemerge?max_num_segments=1", null);
    cluster.sendOk("POST", "/ads/_flush", null);
    Path file = corruptFile(replica, SEGMENT_HEADER, 52, 300_000);
    String body = "{\"query\":{\"range\":{\"price\":{\"lt\":1000}}}}";

    JsonNode result =
        cluster.sendOk(
            replica, "POST", "/ads/_delete_by_query?preference=_only_local&refresh", body);

    assertThat(result.at("/retries/bulk").asInt() + result.at("/retries/search").asInt())
        .as("the retries while the corrupt copy is rebuilt")
        .isPositive();
    assertThat(result.path("deleted").asInt()).isOne();
    assertCopyIsRebuilt(file);
    assertThat(cluster.sendOk("GET", "/ads/_count", null).path("count").asInt())
        .isEqualTo(DOCUMENT_COUNT + 9_999);
  }

  @Test
  void searchReportsAShardWithAnIncompleteDocumentUntilThatIsOverwritten() throws Exception {
    int primary = createIndex(0);
    String source = "{\"title\":\"" + "motor ".repeat(300) + "\"}";
    cluster.sendOk("PUT", "/ads/_doc/large", source);
    cluster.sendOk("POST", "/ads/_flush", null);
    cluster.sendOk("POST", "/ads/_update/large", "{\"doc\":{\"price\":2}}");
    Path index =
        listDirectory(cluster.getDataDirectory(primary).resolve("shards"))
            .getFirst()
            .resolve("index");
    Path values =
        listDirectory(index).stream()
            .filter(file -> file.toString().contains("/values-"))
            .findAny()
            .orElseThrow();
    cluster.stopNode(primary);
    byte[] content = Files.readAllBytes(values);
    content[30] ^= 1;
    Files.write(values, content);
    cluster.startNode(primary);

    TestCluster.waitUntil(
        () ->
            cluster
                .sendRequest("GET", "/ads/_count?q=title:motor", null)
                .body()
                .contains("document [large] is not fully indexed"));
    for (String body :
        List.of(
            "{'query':{'bool':{'must_not':{'term':{'title':'motor'}}}}}",
            "{'query':{'exists':{'field':'title'}}}",
            "{'query':{'prefix':{'title':'mot'}}}",
            "{'query':{'match_phrase':{'title':'motor motor'}}}",
            "{'sort':['title.keyword']}",
            "{'size':0,'aggs':{'titles':{'terms':{'field':'title.keyword'}}}}")) {
      assertThat(cluster.sendRequest("POST", "/ads/_search", body.replace('\'', '"')).body())
          .as(body)
          .contains("incomplete_index_exception");
    }
    assertThat(cluster.sendOk("GET", "/ads/_count?q=price:2", null).path("count").asInt()).isOne();
    cluster.sendOk("PUT", "/ads/_doc/large", source);

    assertThat(cluster.sendOk("GET", "/ads/_count?q=title:motor", null).path("count").asInt())
        .isEqualTo(DOCUMENT_COUNT + 1);
  }

  @Test
  void restartedLastCopyRepairsItsIndexBeforeItAnswers() throws Exception {
    int primary = createIndex(0);
    cluster.stopNode(primary);
    corruptFile(primary, SEGMENT_HEADER, 52, 400);
    cluster.startNode(primary);
    cluster.waitForGreen();
    assertCompleteAnswer(primary, "_local");
  }

  @Test
  void lastCopyWithACorruptRecordServesTheOthersUntilItIsOverwritten() throws Exception {
    int primary = createIndex(0);
    rollOverWal();
    corruptFile(primary, SOURCE_42, 12, 1);
    assertThat(cluster.sendRequest("GET", "/ads/_doc/42", null).body())
        .contains("corrupt_index_exception", "[42]");
    cluster.sendOk("PUT", "/ads/_settings", "{\"number_of_replicas\": 1}");
    cluster.sendOk("PUT", "/ads/_doc/7", createSource(7));
    assertThat(cluster.sendOk("POST", "/ads/_flush", null).at("/_shards/failed").asInt()).isZero();
    assertThat(cluster.sendOk("PUT", "/ads/_doc/42", createSource(42)).get("_primary_term").asInt())
        .as("the term of a primary that has never failed")
        .isEqualTo(1);
    cluster.waitForGreen();
    assertBothCopiesAnswer();
  }

  @Test
  void lastCopyWithACorruptRecordGetsAReplica() throws Exception {
    int primary = createIndex(0);
    rollOverWal();
    corruptFile(primary, SOURCE_42, -3, 8);

    cluster.sendOk("PUT", "/ads/_settings", "{\"number_of_replicas\": 1}");
    cluster.sendOk("GET", "/_cluster/health?wait_for_active_shards=2&timeout=90s", null);
    waitForLostDocumentWarning();

    String bulk =
        "{'update':{'_id':'42'}}\n{'doc':{}}\n{'index':{'_id':'7'}}\n".replace('\'', '"')
            + createSource(7)
            + "\n";
    JsonNode items = cluster.sendOk("POST", "/ads/_bulk", bulk).path("items");
    assertThat(items.at("/0/update/error/type").asText()).isEqualTo("corrupt_index_exception");
    assertThat(items.at("/1/index/_shards/successful").asInt()).isEqualTo(2);
    assertThat(cluster.sendRequest("GET", "/ads/_doc/42", null).status()).isEqualTo(500);
    String ids =
        IntStream.range(0, DOCUMENT_COUNT)
            .mapToObj("\"%d\""::formatted)
            .collect(Collectors.joining(",", "{\"ids\":[", "]}"));
    JsonNode documents = cluster.sendOk("POST", "/ads/_mget", ids).path("docs");
    for (int id = 0; id < DOCUMENT_COUNT; id++) {
      assertThat(documents.get(id).at(id == 42 ? "/error/type" : "/_source/title").asText())
          .isEqualTo(id == 42 ? "corrupt_index_exception" : "motor " + id);
    }
    JsonNode overwrite = cluster.sendOk("PUT", "/ads/_doc/42", createSource(42));
    assertThat(overwrite.path("_version").asInt()).isEqualTo(2);
    assertThat(overwrite.path("_primary_term").asInt())
        .as("the term of a primary that has never failed")
        .isOne();
    cluster.waitForGreen();
    assertBothCopiesAnswer();
  }

  @Test
  void healthIsYellowUntilTheCorruptDocumentOfAShardWithoutReplicasIsOverwritten()
      throws Exception {
    int primary = createIndex(0);
    corruptFile(primary, SOURCE_42, 12, 1);
    assertThat(cluster.sendRequest("GET", "/ads/_doc/42", null).status()).isEqualTo(500);
    waitForLostDocumentWarning();

    cluster.sendOk("PUT", "/ads/_doc/42", createSource(42));

    cluster.waitForGreen();
    assertThat(cluster.sendOk("GET", "/_cluster/health", null).has("lost_documents")).isFalse();
  }

  private void waitForLostDocumentWarning() throws Exception {
    for (int node = 0; node < 2; node++) {
      int nodeIndex = node;
      TestCluster.waitUntil(
          () -> cluster.sendOk(nodeIndex, "GET", "/_cluster/health", null).has("lost_documents"));
      JsonNode health = cluster.sendOk(node, "GET", "/_cluster/health/ads", null);
      assertThat(health.path("status").asText()).isEqualTo("yellow");
      assertThat(health.at("/lost_documents/0/index").asText()).isEqualTo("ads");
      TestCluster.waitUntil(
          () ->
              cluster
                  .sendOk(nodeIndex, "GET", "/_ui/status", null)
                  .path("warnings")
                  .toString()
                  .contains("lost or corrupt documents: ads["));
      assertThat(cluster.sendRequest(node, "GET", "/_cat/indices/ads?h=health", null).body())
          .isEqualToIgnoringWhitespace("yellow");
      assertThat(cluster.sendRequest(node, "GET", "/_metrics", null).body())
          .contains("wulan_cluster_damaged_shards 1.0");
    }
  }

  @Test
  void lastCopyOverwritesADocumentWhoseRecordHeaderIsCorrupt() throws Exception {
    int primary = createIndex(0);
    // The header precedes the head, and ends with the head's checksum and a count.
    corruptFile(primary, SOURCE_42, -3, 1);
    assertThat(cluster.sendRequest("GET", "/ads/_doc/42", null).body()).contains("record header");

    assertThat(cluster.sendOk("PUT", "/ads/_doc/42", createSource(42)).path("_version").asInt())
        .isEqualTo(2);

    rollOverWal();
    cluster.sendOk("PUT", "/ads/_settings", "{\"number_of_replicas\": 1}");
    cluster.waitForGreen();
    assertBothCopiesAnswer();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesWithDifferentCorruptDocumentsAreRepairedFromEachOther(boolean primaryFailsFirst)
      throws Exception {
    int primary = createIndex(1);
    rollOverWal();
    // The range includes the end of the record's header.
    Path primaryFile = corruptFile(primary, SOURCE_42, -3, 8);
    Path replicaFile = corruptFile(1 - primary, createSource(7), 12, 1);

    if (primaryFailsFirst) {
      cluster.sendOk("GET", "/ads/_doc/42", null);
    } else {
      cluster.sendOk(1 - primary, "GET", "/ads/_search?q=title:7&preference=_local", null);
    }

    assertCopyIsRebuilt(primaryFailsFirst ? primaryFile : replicaFile);
    for (int id : List.of(42, 7)) {
      assertThat(cluster.sendOk("GET", "/ads/_doc/" + id, null).path("_version").asInt()).isOne();
    }
  }

  @Test
  void corruptTombstoneStillRefusesLateEventsAndAcceptsNewOnes() throws Exception {
    int primary = createIndex(0);
    cluster.sendRequest("DELETE", "/ads/_doc/sold1?version=9&version_type=external", null);
    cluster.sendOk("POST", "/ads/_forcemerge?max_num_segments=1", null);
    corruptFile(primary, "\5sold1\0\0", -8, 12);

    String event = "/ads/_doc/sold1?version_type=external&version=";
    assertThat(cluster.sendRequest("PUT", event + 8, "{}").status()).isEqualTo(409);
    assertThat(cluster.sendRequest("GET", "/ads/_doc/sold1", null).status()).isEqualTo(404);
    String reindex = "{'source':{'index':'ads'},'dest':{'index':'copy'}}".replace('\'', '"');
    assertThat(cluster.sendOk("POST", "/_reindex", reindex).path("created").asInt())
        .isEqualTo(DOCUMENT_COUNT);
    cluster.sendOk("PUT", event + 10, "{}");
    cluster.waitForGreen();
  }

  @Test
  void lostTombstoneRefusesWritesOfItsIdUntilItHasExpired() throws Exception {
    int primary = createIndex(0);
    for (String id : List.of("sold1", "sold2")) {
      cluster.sendRequest("DELETE", "/ads/_doc/" + id + "?version=9&version_type=external", null);
    }
    cluster.sendOk(
        "POST",
        "/ads/_bulk",
        IntStream.range(0, 200)
            .mapToObj(
                "{\"delete\":{\"_id\":\"%0500d\",\"version\":1,\"version_type\":\"external\"}}\n"
                    ::formatted)
            .collect(Collectors.joining()));
    cluster.sendOk("POST", "/ads/_forcemerge?max_num_segments=1", null);
    // The range is longer than the parity, which therefore restores neither of the two.
    corruptFile(primary, "\5sold1\0\0", 1, 70_000);
    cluster.sendOk("POST", "/ads/_forcemerge?max_num_segments=1", null);
    cluster.sendOk("PUT", "/ads/_doc/7", createSource(7));
    String lateEvent = "/ads/_doc/sold1?version=8&version_type=external";
    assertThat(cluster.sendRequest("PUT", lateEvent, "{}").body())
        .contains("corrupt_index_exception", "index.gc_deletes");

    cluster.sendOk("PUT", "/ads/_settings", "{\"index.gc_deletes\": \"0s\"}");

    cluster.sendOk("PUT", lateEvent, "{}");
    cluster.sendOk("POST", "/ads/_update/sold2", "{\"doc\":{},\"doc_as_upsert\":true}");
    cluster.sendOk("POST", "/ads/_forcemerge?max_num_segments=1", null);
    String reindex = "{'source':{'index':'ads'},'dest':{'index':'copy'}}".replace('\'', '"');
    assertThat(cluster.sendOk("POST", "/_reindex", reindex).path("created").asInt())
        .isEqualTo(DOCUMENT_COUNT + 2);
  }

  /** Commits one segment on each copy of a one-shard index, and returns the primary's node. */
  private int createIndex(int replicaCount) {
    cluster.sendOk(
        "PUT",
        "/_cluster/settings",
        "{\"persistent\": {\"cluster.routing.rebalance.enable\": \"none\"}}");
    cluster.sendOk("PUT", "/ads", "{\"settings\": {\"number_of_replicas\": " + replicaCount + "}}");
    cluster.waitForGreen();
    StringBuilder bulk = new StringBuilder();
    for (int id = 0; id < DOCUMENT_COUNT; id++) {
      bulk.append("{\"index\":{\"_id\":\"%d\"}}\n%s\n".formatted(id, createSource(id)));
    }
    cluster.sendOk("POST", "/ads/_bulk?refresh=true", bulk.toString());
    cluster.sendOk("POST", "/ads/_flush", null);
    String shards = cluster.sendRequest("GET", "/_cat/shards/ads?h=prirep,node", null).body();
    return shards.contains("p node-0") ? 0 : 1;
  }

  /** Writes more than each node's WAL retains, so that a new copy needs the primary's files. */
  private void rollOverWal() {
    cluster.sendOk("PUT", "/padding", "{\"mappings\": {\"dynamic\": false}}");
    String text = "x".repeat(4 << 20);
    for (int i = 0; i < 72; i++) {
      cluster.sendOk("PUT", "/padding/_doc/1", "{\"text\": \"" + i + text + "\"}");
    }
    cluster.sendOk("DELETE", "/padding", null);
  }

  /** Inverts {@code length} bytes, {@code offset} after {@code marker}, and returns their file. */
  private Path corruptFile(int node, String marker, int offset, int length) throws Exception {
    Path shards = cluster.getDataDirectory(node).resolve("shards");
    TestCluster.waitUntil(() -> listDirectory(shards).size() == 1);
    Path index = listDirectory(shards).getFirst().resolve("index");
    // The commit file, its mirror and one segment; replaced segments are deleted in the background.
    TestCluster.waitUntil(() -> listDirectory(index).size() == 3);
    for (Path file : listDirectory(index)) {
      byte[] content = Files.readAllBytes(file);
      int start = new String(content, ISO_8859_1).indexOf(marker) + offset;
      if (start >= offset) {
        IntStream.range(start, start + length).forEach(i -> content[i] = (byte) ~content[i]);
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
          channel.write(ByteBuffer.wrap(content, start, length), start);
        }
        return file;
      }
    }
    throw new AssertionError("no file of node " + node + " contains " + marker);
  }

  private void assertCopyIsRebuilt(Path corruptFile) throws Exception {
    TestCluster.waitUntil(() -> !Files.exists(corruptFile));
    cluster.waitForGreen();
    assertBothCopiesAnswer();
  }

  private void assertBothCopiesAnswer() {
    assertCompleteAnswer(0, "_only_local");
    assertCompleteAnswer(1, "_only_local");
  }

  private void assertCompleteAnswer(int node, String preference) {
    JsonNode response =
        cluster.sendOk(
            node, "GET", "/ads/_search?q=title:motor&size=100&preference=" + preference, null);
    assertThat(response.findValuesAsText("title"))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, DOCUMENT_COUNT).mapToObj(id -> "motor " + id).toList());
  }

  private static String createSource(int id) {
    return "{\"title\":\"motor " + id + "\"}";
  }

  private static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.sorted().toList();
    }
  }
}
