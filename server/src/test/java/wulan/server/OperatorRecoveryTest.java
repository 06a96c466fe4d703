package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The commands that end a wait or give up data, on real nodes. Only node-1 and node-2 hold copies.
 */
class OperatorRecoveryTest {
  private static final String PRIMARY = "{\"index\":\"listings\",\"shard\":0,\"primary\":true}";

  @TempDir Path directory;
  private TestCluster cluster;
  private int listingCount;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new TestCluster(directory, 3, "--cluster-name", "production");
    cluster.sendOk(
        "PUT",
        "/_cluster/settings",
        "{\"persistent\":{\"cluster.routing.allocation.exclude._name\":\"node-0\"}}");
    cluster.sendOk("PUT", "/listings", "{\"settings\":{\"number_of_shards\":1}}");
    cluster.waitForGreen();
    writeListings(10);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void copyOfAGracefulStopStartsAlone() throws IOException {
    cluster.stopNodeGracefully(2);
    cluster.stopNode(1);

    cluster.startNode(2);

    assertThat(countListings()).isEqualTo(10);
  }

  @Test
  void healthNamesTheCommandThatEndsTheWaitForASecondCopy() throws Exception {
    cluster.stopNode(1);
    cluster.stopNode(2);
    cluster.startNode(1);
    JsonNode health = fetchHealth("wait_for_nodes=2", 1);
    assertThat(health.path("cluster_name").asText()).isEqualTo("production");
    assertThat(health.at("/waiting_for/0/reason").asText())
        .contains("`wulan admin forget node-2 --accept-data-loss`");

    assertThat(runAdmin("forget", "node-2")).isNotZero();
    assertThat(runAdmin("forget", "node-2", "--accept-data-loss")).isZero();

    assertThat(countListings()).isEqualTo(10);
  }

  @Test
  void intactCopyIsNotForgottenForOneThatCannotBeOpened() throws Exception {
    cluster.sendOk("POST", "/listings/_flush", null);
    cluster.stopNode(1);
    cluster.stopNode(2);
    startWithCorruptStore(1);

    TestCluster.Response refusal = cluster.sendRequest("DELETE", "/_nodes/node-2", null);

    assertThat(refusal.status()).isEqualTo(400);
    assertThat(refusal.body()).contains("[listings][0]", "--accept-data-loss");
    TestCluster.waitUntil(
        () -> fetchHealth("", 1).toString().contains("to reopen its failed copy"));
    assertThat(fetchHealth("", 1).toString()).doesNotContain("admin forget");
    cluster.startNode(2);
    cluster.waitForGreen();
    assertThat(countListings()).isEqualTo(10);
  }

  @Test
  void corruptFilesAreNotPromotedInPlaceOfAStaleCopy() throws Exception {
    leaveOnlyStaleCopy();
    startWithCorruptStore(2);

    assertThat(acceptDataLoss("node-2")).isEqualTo(1);

    TestCluster.waitUntil(() -> acceptDataLoss("node-1") == 0);
    cluster.waitForGreen();
    assertThat(countListings()).isEqualTo(10);
  }

  @Test
  void corruptFilesAreReplacedByAnEmptyCopyOnRequest() throws Exception {
    leaveOnlyStaleCopy();
    startWithCorruptStore(2);

    assertThat(acceptDataLoss("node-2", "--empty")).isZero();

    cluster.sendOk("PUT", "/listings/_doc/0", "{}");
    cluster.waitForGreen();
    assertThat(countListings()).isEqualTo(1);
  }

  /** Unassigned files are not opened, so only their promotion finds a corrupt segment. */
  @Test
  void promotionThatFindsCorruptFilesDeletesNothing() throws Exception {
    leaveOnlyStaleCopy();
    TestCluster.waitUntil(() -> acceptDataLoss("node-1") == 0);
    writeListings(1);
    cluster.sendOk("PUT", "/listings/_settings", "{\"number_of_replicas\":0}");
    zeroStoreFiles(2, "segment");
    cluster.startNode(2);
    TestCluster.waitUntil(() -> fetchHealth("", 0).has("retained_files"));

    assertThat(acceptDataLoss("node-2")).isZero();

    waitForCorruptCopy();
    // The timeout spans several attempts to open the store, none of which may start it empty.
    assertThat(cluster.sendRequest("PUT", "/listings/_doc/a?timeout=4s", "{}").status())
        .isEqualTo(503);
    TestCluster.waitUntil(() -> acceptDataLoss("node-1") == 0);
    cluster.waitForGreen();
    assertThat(countListings()).isEqualTo(11);
  }

  @Test
  void lastCopyIsForgottenOnlyOnConfirmationAndCanStillBeChosen() throws Exception {
    leaveOnlyStaleCopy();
    assertThat(cluster.sendRequest("DELETE", "/_nodes/node-2", null).body())
        .contains("[listings][0]");
    assertThat(cluster.sendRequest("DELETE", "/_nodes/,", null).status()).isEqualTo(400);
    assertThat(runAdmin("forget", "node-2")).isEqualTo(1);
    assertThat(runAdmin("forget", "node-2", "--accept-data-loss")).isZero();

    cluster.startNode(2);

    TestCluster.waitUntil(() -> listStoreCopies().equals(List.of("node-2 14", "node-1 9")));
    assertThat(acceptDataLoss("node-0")).isEqualTo(1);
    assertThat(acceptDataLoss("node-2", "--empty")).isEqualTo(1);
    assertThat(acceptDataLoss("node-2")).isZero();
    cluster.waitForGreen();
    assertThat(countListings()).isEqualTo(15);
  }

  @ParameterizedTest
  @CsvSource({"node-2, 15", "node-1, 11"})
  void copyThatReturnsAfterAnOverrideIsRetainedUntilAnOperatorChooses(
      String node, int expectedCount) throws Exception {
    leaveOnlyStaleCopy();
    TestCluster.waitUntil(() -> acceptDataLoss("node-1") == 0);
    writeListings(1);

    cluster.startNode(2);

    TestCluster.waitUntil(() -> fetchHealth("", 0).has("retained_files"));
    assertThat(fetchHealth("", 0).at("/retained_files/0/reason").asText())
        .contains("[node-2]", "accept-data-loss --index listings --shard 0 --node node-1");
    assertThat(cluster.sendOk("GET", "/_ui/status", null).path("warnings").toString())
        .contains("[node-2]", "accept-data-loss --index listings --shard 0 --node node-1");
    assertThat(
            cluster.sendOk("GET", "/_cluster/allocation/explain", null).findValuesAsText("decider"))
        .contains("retained_files");
    assertThat(acceptDataLoss(node)).isZero();
    cluster.waitForGreen();
    assertThat(countListings()).isEqualTo(expectedCount);
    assertThat(fetchHealth("", 0).has("retained_files")).isFalse();
  }

  @Test
  void nodeWithRetainedFilesIsForgottenOnlyOnConfirmation() throws Exception {
    leaveOnlyStaleCopy();
    TestCluster.waitUntil(() -> acceptDataLoss("node-1") == 0);
    cluster.startNode(2);
    TestCluster.waitUntil(() -> fetchHealth("", 0).has("retained_files"));
    cluster.stopNodeGracefully(2);
    fetchHealth("wait_for_nodes=2", 0);

    assertThat(cluster.sendRequest("DELETE", "/_nodes/node-2", null).body())
        .contains("retained files of the shards [listings][0]");
    assertThat(fetchHealth("", 0).has("retained_files")).isTrue();
    assertThat(runAdmin("forget", "node-2", "--accept-data-loss")).isZero();
  }

  @Test
  void restoredMasterDeletesNothing(@TempDir Path backup) throws Exception {
    cluster.stopNode(0);
    copyDirectory(cluster.getDataDirectory(0), backup);
    cluster.startNode(0);
    cluster.waitForGreen();
    cluster.sendOk("PUT", "/newer/_doc/1", "{}");
    writeListings(5);
    cluster.waitForGreen();
    String uuid = cluster.sendOk("GET", "/newer", null).at("/newer/settings/index/uuid").asText();
    for (int index = 0; index < 3; index++) {
      cluster.stopNode(index);
    }
    IOUtils.rm(cluster.getDataDirectory(0));
    copyDirectory(backup, cluster.getDataDirectory(0));

    String dataDirectory = cluster.getDataDirectory(0).toString();
    assertThat(
            Wulan.createCommandLine()
                .execute(
                    "admin", "force-master", "--data-dir", dataDirectory, "--accept-data-loss"))
        .isZero();
    for (int index = 0; index < 3; index++) {
      cluster.startNode(index);
    }

    cluster.waitForGreen();
    assertThat(countListings()).isEqualTo(15);
    assertThat(cluster.sendOk("PUT", "/listings/_doc/a", "{}").path("_primary_term").asLong())
        .isGreaterThan(1_000_000);
    assertThat(cluster.sendOk("GET", "/_dangling", null).findValuesAsText("index_uuid"))
        .containsExactly(uuid);
    assertThat(cluster.sendRequest("DELETE", "/_dangling/" + uuid, null).status()).isEqualTo(400);
    cluster.sendOk("DELETE", "/_dangling/" + uuid + "?accept_data_loss=true", null);
    TestCluster.waitUntil(() -> countShardDirectories(1) == 1 && countShardDirectories(2) == 1);
  }

  /** The restored state has node-2 without a copy and as stopped, but it can have started since. */
  @ParameterizedTest
  @ValueSource(strings = {"null", "'1s'"})
  void writesAfterForceMasterWaitForEachDataNode(String refreshInterval) throws Exception {
    cluster.stopNodeGracefully(2);
    writeListings(1);
    cluster.sendExpecting(
        200, "PUT", "/listings/_settings", "{'refresh_interval':" + refreshInterval + "}");
    cluster.stopNodeGracefully(1);
    cluster.stopNode(0);
    assertThat(runForceMaster()).isZero();
    cluster.startNode(0);
    cluster.startNode(1);

    String reason = "nodes [node-2] may still answer searches from a state that force-master";
    TestCluster.waitUntil(() -> fetchHealth("", 0).toString().contains(reason));
    TestCluster.waitUntil(
        () -> {
          var response = cluster.sendRequest("PUT", "/listings/_doc/a?timeout=1s", "{}");
          assertThat(response.status()).isEqualTo(503);
          return response.body().contains(reason) && response.body().contains("confirm-stopped");
        });
    assertThat(runAdmin("confirm-stopped", "node-2")).isZero();

    cluster.sendOk("PUT", "/listings/_doc/a", "{}");
  }

  @Test
  void forceMasterNeedsAFirstTermWhileAStoredTermIsAheadOfTheClock() throws Exception {
    long tomorrowMillis = System.currentTimeMillis() + 86_400_000;
    assertThat(forceMaster("--first-term=" + tomorrowMillis)).isZero();
    assertThat(writeAndGetTerm()).isBetween(tomorrowMillis, tomorrowMillis + 10);

    assertThat(forceMaster()).isOne();
    assertThat(writeAndGetTerm()).isLessThan(tomorrowMillis + 20);

    assertThat(forceMaster("--first-term=" + (tomorrowMillis + 1_000_000))).isZero();
    assertThat(writeAndGetTerm()).isGreaterThanOrEqualTo(tomorrowMillis + 1_000_000);
  }

  /** The second --first-term stands for a clock that is behind the terms of the first recovery. */
  @Test
  void nodesRefuseARollbackToATermThatTheyHaveUsed(@TempDir Path backup) throws Exception {
    long firstTerm = System.currentTimeMillis() + 86_400_000;
    cluster.stopNode(0);
    copyDirectory(cluster.getDataDirectory(0), backup);
    cluster.startNode(0);
    assertThat(forceMaster("--first-term=" + firstTerm)).isZero();
    long usedTerm = writeAndGetTerm();
    assertThat(usedTerm).isGreaterThan(firstTerm);
    cluster.stopNode(0);
    IOUtils.rm(cluster.getDataDirectory(0));
    copyDirectory(backup, cluster.getDataDirectory(0));

    assertThat(runForceMaster("--first-term=" + usedTerm)).isZero();
    cluster.startNode(0);

    TestCluster.waitUntil(
        () -> fetchHealth("local=true", 1).toString().contains("not past " + usedTerm));
    assertThat(forceMaster("--first-term=" + (usedTerm + 1_000_000))).isZero();
    assertThat(countListings()).isEqualTo(11);
  }

  /** Runs the command on the stopped cluster, starts that again, and returns the exit status. */
  private int forceMaster(String... options) throws IOException {
    for (int index = 0; index < 3; index++) {
      cluster.stopNode(index);
    }
    int exitStatus = runForceMaster(options);
    for (int index = 0; index < 3; index++) {
      cluster.startNode(index);
    }
    cluster.waitForGreen();
    return exitStatus;
  }

  private int runForceMaster(String... options) {
    String dataDirectory = cluster.getDataDirectory(0).toString();
    return Wulan.createCommandLine()
        .execute(
            Stream.concat(
                    Stream.of(
                        "admin", "force-master", "--data-dir", dataDirectory, "--accept-data-loss"),
                    Stream.of(options))
                .toArray(String[]::new));
  }

  private long writeAndGetTerm() {
    return cluster.sendOk("PUT", "/listings/_doc/a", "{}").path("_primary_term").asLong();
  }

  /** Leaves node-1 running with 10 listings, and node-2, the only in-sync copy, stopped with 15. */
  private void leaveOnlyStaleCopy() throws IOException {
    cluster.stopNode(1);
    writeListings(5);
    cluster.sendOk("POST", "/listings/_flush", null);
    cluster.stopNode(2);
    cluster.startNode(1);
    assertThat(fetchHealth("wait_for_nodes=2", 1).path("status").asText()).isEqualTo("red");
  }

  /** Zeroes the store of a stopped node, starts it, and waits until it has failed to open that. */
  private void startWithCorruptStore(int nodeIndex) throws Exception {
    zeroStoreFiles(nodeIndex, "");
    cluster.startNode(nodeIndex);
    waitForCorruptCopy();
  }

  private void zeroStoreFiles(int nodeIndex, String namePrefix) throws IOException {
    try (Stream<Path> files = Files.walk(cluster.getDataDirectory(nodeIndex).resolve("shards"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (file.getFileName().toString().startsWith(namePrefix)) {
          Files.write(file, new byte[(int) Files.size(file)]);
        }
      }
    }
  }

  private void waitForCorruptCopy() throws Exception {
    TestCluster.waitUntil(
        () ->
            cluster
                .sendOk("POST", "/_cluster/allocation/explain", PRIMARY)
                .findValuesAsText("state")
                .contains("corrupt"));
  }

  private void writeListings(int count) {
    for (int i = 0; i < count; i++) {
      cluster.sendOk("PUT", "/listings/_doc/" + listingCount++, "{}");
    }
  }

  private int countListings() {
    cluster.sendOk("GET", "/listings/_doc/0", null); // Waits for the primary.
    JsonNode response = cluster.sendOk("GET", "/listings/_count", null);
    assertThat(response.at("/_shards/failed").asInt()).isZero();
    return response.path("count").asInt();
  }

  private JsonNode fetchHealth(String query, int nodeIndex) {
    return cluster.sendOk(nodeIndex, "GET", "/_cluster/health?" + query, null);
  }

  private List<String> listStoreCopies() {
    return cluster
        .sendOk("POST", "/_cluster/allocation/explain", PRIMARY)
        .path("store_copies")
        .valueStream()
        .map(copy -> copy.path("node_name").asText() + " " + copy.path("last_seq_no").asText())
        .toList();
  }

  private long countShardDirectories(int nodeIndex) throws IOException {
    try (Stream<Path> shards = Files.list(cluster.getDataDirectory(nodeIndex).resolve("shards"))) {
      return shards.count();
    }
  }

  private int acceptDataLoss(String node, String... options) {
    return runAdmin(
        Stream.concat(
                Stream.of(
                    "accept-data-loss", "--index", "listings", "--shard", "0", "--node", node),
                Stream.of(options))
            .toArray(String[]::new));
  }

  private int runAdmin(String... arguments) {
    return AdminCommandTest.runAdmin(cluster, arguments);
  }

  static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(
            path, target.resolve(source.relativize(path)), StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }
}
