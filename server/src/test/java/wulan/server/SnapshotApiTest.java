package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.StdIo;
import org.junitpioneer.jupiter.StdOut;

/**
 * Snapshots and restores over HTTP. The S3 cases run when {@code bin/test-s3} has started a server.
 */
class SnapshotApiTest {
  private static final String S3_ENDPOINT = System.getenv("WULAN_S3_ENDPOINT");
  private static final int LISTING_COUNT = 120;
  private static final int PHOTO_BYTES = 40_000;

  private static TestCluster cluster;
  private static Path repositoryPath;
  private static Path baseDirectory;

  private final Random random = new Random(1);

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    baseDirectory = directory;
    repositoryPath = Files.createDirectory(directory.resolve("backups"));
    cluster = new TestCluster(directory, 3, "--repository-path", repositoryPath.toString());
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"fs", "s3"})
  void restoresDocumentsTombstonesAndMetadataInAnEmptyCluster(String type) throws IOException {
    String name = "whole-" + type;
    String definition = registerRepository(type, name);
    createListings(name, 2);
    cluster.sendExpecting(200, "PUT", "/" + name + "/_alias/" + name + "-alias", null);
    cluster.sendExpecting(
        200, "PUT", "/_index_template/" + name, "{'index_patterns':['" + name + "-later*']}");
    cluster.sendExpecting(200, "PUT", "/_search/pipeline/" + name, "{'version':7}");
    cluster.sendExpecting(
        200, "DELETE", "/" + name + "/_doc/0?version=10&version_type=external", null);
    Map<String, JsonNode> expected = readListings(cluster, name);

    JsonNode snapshot = takeSnapshot(name, "first", name);
    writeListing(name, 1, 1);

    assertThat(snapshot.path("state").asText()).isEqualTo("SUCCESS");
    assertThat(snapshot.at("/shards/successful").asInt()).isEqualTo(2);
    try (TestCluster empty =
        new TestCluster(
            baseDirectory.resolve(name), 2, "--repository-path", repositoryPath.toString())) {
      empty.sendExpecting(
          200,
          "PUT",
          "/_snapshot/found",
          definition.replace("'settings':{", "'settings':{'readonly':true,"));
      JsonNode restored =
          empty.sendExpecting(
              200,
              "POST",
              "/_snapshot/found/first/_restore?wait_for_completion=true",
              "{'include_global_state':true}");
      empty.waitForGreen();

      assertThat(restored.at("/snapshot/shards/successful").asInt()).isEqualTo(2);
      assertThat(readListings(empty, name + "-alias")).isEqualTo(expected);
      empty.sendExpecting(200, "GET", "/_index_template/" + name, null);
      empty.sendExpecting(200, "GET", "/_search/pipeline/" + name, null);
      empty.sendExpecting(409, "PUT", "/" + name + "/_doc/0?version=9&version_type=external", "{}");
      empty.sendExpecting(200, "POST", "/" + name + "/_update/1", "{'doc':{'price':5}}");
      empty.sendExpecting(200, "POST", "/" + name + "/_forcemerge?max_num_segments=1", null);
      assertThat(readListings(empty, name).get("1").at("/_source/photo"))
          .isEqualTo(expected.get("1").at("/_source/photo"));
      empty.sendExpecting(400, "PUT", "/_snapshot/found/second", null);
      empty.sendExpecting(400, "DELETE", "/_snapshot/found/first", null);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"fs", "s3"})
  void uploadsOnlyChangedValuesAfterAMergeAndAFailover(String type) throws IOException {
    String name = "changes-" + type;
    registerRepository(type, name);
    createListings(name, 1);
    takeSnapshot(name, "first", name);
    int changedCount = LISTING_COUNT / 10;
    for (int id = 0; id < LISTING_COUNT; id++) {
      if (id < changedCount) {
        writeListing(name, id, 2);
      } else {
        cluster.sendExpecting(200, "POST", "/" + name + "/_update/" + id, "{'doc':{'price':2}}");
      }
    }
    cluster.sendExpecting(200, "POST", "/" + name + "/_forcemerge?max_num_segments=1", null);
    replacePrimary(name);
    Map<String, JsonNode> expected = readListings(cluster, name);

    takeSnapshot(name, "second", name);
    long firstBytes = getUploadedBytes(name, "first");
    long secondBytes = getUploadedBytes(name, "second");
    cluster.sendExpecting(200, "DELETE", "/_snapshot/" + name + "/first", null);
    restoreAs(name, "second", name + "-copy");

    assertThat(firstBytes).isGreaterThan(LISTING_COUNT * PHOTO_BYTES / 2);
    assertThat(secondBytes).isLessThan(firstBytes * changedCount / LISTING_COUNT * 3 / 2);
    assertThat(readListings(cluster, name + "-copy")).isEqualTo(expected);
  }

  @Test
  void deletesEveryBlobWithTheLastSnapshot() throws IOException {
    registerRepository("fs", "swept");
    createListings("swept", 2);
    for (String snapshot : List.of("a", "b", "c")) {
      writeListing("swept", 1, 3);
      takeSnapshot("swept", snapshot, "swept");
    }

    cluster.sendExpecting(200, "DELETE", "/_snapshot/swept/b", null);
    String listing =
        cluster.sendRequest("GET", "/_cat/snapshots/swept?h=id,status,total_shards", null).body();
    restoreAs("swept", "a", "swept-a");
    restoreAs("swept", "c", "swept-c");
    cluster.sendExpecting(200, "DELETE", "/_snapshot/swept/*", null);

    assertThat(listing).isEqualTo("a SUCCESS 2\nc SUCCESS 2\n");
    assertThat(readListings(cluster, "swept-c")).isEqualTo(readListings(cluster, "swept"));
    assertThat(listFiles("swept", "")).allMatch(file -> file.getParent().endsWith("root"));
    cluster.sendExpecting(404, "GET", "/_snapshot/swept/a", null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-file-", "-values-", "-table-", "-manifest-"})
  void restoresNoShardWithACorruptBlob(String blobKind) throws IOException {
    String name = "corrupt" + blobKind + "blob";
    registerRepository("fs", name);
    createListings(name, 1);
    takeSnapshot(name, "first", name);
    Path blob = listFiles(name, blobKind).getFirst();
    byte[] bytes = Files.readAllBytes(blob);
    bytes[bytes.length / 2] ^= 1;
    Files.write(blob, bytes);

    JsonNode shards = restoreAs(name, "first", name + "-copy").at("/snapshot/shards");

    assertThat(shards.path("failed").asInt()).isOne();
    assertThat(shards.at("/failures/0/reason").asText())
        .contains(blob.getFileName() + "] fails its checksum");
    assertThat(
            cluster
                .sendExpecting(200, "GET", "/_cluster/health/" + name + "-copy", null)
                .path("status")
                .asText())
        .isEqualTo("red");
    assertThat(cluster.sendOk("GET", "/_cluster/allocation/explain", null).toString())
        .contains("the restore from snapshot");
    cluster.sendExpecting(200, "DELETE", "/" + name + "-copy", null);
    assertThat(cluster.sendOk("GET", "/_snapshot/_progress", null).path("runs")).isEmpty();
  }

  @Test
  void uploadsAgainWhatThePreviousSnapshotHasLost() throws IOException {
    registerRepository("fs", "lost");
    createListings("lost", 1);
    takeSnapshot("lost", "first", "lost");
    Files.delete(listFiles("lost", "-values-").getFirst());
    Files.delete(listFiles("lost", "-file-").getFirst());

    takeSnapshot("lost", "second", "lost");
    restoreAs("lost", "second", "lost-copy");

    assertThat(readListings(cluster, "lost-copy")).isEqualTo(readListings(cluster, "lost"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"-file-", "-values-", "-table-", "-manifest-", "-index-"})
  void reusesNoCorruptBlobOfThePreviousSnapshot(String blobKind) throws IOException {
    String name = "reused" + blobKind + "blob";
    registerRepository("fs", name);
    createListings(name, 1);
    takeSnapshot(name, "first", name);
    for (Path blob : listFiles(name, blobKind)) {
      byte[] bytes = Files.readAllBytes(blob);
      bytes[bytes.length / 2] ^= 1;
      Files.write(blob, bytes);
    }

    JsonNode snapshot = takeSnapshot(name, "second", name);
    cluster.sendExpecting(200, "DELETE", "/_snapshot/" + name + "/first", null);
    JsonNode shards = restoreAs(name, "second", name + "-copy").at("/snapshot/shards");

    assertThat(snapshot.path("state").asText()).isEqualTo("SUCCESS");
    assertThat(shards.path("failed").asInt()).isZero();
    assertThat(readListings(cluster, name + "-copy")).isEqualTo(readListings(cluster, name));
  }

  @Test
  void replacesOnlyAClosedIndex() {
    registerRepository("fs", "closed");
    createListings("closed", 1);
    cluster.sendExpecting(200, "PUT", "/closed/_alias/closed-alias", null);
    Map<String, JsonNode> expected = readListings(cluster, "closed");
    takeSnapshot("closed", "first", "closed");
    writeListing("closed", 1, 9);
    JsonNode later = cluster.sendExpecting(200, "GET", "/closed/_doc/1", null);
    String path = "/_snapshot/closed/first/_restore?wait_for_completion=true";

    assertThat(cluster.sendExpecting(500, "POST", path, null).toString())
        .contains("an open index with the same name");
    assertThat(
            cluster
                .sendExpecting(
                    400, "POST", path, "{'rename_pattern':'.+','rename_replacement':'other'}")
                .toString())
        .contains("alias [closed-alias] would point to both");
    cluster.sendExpecting(404, "POST", path, "{'indices':'absent'}");
    cluster.sendExpecting(200, "POST", "/closed/_close", null);
    cluster.sendExpecting(400, "POST", path, "{'index_settings':{'number_of_shards':5}}");
    cluster.sendExpecting(200, "POST", path, "{'index_settings':{'number_of_replicas':2}}");
    cluster.waitForGreen();

    assertThat(readListings(cluster, "closed-alias")).isEqualTo(expected);
    assertThat(cluster.sendOk("GET", "/_cluster/health/closed", null).path("active_shards").asInt())
        .isEqualTo(3);
    writeListing("closed", 1, 10);
    cluster.sendExpecting(
        409,
        "PUT",
        "/closed/_doc/1?if_seq_no=%s&if_primary_term=%s"
            .formatted(later.path("_seq_no"), later.path("_primary_term")),
        "{}");
    cluster.sendExpecting(200, "DELETE", "/closed", null);
  }

  @Test
  void keepsAClosedIndexOrRestoresItWhenItsSnapshotIsDeletedAtTheSameTime() throws Exception {
    registerRepository("fs", "raced");
    createListings("raced", 1);
    Map<String, JsonNode> expected = readListings(cluster, "raced");

    for (int delayMillis = 0; delayMillis < 6; delayMillis++) {
      String path = "/_snapshot/raced/s" + delayMillis;
      takeSnapshot("raced", "s" + delayMillis, "raced");
      cluster.sendExpecting(200, "POST", "/raced/_close", null);
      CompletableFuture<TestCluster.Response> restore =
          CompletableFuture.supplyAsync(
              () ->
                  cluster.sendRequest(
                      1, "POST", path + "/_restore?wait_for_completion=true", null));
      Thread.sleep(delayMillis);
      cluster.sendRequest(2, "DELETE", path, null);

      assertThat(restore.get().parseJson().at("/snapshot/shards/failed").asInt()).isZero();
      cluster.sendExpecting(200, "POST", "/raced/_open", null);
      cluster.waitForGreen();
      assertThat(readListings(cluster, "raced")).isEqualTo(expected);
    }
  }

  @Test
  void givesTwoRestoresOfASnapshotDifferentTerms() {
    registerRepository("fs", "twice");
    createListings("twice", 1);
    takeSnapshot("twice", "first", "twice");
    Set<Long> terms = new HashSet<>();

    for (String index : List.of("twice-a", "twice-b")) {
      restoreAs("twice", "first", index);
      terms.add(
          cluster
              .sendExpecting(201, "PUT", "/" + index + "/_doc/new", "{}")
              .path("_primary_term")
              .asLong());
    }

    assertThat(terms).hasSize(2);
  }

  @Test
  @StdIo
  void protectsTheIndexOfARunningSnapshotAndAbortsItOnDeletion(StdOut output) throws Exception {
    registerRepository("fs", "slow");
    createListings("slow", 1);
    String throttle = "{'transient':{'indices.recovery.max_bytes_per_sec':%s}}";
    cluster.sendExpecting(200, "PUT", "/_cluster/settings", throttle.formatted("'1kb'"));
    try {
      cluster.sendExpecting(200, "PUT", "/_snapshot/slow/first", "{'indices':'slow'}");
      TestCluster.waitUntil(
          () ->
              cluster
                      .sendOk("GET", "/_snapshot/_progress", null)
                      .at("/runs/0/transferred_in_bytes")
                      .asLong()
                  > 0);

      assertThat(
              cluster
                  .sendOk("GET", "/_snapshot/_status", null)
                  .at("/snapshots/0/shards_stats/started")
                  .asInt())
          .isOne();
      assertThat(
              cluster
                  .sendOk("GET", "/_snapshot/slow/_current", null)
                  .at("/snapshots/0/state")
                  .asText())
          .isEqualTo("IN_PROGRESS");
      assertThat(cluster.sendExpecting(400, "DELETE", "/slow", null).toString())
          .contains("snapshot_in_progress_exception");
      assertThat(AdminCommandTest.runAdmin(cluster, "snapshots")).isZero();
      assertThat(output.capturedString())
          .containsPattern("snapshot slow:first: [0-9.]+%, 0 of 1 shards, .+ transferred, .+ left");
      cluster.sendExpecting(400, "PUT", "/_snapshot/slow/first", null);
      cluster.sendExpecting(503, "DELETE", "/_snapshot/slow", null);
      cluster.sendExpecting(500, "POST", "/_snapshot/slow/first/_restore", null);
      writeListing("slow", 1, 2);
      cluster.sendExpecting(200, "DELETE", "/_snapshot/slow/first", null);
    } finally {
      cluster.sendExpecting(200, "PUT", "/_cluster/settings", throttle.formatted("null"));
    }

    assertThat(takeSnapshot("slow", "first", "slow").path("state").asText()).isEqualTo("SUCCESS");
    cluster.sendExpecting(400, "PUT", "/_snapshot/slow/first", null);
    cluster.sendExpecting(200, "DELETE", "/slow", null);
    cluster.sendExpecting(200, "DELETE", "/_snapshot/slow", null);
  }

  @Test
  void refusesUnsafeRepositories() throws IOException {
    Files.createSymbolicLink(repositoryPath.resolve("link"), baseDirectory);
    for (String location : List.of("../outside", baseDirectory.toString(), "link/outside")) {
      assertThat(
              cluster
                  .sendExpecting(
                      400,
                      "PUT",
                      "/_snapshot/bad",
                      "{'type':'fs','settings':{'location':'" + location + "'}}")
                  .toString())
          .contains("outside --repository-path");
    }
    for (String setting :
        List.of("'secret_key':'hunter2'", "'endpoint':'http://user:hunter2@127.0.0.1:1'")) {
      assertThat(
              cluster
                  .sendExpecting(
                      400,
                      "PUT",
                      "/_snapshot/bad",
                      "{'type':'s3','settings':{'bucket':'b'," + setting + "}}")
                  .toString())
          .doesNotContain("hunter2");
    }
    cluster.sendExpecting(400, "PUT", "/_snapshot/bad", "{'type':'hdfs'}");
    cluster.sendExpecting(404, "GET", "/_snapshot/bad", null);
    assertThat(baseDirectory.resolve("outside")).doesNotExist();
  }

  @Test
  void refusesALocationThatANodeDoesNotShare(@TempDir Path directory) throws IOException {
    try (TestCluster other =
        new TestCluster(directory, 2, "--repository-path", repositoryPath.toString())) {
      other.stopNodeGracefully(1);
      other.getOptions(1).repositoryPath = Files.createDirectory(directory.resolve("private"));
      other.startNode(1);
      other.waitForGreen();

      JsonNode error =
          other.sendExpecting(
              500, "PUT", "/_snapshot/split", "{'type':'fs','settings':{'location':'split'}}");

      assertThat(error.toString()).contains("node [node-1]", "must be shared");
      registerRepository("fs", "mounted");
      takeSnapshot("mounted", "first", "-*");
      for (int node = 0; node < 2; node++) {
        TestCluster.Response readOnly =
            other.sendRequest(
                node,
                "PUT",
                "/_snapshot/reader",
                "{\"type\":\"fs\",\"settings\":{\"location\":\"mounted\",\"readonly\":true}}");
        assertThat(readOnly.body()).contains("node [node-1]", "must be shared");
      }
    }
  }

  @Test
  void acceptsADayRangeThatStartsOnSunday() {
    registerRepository("fs", "weekly");
    String path = "/_plugins/_sm/policies/weekly";

    JsonNode policy =
        cluster.sendExpecting(
            201,
            "POST",
            path,
            "{'creation':{'schedule':{'cron':{'expression':'0 3 * * SUN-SAT'}}},'snapshot_config':{'repository':'weekly','indices':'none-*'}}");

    assertThat(policy.findPath("expression").asText()).isEqualTo("0 3 * * SUN-SAT");
    cluster.sendExpecting(200, "DELETE", path, null);
  }

  @Test
  void storesAPolicyAndNamesItsNextStart() {
    registerRepository("fs", "scheduled");
    String path = "/_plugins/_sm/policies/yearly";
    String policy =
        "{'creation':{'schedule':{'cron':{'expression':'%s','timezone':'Asia/Jakarta'}}},"
            + "'deletion':{'condition':{'max_age':'7d','max_count':3}},'snapshot_config':{'repository':'scheduled'}}";

    cluster.sendExpecting(400, "POST", path, policy.formatted("61 0 1 1 *"));
    cluster.sendExpecting(400, "POST", path, policy.formatted("0 0 30 2 *"));
    cluster.sendExpecting(400, "POST", path, policy.formatted("0 3 1 1 *").replace("7d", "1M"));
    cluster.sendExpecting(201, "POST", path, policy.formatted("0 3 1 1 *"));
    cluster.sendExpecting(409, "POST", path, policy.formatted("0 3 1 1 *"));

    assertThat(cluster.sendOk("GET", path, null).path("next_start_time").asText())
        .endsWith("-12-31T20:00:00Z");
    cluster.sendExpecting(400, "DELETE", "/_snapshot/scheduled", null);
    cluster.sendExpecting(200, "DELETE", path, null);
    cluster.sendExpecting(404, "GET", path, null);
  }

  @Test
  void backsUpAndRestoresAsTheManualSays() throws IOException {
    createListings("listings-1", 2);
    cluster.sendOk("PUT", "/listings-1/_alias/listings", null);

    List<JsonNode> responses = ManualRequests.sendRequests(cluster, "guide/snapshots.md");
    cluster.sendExpecting(200, "DELETE", "/_plugins/_sm/policies/hourly", null);

    assertThat(responses.get(1).at("/snapshot/state").asText()).isEqualTo("SUCCESS");
    assertThat(readListings(cluster, "listings-1-monday"))
        .isEqualTo(readListings(cluster, "listings"));
  }

  /** Returns the definition. */
  private static String registerRepository(String type, String name) {
    Assumptions.assumeTrue(
        type.equals("fs") || S3_ENDPOINT != null, "WULAN_S3_ENDPOINT is not set");
    String settings =
        type.equals("fs")
            ? "'location':'" + name + "'"
            : "'bucket':'backups','base_path':'%s','endpoint':'%s','path_style_access':true"
                .formatted(name, S3_ENDPOINT);
    String definition = "{'type':'" + type + "','settings':{" + settings + "}}";
    cluster.sendExpecting(200, "PUT", "/_snapshot/" + name, definition);
    return definition;
  }

  private void createListings(String index, int shardCount) {
    cluster.sendExpecting(
        200,
        "PUT",
        "/" + index,
        "{'settings':{'number_of_shards':%d},'mappings':{'properties':{'photo':{'type':'keyword','index':false,'doc_values':false}}}}"
            .formatted(shardCount));
    cluster.waitForGreen();
    StringBuilder bulk = new StringBuilder();
    for (int id = 0; id < LISTING_COUNT; id++) {
      bulk.append("{'index':{'_id':'" + id + "'}}\n").append(createListing(1)).append('\n');
    }
    assertThat(
            cluster
                .sendExpecting(200, "POST", "/" + index + "/_bulk", bulk.toString())
                .path("errors")
                .asBoolean())
        .isFalse();
  }

  private void writeListing(String index, int id, int price) {
    cluster.sendExpecting(200, "PUT", "/" + index + "/_doc/" + id, createListing(price));
  }

  private String createListing(int price) {
    byte[] photo = new byte[PHOTO_BYTES / 4 * 3];
    random.nextBytes(photo);
    return "{'price':%d,'photo':'%s'}".formatted(price, Base64.getEncoder().encodeToString(photo));
  }

  /** Returns each hit by its ID, with its source and versions. */
  private static Map<String, JsonNode> readListings(TestCluster source, String index) {
    Map<String, JsonNode> listings = new TreeMap<>();
    for (JsonNode hit :
        source
            .sendOk("GET", "/" + index + "/_search?size=1000&version&seq_no_primary_term", null)
            .at("/hits/hits")) {
      listings.put(hit.path("_id").asText(), ((ObjectNode) hit).without("_index"));
    }
    assertThat(listings).hasSizeGreaterThan(LISTING_COUNT - 2);
    return listings;
  }

  /** Moves the primary away, so that a copy whose files have other names becomes the primary. */
  private static void replacePrimary(String index) throws IOException {
    String path = "/_cat/shards/" + index + "?format=json&s=prirep";
    String primary = cluster.sendOk("GET", path, null).at("/0/node").asText();
    int nodeIndex = Integer.parseInt(primary.substring("node-".length()));
    cluster.stopNodeGracefully(nodeIndex);
    cluster.startNode(nodeIndex);
    cluster.waitForGreen();
  }

  private static JsonNode takeSnapshot(String repository, String snapshot, String index) {
    return cluster
        .sendExpecting(
            200,
            "PUT",
            "/_snapshot/%s/%s?wait_for_completion=true".formatted(repository, snapshot),
            "{'indices':'" + index + "'}")
        .path("snapshot");
  }

  private static JsonNode restoreAs(String repository, String snapshot, String index) {
    return cluster.sendExpecting(
        200,
        "POST",
        "/_snapshot/%s/%s/_restore?wait_for_completion=true".formatted(repository, snapshot),
        "{'rename_pattern':'.+','rename_replacement':'" + index + "'}");
  }

  private static long getUploadedBytes(String repository, String snapshot) {
    return cluster
        .sendOk("GET", "/_snapshot/%s/%s/_status".formatted(repository, snapshot), null)
        .at("/snapshots/0/stats/incremental/size_in_bytes")
        .asLong();
  }

  private static List<Path> listFiles(String repository, String namePart) throws IOException {
    try (Stream<Path> paths = Files.walk(repositoryPath.resolve(repository))) {
      return paths
          .filter(
              path -> Files.isRegularFile(path) && path.getFileName().toString().contains(namePart))
          .sorted()
          .toList();
    }
  }
}
