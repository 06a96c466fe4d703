package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A reindex counts each document once, also one that its script skips and that changes. */
class ReindexSkipCountTest {
  private static TestCluster cluster;
  private static int indexCount;

  private String source;
  private String copy;
  private boolean versioned;
  private int lastVersion;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void nameIndices() {
    source = "listings-" + ++indexCount;
    copy = source + "-copy";
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void countsARecreatedDocumentOnce(String newRouting) throws Exception {
    writeListing(1, "a", true);
    writeListing(2, "a", true);
    String task = startPausedJob();
    deleteListing(1, "a");
    writeListing(1, newRouting, true);

    assertThat(finishJob(task).path("noops").asInt()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"1,false", "1,true", "2,false", "2,true"})
  void countsASkippedDocumentThatIsThenDeleted(int shardCount, boolean usesVersions)
      throws Exception {
    versioned = usesVersions;
    createIndex(source, shardCount);
    String routing = LiveReindexTest.findRouting(0);
    writeListing(1, routing, true);
    writeListing(2, routing, true);
    String task = startPausedJob();
    deleteListing(1, routing);

    assertThat(finishJob(task).path("noops").asInt()).isEqualTo(2);
  }

  @Test
  void countsASkippedDocumentThatIsThenMovedAndDeleted() throws Exception {
    writeListing(1, "a", true);
    writeListing(2, "a", true);
    String task = startPausedJob();
    deleteListing(1, "a");
    writeListing(1, "b", true);
    deleteListing(1, "b");

    assertThat(finishJob(task).path("noops").asInt()).isEqualTo(2);
  }

  /** The script skips every listing, and the first moves through all shards before its delete. */
  @ParameterizedTest
  @CsvSource({"1,1,false", "1,3,true", "3,1,true", "3,2,false", "3,3,true"})
  void keepsOneCountOfEachMovedAndDeletedListing(
      int sourceShardCount, int copyShardCount, boolean usesVersions) throws Exception {
    versioned = usesVersions;
    createIndex(source, sourceShardCount);
    createIndex(copy, copyShardCount);
    writeListing(1, "seller-0", true);
    for (int id = 2; id <= 9; id++) {
      writeListing(id, "seller-" + id, true);
    }
    String task = startPausedJob();
    // Listing 1 is the first of its shard, so some stream has read it under its first routing.
    advanceJob(task, 6);
    for (int seller = 1; seller <= 5; seller++) {
      deleteListing(1, "seller-" + (seller - 1));
      writeListing(1, "seller-" + seller, true);
    }
    deleteListing(1, "seller-5");

    assertThat(finishJob(task).path("noops").asInt()).isEqualTo(9);
  }

  @Test
  void leavesADocumentOfTheDestinationUnchanged() throws Exception {
    writeListing(1, "a", true);
    writeListing(2, "a", true);
    cluster.sendOk("PUT", "/" + copy + "/_doc/1?routing=a", "{}");
    JsonNode original = cluster.sendOk("GET", "/" + copy + "/_doc/1?routing=a", null);
    String task = startPausedJob();
    deleteListing(1, "a");
    writeListing(1, "a", true);

    assertThat(finishJob(task).path("noops").asInt()).isEqualTo(2);
    assertThat(cluster.sendOk("GET", "/" + copy + "/_doc/1?routing=a", null)).isEqualTo(original);
    assertThat(countCopies()).isOne();
  }

  @Test
  void remembersASkipInADestinationThatKeepsNoTombstones() throws Exception {
    cluster.sendExpecting(200, "PUT", "/" + copy, "{'settings':{'gc_deletes':'0s'}}");
    writeListing(1, "a", true);
    writeListing(2, "a", true);
    String task = startPausedJob();
    // The shard's clock has a resolution of one millisecond, and advances with a write.
    Thread.sleep(2);
    cluster.sendOk("PUT", "/" + copy + "/_doc/other", "{}");
    cluster.sendOk("POST", "/" + copy + "/_forcemerge?max_num_segments=1", null);
    deleteListing(1, "a");
    writeListing(1, "a", true);

    assertThat(finishJob(task).path("noops").asInt()).isEqualTo(2);
  }

  @Test
  void countsTwoDocumentsWithOneIdSeparately() throws Exception {
    createIndex(source, 2);
    writeListing(1, LiveReindexTest.findRouting(0), true);
    writeListing(1, LiveReindexTest.findRouting(1), true);

    assertThat(finishJob(startPausedJob()).path("noops").asInt()).isEqualTo(2);
  }

  /** Every listing exists at the end, and each edit can change whether the script skips it. */
  @ParameterizedTest
  @CsvSource({
    "1,1,false",
    "1,2,true",
    "2,1,false",
    "2,1,true",
    "2,2,false",
    "2,2,true",
    "3,2,false"
  })
  void countsEachListingOnceUnderRandomEdits(
      int sourceShardCount, int copyShardCount, boolean usesVersions) throws Exception {
    versioned = usesVersions;
    createIndex(source, sourceShardCount);
    createIndex(copy, copyShardCount);
    Random random = new Random(10L * sourceShardCount + copyShardCount);
    String[] routings = new String[40];
    for (int id = 0; id < routings.length; id++) {
      routings[id] = "seller-" + random.nextInt(4);
      writeListing(id, routings[id], random.nextInt(3) > 0);
    }
    String task = startPausedJob();
    for (int round = 1; round <= 6; round++) {
      advanceJob(task, 4 * round);
      for (int edit = 0; edit < 15; edit++) {
        int id = random.nextInt(routings.length);
        deleteListing(id, routings[id]);
        routings[id] = "seller-" + random.nextInt(4);
        writeListing(id, routings[id], random.nextInt(3) > 0);
      }
    }

    JsonNode response = finishJob(task);

    assertThat(response.path("failures")).isEmpty();
    assertThat(response.path("created").asInt()).isEqualTo(countCopies());
    assertThat(response.path("noops").asInt()).isEqualTo(routings.length - countCopies());
    assertThat(response.path("total").asInt()).isEqualTo(routings.length);
  }

  private String startPausedJob() throws Exception {
    String body =
        "{'source':{'index':'%s','size':1},'dest':{'index':'%s'},".formatted(source, copy)
            + "'script':{'source':'if (ctx._source.sold) { ctx.op = params.op }','params':{'op':'noop'}}}";
    String path = "/_reindex?wait_for_completion=false&requests_per_second=0.001";
    String task = cluster.sendExpecting(200, "POST", path, body).path("task").asText();
    TestCluster.waitUntil(() -> countProcessed(task) > 0);
    return task;
  }

  /** Lets the job run until it has counted {@code documentCount} documents, and pauses it. */
  private static void advanceJob(String task, int documentCount) throws Exception {
    if (countProcessed(task) < documentCount) {
      throttleJob(task, "10");
      TestCluster.waitUntil(() -> countProcessed(task) >= documentCount);
      throttleJob(task, "0.001");
    }
  }

  private static int countProcessed(String task) {
    JsonNode status = cluster.sendOk("GET", "/_tasks/" + task, null).at("/task/status");
    return status.path("noops").asInt() + status.path("created").asInt();
  }

  private static void throttleJob(String task, String rate) {
    cluster.sendOk("POST", "/_reindex/" + task + "/_rethrottle?requests_per_second=" + rate, null);
  }

  private static JsonNode finishJob(String task) {
    throttleJob(task, "-1");
    return cluster
        .sendOk("GET", "/_tasks/" + task + "?wait_for_completion&timeout=90s", null)
        .path("response");
  }

  private int countCopies() {
    return cluster.sendOk("GET", "/" + copy + "/_count", null).path("count").asInt();
  }

  private void writeListing(int id, String routing, boolean sold) {
    cluster.sendOk("PUT", createPath(id, routing), "{\"sold\":" + sold + "}");
  }

  private void deleteListing(int id, String routing) {
    cluster.sendOk("DELETE", createPath(id, routing), null);
  }

  private String createPath(int id, String routing) {
    return "/%s/_doc/%d?routing=%s%s"
        .formatted(
            source,
            id,
            routing,
            versioned ? "&version_type=external&version=" + ++lastVersion : "");
  }

  private static void createIndex(String name, int shardCount) {
    cluster.sendExpecting(
        200, "PUT", "/" + name, "{'settings':{'number_of_shards':" + shardCount + "}}");
  }

  @Test
  void countsADeleteOfItsScriptThatFindsNoDocument() {
    cluster.sendExpecting(201, "PUT", "/withdrawn/_doc/1", "{}");
    String body =
        """
        {"source":{"index":"withdrawn"},"dest":{"index":"withdrawn-copy"},"script":"ctx.op = 'delete'"}""";

    JsonNode response = cluster.sendOk("POST", "/_reindex", body);

    assertThat(response.path("deleted").asInt()).isOne();
    assertThat(response.path("total").asInt()).isOne();
  }
}
