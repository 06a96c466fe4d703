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

  private void copyMasterDuringRestore() throws IOException {
    backups.enableAllocation(false);
    backups.send(200, "POST", "/_snapshot/backups/monday/_restore", null);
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
