package wulan.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.faults.load.HttpSession;
import wulan.runtime.codec.FormatVersions;
import wulan.server.launcher.NodeProcess;

/** Upgrades a cluster under load to {@link NextFormatBuild}, one node at a time. */
class RollingUpgradeTest extends FaultScenario {
  private Path nextBuild;

  @Test
  void upgradesMastersFirstAndRollsOneNodeBack() throws Exception {
    startCluster();
    restartNodes(cluster.getMasters(), nextBuild);
    restartNodes(cluster.getDataNodes(), nextBuild);

    NodeProcess rolledBack = load.fetchCopyHolders(0).getFirst();
    restartNodes(List.of(rolledBack), null);
    HttpSession.Response refusal = sendFinalization();
    assertThat(refusal.json().path("status").asInt()).isEqualTo(400);
    assertThat(refusal.json().at("/error/reason").asText()).contains(rolledBack.name());
    assertThat(fetchFormatVersion()).isEqualTo(FormatVersions.getLatest());

    restartNodes(List.of(rolledBack), nextBuild);
    finalizeUpgrade();
  }

  @Test
  void upgradesMastersLastAndRollsOneMasterBack() throws Exception {
    startCluster();
    restartNodes(cluster.getDataNodes(), nextBuild);
    restartNodes(cluster.getMasters(), nextBuild);

    List<NodeProcess> rolledBack = List.of(load.fetchElectedMaster());
    restartNodes(rolledBack, null);
    restartNodes(rolledBack, nextBuild);
    finalizeUpgrade();
  }

  private void startCluster() throws Exception {
    nextBuild = NextFormatBuild.writeClasses(directory.resolve("next-build"));
    startWarmCluster(3);
  }

  /** Restarts each node on {@code build}, or on this build if that is null. No request may fail. */
  private void restartNodes(List<NodeProcess> nodes, Path build) throws Exception {
    for (NodeProcess node : nodes) {
      long startMicros = load.getTimeMicros();
      load.logStep("restarting " + node.name() + " on " + build);
      cluster.terminateNode(node);
      cluster.setClassOverrides(node, build);
      load.recoverCluster();
      expectNoFailedRequest(cluster.getNodesExcept(List.of(node)), startMicros);
    }
  }

  /** Finalizes, and checks that only the next build opens what the nodes then write. */
  private void finalizeUpgrade() throws Exception {
    long startMicros = load.getTimeMicros();
    assertThat(sendFinalization().isOk()).isTrue();
    assertThat(fetchFormatVersion()).isEqualTo(NextFormatBuild.VERSION);
    load.waitUntilMetadataChanges();
    load.runLoad(SHORT_LOAD);
    expectNoFailedRequest(cluster.getNodes(), startMicros);

    cluster.killNodes(cluster.getNodes());
    for (NodeProcess node :
        List.of(cluster.getMasters().getFirst(), cluster.getDataNodes().getFirst())) {
      Path marker = Path.of(node.dataDirectory(), "node");
      byte[] markerBytes = Files.readAllBytes(marker);
      assertThat(node.startProcess().waitFor()).isEqualTo(1);
      assertThat(Path.of(node.logFile()))
          .content()
          .contains("file node has format version " + NextFormatBuild.VERSION);
      assertThat(marker).hasBinaryContent(markerBytes);
    }
    load.recoverCluster();
    load.waitUntilMetadataChanges();
  }

  private HttpSession.Response sendFinalization() {
    return load.openSession(cluster.getMasters().getFirst())
        .sendRequest("POST", "/_cluster/upgrade/_finalize", "");
  }

  private int fetchFormatVersion() {
    return load.openSession(cluster.getMasters().getFirst())
        .sendGet("/_cluster/upgrade")
        .json()
        .path("format_version")
        .asInt();
  }
}
