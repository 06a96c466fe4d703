package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code force-master} on a master's disk that was copied during a restore. */
class RepeatedRestoreTest {
  @TempDir Path directory;
  @TempDir Path masterBackup;
  private SnapshotCluster backups;

  @BeforeEach
  void takeSnapshot() throws IOException {
    backups = new SnapshotCluster(directory, 2);
    backups.putSetting("cluster.routing.allocation.exclude._name", "'node-0'");
    backups.createIndex("cars", "'current':{}");
    backups.takeSnapshot("backups/monday", "cars");
  }

  @AfterEach
  void stopCluster() throws IOException {
    backups.close();
  }

  @ParameterizedTest
  @CsvSource({"DELETE, /cars, false", "POST, /cars/_close, true"})
  void keepsTheWritesToTheRestoredIndex(String method, String path, boolean flushes)
      throws Exception {
    backups.send(200, method, path, null);
    copyMasterDuringRestore();
    finishRestore();
    backups.writeDocument("cars", "second");
    if (flushes) {
      backups.send(200, "POST", "/cars/_flush", null);
    }

    forceMaster();
    finishRestore();

    backups.writeDocument("cars", "third");
    assertThat(listRefreshedIds("current")).containsExactly("first", "second", "third");
    assertThat(backups.listIndices()).containsExactly("cars");
  }

  @Test
  void keepsTheWritesToTheIndexOfAnAbortedRestore() throws Exception {
    backups.send(200, "POST", "/cars/_close", null);
    copyMasterDuringRestore();
    String stagedName = backups.listIndices().stream().sorted().findFirst().orElseThrow();
    backups.send(200, "DELETE", "/" + stagedName, null);
    backups.send(200, "POST", "/cars/_open", null);
    backups.writeDocument("cars", "second");

    forceMaster();
    finishRestore();

    backups.send(200, "POST", "/cars,restored-*/_open", null);
    assertThat(listRefreshedIds("current")).containsExactly("first", "second");
    assertThat(listRefreshedIds("restored-*")).containsExactly("first");

    backups.send(200, "POST", "/cars/_close", null);
    assertThat(backups.restoreSnapshot("backups/monday", null)).isZero();
    assertThat(listRefreshedIds("current")).containsExactly("first");
  }

  @Test
  void keepsTheRestoredIndexWhenTheClosedOneIsDeleted() throws Exception {
    backups.send(200, "POST", "/cars/_close", null);
    copyMasterDuringRestore();
    finishRestore();
    backups.writeDocument("cars", "second");
    forceMaster();

    backups.send(200, "DELETE", "/cars", null);
    finishRestore();

    backups.send(200, "POST", "/restored-*/_open", null);
    assertThat(listRefreshedIds("restored-*")).containsExactly("first", "second");
  }

  @Test
  void recommendsNoDeletionWhileARestoredShardLacksItsNode() throws Exception {
    // Without its mount, node-0 does not finish its shard, so the restore does not end.
    backups.cluster.getOptions(0).repositoryPath = directory.resolve("mount-point");
    backups.restartMaster();
    backups.putSetting("cluster.routing.allocation.exclude._name", "null");
    TestCluster.waitUntil(
        () ->
            backups
                .send(200, "GET", "/_cat/shards?format=json", null)
                .findValuesAsText("node")
                .containsAll(List.of("node-0", "node-1")));
    backups.send(200, "POST", "/cars/_close", null);
    backups.cluster.sendOk(1, "POST", "/_snapshot/backups/monday/_restore", null);
    TestCluster.waitUntil(
        () ->
            backups.send(200, "GET", "/_snapshot/_progress", null).at("/runs/0/done_shards").asInt()
                == 1);
    copyMaster();
    forceMaster();

    backups.cluster.stopNode(1);

    assertThat(
            backups
                .send(200, "GET", "/_cluster/health?wait_for_nodes=1&timeout=90s", null)
                .toString())
        .doesNotContainIgnoringCase("delete")
        .contains("accept-data-loss --index .restore-");
    assertThat(backups.send(503, "POST", "/cars/_open", null).toString())
        .doesNotContain("delete index")
        .contains("force-master");
  }

  @Test
  void recommendsNoDeletionAfterAResumedRestoreFails() throws Exception {
    backups.send(200, "DELETE", "/cars", null);
    copyMasterDuringRestore();
    finishRestore();
    backups.writeDocument("cars", "second");
    backups.send(200, "DELETE", "/_snapshot/backups/monday", null);
    forceMaster();

    backups.putSetting("cluster.routing.allocation.exclude._name", "'node-1'");
    backups.enableAllocation(true);
    TestCluster.waitUntil(
        () ->
            listHealthReasons().stream().filter(reason -> reason.contains("failed")).count() == 2);

    assertThat(listHealthReasons())
        .allSatisfy(
            reason ->
                assertThat(reason)
                    .doesNotContain("Delete the index")
                    .contains("store_copies", "accept-data-loss --index cars"));
    String url = "--url=" + backups.cluster.getUri(0);
    for (String shard : List.of("--shard=0", "--shard=1")) {
      assertThat(
              Wulan.createCommandLine()
                  .execute(
                      "admin", "accept-data-loss", "--index=cars", shard, "--node=node-1", url))
          .isZero();
    }
    backups.cluster.waitForGreen();
    backups.send(200, "GET", "/cars/_doc/first", null);
    backups.send(200, "GET", "/cars/_doc/second", null);
  }

  private List<String> listHealthReasons() {
    return backups.send(200, "GET", "/_cluster/health", null).findValuesAsText("reason");
  }

  private void copyMasterDuringRestore() throws IOException {
    backups.enableAllocation(false);
    backups.send(200, "POST", "/_snapshot/backups/monday/_restore", null);
    copyMaster();
  }

  private void copyMaster() throws IOException {
    backups.cluster.stopNode(0);
    OperatorRecoveryTest.copyDirectory(backups.cluster.getDataDirectory(0), masterBackup);
    backups.cluster.startNode(0);
    backups.send(200, "GET", "/_cluster/health?wait_for_nodes=2&timeout=90s", null);
  }

  private void finishRestore() throws Exception {
    backups.enableAllocation(true);
    backups.cluster.waitForGreen();
    TestCluster.waitUntil(
        () -> backups.send(200, "GET", "/_snapshot/_progress", null).path("runs").isEmpty());
  }

  private void forceMaster() throws IOException {
    backups.cluster.stopNode(0);
    backups.cluster.stopNode(1);
    Path dataDirectory = backups.cluster.getDataDirectory(0);
    IOUtils.rm(dataDirectory);
    OperatorRecoveryTest.copyDirectory(masterBackup, dataDirectory);
    String[] arguments = {
      "admin", "force-master", "--data-dir", dataDirectory.toString(), "--accept-data-loss"
    };
    assertThat(Wulan.createCommandLine().execute(arguments)).isZero();
    backups.cluster.startNode(0);
    backups.cluster.startNode(1);
    backups.cluster.sendOk(1, "GET", "/_cluster/health?wait_for_nodes=2&timeout=90s", null);
  }

  private List<String> listRefreshedIds(String target) {
    backups.send(200, "POST", "/" + target + "/_refresh", null);
    return backups.listIds(target);
  }
}
